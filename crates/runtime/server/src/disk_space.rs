//! Watches the space on the data directory's disk: how much is free, how much of that is the reserve,
//! and how long the rest will last.

use std::collections::VecDeque;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use node::Input;
use service::DiskSpace;

use crate::inbox::Inboxes;

const INTERVAL: Duration = Duration::from_millis(250);
/// Room for what is in flight when the gateways stop, and for the log's next segments. Within the
/// reserve a node keeps no log for an absent peer, and takes its checkpoints sooner.
const RESERVE_MIN: u64 = 2 << 30;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(60);
/// A week, so that nights and weekends count for what they are.
const SAMPLES_KEPT: usize = 7 * 24 * 60;

/// Reports to the node for ever.
pub(crate) fn watch(data: &Path, is_witness: bool, inbox: &Inboxes) {
    let (checkpoints, mut growth) = (store::checkpoints_in(data), Growth::default());
    let (started, mut checkpoint_bytes, mut log_bytes) = (Instant::now(), 0, 0);
    loop {
        // A file that vanishes meanwhile makes the count fail, and the last one stands.
        checkpoint_bytes = bytes_in(&checkpoints).unwrap_or(checkpoint_bytes);
        log_bytes = bytes_in(&store::log_in(data)).unwrap_or(log_bytes);
        // This goes through the C library, where a lab can answer for a disk that is not really full.
        if let Ok(disk) = fs2::statvfs(data) {
            let (size, free_bytes) = (disk.total_space(), disk.available_space());
            // The witness's log is never copied, and what it gains in an outage it loses afterwards.
            let (copied, passing) = if is_witness { (0, log_bytes) } else { (log_bytes, 0) };
            let reserve_bytes = reserve(size, checkpoint_bytes, copied);
            growth.note(started.elapsed(), size.saturating_sub(free_bytes + passing));
            let seconds_left = growth.seconds_for(free_bytes.saturating_sub(reserve_bytes));
            let space = DiskSpace { size_bytes: size, free_bytes, reserve_bytes, seconds_left };
            inbox.give(Input::DiskSpace(space));
        }
        thread::sleep(INTERVAL);
    }
}

/// A checkpoint is written before the one that it replaces is deleted, and a site that catches up
/// keeps an old one too. A salvage or a migration writes a second log.
fn reserve(disk_size: u64, checkpoint_bytes: u64, log_bytes: u64) -> u64 {
    (RESERVE_MIN + 2 * checkpoint_bytes + log_bytes).min(disk_size / 4)
}

fn bytes_in(directory: &Path) -> io::Result<u64> {
    fs::read_dir(directory)?.map(|file| Ok(file?.metadata()?.len())).sum()
}

/// How many bytes of the disk were in use, and when. It counts other programs' files too.
#[derive(Default)]
struct Growth {
    samples: VecDeque<(Duration, u64)>,
}

impl Growth {
    /// The first minute is left out, because a start writes and deletes much that is not growth.
    fn note(&mut self, now: Duration, used: u64) {
        if now < self.samples.back().map_or(Duration::ZERO, |&(at, _)| at) + SAMPLE_INTERVAL {
            return;
        }
        // Files that have been deleted since would hide the growth for days.
        while self.samples.front().is_some_and(|&(_, earlier)| earlier > used)
            || self.samples.len() >= SAMPLES_KEPT
        {
            self.samples.pop_front();
        }
        self.samples.push_back((now, used));
    }

    /// How long it takes to use so many more bytes, if the use is growing.
    fn seconds_for(&self, bytes: u64) -> Option<u64> {
        let (&(first_at, first), &(last_at, last)) =
            self.samples.front().zip(self.samples.back())?;
        let needed = u128::from(bytes) * u128::from((last_at - first_at).as_secs());
        needed.checked_div((last - first).into())?.try_into().ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = 24 * 60;

    fn after(minutes: u64, used_at: impl Fn(u64) -> u64) -> Growth {
        let mut growth = Growth::default();
        for minute in 0..=minutes {
            growth.note(Duration::from_secs(60 * minute), used_at(minute));
        }
        growth
    }

    #[test]
    fn the_forecast_is_the_mean_of_a_week_and_not_the_pace_of_a_quiet_night() {
        let growth = after(30 * DAY, |minute| minute / DAY * DAY / 2 + (minute % DAY).min(DAY / 2));
        let days = growth.seconds_for(20 * DAY / 2).unwrap() as f64 / 86_400.0;
        assert_eq!(days.round(), 20.0);
    }

    #[test]
    fn a_deleted_file_does_not_hide_the_growth() {
        let growth = after(100, |minute| minute + if minute < 50 { 1 << 30 } else { 0 });
        assert_eq!(growth.seconds_for(10), Some(600));
    }

    #[test]
    fn a_disk_that_does_not_fill_has_no_forecast() {
        assert_eq!(after(100, |_| 5).seconds_for(10), None);
        assert_eq!(after(0, |_| 5).seconds_for(10), None);
    }

    #[test]
    fn the_reserve_grows_with_the_checkpoints_and_the_log_but_leaves_most_of_a_small_disk() {
        assert_eq!(reserve(1 << 40, 1 << 30, 0), 4 << 30);
        assert_eq!(reserve(1 << 40, 1 << 30, 3 << 30), 7 << 30);
        assert_eq!(reserve(1 << 30, 0, 0), 1 << 28);
    }
}
