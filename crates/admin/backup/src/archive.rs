//! One partition's archive as a backup holds it: a file from each backup of a chain, end to end.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use ledger::{ArchiveBatch, ArchiveOffset, PartitionId};

use crate::{BackupDirectory, Defect, Manifest};

const STEP_LEN: u64 = 256 << 10;

pub(crate) struct Archive {
    files: Vec<(Range<u64>, PathBuf)>,
}

impl Archive {
    /// Fails if a file is missing, or is not of its length.
    pub fn open(
        directory: &BackupDirectory,
        manifest: &Manifest,
        partition: PartitionId,
    ) -> Result<Self, Defect> {
        let (mut files, mut start) = (Vec::new(), 0);
        for piece in &manifest.pieces {
            let (path, end) =
                (directory.place(piece.backup).records(partition), piece.ends[partition.index()]);
            let len = fs::metadata(&path).map_err(|error| Defect::new(&path, error))?.len();
            if len != end - start {
                return Err(Defect::new(
                    &path,
                    format!("it has {len} bytes, and should have {}", end - start),
                ));
            }
            files.push((std::mem::replace(&mut start, end)..end, path));
        }
        Ok(Self { files })
    }

    pub fn of_file(path: PathBuf, range: Range<u64>) -> Self {
        Self { files: vec![(range, path)] }
    }

    pub fn read(&self, wanted: Range<u64>) -> Result<Vec<u8>, Defect> {
        let mut bytes = Vec::new();
        let first = self.files.partition_point(|(held, _)| held.end <= wanted.start);
        for (held, path) in
            self.files[first..].iter().take_while(|(held, _)| held.start < wanted.end)
        {
            let (part, filled) = (overlap(held, &wanted), bytes.len());
            bytes.resize(filled + (part.end - part.start) as usize, 0);
            let read = File::open(path)
                .and_then(|file| file.read_exact_at(&mut bytes[filled..], part.start));
            read.map_err(|error| Defect::new(path, error))?;
        }
        Ok(bytes)
    }

    /// All its records, a step at a time. It ends with an error at the first that is damaged.
    pub fn batches(&self) -> impl Iterator<Item = Result<ArchiveBatch, Defect>> {
        let mut next = self.files.first().map(|(held, _)| ArchiveOffset(held.start));
        std::iter::from_fn(move || {
            let at =
                next.take().filter(|&at| self.files.last().is_some_and(|it| at.0 < it.0.end))?;
            let batch =
                self.read(at.0..at.0 + STEP_LEN).map(|bytes| store::sound_records(at, bytes));
            let batch =
                batch.and_then(|it| if it.end() > at { Ok(it) } else { Err(self.damage(at)) });
            next = batch.as_ref().ok().map(ArchiveBatch::end);
            Some(batch)
        })
    }

    pub fn damage(&self, ArchiveOffset(at): ArchiveOffset) -> Defect {
        let (held, path) =
            self.files.iter().rfind(|(held, _)| held.start <= at).unwrap_or(&self.files[0]);
        Defect::new(path, format!("the record at byte {} is damaged", at - held.start))
    }
}

/// What is wanted of `held`, counted from its start.
fn overlap(held: &Range<u64>, wanted: &Range<u64>) -> Range<u64> {
    let offset = |position: u64| position.clamp(held.start, held.end) - held.start;
    offset(wanted.start)..offset(wanted.end)
}
