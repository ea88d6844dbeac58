//! Carries TCP connections over a link that has a delay, and that can be thin, lossy or cut
//! silently.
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
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use socket2::{SockFilter, SockRef};

use crate::forwarder::{CHUNK_LEN, Forwarder};

pub(crate) const HEAL_CHECK: Duration = Duration::from_millis(5);

/// A limit on bandwidth, which several links may share.
#[derive(Debug)]
pub(crate) struct Pipe {
    bytes_per_s: f64,
    busy_until: Mutex<Instant>,
}

impl Pipe {
    /// The pipe's own queue. Anything more waits in the senders' sockets, as it does under TCP.
    pub const QUEUE: Duration = Duration::from_millis(10);

    pub fn new(mbit_per_s: f64) -> Self {
        Self { bytes_per_s: mbit_per_s * 125e3, busy_until: Instant::now().into() }
    }

    /// How much one connection may send before the others get a turn: a third of a millisecond's
    /// worth, or one packet.
    pub fn turn_len(&self) -> usize {
        ((self.bytes_per_s / 3e3) as usize).clamp(1500, CHUNK_LEN)
    }

    /// Queues `len` bytes, and returns when the last of them leaves.
    pub fn send(&self, len: usize) -> Instant {
        let mut busy_until = locked(&self.busy_until);
        *busy_until = Instant::now().max(*busy_until)
            + Duration::from_secs_f64(len as f64 / self.bytes_per_s);
        *busy_until
    }
}

/// The link from one machine to another, in that direction only.
#[derive(Debug, Default)]
pub(crate) struct OneWayLink {
    delay_ns: AtomicU64,
    cut: AtomicBool,
    loss: Mutex<f64>,
    pipe: Mutex<Option<Arc<Pipe>>>,
    bytes_sent: AtomicU64,
    /// The sockets from which this link's bytes come.
    sources: Mutex<Vec<Weak<TcpStream>>>,
}

impl OneWayLink {
    pub fn set(&self, delay: Duration, cut: bool) {
        self.delay_ns.store(delay.as_nanos() as u64, SeqCst);
        self.cut.store(cut, SeqCst);
    }

    pub fn shape(&self, share: f64, pipe: Option<Arc<Pipe>>) -> io::Result<()> {
        *locked(&self.pipe) = pipe;
        let mut loss = locked(&self.loss);
        *loss = share;
        self.sources().iter().filter_map(Weak::upgrade).try_for_each(|socket| lose(&socket, share))
    }

    fn add_source(&self, socket: &Arc<TcpStream>) -> io::Result<()> {
        let loss = locked(&self.loss);
        self.sources().push(Arc::downgrade(socket));
        lose(socket, *loss)
    }

    pub fn pipe(&self) -> Option<Arc<Pipe>> {
        locked(&self.pipe).clone()
    }

    pub fn count(&self, len: usize) {
        self.bytes_sent.fetch_add(len as u64, SeqCst);
    }

    pub fn bytes_sent(&self) -> u64 {
        self.bytes_sent.load(SeqCst)
    }

    /// Closes the connections that use this link.
    pub fn reset(&self) {
        for socket in self.sources().iter().filter_map(Weak::upgrade) {
            let _ = socket.shutdown(Shutdown::Both);
        }
    }

    fn sources(&self) -> MutexGuard<'_, Vec<Weak<TcpStream>>> {
        let mut sources = locked(&self.sources);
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

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Makes the kernel drop a share of the packets that reach `socket`. The sender repairs each loss
/// over loopback, which is quicker than across a real link.
fn lose(socket: &TcpStream, share: f64) -> io::Result<()> {
    // Classic BPF, which needs no privilege.
    const LOAD: u16 = 0x20;
    const JUMP_IF_AT_LEAST: u16 = 0x35;
    const KEEP_BYTES: u16 = 0x06;
    const RANDOM_NUMBER: u32 = 0xffff_f038;
    if share == 0.0 {
        // This fails if there is no filter.
        let _ = SockRef::from(socket).detach_filter();
        return Ok(());
    }
    SockRef::from(socket).attach_filter(&[
        SockFilter::new(LOAD, 0, 0, RANDOM_NUMBER),
        SockFilter::new(JUMP_IF_AT_LEAST, 1, 0, (share * f64::from(u32::MAX)) as u32),
        SockFilter::new(KEEP_BYTES, 0, 0, 0),
        SockFilter::new(KEEP_BYTES, 0, 0, u32::MAX),
    ])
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
        link.add_source(socket)?;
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

    use super::*;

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
    fn connections_share_a_thin_link_and_their_bytes_are_counted() {
        let bench = Bench::new();
        let connections = [bench.connect(), bench.connect()];
        // Each connection's words take half of `A_WHILE`.
        let words = "x".repeat(12_500);
        bench.out.shape(0.0, Some(Pipe::new(1.0).into())).unwrap();
        let sent = Instant::now();
        connections.iter().for_each(|(caller, _)| say_and_hang_up(caller, &words));
        for (_, callee) in &connections {
            assert_eq!(io::read_to_string(callee).unwrap(), words);
        }
        assert!(sent.elapsed() >= A_WHILE);
        assert_eq!([bench.out.bytes_sent(), bench.back.bytes_sent()], [25_000, 0]);
    }

    #[test]
    fn lost_packets_are_sent_again() {
        let bench = Bench::new();
        let (caller, callee) = bench.connect();
        say_and_hang_up(&callee, "ready");
        assert_eq!(io::read_to_string(&caller).unwrap(), "ready");
        bench.out.shape(1.0, None).unwrap();
        say_and_hang_up(&caller, "late");
        assert!(hears_nothing(&callee));

        bench.out.shape(0.0, None).unwrap();
        assert_eq!(io::read_to_string(&callee).unwrap(), "late");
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
