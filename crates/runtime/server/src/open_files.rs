//! Shares the limit on open files, so that callers' connections cannot take those that the log needs.

use std::os::fd::RawFd;

use anyhow::{Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The API's 1,024 unfinished handshakes, as many sockets for peers, and as many files for the store.
const RESERVE: u64 = 3_072;
pub const OPEN_FILES_MIN: u64 = 4_096;
/// Its socket, and the copy that is on its way to the sentinel.
const FILES_PER_CONNECTION: u64 = 2;
/// More than a node with all its connections has open.
const TABLE_LEN: u64 = 1 << 15;

/// Raises the limit as far as the system allows, and returns how many connections fit in it.
pub(crate) fn room_for_connections() -> Result<usize> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    ensure!(
        limit >= OPEN_FILES_MIN,
        "a node needs a limit of at least {OPEN_FILES_MIN} open files, and has {limit}; raise it with \
         `ulimit -n`, or with LimitNOFILE in its systemd unit"
    );
    grow_table(limit.min(TABLE_LEN));
    Ok(usize::try_from((limit - RESERVE) / FILES_PER_CONNECTION).unwrap_or(usize::MAX))
}

/// Linux doubles a process's table of files when it is full, and meanwhile stops every thread that opens
/// one for 10 to 30 ms. That would happen just as members open more connections, so it is done now.
fn grow_table(len: u64) {
    drop(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), (len - 1) as RawFd));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_of_files_has_room_before_any_connection_comes() {
        room_for_connections().unwrap();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let len = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        assert!(len.trim().parse::<u64>().unwrap() >= OPEN_FILES_MIN);
    }
}
