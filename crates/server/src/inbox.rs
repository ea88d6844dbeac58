//! How other threads reach the engine.
//!
//! Waking a thread costs more than most of what it is woken for, so the bell rings only if the engine
//! has said that it is going to sleep, and then only once. The front bounds the calls that wait here,
//! and the rest is bounded by what the node has asked for.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};

use api::Responder;
use ledger::{PartitionId, Snapshot};
use node::Input;
use replication::NodeId;
use rustix::event::{EventfdFlags, eventfd};
use service::{Call, Caller};

use crate::link::Link;

pub(crate) enum Arrival {
    Calls(Caller, Vec<(Call, Responder)>),
    Input(Input),
    DiskFailed(store::Error),
    /// The sender is dropped if there is none.
    SnapshotWanted(PartitionId, mpsc::Sender<Arc<Snapshot>>),
    /// A peer knows that this machine has been replaced or removed.
    Retired,
    Link(NodeId, Box<Link>),
}

pub(crate) struct Inbox {
    queue: Mutex<Queue>,
    bell: OwnedFd,
}

#[derive(Default)]
struct Queue {
    arrivals: Vec<Arrival>,
    engine_sleeps: bool,
}

impl Inbox {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            queue: Mutex::default(),
            bell: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
        })
    }

    pub fn push(&self, arrival: Arrival) {
        let mut queue = self.lock();
        queue.arrivals.push(arrival);
        let sleeps = std::mem::take(&mut queue.engine_sleeps);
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

    pub fn bell(&self) -> BorrowedFd<'_> {
        self.bell.as_fd()
    }

    pub fn silence_bell(&self) {
        let _ = rustix::io::read(&self.bell, &mut [0; 8]);
    }

    /// Swaps what has arrived into `arrivals`, which is empty.
    pub fn take(&self, arrivals: &mut Vec<Arrival>) {
        let mut queue = self.lock();
        queue.engine_sleeps = false;
        std::mem::swap(&mut queue.arrivals, arrivals);
    }

    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("nothing panics while holding the inbox")
    }
}
