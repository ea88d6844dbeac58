//! Forwards the bytes of every relayed connection, on a few threads.
//!
//! Waking a thread costs the sender more than its write does, and a real link has no such cost. So
//! while bytes are flowing, a thread sleeps briefly between rounds instead of blocking on its
//! sockets. That can only make bytes late, by up to one sleep on the way in and another on the way
//! out.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::num::NonZeroU64;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};

use crate::tcp_link::{HEAL_CHECK, OneWayLink, Pipe};

pub(crate) const CHUNK_LEN: usize = 64 << 10;
/// Once this many bytes are held, the forwarder stops reading. The sender's socket then fills, as
/// it would on a real link.
const HELD_BYTES_MAX: usize = 4 << 20;
const POLL_SLEEP: Duration = Duration::from_micros(70);
/// After this long with nothing to read, a thread waits on its sockets again.
const IDLE_AFTER: Duration = Duration::from_micros(400);
const CORES_A_THREAD: usize = 16;

/// One direction of one connection. Both sockets are non-blocking.
pub(crate) struct Forwarder {
    from: Arc<TcpStream>,
    to: Arc<TcpStream>,
    link: Arc<OneWayLink>,
    /// What is on its way, with the time at which each chunk is due. An empty chunk ends the
    /// stream.
    held: VecDeque<(Instant, Vec<u8>)>,
    held_bytes: usize,
    ended: bool,
    /// Whether `to` had no room at the last try.
    blocked: bool,
    /// Behind a limit on bandwidth, nothing more is read before this time.
    next_turn: Option<Instant>,
}

impl Forwarder {
    /// Starts a forwarder, which runs until the stream has ended or `to` is closed.
    pub fn start(from: Arc<TcpStream>, to: Arc<TcpStream>, link: Arc<OneWayLink>) {
        static THREADS: LazyLock<Vec<Sender<Forwarder>>> = LazyLock::new(start_threads);
        static STARTED: AtomicUsize = AtomicUsize::new(0);
        let forwarder = Self {
            from,
            to,
            link,
            held: [].into(),
            held_bytes: 0,
            ended: false,
            blocked: false,
            next_turn: None,
        };
        THREADS[STARTED.fetch_add(1, Relaxed) % THREADS.len()]
            .send(forwarder)
            .expect("the threads never end");
    }

    fn has_room(&self) -> bool {
        !self.ended && self.held_bytes < HELD_BYTES_MAX && self.awaited_turn().is_none()
    }

    fn awaited_turn(&self) -> Option<Instant> {
        self.next_turn.filter(|&turn| turn > Instant::now())
    }

    /// Returns when the next chunk is due, unless the link is cut or the receiver is blocked.
    fn due(&self) -> Option<Instant> {
        self.held.front().map(|&(due, _)| due).filter(|_| !self.blocked && !self.link.is_cut())
    }

    fn fill(&mut self, buffer: &mut [u8]) {
        let pipe = self.link.pipe();
        let most = pipe.as_deref().map_or(CHUNK_LEN, Pipe::turn_len);
        let len = match (&*self.from).read(&mut buffer[..most]) {
            Err(error) if is_busy(&error) => return,
            read => read.unwrap_or(0),
        };
        let sent = pipe.map(|pipe| pipe.send(len));
        self.next_turn = sent.map(|sent| sent - Pipe::QUEUE);
        self.link.count(len);
        self.held.push_back((
            sent.unwrap_or_else(Instant::now) + self.link.delay(),
            buffer[..len].to_vec(),
        ));
        self.held_bytes += len;
        self.ended = len == 0;
    }

    /// Writes the chunks that are due. Returns false once the forwarder has finished.
    fn deliver(&mut self) -> bool {
        self.blocked = false;
        while self.due().is_some_and(|due| due <= Instant::now()) {
            let (_, bytes) = &mut self.held[0];
            if bytes.is_empty() {
                let _ = self.to.shutdown(Shutdown::Write);
                return false;
            }
            let len = match (&*self.to).write(bytes) {
                Ok(len) => len,
                Err(error) if is_busy(&error) => 0,
                Err(_) => return false,
            };
            bytes.drain(..len);
            self.held_bytes -= len;
            self.blocked = self.held.pop_front_if(|(_, rest)| rest.is_empty()).is_none();
        }
        true
    }
}

fn start_threads() -> Vec<Sender<Forwarder>> {
    let start = |_| {
        let (sender, new_forwarders) = mpsc::channel();
        thread::spawn(move || work(&new_forwarders));
        sender
    };
    (0..thread::available_parallelism().map_or(1, usize::from).div_ceil(CORES_A_THREAD))
        .map(start)
        .collect()
}

fn work(new_forwarders: &Receiver<Forwarder>) {
    // Linux may otherwise add 50 µs to each wait.
    let _ = rustix::thread::set_current_timer_slack(NonZeroU64::new(1));
    let (mut forwarders, mut buffer, mut last_read) =
        (Vec::new(), vec![0; CHUNK_LEN], Instant::now());
    loop {
        if forwarders.is_empty() {
            forwarders.extend(new_forwarders.recv());
        }
        forwarders.extend(new_forwarders.try_iter());
        let mut limit = Duration::ZERO;
        if last_read.elapsed() < IDLE_AFTER {
            thread::sleep(POLL_SLEEP);
        } else {
            let waits = forwarders
                .iter()
                .flat_map(|it| [it.due(), it.awaited_turn()])
                .flatten()
                .map(|due| due - Instant::now());
            limit = waits.fold(HEAL_CHECK, Duration::min);
        }
        for place in readable(&forwarders, limit) {
            forwarders[place].fill(&mut buffer);
            last_read = Instant::now();
        }
        forwarders.retain_mut(Forwarder::deliver);
    }
}

/// Waits until any forwarder can make progress or `limit` has passed. Returns the indexes of those
/// that have something to read.
fn readable(forwarders: &[Forwarder], limit: Duration) -> Vec<usize> {
    let places: Vec<_> =
        (0..forwarders.len()).filter(|&place| forwarders[place].has_room()).collect();
    let reading = places.iter().map(|&place| PollFd::new(&forwarders[place].from, PollFlags::IN));
    let writing = forwarders
        .iter()
        .filter(|forwarder| forwarder.blocked)
        .map(|forwarder| PollFd::new(&forwarder.to, PollFlags::OUT));
    let mut watched: Vec<_> = reading.chain(writing).collect();
    let _ = poll(&mut watched, limit.try_into().ok().as_ref());
    places
        .into_iter()
        .zip(watched)
        .filter(|(_, it)| !it.revents().is_empty())
        .map(|(place, _)| place)
        .collect()
}

fn is_busy(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted)
}
