//! One partition's archive as it is stored in backups: the concatenation of one file from each
//! backup in a chain.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use ledger::{ArchiveBatch, ArchiveOffset, PartitionId};

use crate::hash::Sha256;
use crate::parallel::WorkerPool;
use crate::{BackupDirectory, Defect, Manifest};

const BATCH_LEN: u64 = 256 << 10;

pub(crate) struct Archive {
    files: Vec<(Range<u64>, PathBuf)>,
    /// The SHA-256 that each file must have, where that is known.
    hashes: Vec<String>,
}

impl Archive {
    /// Opens the archive. Fails if a file is missing or has the wrong length.
    pub fn open(
        directory: &BackupDirectory,
        manifest: &Manifest,
        partition: PartitionId,
    ) -> Result<Self, Defect> {
        let (mut files, mut start) = (Vec::new(), 0);
        for increment in &manifest.increments {
            let (path, end) = (
                directory.subdirectory(increment.backup).records(partition),
                increment.ends[partition.index()],
            );
            let len = fs::metadata(&path).map_err(|error| Defect::new(&path, error))?.len();
            if len != end - start {
                return Err(Defect::new(
                    &path,
                    format!("it has {len} bytes, and should have {}", end - start),
                ));
            }
            files.push((std::mem::replace(&mut start, end)..end, path));
        }
        let hashes =
            manifest.increments.iter().filter_map(|it| it.hashes.get(partition.index()).cloned());
        Ok(Self { files, hashes: hashes.collect() })
    }

    pub fn of_file(path: PathBuf, range: Range<u64>) -> Self {
        Self { files: vec![(range, path)], hashes: Vec::new() }
    }

    /// Keeps only the files that have some of these bytes.
    pub fn files_with(self, wanted: &Range<u64>) -> Self {
        let first = self.files.partition_point(|(held, _)| held.end <= wanted.start);
        let end = self.files.partition_point(|(held, _)| held.start < wanted.end);
        Self {
            files: self.files.into_iter().take(end).skip(first).collect(),
            hashes: self.hashes.into_iter().take(end).skip(first).collect(),
        }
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

    /// Returns all the archive's records in batches. The iterator ends with an error at the first
    /// damaged record, or at the end of a file that has the wrong hash. Each pass checks the hashes
    /// anew, because a file may be swapped between a check and the restore.
    pub fn batches(&self) -> impl Iterator<Item = Result<ArchiveBatch, Defect>> {
        let mut next = self.files.first().map(|(held, _)| ArchiveOffset(held.start));
        let mut hash = Sha256::new();
        std::iter::from_fn(move || {
            let at =
                next.take().filter(|&at| self.files.last().is_some_and(|it| at.0 < it.0.end))?;
            let batch =
                self.read(at.0..at.0 + BATCH_LEN).map(|bytes| store::sound_records(at, bytes));
            let batch =
                batch.and_then(|it| if it.end() > at { Ok(it) } else { Err(self.damage(at)) });
            let batch = batch.and_then(|it| self.hash(at.0, &it.bytes, &mut hash).map(|()| it));
            if let Ok(batch) = &batch {
                next = Some(batch.end());
            }
            Some(batch)
        })
    }

    pub fn batches_counted_by(
        &self,
        pool: &WorkerPool,
    ) -> impl Iterator<Item = anyhow::Result<ArchiveBatch>> {
        self.batches().map(|batch| {
            let batch = batch?;
            pool.advance(batch.bytes.len()).map(|()| batch)
        })
    }

    /// Adds the bytes from offset `at` to the hash, and checks each file that ends within them.
    fn hash(&self, at: u64, bytes: &[u8], hash: &mut Sha256) -> Result<(), Defect> {
        let (read, first) =
            (at..at + bytes.len() as u64, self.files.partition_point(|(held, _)| held.end <= at));
        let files = self.files.iter().zip(&self.hashes).skip(first);
        for ((held, path), expected) in files.take_while(|((held, _), _)| held.start < read.end) {
            let part = overlap(&read, held);
            hash.update(&bytes[part.start as usize..part.end as usize]);
            if held.end <= read.end && std::mem::replace(hash, Sha256::new()).so_far() != *expected
            {
                return Err(Defect::new(path, "it does not match the hash in the manifest"));
            }
        }
        Ok(())
    }

    pub fn damage(&self, ArchiveOffset(at): ArchiveOffset) -> Defect {
        let (held, path) =
            self.files.iter().rfind(|(held, _)| held.start <= at).unwrap_or(&self.files[0]);
        Defect::new(path, format!("the record at byte {} is damaged", at - held.start))
    }
}

/// Returns the part of `wanted` that lies within `held`, relative to the start of `held`.
fn overlap(held: &Range<u64>, wanted: &Range<u64>) -> Range<u64> {
    let offset = |position: u64| position.clamp(held.start, held.end) - held.start;
    offset(wanted.start)..offset(wanted.end)
}
