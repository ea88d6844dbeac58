//! Slow and small disks. Each machine loads `disk.c`, which reads its settings from a file that the
//! relay writes. A small disk is only a number, so the real one never fills.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{env, io};

use crate::Machine;

const FOLDER: &str = "disk-faults";
/// Relative to the lab, where machines run, because `LD_PRELOAD` cannot hold a path with a space.
const LIBRARY: &str = "./disk-faults/disk.so";
const SETTINGS_LEN: u64 = 32;

/// Makes `command`, which must run in the lab's `directory`, obey the settings of `machine`.
pub(crate) fn preload(command: &mut Command, directory: &Path, machine: Machine) -> io::Result<()> {
    settings_file(directory, machine)?;
    // Running machines have the library mapped, so it is replaced and not overwritten.
    let (library, draft) = (directory.join(LIBRARY), directory.join(FOLDER).join("draft"));
    fs::write(&draft, include_bytes!(concat!(env!("OUT_DIR"), "/disk.so")))?;
    fs::rename(draft, library)?;
    let mut libraries = OsString::from(LIBRARY);
    libraries.extend(env::var_os("LD_PRELOAD").into_iter().flat_map(|more| [" ".into(), more]));
    command.env("LD_PRELOAD", libraries).env("MERIDIAN_LAB_DISK", format!("{FOLDER}/{machine}"));
    Ok(())
}

/// Whether the process reads its settings. It does not if an earlier release started it, or if the
/// lab's file system allows no programs.
pub(crate) fn is_loaded(pid: u32, machine: Machine) -> bool {
    let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap_or_default();
    maps.lines().any(|line| line.ends_with(&format!("/{FOLDER}/{machine}")))
}

/// `free` is `None` for the real disk's free space.
pub(crate) fn set(
    directory: &Path,
    machine: Machine,
    sync: Duration,
    free: Option<u64>,
    reads_per_s: Option<u32>,
) -> io::Result<()> {
    let read =
        reads_per_s.and_then(|it| Duration::from_secs(1).checked_div(it)).unwrap_or_default();
    let settings = [
        sync.as_nanos() as u64,
        free.is_some().into(),
        free.unwrap_or(i64::MAX as u64),
        read.as_nanos() as u64,
    ]
    .map(u64::to_ne_bytes);
    settings_file(directory, machine)?.write_all_at(settings.as_flattened(), 0)
}

fn settings_file(directory: &Path, machine: Machine) -> io::Result<File> {
    fs::create_dir_all(directory.join(FOLDER))?;
    let path = directory.join(FOLDER).join(machine.name());
    let file = File::options().create(true).truncate(false).write(true).open(path)?;
    file.set_len(SETTINGS_LEN).map(|()| file)
}
