//! A process that outlives the command that started it.
//!
//! Linux reuses process IDs, so an ID in a file may now belong to another process. A process is
//! therefore identified by its ID, its start time and the kernel's boot ID. It is signalled only
//! through a pidfd that was opened before those were compared.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use serde::{Deserialize, Serialize};

/// A killed process may first have to finish an fsync and free gigabytes of memory.
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Process {
    pub pid: u32,
    started: u64,
    boot: String,
}

impl Process {
    /// Starts `command` with its output appended to `log`, holding none of our pipes.
    pub fn spawn(command: &mut Command, log: &Path) -> Result<Self> {
        Self::spawn_with_input(command, Stdio::null(), log)
    }

    /// Like [`Self::spawn`], but the program runs only once `record` has succeeded. Otherwise a
    /// parent that was killed in between would leave a process that nobody can find and stop.
    ///
    /// A shell waits for a line from the parent, and then becomes the program, with the same
    /// process ID. If the parent dies first, the pipe closes and the shell exits. Only the program,
    /// the arguments and the added environment of `command` are used.
    ///
    /// The process leads a group of its own. Linux may send SIGHUP to a whole group when one member
    /// exits while another is stopped, so in a shared group one machine's end could kill the rest.
    pub fn spawn_recorded(
        command: &Command,
        dir: &Path,
        log: &Path,
        record: impl FnOnce(&Self) -> Result<()>,
    ) -> Result<Self> {
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", r#"read -r line && exec "$0" "$@" </dev/null"#]);
        shell.arg(command.get_program()).args(command.get_args()).current_dir(dir).process_group(0);
        shell.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
        let (input, mut pipe) = io::pipe()?;
        let process = Self::spawn_with_input(&mut shell, input.into(), log)?;
        record(&process)?;
        pipe.write_all(b"\n")?;
        Ok(process)
    }

    fn spawn_with_input(command: &mut Command, input: Stdio, log: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        let spawned = command.stdin(input).stdout(log.try_clone()?).stderr(log).spawn();
        let mut child =
            spawned.with_context(|| format!("cannot run {}", command.get_program().display()))?;
        let process = Self::identify(child.id()).context("cannot find the new process in /proc");
        // A long-lived parent, such as a drill, would otherwise collect zombies.
        thread::spawn(move || child.wait());
        process
    }

    fn identify(pid: u32) -> Option<Self> {
        let started = stat(pid)?.starttime;
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        Some(Self { pid, started, boot: boot.trim().to_owned() })
    }

    pub fn is_running(&self) -> bool {
        self.handle().is_some() && !self.exits_within(Duration::ZERO)
    }

    pub fn is_paused(&self) -> bool {
        stat(self.pid).is_some_and(|stat| stat.state == 'T')
    }

    /// Does nothing to a process that has gone.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        match self.handle().map(|handle| pidfd_send_signal(handle, signal)) {
            None | Some(Ok(()) | Err(Errno::SRCH)) => Ok(()),
            Some(Err(error)) => {
                Err(error).with_context(|| format!("cannot signal process {}", self.pid))
            }
        }
    }

    /// Returns once its last thread has ended, and so its ports and locks are free.
    pub fn await_exit(&self) -> Result<()> {
        ensure!(
            self.exits_within(EXIT_TIMEOUT),
            "process {} has not ended; is the disk hung?",
            self.pid
        );
        Ok(())
    }

    fn exits_within(&self, limit: Duration) -> bool {
        let Some(handle) = self.handle() else { return true };
        let limit = limit.try_into().ok();
        retry_on_intr(|| poll(&mut [PollFd::new(&handle, PollFlags::IN)], limit.as_ref())) == Ok(1)
    }

    fn handle(&self) -> Option<OwnedFd> {
        let handle =
            pidfd_open(Pid::from_raw(self.pid.try_into().ok()?)?, PidfdFlags::empty()).ok()?;
        (Self::identify(self.pid)? == *self).then_some(handle)
    }
}

fn stat(pid: u32) -> Option<procfs::process::Stat> {
    procfs::process::Process::new(pid as i32).ok()?.stat().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A failure to record closes the pipe, just as the death of the parent does.
    #[test]
    fn a_program_runs_only_once_its_process_is_recorded() {
        for is_recorded in [true, false] {
            let (directory, mut process) = (tempfile::tempdir().unwrap(), None);
            let record = |spawned: &Process| {
                process = Some(spawned.clone());
                ensure!(is_recorded, "the parent dies here");
                Ok(())
            };
            let (dir, log) = (directory.path(), directory.path().join("log"));
            let spawned =
                Process::spawn_recorded(Command::new("touch").arg("it ran"), dir, &log, record);
            process.unwrap().await_exit().unwrap();
            assert_eq!([spawned.is_ok(), dir.join("it ran").exists()], [is_recorded; 2]);
        }
    }

    #[test]
    fn a_recycled_number_is_never_signalled() {
        let directory = tempfile::tempdir().unwrap();
        let unrelated =
            Process::spawn(Command::new("sleep").arg("600"), &directory.path().join("log"))
                .unwrap();
        let long_dead = Process { started: unrelated.started - 1, ..unrelated.clone() };

        assert!(!long_dead.is_running());
        long_dead.signal(Signal::KILL).unwrap();
        assert!(!unrelated.exits_within(Duration::from_millis(200)));

        unrelated.signal(Signal::KILL).unwrap();
        unrelated.await_exit().unwrap();
        assert!(!unrelated.is_running());
    }
}
