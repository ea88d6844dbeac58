//! The file that holds the watermark on which this replica has acted, beside its segments. Without it,
//! the segments that it has deleted count as lost.

use std::io;
use std::path::{Path, PathBuf};

use fs_err::File;
use ledger::{PartitionId, Watermark};
use objects::{Name, Series};
use uuid::Uuid;

use crate::{files, frame};

pub fn series(ledger: u128, PartitionId(partition): PartitionId) -> Series {
    Series { ledger: Uuid::from_u128(ledger), partition }
}

/// The name of a segment's object, if it has been uploaded.
pub fn object_name(watermark: &Watermark, partition: PartitionId, segment: u64) -> Option<Name> {
    Some(series(watermark.uploader_of(segment)?, partition).name(segment))
}

pub(super) fn path(archive: &Path) -> PathBuf {
    archive.join("watermark")
}

pub(super) fn read(archive: &Path) -> io::Result<Watermark> {
    match File::open(path(archive)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Watermark::default()),
        file => frame::read_value(&mut file?),
    }
}

pub(super) fn write(archive: &Path, watermark: &Watermark) -> io::Result<()> {
    let mut bytes = Vec::new();
    frame::write_value(&mut bytes, watermark)?;
    files::replace(&path(archive), &bytes)
}
