//! Notices that this process has been restored from a checkpoint of its memory, as CRIU does for containers.
//!
//! Such a process has forgotten what it did after the checkpoint, and no hypervisor says so. If its monotonic clock
//! has gone on meanwhile, it would take the gap for a freeze. But a restore has to create the process's pipes anew, and
//! cannot give them their old inode numbers and times. So the process keeps a pipe, and stops if that has changed.
//!
//! If the clock goes on from the checkpoint instead, the peers show the lost time. See "A process that has lost time"
//! in docs/design/replication.md.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use anyhow::{Result, anyhow};
use node::Time;

use crate::StartAgain;

/// A busy event loop need not pay for a system call in every turn. Any gap that the core could take for a freeze is far
/// longer than this, so the turn that sees it always checks.
const CHECK_EVERY: Duration = Duration::from_millis(10);

pub(crate) struct RestoreWatch {
    pipe: File,
    at_start: (u64, i64, i64),
    checked_at: Time,
}

impl RestoreWatch {
    pub fn new() -> io::Result<Self> {
        let pipe = File::from(OwnedFd::from(io::pipe()?.0));
        Ok(Self { at_start: identity(&pipe)?, pipe, checked_at: Time::ZERO })
    }

    /// Fails if this process is a restored copy. Call it after reading `now`, and before anything is sent. The next
    /// start makes a new claim, and goes through restart recovery.
    pub fn check(&mut self, now: Time) -> Result<()> {
        if now.abs_diff(self.checked_at) < CHECK_EVERY {
            return Ok(());
        }
        self.checked_at = now;
        if identity(&self.pipe)? == self.at_start {
            return Ok(());
        }
        Err(anyhow!(StartAgain)
            .context("stopping, as this process has been restored from a checkpoint of its memory"))
    }
}

fn identity(pipe: &File) -> io::Result<(u64, i64, i64)> {
    pipe.metadata().map(|it| (it.ino(), it.ctime(), it.ctime_nsec()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_whose_pipe_has_been_created_anew_starts_again() {
        let mut watch = RestoreWatch::new().unwrap();
        watch.check(Time::from_secs(5)).expect("a freeze alone changes nothing");
        watch.pipe = RestoreWatch::new().unwrap().pipe;
        assert!(watch.check(Time::from_secs(10)).unwrap_err().is::<StartAgain>());
    }
}
