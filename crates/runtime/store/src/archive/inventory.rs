//! Finds old segments that are missing or short, once after each start.
//!
//! The start itself looks only at the newest, so its time does not grow with the history. An old one that
//! is missing is damage like any other: nobody is shown its records until a peer has supplied them.

use std::io;

use ledger::ArchiveOffset;
use objects::SEGMENT_LEN;

use super::{Archive, RecordStart};
use crate::control::Control;

/// At the scrub's slowest pace, a month of full load takes three minutes.
const STEP_SEGMENTS: u64 = 256;

impl Archive {
    /// Whether that segment is missing, and neither the watermark nor the gap explains it.
    pub fn lacks_first_segment(&self) -> io::Result<bool> {
        let start = ArchiveOffset(0);
        Ok(!self.is_remote(start) && !self.is_in_gap(start) && self.segments.len_of(0)? == 0)
    }

    /// Looks at some segments from this one on, and moves it past them.
    pub fn take_inventory(&self, next: &mut u64, control: &Control) {
        let local = self.watermark().offset();
        let first = (*next).max(local.0 / SEGMENT_LEN);
        *next = (first + STEP_SEGMENTS).min(self.confirmed().0 / SEGMENT_LEN);
        // A refilled disk has nothing below the watermark. Another error is left to the scrub.
        let len_of = |segment: u64| {
            let start = segment * SEGMENT_LEN;
            let from = if segment == local.0 / SEGMENT_LEN { local.0 } else { start };
            self.segments.len_from(from).unwrap_or(SEGMENT_LEN)
        };
        for segment in (first..*next).filter(|&it| len_of(it) < SEGMENT_LEN) {
            let hole = ArchiveOffset(segment * SEGMENT_LEN + len_of(segment));
            if hole <= local {
                self.note_damage(RecordStart::known(local));
            } else if segment == local.0 / SEGMENT_LEN || len_of(segment - 1) == SEGMENT_LEN {
                // A repair goes on through any that are missing after this one.
                self.check(hole..ArchiveOffset(hole.0 + 1), control);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use ledger::{ArchiveBatch, PartitionId, Record, Timestamp, Uploaded, Watermark};

    use super::*;
    use crate::archive::{Runs, Segments};
    use crate::data_dir::DataDir;
    use crate::files::{Reaper, create_dir};

    /// The first segment has lost all but a few records, and the other 99 are files with holes.
    #[test]
    fn a_short_old_segment_is_left_out_of_the_start_and_then_noted_for_repair() {
        let (dir, end) = (tempfile::tempdir().unwrap(), ArchiveOffset(100 * SEGMENT_LEN));
        let (data_dir, partition) = (DataDir::unlocked(dir.path()), PartitionId(0));
        let (segments, mut batch) =
            (Segments::at(data_dir.archive(partition)), ArchiveBatch::at(ArchiveOffset(0)));
        create_dir(&data_dir.archive(partition)).unwrap();
        let starts: Vec<_> = (0..1_000).map(|it| batch.push(&Record::Index([it; _]))).collect();
        segments.write(0, &batch.bytes, &[]).unwrap();
        for path in (1..100).map(|it| data_dir.archive(partition).join(format!("{it:012}.segment")))
        {
            fs_err::write(&path, [1]).unwrap();
            fs_err::File::options().write(true).open(path).unwrap().set_len(SEGMENT_LEN).unwrap();
        }
        let runs = Runs::open(data_dir.index(partition), Reaper::start().unwrap()).unwrap();
        runs.add([].into_iter(), end, Timestamp(0)).unwrap();

        assert!(Archive::verify_len(&data_dir, partition, end).is_err());
        let archive = Archive::open(&data_dir, partition, end, runs).unwrap();
        assert!(archive.end() == end && !archive.has_noted_damage());
        archive.take_inventory(&mut 0, &Control::new(dir.path().into(), drop, drop));
        assert!(
            matches!(archive.damage_to_repair()[..], [at] if starts.contains(&at.offset()) || at.offset() == batch.end())
        );
    }

    /// A refill copies only the last bytes of the watermark's segment, so a hole lies before them.
    #[test]
    fn a_refilled_archive_is_damaged_at_its_watermark_only_if_it_lacks_those_bytes() {
        let (dir, local) = (tempfile::tempdir().unwrap(), ArchiveOffset(SEGMENT_LEN - 7));
        let (data_dir, partition) = (DataDir::unlocked(dir.path()), PartitionId(0));
        let (segments, mut batch, mut watermark) = (
            Segments::at(data_dir.archive(partition)),
            ArchiveBatch::at(local),
            Watermark::default(),
        );
        create_dir(&data_dir.archive(partition)).unwrap();
        watermark.raise(Uploaded::new(1, ArchiveOffset(0), local));
        segments.raise_watermark(&watermark).unwrap();
        (0..1_000).for_each(|it| _ = batch.push(&Record::Index([it; _])));
        segments.write(local.0, &batch.bytes, &[]).unwrap();
        let runs = Runs::open(data_dir.index(partition), Reaper::start().unwrap()).unwrap();
        runs.add([].into_iter(), batch.end(), Timestamp(0)).unwrap();

        let archive = Archive::open(&data_dir, partition, batch.end(), runs).unwrap();
        let control = Control::new(dir.path().into(), drop, drop);
        archive.take_inventory(&mut 0, &control);
        assert!(!archive.has_noted_damage());
        fs_err::remove_file(segments.place_of(local.0).0).unwrap();
        archive.take_inventory(&mut 0, &control);
        assert!(archive.damage_to_repair() == [RecordStart::known(local)]);
    }
}
