//! Decides which thread runs the execution stage.
//!
//! Waking a thread costs more than executing a small epoch, and a transfer would meet that six times.
//! So while execution has little to do, the event loop runs it between its own turns. Once it is busy
//! it moves to a thread of its own, and appends, acknowledgements and heartbeats no longer wait for it.
//!
//! The two stages exchange the same batches either way. The choice changes only their timing.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::execution_loop::ExecutionLoop;
use crate::huge_pages::allow_huge_pages;
use crate::inbox::{Arrival, Inboxes};

/// Execution is busy once its turns have taken this long within one `WINDOW`.
const BUSY_FROM: Duration = Duration::from_millis(6);
const WINDOW: Duration = Duration::from_millis(10);
/// It returns to the event loop once it has not been busy for this long.
const QUIET_FOR: Duration = Duration::from_millis(100);

pub(crate) struct Placement {
    /// It is `None` while the stage is on its own thread.
    here: Option<Box<ExecutionLoop>>,
    load: Load,
    away: mpsc::Sender<Box<ExecutionLoop>>,
}

impl Placement {
    pub fn start(execution: ExecutionLoop, inboxes: Arc<Inboxes>) -> Self {
        allow_huge_pages(false);
        let (away, arriving) = mpsc::channel::<Box<ExecutionLoop>>();
        crate::spawn("execution", move || {
            for mut execution in arriving {
                allow_huge_pages(true);
                execution.is_busy = true;
                let outcome = run_while_busy(&mut execution);
                execution.is_busy = false;
                allow_huge_pages(false);
                inboxes.replication.push(Arrival::ExecutionBack(execution, outcome));
            }
        });
        Self { here: Some(execution.into()), load: Load::new(Instant::now()), away }
    }

    /// The stage, while the event loop must give it its turns.
    pub fn here(&self) -> Option<&ExecutionLoop> {
        self.here.as_deref()
    }

    pub fn take_back(&mut self, execution: Box<ExecutionLoop>) {
        self.here = Some(execution);
    }

    /// Gives the stage a turn if it is here, and sends it away if it has become busy.
    pub fn turn(&mut self) -> Result<()> {
        let Some(execution) = &mut self.here else { return Ok(()) };
        let began = Instant::now();
        execution.turn()?;
        if self.load.note_turn(began, Instant::now()) {
            let sent = self.here.take().map(|execution| self.away.send(execution));
            assert!(sent.is_some_and(|it| it.is_ok()), "that thread ends only with the process");
        }
        Ok(())
    }
}

fn run_while_busy(execution: &mut ExecutionLoop) -> Result<()> {
    rustix::thread::set_current_timer_slack(std::num::NonZeroU64::new(1))?;
    let mut busy_at = Instant::now();
    let mut load = Load::new(busy_at);
    while busy_at.elapsed() < QUIET_FOR {
        wait(execution)?;
        let began = Instant::now();
        execution.turn()?;
        if load.note_turn(began, Instant::now()) {
            busy_at = Instant::now();
        }
    }
    Ok(())
}

fn wait(execution: &ExecutionLoop) -> Result<()> {
    let (inbox, rest) = (&execution.inboxes().execution, execution.rest().min(QUIET_FOR));
    if rest.is_zero() || !inbox.prepare_to_sleep() {
        return Ok(());
    }
    let mut watched = [PollFd::from_borrowed_fd(inbox.wakeup(), PollFlags::IN)];
    match poll(&mut watched, Some(&Timespec::try_from(rest)?)) {
        Ok(0) | Err(rustix::io::Errno::INTR) => {}
        Ok(_) => inbox.clear_wakeup(),
        Err(error) => return Err(error).context("cannot wait for work to execute"),
    }
    Ok(())
}

/// How long the turns of the present window have taken.
struct Load {
    since: Instant,
    spent: Duration,
}

impl Load {
    fn new(since: Instant) -> Self {
        Self { since, spent: Duration::ZERO }
    }

    /// Returns whether execution is busy.
    fn note_turn(&mut self, began: Instant, ended: Instant) -> bool {
        if began >= self.since + WINDOW {
            *self = Self::new(began);
        }
        self.spent += ended - began;
        self.spent >= BUSY_FROM
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn execution_is_busy_if_its_turns_fill_much_of_one_window_and_not_if_they_are_spread() {
        let is_ever_busy = |gap: Duration| {
            let start = Instant::now();
            let mut load = Load::new(start);
            let mut turns = (0..100).map(|turn| start + gap * turn);
            turns.any(|began| load.note_turn(began, began + BUSY_FROM / 4))
        };
        assert!(is_ever_busy(WINDOW / 5));
        assert!(!is_ever_busy(WINDOW / 2));
    }
}
