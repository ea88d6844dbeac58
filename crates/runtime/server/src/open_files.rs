//! Shares the limit on open files, so that callers' connections cannot take those that the log needs.

use std::os::fd::RawFd;

use anyhow::{Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The API's 1,024 unfinished handshakes, and as many sockets for peers.
const SOCKETS: u64 = 2_048;
const STORE_FILES_MIN: u64 = 1_024;
/// A checkpoint and three fallbacks of 25 files each, 32 segments of log for a peer that catches up, and the index.
const FILES_PER_PARTITION: u64 = 160;
/// Members get this many even if the store might then run short, which it does only with all of the above at once.
const CONNECTIONS_MIN: u64 = 512;
pub const OPEN_FILES_MIN: u64 = 4_096;
/// Its socket, and the copy that is on its way to the sentinel.
const FILES_PER_CONNECTION: u64 = 2;
/// More than a node with all its connections has open.
const TABLE_LEN: u64 = 1 << 15;

/// Raises the limit as far as the system allows, and returns how many connections fit in it.
pub(crate) fn room_for_connections(partitions: u16) -> Result<usize> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    ensure!(
        limit >= OPEN_FILES_MIN,
        "a node needs a limit of at least {OPEN_FILES_MIN} open files, and has {limit}; raise it with \
         `ulimit -n`, or with LimitNOFILE in its systemd unit"
    );
    grow_table(limit.min(TABLE_LEN));
    Ok(usize::try_from(connections_within(limit, partitions)).unwrap_or(usize::MAX))
}

fn connections_within(limit: u64, partitions: u16) -> u64 {
    let store = STORE_FILES_MIN.max(FILES_PER_PARTITION * u64::from(partitions));
    (limit.saturating_sub(SOCKETS + store) / FILES_PER_CONNECTION).max(CONNECTIONS_MIN)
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
    fn connections_leave_room_for_the_files_of_every_partition() {
        let left = |limit, partitions| limit - 2 * connections_within(limit, partitions);
        assert_eq!([left(4_096, 6), left(16_384, 6)], [3_072; 2]);
        assert!(left(16_384, 48) >= SOCKETS + 48 * 4 * 25);
        assert_eq!(connections_within(4_096, 256), CONNECTIONS_MIN);
    }

    mod known_issues {
        use super::*;

        #[test]
        #[should_panic(expected = "the store can run short")]
        fn the_least_limit_that_a_node_accepts_has_room_for_the_files_of_every_partition() {
            let taken = SOCKETS + FILES_PER_CONNECTION * connections_within(OPEN_FILES_MIN, 48);
            assert!(OPEN_FILES_MIN - taken >= 48 * FILES_PER_PARTITION, "the store can run short");
        }
    }

    #[test]
    fn the_table_of_files_has_room_before_any_connection_comes() {
        room_for_connections(6).unwrap();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let len = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        assert!(len.trim().parse::<u64>().unwrap() >= OPEN_FILES_MIN);
    }
}
