//! Shares the limit on open files, so that callers' connections cannot take those that the log needs.

use std::os::fd::RawFd;

use anyhow::{Result, ensure};
use config::{Cluster, Node, Site};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The API's 1,024 unfinished handshakes, and as many sockets for peers.
const SOCKETS: u64 = 2_048;
/// Enough for the usual partitions, for the dead files that wait to be freed, and for what the workers read.
const STORE_FILES_MIN: u64 = 1_024;
const USUAL_PARTITIONS: u16 = 6;
/// A checkpoint of 25 files, 32 segments of log for a peer that catches up, and the index. Fallbacks stay closed.
const FILES_PER_PARTITION: u64 = 100;
const CONNECTIONS_MIN: u64 = 512;
/// Its socket, and the copy that is on its way to the sentinel.
const FILES_PER_CONNECTION: u64 = 2;
/// More than a node with all its connections has open.
const TABLE_LEN: u64 = 1 << 15;

/// Raises the limit as far as the system allows, and returns how many connections fit in it.
pub(crate) fn room_for_connections(cluster: &Cluster, me: &Node) -> Result<usize> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let needed = open_files_needed(cluster, me);
    ensure!(
        limit >= needed,
        "a node needs a limit of at least {needed} open files, and has {limit}; raise it with \
         `ulimit -n`, or with LimitNOFILE in its systemd unit"
    );
    grow_table(limit.min(TABLE_LEN));
    let connections = connections_within(limit, partitions_max(cluster, me));
    Ok(usize::try_from(connections).unwrap_or(usize::MAX))
}

/// The least limit with which this node starts.
pub fn open_files_needed(cluster: &Cluster, me: &Node) -> u64 {
    least_limit(partitions_max(cluster, me))
}

/// Any partition may move to a data node while it runs.
fn partitions_max(cluster: &Cluster, me: &Node) -> u16 {
    if me.site == Site::Witness { 0 } else { cluster.partitions.get() }
}

fn least_limit(partitions: u16) -> u64 {
    reserved(partitions) + FILES_PER_CONNECTION * CONNECTIONS_MIN
}

fn connections_within(limit: u64, partitions: u16) -> u64 {
    (limit - reserved(partitions)) / FILES_PER_CONNECTION
}

fn reserved(partitions: u16) -> u64 {
    let further = u64::from(partitions.saturating_sub(USUAL_PARTITIONS));
    SOCKETS + STORE_FILES_MIN + FILES_PER_PARTITION * further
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
    }

    #[test]
    fn the_least_limit_that_a_node_accepts_has_room_for_the_files_of_every_partition() {
        assert_eq!([0, 1, 6].map(least_limit), [4_096; 3]);
        for partitions in 1..=256 {
            let limit = least_limit(partitions);
            assert_eq!(connections_within(limit, partitions), CONNECTIONS_MIN);
            let left = limit - SOCKETS - FILES_PER_CONNECTION * CONNECTIONS_MIN;
            assert!(left >= u64::from(partitions) * FILES_PER_PARTITION, "the store can run short");
        }
    }

    #[test]
    fn the_table_of_files_has_room_before_any_connection_comes() {
        let dir = tempfile::tempdir().unwrap();
        let [cluster, _] = crate::statements::tests::two_ledgers(dir.path());
        room_for_connections(&cluster, &cluster.nodes[0]).unwrap();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let len = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        assert!(len.trim().parse::<u64>().unwrap() >= least_limit(6));
    }
}
