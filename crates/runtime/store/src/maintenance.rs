//! Background work that no job asks for: flushing and compacting the ID indexes, and scrubbing the
//! archives and checkpoints to find corruption before a client or a start does.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use fs_err::File;
use ledger::{ArchiveOffset, PartitionId};

use crate::archive::RecordStart;
use crate::checkpoint::{CheckpointFile, Stack};
use crate::files::STEP_LEN;
use crate::frame::{read_value, write_value};
use crate::partitions::Storage;
use crate::state_transfer;

const INDEX_GAP: Duration = Duration::from_millis(50);
/// The scrub reads at least one step in this time: 2.6 MB/s, or 226 GB a day.
const SCRUB_GAP_MAX: Duration = Duration::from_millis(100);
/// It reads faster if a pass would otherwise take longer than this.
const PASS_TIME_MAX: Duration = Duration::from_hours(14 * 24);
const REPAIR_RETRY_GAP: Duration = Duration::from_secs(1);

/// One thread serves every partition in turn, so a node writes to only one run at a time.
pub fn maintain_indexes(storage: &Storage) -> io::Result<()> {
    loop {
        let (held, mut busy) = (storage.all(), false);
        let share = storage.filter_bytes.load(Relaxed) / held.len().max(1) as u64;
        for partition_files in held {
            busy |= partition_files.archive.maintain_index(share)?;
        }
        storage.control.pause(if busy { Duration::ZERO } else { INDEX_GAP })?;
    }
}

/// Rebuilds the part of a lost index that is below the watermark. The thread above does not, because
/// the other partitions' indexes would then wait for a slow store, and their new transfers too.
pub fn index_remote_records(storage: &Storage) -> io::Result<()> {
    loop {
        let mut gap = INDEX_GAP;
        for partition_files in storage.all() {
            match partition_files.archive.index_from_remote(&storage.remote) {
                Ok(true) => gap = Duration::ZERO,
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(%error, "the ID index cannot be rebuilt yet");
                    gap = if gap.is_zero() { gap } else { REPAIR_RETRY_GAP };
                }
            }
        }
        storage.control.pause(gap)?;
    }
}

/// Reads the local part of every archive, and then its partition's checkpoint, over and over. It repairs
/// what it or anyone else has found.
pub fn scrub_and_repair(storage: &Storage) -> io::Result<()> {
    let (mut bookmarks, mut passes) = (read_bookmarks(storage), BTreeMap::new());
    let mut inventories = BTreeMap::new();
    for turn in 0_usize.. {
        let (began, held, mut checkpoint) = (Instant::now(), storage.all(), None);
        // A partition that has left and come back has its records where they were.
        if let Some(files) = turn.checked_rem(held.len()).map(|place| &held[place]) {
            let (archive, partition) = (&files.archive, files.archive.partition);
            archive.take_inventory(inventories.entry(partition).or_default(), &storage.control);
            // A pass ends where the archive ended when it began. It would never catch up with a busy one.
            let (end, bookmark) = (archive.confirmed(), bookmarks.get(&partition).copied());
            // The archive may have been replaced since the bookmark was made, so no record need begin there.
            let resume = || (archive.start_before(bookmark.unwrap_or_default()), end);
            let (next, pass_end) = passes.entry(partition).or_insert_with(resume);
            let from = archive.on_this_disk(*next);
            if from.offset() >= end.min(*pass_end) {
                (*next, *pass_end, checkpoint) =
                    (RecordStart::default(), end, files.checkpoints.newest());
            } else {
                *next = archive.skim(from);
            }
            let at = from.offset();
            if *next > from && bookmarks.insert(partition, at).unwrap_or_default() != at {
                write_bookmarks(storage, &bookmarks);
            }
        }
        // A partition cannot leave while its files are held.
        drop(held);
        for file in checkpoint.iter().flat_map(Stack::files) {
            scrub_checkpoint_file(storage, file)?;
        }
        repair_and_pause(storage, began)?;
    }
    Ok(())
}

fn scrub_checkpoint_file(storage: &Storage, file: &CheckpointFile) -> io::Result<()> {
    if file.is_damaged.load(Relaxed) {
        return Ok(());
    }
    let mut images = file.images();
    let error = loop {
        let step = match &mut images {
            Ok(images) => io::copy(&mut images.take(STEP_LEN as u64), &mut io::sink()),
            Err(error) => break error.to_string(),
        };
        match step {
            Ok(len) if len < STEP_LEN as u64 => return Ok(()),
            Ok(_) => repair_and_pause(storage, Instant::now())?,
            Err(error) => break error.to_string(),
        }
    };
    file.note_damage(&error);
    Ok(())
}

fn repair_and_pause(storage: &Storage, step_began: Instant) -> io::Result<()> {
    let lens = Vec::from_iter(storage.all().iter().map(|files| {
        files.archive.confirmed().0.saturating_sub(files.archive.watermark().offset().0)
    }));
    let mut gap = scrub_gap(&lens).saturating_sub(step_began.elapsed());
    for partition_files in storage.all() {
        let archive = &partition_files.archive;
        archive.check_noted_damage()?;
        while state_transfer::repair(storage, archive)? {
            storage.control.check()?;
        }
        if !archive.damage_to_repair().is_empty() {
            gap = REPAIR_RETRY_GAP;
        }
    }
    storage.control.pause(gap)
}

/// The time for one step, with archives of these lengths on the disk. They take turns, so the longest decides.
fn scrub_gap(lens: &[u64]) -> Duration {
    let steps = lens.iter().max().map_or(0, |it| it.div_ceil(STEP_LEN as u64)) * lens.len() as u64;
    PASS_TIME_MAX.div_f64(steps.max(1) as f64).min(SCRUB_GAP_MAX)
}

/// For each archive, where the last step began that found an intact record.
type Bookmarks = BTreeMap<PartitionId, ArchiveOffset>;

fn read_bookmarks(storage: &Storage) -> Bookmarks {
    let read = File::open(storage.data_dir.scrub()).and_then(|mut file| read_value(&mut file));
    read.unwrap_or_default()
}

/// The file is overwritten in place and never fsynced. If it is lost, the scrub only begins again.
fn write_bookmarks(storage: &Storage, bookmarks: &Bookmarks) {
    let path = storage.data_dir.scrub();
    let file = File::options().write(true).create(true).truncate(false).open(path);
    if let Err(error) = file.and_then(|mut file| write_value(&mut file, bookmarks)) {
        tracing::debug!(%error, "the scrub cannot store how far it has come");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Six archives grow as at 40,000 transfers a second for two years, and nothing leaves the disk.
    #[test]
    fn the_scrub_keeps_up_with_the_archives_at_full_load() {
        const HOUR: Duration = Duration::from_hours(1);
        const GROWTH: u64 = 1_100_000 * HOUR.as_secs();
        let (mut pass, mut began) = (0..0, 0);
        for hour in 0..2 * 365 * 24 {
            let len = GROWTH * u64::from(hour);
            pass.start +=
                (HOUR.div_duration_f64(scrub_gap(&[len; 6]) * 6) * STEP_LEN as f64) as u64;
            assert!(HOUR * (hour - began) <= PASS_TIME_MAX, "the scrub falls behind");
            if pass.is_empty() {
                (pass, began) = (0..len, hour);
            }
        }
    }
}
