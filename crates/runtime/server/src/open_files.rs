//! Shares the limit on open files, so that callers' connections cannot take those that the log needs.

use anyhow::{Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The API's 1,024 unfinished handshakes, as many sockets for peers, and as many files for the store.
const RESERVE: u64 = 3_072;
pub const OPEN_FILES_MIN: u64 = 4_096;
/// Its socket, and the copy that is on its way to the sentinel.
const FILES_PER_CONNECTION: u64 = 2;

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
    Ok(usize::try_from((limit - RESERVE) / FILES_PER_CONNECTION).unwrap_or(usize::MAX))
}
