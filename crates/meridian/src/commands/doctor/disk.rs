//! The checks of the data directory's disk.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use super::{Check, Verdict, gigabytes, millis};

const PAGE: [u8; 4096] = [1; 4096];
const SYNCS: u64 = 500;
const SYNCS_FOR_AT_MOST: Duration = Duration::from_secs(2);
/// A commit may wait for two syncs in a row, beside two round trips and its execution.
const SYNC_P99_MAX: Duration = Duration::from_millis(5);
const TMPFS_MAGIC: u32 = 0x0102_1994;
const GB: u64 = 1_000_000_000;
/// The reserve of disk, and the log's unused segments.
const WITNESS_SPARE: u64 = 5 * GB / 2;

/// `witness_bytes` is the space for a lone site's entries, if this machine is the witness.
pub(super) fn check(data: &Path, witness_bytes: Option<u64>) -> Vec<Check> {
    let checks = || Ok(vec![syncs(data)?, space(data, witness_bytes)?]);
    checks().unwrap_or_else(|error: io::Error| {
        let found = format!("cannot write in {}: {error}", data.display());
        vec![Check::new("disk", Verdict::Failed, found, "mounted, and named with --data")]
    })
}

fn syncs(data: &Path) -> io::Result<Check> {
    if rustix::fs::statfs(data)?.f_type as u32 == TMPFS_MAGIC {
        return Ok(Check::new(
            "sync time",
            Verdict::Failed,
            "the directory is in memory",
            "on a disk",
        ));
    }
    let times = time_syncs(data)?;
    let [median, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
    let good = Duration::from_millis(1);
    Ok(Check::new(
        "sync time",
        Verdict::of(median <= good, p99 <= SYNC_P99_MAX),
        format!("median {}, p99 {}", millis(median), millis(p99)),
        format!("at most {good:?}, with p99 at most {SYNC_P99_MAX:?}"),
    ))
}

/// Overwrites pages that exist, as the log does. The file has no name, so nothing is left behind.
fn time_syncs(data: &Path) -> io::Result<Vec<Duration>> {
    let file = tempfile::tempfile_in(data)?;
    file.write_all_at(&vec![0; PAGE.len() * SYNCS as usize], 0)?;
    file.sync_all()?;
    let (began, mut times) = (Instant::now(), Vec::new());
    for page in (0..SYNCS).take_while(|&page| page == 0 || began.elapsed() < SYNCS_FOR_AT_MOST) {
        let started = Instant::now();
        file.write_all_at(&PAGE, page * PAGE.len() as u64)?;
        file.sync_data()?;
        times.push(started.elapsed());
    }
    times.sort_unstable();
    Ok(times)
}

fn space(data: &Path, witness_bytes: Option<u64>) -> io::Result<Check> {
    let disk = rustix::fs::statvfs(data)?;
    let free = disk.f_bavail.saturating_mul(disk.f_frsize);
    // A witness with less than its entries need still breaks ties, but protects a lone site for less long.
    let of_witness =
        |entries: u64| ((entries + entries / 4 + WITNESS_SPARE).next_multiple_of(GB), GB / 10);
    let (good, least) = witness_bytes.map_or((20 * GB, 5 * GB), of_witness);
    let wanted = format!("at least {}", gigabytes(good));
    Ok(Check::new("free space", Verdict::of(free >= good, free >= least), gigabytes(free), wanted))
}
