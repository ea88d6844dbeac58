//! The round trips to the other machines in the cluster file.
//!
//! Opening a TCP connection takes one round trip, and so does having it refused. Nothing is sent on
//! it, so neither a certificate nor a running node is needed.

use std::io::{self, ErrorKind};
use std::net::{TcpStream, ToSocketAddrs};
use std::thread;
use std::time::{Duration, Instant};

use config::{Node, Site};

use super::{Check, Verdict, millis};

const PROBES: usize = 9;
const PROBE_GAP: Duration = Duration::from_millis(20);
const TIMEOUT: Duration = Duration::from_secs(2);

pub(super) fn check(me: &Node, nodes: &[Node]) -> Vec<Check> {
    thread::scope(|scope| {
        let others = nodes.iter().filter(|node| node.name != me.name);
        let probes: Vec<_> = others.map(|node| scope.spawn(move || check_one(me, node))).collect();
        probes.into_iter().map(|probe| probe.join().expect("a probe does not panic")).collect()
    })
}

fn check_one(me: &Node, node: &Node) -> Check {
    let name = format!("round trip to {}", node.name);
    match round_trip(&node.peer) {
        Ok((time, listens)) => {
            let (verdict, good) = judge(me.site, node.site, time);
            let note = if listens { "" } else { ", to a refusal by that machine or a firewall" };
            Check::new(&name, verdict, millis(time) + note, format!("at most {good:?}"))
        }
        Err(error) => {
            let found = format!("{}: {error}", node.peer);
            Check::new(
                &name,
                Verdict::Failed,
                found,
                "up, and open to this machine in every firewall",
            )
        }
    }
}

/// Returns the verdict, and the longest good round trip. A site that serves alone waits for the
/// witness before every answer, which leaves 14 of the 20 ms for that.
fn judge(from: Site, to: Site, time: Duration) -> (Verdict, Duration) {
    let millis = match (from, to) {
        (Site::Witness, _) | (_, Site::Witness) => [14, 14],
        _ if from == to => [1, 3],
        _ => [3, 7],
    };
    let [good, tolerable] = millis.map(Duration::from_millis);
    (Verdict::of(time <= good, time <= tolerable), good)
}

/// Returns the median, and whether anything listens.
fn round_trip(name: &str) -> io::Result<(Duration, bool)> {
    let mut measured = Err(ErrorKind::NotFound.into());
    for address in name.to_socket_addrs()? {
        if !matches!(measured, Ok((_, true))) {
            measured = round_trip_to(address).or_else(|error| measured.map_err(|_| error));
        }
    }
    measured
}

fn round_trip_to(address: std::net::SocketAddr) -> io::Result<(Duration, bool)> {
    let (mut times, mut listens) = (Vec::new(), false);
    for _ in 0..PROBES {
        let started = Instant::now();
        match TcpStream::connect_timeout(&address, TIMEOUT) {
            Ok(_) => listens = true,
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => {}
            Err(error) => return Err(error),
        }
        times.push(started.elapsed());
        thread::sleep(PROBE_GAP);
    }
    times.sort_unstable();
    Ok((times[PROBES / 2], listens))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_witness_must_be_within_seven_milliseconds_each_way() {
        let verdict = |from, to, millis| judge(from, to, Duration::from_millis(millis)).0;
        assert_eq!(verdict(Site::A, Site::Witness, 14), Verdict::Ok);
        assert_eq!(verdict(Site::Witness, Site::B, 15), Verdict::Failed);
        assert_eq!(verdict(Site::A, Site::B, 14), Verdict::Failed);
    }
}
