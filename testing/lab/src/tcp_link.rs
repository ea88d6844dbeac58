//! Carries TCP connections over a link that has a delay, and that can be cut silently.
//!
//! A cut holds back the bytes, and the end of the stream, until it is healed. That is how a dead
//! link appears through TCP, whereas dropping bytes would corrupt the stream.
//!
//! Invariant: nothing reaches the other end early, or while its direction is cut. That includes the
//! opening, closing and refusal of a connection.

use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::thread;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};

use crate::forwarder::Forwarder;

pub(crate) const HEAL_CHECK: Duration = Duration::from_millis(5);

/// The delay and the cut of the link from one machine to another, in that direction only.
#[derive(Debug, Default)]
pub(crate) struct OneWayLink {
    delay_ns: AtomicU64,
    cut: AtomicBool,
    /// The sockets from which this link's bytes come.
    sources: Mutex<Vec<Weak<TcpStream>>>,
}

impl OneWayLink {
    pub fn set(&self, delay: Duration, cut: bool) {
        self.delay_ns.store(delay.as_nanos() as u64, SeqCst);
        self.cut.store(cut, SeqCst);
    }

    /// Closes the connections that use this link.
    pub fn reset(&self) {
        for socket in self.sources().iter().filter_map(Weak::upgrade) {
            let _ = socket.shutdown(Shutdown::Both);
        }
    }

    fn sources(&self) -> MutexGuard<'_, Vec<Weak<TcpStream>>> {
        let mut sources = self.sources.lock().unwrap_or_else(PoisonError::into_inner);
        sources.retain(|socket| socket.strong_count() > 0);
        sources
    }

    pub fn delay(&self) -> Duration {
        Duration::from_nanos(self.delay_ns.load(SeqCst))
    }

    pub fn is_cut(&self) -> bool {
        self.cut.load(SeqCst)
    }
}

/// Forwards each connection that reaches `listener` to `destination`, on background threads.
pub(crate) fn carry(
    listener: TcpListener,
    destination: impl Fn() -> SocketAddr + Send + 'static,
    out: Arc<OneWayLink>,
    back: Arc<OneWayLink>,
) {
    thread::spawn(move || {
        for near in listener.incoming() {
            let (destination, out, back) = (destination(), out.clone(), back.clone());
            match near {
                Ok(near) => drop(thread::spawn(move || join(near, destination, out, back))),
                Err(_) => thread::sleep(HEAL_CHECK),
            }
        }
    });
}

fn join(
    near: TcpStream,
    destination: SocketAddr,
    out: Arc<OneWayLink>,
    back: Arc<OneWayLink>,
) -> io::Result<()> {
    // A handshake takes a round trip, and both directions.
    thread::sleep(out.delay() + back.delay());
    while out.is_cut() || back.is_cut() {
        let caller_gave_up = wait(&near, PollFlags::RDHUP, HEAL_CHECK);
        if caller_gave_up {
            return Ok(());
        }
    }
    let [near, far] = [near, TcpStream::connect(destination)?].map(Arc::new);
    for (socket, link) in [(&near, &out), (&far, &back)] {
        link.sources().push(Arc::downgrade(socket));
        socket.set_nodelay(true)?;
        socket.set_nonblocking(true)?;
    }
    Forwarder::start(near.clone(), far.clone(), out);
    Forwarder::start(far, near, back);
    Ok(())
}

fn wait(socket: &TcpStream, event: PollFlags, limit: Duration) -> bool {
    poll(&mut [PollFd::new(socket, event)], limit.try_into().ok().as_ref()) == Ok(1)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::time::Instant;

    use super::*;
    use crate::forwarder::CHUNK_LEN;

    const A_WHILE: Duration = Duration::from_millis(200);

    struct Bench {
        entrance: SocketAddr,
        server: TcpListener,
        out: Arc<OneWayLink>,
        back: Arc<OneWayLink>,
    }

    impl Bench {
        fn new() -> Self {
            let [relay, server] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
            let (entrance, out, back) =
                (relay.local_addr().unwrap(), Arc::default(), Arc::default());
            let destination = server.local_addr().unwrap();
            carry(relay, move || destination, Arc::clone(&out), Arc::clone(&back));
            Self { entrance, server, out, back }
        }

        fn connect(&self) -> (TcpStream, TcpStream) {
            (TcpStream::connect(self.entrance).unwrap(), self.server.accept().unwrap().0)
        }
    }

    fn hears_nothing(socket: &TcpStream) -> bool {
        !wait(socket, PollFlags::IN, A_WHILE)
    }

    fn say_and_hang_up(mut socket: &TcpStream, words: &str) {
        socket.write_all(words.as_bytes()).unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
    }

    #[test]
    fn nothing_arrives_early() {
        let bench = Bench::new();
        let (caller, callee) = bench.connect();
        bench.out.set(A_WHILE, false);
        let sent = Instant::now();
        say_and_hang_up(&caller, "hello");
        callee.peek(&mut [0]).unwrap();
        assert!(sent.elapsed() >= A_WHILE);
    }

    #[test]
    fn a_reset_ends_the_open_connections_and_admits_new_ones() {
        let bench = Bench::new();
        let (mut caller, callee) = bench.connect();
        caller.write_all(b"x").unwrap();
        callee.peek(&mut [0]).unwrap();
        bench.out.reset();
        assert_eq!(io::read_to_string(&caller).unwrap(), "");
        assert_eq!(io::read_to_string(&callee).unwrap(), "x");

        let (caller, callee) = bench.connect();
        say_and_hang_up(&caller, "again");
        assert_eq!(io::read_to_string(&callee).unwrap(), "again");
    }

    #[test]
    fn a_one_way_cut_holds_bytes_and_the_close_until_it_heals() {
        let bench = Bench::new();
        let (caller, callee) = bench.connect();
        bench.out.set(Duration::ZERO, true);
        say_and_hang_up(&caller, "held");
        say_and_hang_up(&callee, "passed");
        assert_eq!(io::read_to_string(&caller).unwrap(), "passed");
        assert!(hears_nothing(&callee));

        bench.out.set(Duration::ZERO, false);
        assert_eq!(io::read_to_string(&callee).unwrap(), "held");
    }

    #[test]
    fn a_call_made_during_a_cut_learns_nothing_of_the_far_end() {
        let Bench { entrance, server, back, .. } = Bench::new();
        back.set(Duration::ZERO, true);
        let caller = TcpStream::connect(entrance).unwrap();
        assert!(hears_nothing(&caller));
        server.set_nonblocking(true).unwrap();
        assert!(server.accept().is_err());
        drop(server);
        assert!(hears_nothing(&caller));

        back.set(Duration::ZERO, false);
        assert_eq!(io::read_to_string(&caller).unwrap(), "");
    }

    #[test]
    fn a_cut_holds_only_so_much_and_loses_none_of_it() {
        let bench = Bench::new();
        let (mut caller, mut callee) = bench.connect();
        bench.out.set(Duration::ZERO, true);
        caller.set_write_timeout(Some(A_WHILE)).unwrap();
        let mut sent = 0;
        while let Ok(len) = caller.write(&[7; CHUNK_LEN]) {
            sent += len as u64;
            assert!(sent < 256 << 20, "the sender was never held back");
        }
        drop(caller);
        bench.out.set(Duration::ZERO, false);
        assert_eq!(io::copy(&mut callee, &mut io::sink()).unwrap(), sent);
    }
}
