//! The watchdog, which takes a lab down when the process that owns the lab ends, however it ends.
//!
//! A process that is killed with SIGKILL cannot clean up, so the watchdog is a separate process,
//! which reads a pipe from the owner. The kernel closes that pipe whether the owner returns, panics
//! or is killed.

use std::io::{self, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::sync::{Arc, Mutex};
use std::{env, fs, thread};

use anyhow::{Context, Result};
use rustix::process::{Signal, kill_current_process_group};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::Lab;
use crate::state::State;

const ENDING_SIGNALS: [i32; 3] = [SIGHUP, SIGINT, SIGTERM];
const TMPFS_MAGIC: u32 = 0x0102_1994;

/// What the owner does last after a signal. It returns the exit status.
pub type ExitHandler = fn(signal: i32) -> i32;

/// Returns the exit status that a shell expects from a program that a signal has ended.
pub fn interrupted(signal: i32) -> i32 {
    128 + signal
}

/// The owner's handle on a watchdog. Dropping it blocks until the lab is down.
#[derive(Debug)]
pub struct Watchdog {
    lab: Lab,
    process: Arc<Mutex<Child>>,
}

impl Watchdog {
    /// Starts a watchdog for a new, empty directory, which the watchdog deletes at the end.
    pub fn of_temporary_lab(program: &Path) -> Result<Self> {
        let directory =
            temporary_root().join(format!("meridian-lab-{:012x}", rand::random::<u64>() >> 16));
        Self::start(&directory, program, &["--remove"])
    }

    /// Starts a watchdog for a directory, which is created if it is missing and is kept at the end.
    pub fn of_lab_in(directory: &Path, program: &Path) -> Result<Self> {
        Self::start(directory, program, &[])
    }

    fn start(directory: &Path, program: &Path, flags: &[&str]) -> Result<Self> {
        let mut lab = Lab::at(directory, program)?;
        let mut command = lab.helper_command("watchdog");
        let process = command
            .args(flags)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .process_group(0)
            .spawn();
        let process = process.with_context(|| format!("cannot run {}", program.display()))?;
        lab.group = process.id() as i32;
        Ok(Self { lab, process: Arc::new(Mutex::new(process)) })
    }

    pub fn lab(&self) -> &Lab {
        &self.lab
    }

    /// Makes SIGINT, SIGTERM and SIGHUP wait for the cleanup, so that nothing is left when the
    /// shell's prompt returns.
    pub fn clean_up_on_signal(&self, on_exit: ExitHandler) -> Result<()> {
        let mut signals = Signals::new(ENDING_SIGNALS)?;
        let process = self.process.clone();
        thread::spawn(move || {
            let signal = signals.forever().next().unwrap_or(SIGTERM);
            // The lock is never released, so that the owner cannot go on to report that its lab has
            // vanished.
            let mut process = process.lock().expect("nothing panics under this lock");
            let _ = process.wait();
            config::exit(on_exit(signal));
        });
        Ok(())
    }

    /// Ends the watchdog, and leaves the lab running.
    pub fn dismiss(self) -> Result<()> {
        let mut process = self.process.lock().expect("nothing panics under this lock");
        Ok(process.stdin.as_mut().context("the watchdog has exited")?.write_all(b"dismissed")?)
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.process.lock().map(|mut process| process.wait());
    }
}

/// The main function of the watchdog's process.
pub fn run_watchdog(directory: &Path, remove: bool) -> Result<()> {
    let _ignored = Signals::new(ENDING_SIGNALS)?;
    let mut dismissal = Vec::new();
    io::stdin().read_to_end(&mut dismissal)?;
    if !dismissal.is_empty() {
        return Ok(());
    }
    let lab = Lab { directory: directory.to_owned(), program: PathBuf::new(), group: 0 };
    let stopped = if State::exists(directory) { lab.down() } else { Ok(()) };
    // Holding the lock until the end stops an owner that is still alive from starting more
    // processes.
    let _lock = lab.lock();
    let removed = if remove { fs::remove_dir_all(directory) } else { Ok(()) };
    if let Err(error) = stopped.and(removed.map_err(Into::into)) {
        let _ = writeln!(io::stderr(), "cannot clean up {}: {error:#}", directory.display());
    }
    // The commands that the owner started are not recorded in the lab's state, but are in our
    // process group.
    Ok(kill_current_process_group(Signal::KILL)?)
}

/// Returns the directory for temporary labs. An fsync on tmpfs costs nothing and would make every
/// figure look too good, so a real disk is preferred.
fn temporary_root() -> PathBuf {
    let is_in_memory =
        rustix::fs::statfs(env::temp_dir()).is_ok_and(|info| info.f_type as u32 == TMPFS_MAGIC);
    if is_in_memory && env::var_os("TMPDIR").is_none() {
        "/var/tmp".into()
    } else {
        env::temp_dir()
    }
}
