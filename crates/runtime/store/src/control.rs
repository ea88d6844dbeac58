//! What all of a store's threads share: the callbacks that report to the node, and the flag that
//! halts them.
//!
//! Invariant: once the store has halted, after a failure or because it was dropped, it reports
//! nothing. Otherwise a write whose fsync had failed could be reported as durable.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use node::disk::Done;
use parking_lot::{Condvar, Mutex};

use crate::Error;

pub struct Control {
    dir: PathBuf,
    on_done: Box<dyn Fn(Done) + Send + Sync>,
    on_fatal: Box<dyn Fn(Error) + Send + Sync>,
    /// The bytes written to the log since the start.
    pub logged: AtomicU64,
    halted: AtomicBool,
    sleepers: (Mutex<()>, Condvar),
}

impl Control {
    pub fn new(
        dir: PathBuf,
        on_done: impl Fn(Done) + Send + Sync + 'static,
        on_fatal: impl Fn(Error) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (on_done, on_fatal) = (Box::new(on_done), Box::new(on_fatal));
        Arc::new(Self {
            dir,
            on_done,
            on_fatal,
            logged: 0.into(),
            halted: false.into(),
            sleepers: Default::default(),
        })
    }

    pub fn done(&self, done: Done) {
        if self.check().is_ok() {
            (self.on_done)(done);
        }
    }

    pub fn fail(&self, cause: io::Error) {
        if self.halt() {
            (self.on_fatal)(Error::disk(&self.dir, cause));
        }
    }

    /// Returns whether the store was still running.
    pub fn halt(&self) -> bool {
        let _awake = self.sleepers.0.lock();
        self.sleepers.1.notify_all();
        !self.halted.swap(true, Ordering::SeqCst)
    }

    /// Fails once the store has halted.
    pub fn check(&self) -> io::Result<()> {
        if self.halted.load(Ordering::SeqCst) {
            Err(io::Error::other("the store has stopped"))
        } else {
            Ok(())
        }
    }

    /// Sleeps, and fails as soon as the store halts, so that long work ends at its next pause.
    pub fn pause(&self, time: Duration) -> io::Result<()> {
        let mut asleep = self.sleepers.0.lock();
        self.check()?;
        self.sleepers.1.wait_for(&mut asleep, time);
        self.check()
    }

    /// Starts a thread whose error or panic stops the node.
    pub fn spawn(
        self: &Arc<Self>,
        name: &'static str,
        work: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<JoinHandle<()>> {
        let control = self.clone();
        thread::Builder::new().name(name.into()).spawn(move || {
            let panicked = |_| Err(io::Error::other(format!("the thread {name} panicked")));
            if let Err(cause) = catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(panicked) {
                control.fail(cause);
            }
        })
    }
}

/// Limits background work to a rate. Lost time is not made up, because that would cause a burst.
pub struct Pacer<'a> {
    control: &'a Control,
    bytes_per_second: u64,
    step_began: Instant,
    /// How much of `logged` has been matched, if logging speeds this work up.
    matched: Option<u64>,
}

impl<'a> Pacer<'a> {
    const LOOK_EVERY: Duration = Duration::from_millis(5);

    pub fn new(control: &'a Control, bytes_per_second: u64) -> Self {
        Self { control, bytes_per_second, step_began: Instant::now(), matched: None }
    }

    /// Allows the rate at which the log grows, plus `bytes_per_second`. This suits work that only
    /// has to keep up with the log.
    pub fn ahead_of_log(control: &'a Control, bytes_per_second: u64) -> Self {
        Self {
            matched: Some(control.logged.load(Ordering::Relaxed)),
            ..Self::new(control, bytes_per_second)
        }
    }

    /// Waits out the rest of the time that these bytes should have taken.
    pub fn spend(&mut self, bytes: usize) -> io::Result<()> {
        loop {
            let unmatched = self
                .matched
                .map_or(0, |matched| self.control.logged.load(Ordering::Relaxed) - matched);
            let free = unmatched.min(bytes as u64);
            let allowed = Duration::from_secs_f64(
                (bytes as u64 - free) as f64 / self.bytes_per_second as f64,
            );
            let rest = allowed.saturating_sub(self.step_began.elapsed());
            self.control.pause(rest.min(Self::LOOK_EVERY))?;
            if rest <= Self::LOOK_EVERY {
                (self.step_began, self.matched) =
                    (Instant::now(), self.matched.map(|matched| matched + free));
                return Ok(());
            }
        }
    }
}
