//! TCP connections carried over a link that is long, and that can be cut without a sound.
//!
//! A cut holds bytes, and the end of the stream, until it heals. That is what TCP makes of a dead
//! link; dropping bytes would corrupt the stream instead.
//! Invariant: nothing reaches the other end early, or while its direction is cut. That includes the
//! news that someone dialled, hung up, or is not listening.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};

const CHUNK_LEN: usize = 64 << 10;
/// Beyond this the sender's socket fills, as it would on a real link.
const HELD_BYTES_MAX: usize = 4 << 20;
const HEAL_CHECK: Duration = Duration::from_millis(5);

/// One direction between two machines.
#[derive(Debug, Default)]
pub(crate) struct Wire {
    delay_ns: AtomicU64,
    cut: AtomicBool,
}

impl Wire {
    pub fn set(&self, delay: Duration, cut: bool) {
        self.delay_ns.store(delay.as_nanos() as u64, SeqCst);
        self.cut.store(cut, SeqCst);
    }

    fn delay(&self) -> Duration {
        Duration::from_nanos(self.delay_ns.load(SeqCst))
    }

    fn is_cut(&self) -> bool {
        self.cut.load(SeqCst)
    }
}

/// Carries each connection that reaches `listener` to `destination`, on threads of its own.
pub(crate) fn carry(listener: TcpListener, destination: SocketAddr, out: Arc<Wire>, back: Arc<Wire>) {
    thread::spawn(move || {
        // Linux may otherwise add 50 µs to each wait. New threads inherit the setting.
        let _ = rustix::thread::set_current_timer_slack(NonZeroU64::new(1));
        for near in listener.incoming() {
            let (out, back) = (out.clone(), back.clone());
            match near {
                Ok(near) => drop(thread::spawn(move || join(&near, destination, &out, &back))),
                Err(_) => thread::sleep(HEAL_CHECK),
            }
        }
    });
}

fn join(near: &TcpStream, destination: SocketAddr, out: &Wire, back: &Wire) -> io::Result<()> {
    // A handshake takes a round trip, and both directions.
    thread::sleep(out.delay() + back.delay());
    while out.is_cut() || back.is_cut() {
        let caller_gave_up = wait(near, PollFlags::RDHUP, Some(HEAL_CHECK));
        if caller_gave_up {
            return Ok(());
        }
    }
    let far = TcpStream::connect(destination)?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    thread::scope(|scope| {
        scope.spawn(|| pump(&far, near, back));
        pump(near, &far, out)
    })
}

fn pump(from: &TcpStream, mut to: &TcpStream, wire: &Wire) -> io::Result<()> {
    let mut held = Held::default();
    let mut buffer = vec![0; CHUNK_LEN];
    loop {
        let next_due = held.chunks.front().map(|(due, _)| due.saturating_duration_since(Instant::now()));
        match next_due {
            Some(_) if wire.is_cut() => held.fill(from, &mut buffer, wire, Some(HEAL_CHECK)),
            Some(Duration::ZERO) => match held.pop().as_slice() {
                [] => return to.shutdown(Shutdown::Write),
                bytes => to.write_all(bytes)?,
            },
            _ => held.fill(from, &mut buffer, wire, next_due),
        }
    }
}

/// What is on its way, with the time at which each chunk is due. An empty chunk ends the stream.
#[derive(Default)]
struct Held {
    chunks: VecDeque<(Instant, Vec<u8>)>,
    bytes: usize,
    ended: bool,
}

impl Held {
    /// Takes one more chunk, if there is room and it arrives within `limit`.
    fn fill(&mut self, mut from: &TcpStream, buffer: &mut [u8], wire: &Wire, limit: Option<Duration>) {
        if self.ended || self.bytes >= HELD_BYTES_MAX {
            thread::sleep(limit.unwrap_or_default());
        } else if limit.is_none() || wait(from, PollFlags::IN, limit) {
            let len = from.read(buffer).unwrap_or(0);
            self.chunks.push_back((Instant::now() + wire.delay(), buffer[..len].to_vec()));
            self.bytes += len;
            self.ended = len == 0;
        }
    }

    fn pop(&mut self) -> Vec<u8> {
        let (_, bytes) = self.chunks.pop_front().expect("a chunk is due");
        self.bytes -= bytes.len();
        bytes
    }
}

fn wait(socket: &TcpStream, event: PollFlags, limit: Option<Duration>) -> bool {
    let limit = limit.and_then(|limit| limit.try_into().ok());
    poll(&mut [PollFd::new(socket, event)], limit.as_ref()) == Ok(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    const A_WHILE: Duration = Duration::from_millis(200);

    struct Bench {
        entrance: SocketAddr,
        server: TcpListener,
        out: Arc<Wire>,
        back: Arc<Wire>,
    }

    impl Bench {
        fn new() -> Self {
            let [relay, server] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
            let (entrance, out, back) = (relay.local_addr().unwrap(), Arc::default(), Arc::default());
            carry(relay, server.local_addr().unwrap(), Arc::clone(&out), Arc::clone(&back));
            Self { entrance, server, out, back }
        }

        fn connect(&self) -> (TcpStream, TcpStream) {
            (TcpStream::connect(self.entrance).unwrap(), self.server.accept().unwrap().0)
        }
    }

    fn hears_nothing(socket: &TcpStream) -> bool {
        !wait(socket, PollFlags::IN, Some(A_WHILE))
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
