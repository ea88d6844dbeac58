//! Measures the floor, which is the least that a commit in two sites can cost on this machine at
//! this moment: one round trip between the sites and one small fsync.
//!
//! No ledger is involved, only the lab's link and its disk. If the floor is slow, the machine is
//! noisy.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::Lab;
use crate::tcp_link::{self, OneWayLink};

pub const FLOOR_INTERVAL: Duration = Duration::from_millis(10);
const PAGE: [u8; 4096] = [1; 4096];

/// Probes a hundred times a second for as long as `goes_on` returns true. Like a transfer, a probe
/// is timed from when it was due. Probes that a stall has delayed share the next round trip.
pub fn probe_floor(lab: &Lab, goes_on: impl Fn() -> bool) -> Result<Vec<Duration>> {
    let mut near = far_side(lab)?;
    let mut times = Vec::new();
    let mut due = Instant::now();
    while goes_on() {
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let sent = Instant::now();
        near.write_all(&[0])?;
        near.read_exact(&mut [0])?;
        while due <= sent {
            times.push(due.elapsed());
            due += FLOOR_INTERVAL;
        }
    }
    Ok(times)
}

/// A connection across the link to a thread that syncs a page before each answer.
fn far_side(lab: &Lab) -> Result<TcpStream> {
    let file = tempfile::tempfile_in(lab.directory())?;
    let (entrance, exit) = (TcpListener::bind("127.0.0.1:0")?, TcpListener::bind("127.0.0.1:0")?);
    let near = TcpStream::connect(entrance.local_addr()?)?;
    let link = Arc::new(OneWayLink::default());
    link.set(lab.delays()?.link, false);
    let destination = exit.local_addr()?;
    tcp_link::carry(entrance, move || destination, link.clone(), link);
    let (mut far, _) = exit.accept()?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    thread::spawn(move || -> io::Result<()> {
        loop {
            far.read_exact(&mut [0])?;
            file.write_all_at(&PAGE, 0)?;
            file.sync_data()?;
            far.write_all(&[0])?;
        }
    });
    Ok(near)
}
