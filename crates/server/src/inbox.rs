//! How other threads reach the engine.
//!
//! Waking a thread costs more than most of what it is woken for, so the bell rings only if the engine
//! has said that it is going to sleep, and then only once.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Mutex, MutexGuard};

use api::Responder;
use node::Input;
use replication::NodeId;
use rustix::event::{EventfdFlags, eventfd};
use service::{Call, Caller, Reply, RetryReason};

use crate::link::Link;

/// The rest is bounded by what the node has asked for.
const CALLS_MAX: usize = 1 << 15;

pub(crate) enum Arrival {
    Calls(Caller, Vec<(Call, Responder)>),
    Input(Input),
    DiskFailed(store::Error),
    Link(NodeId, Box<Link>),
}

pub(crate) struct Inbox {
    queue: Mutex<Queue>,
    bell: OwnedFd,
}

#[derive(Default)]
struct Queue {
    arrivals: Vec<Arrival>,
    calls: usize,
    engine_sleeps: bool,
    engine_rests: bool,
    urgent: bool,
}

impl Inbox {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            queue: Mutex::default(),
            bell: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
        })
    }

    pub fn push(&self, arrival: Arrival) {
        self.enqueue(self.lock(), arrival);
    }

    fn enqueue(&self, mut queue: MutexGuard<Queue>, arrival: Arrival) {
        let urgent = matches!(arrival, Arrival::Input(Input::Disk(node::disk::Done::LogWritten)));
        queue.urgent |= urgent;
        queue.arrivals.push(arrival);
        let sleeps =
            std::mem::take(&mut queue.engine_sleeps) | (urgent && std::mem::take(&mut queue.engine_rests));
        drop(queue);
        if sleeps {
            rustix::io::write(&self.bell, &1u64.to_ne_bytes()).expect("the bell's count cannot overflow");
        }
    }

    /// Returns whether the engine may sleep, which it may if nothing waits. It must then watch the bell.
    pub fn prepare_to_sleep(&self) -> bool {
        let mut queue = self.lock();
        queue.engine_sleeps = queue.arrivals.is_empty();
        queue.engine_sleeps
    }

    pub fn prepare_to_rest(&self) -> bool {
        let mut queue = self.lock();
        queue.engine_rests = !queue.urgent;
        queue.engine_rests
    }

    pub fn bell(&self) -> BorrowedFd<'_> {
        self.bell.as_fd()
    }

    pub fn silence_bell(&self) {
        let _ = rustix::io::read(&self.bell, &mut [0; 8]);
    }

    /// Swaps what has arrived into `arrivals`, which is empty.
    pub fn take(&self, arrivals: &mut Vec<Arrival>) {
        let mut queue = self.lock();
        (queue.calls, queue.engine_sleeps) = (0, false);
        (queue.urgent, queue.engine_rests) = (false, false);
        std::mem::swap(&mut queue.arrivals, arrivals);
    }

    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("nothing panics while holding the inbox")
    }
}

impl api::Backend for Inbox {
    fn calls_max(&self) -> usize {
        node::Tuning::default().calls_max
    }

    fn submit(&self, caller: Caller, calls: Vec<(Call, Responder)>) {
        let mut queue = self.lock();
        if queue.calls < CALLS_MAX {
            queue.calls += calls.len();
            return self.enqueue(queue, Arrival::Calls(caller, calls));
        }
        drop(queue);
        calls.into_iter().for_each(|(_, responder)| responder.send(Reply::Retry(RetryReason::Overloaded)));
    }
}
