//! A timer with a finer resolution than tokio's, which rounds up to a millisecond and would send
//! requests in bunches.

use std::io;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe::Receiver;

pub(crate) struct PreciseTimer {
    /// A timerfd reads like a pipe.
    timer: Receiver,
    set_for: Option<Instant>,
}

impl PreciseTimer {
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(
            TimerfdClockId::Monotonic,
            TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC,
        )?;
        Ok(Self { timer: Receiver::from_owned_fd_unchecked(timer)?, set_for: None })
    }

    /// Waits until the deadline, and always lets other tasks run first. It is safe to cancel.
    pub async fn wait_until(&mut self, deadline: Instant) -> io::Result<()> {
        let left = deadline.saturating_duration_since(Instant::now());
        if left == Duration::ZERO {
            tokio::task::yield_now().await;
            return Ok(());
        }
        if self.set_for.replace(deadline) != Some(deadline) {
            let it_value = left.try_into().map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        }
        // A read that does not fill its buffer tells tokio that nothing more is ready, which saves
        // a system call.
        let _expirations = self.timer.read(&mut [0; 16]).await?;
        self.set_for = None;
        Ok(())
    }
}
