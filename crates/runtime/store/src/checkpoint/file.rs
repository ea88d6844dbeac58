//! One file of a checkpoint: a header, and then a whole image or an increment. Before data format 22, a file from a
//! peer could have several, each as changes to the one before.

use std::fmt::Display;
use std::io::{self, Read};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fs_err::File;
use ledger::{
    ArchiveOffset, CheckpointImage, Epoch, ImageExtent, ImageLayers, PartitionId, UnknownFormat,
};
use replication::Applied;
use serde::{Deserialize, Serialize};

use crate::control::Pacer;
use crate::error::{damage, failed_read, is_bad_copy, unknown_format};
use crate::files::{Reaper, ThrottledWriter, read_some};
use crate::frame::{self, FrameReader, FrameWriter};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Header {
    pub applied: Applied,
    pub epoch: Epoch,
    pub archive_end: ArchiveOffset,
    pub accounts: u64,
    /// How far the archive of the file before must reach. It is zero if the file stands alone.
    pub since: ArchiveOffset,
    /// How many sets of changes lie over the whole image, in this file and those before it.
    pub layers: u32,
}

impl Header {
    pub fn extent(&self) -> ImageExtent {
        ImageExtent { archive_end: self.archive_end, accounts: self.accounts }
    }

    /// Fails as damaged unless this is the image that the header describes, and its accounts add up.
    pub fn check(&self, partition: PartitionId, image: &CheckpointImage) -> io::Result<()> {
        image.check_accounts()?;
        if (image.partition(), image.archive_end()) != (partition, self.archive_end) {
            return Err(damage(format!(
                "the checkpoint of partition {} holds another partition, or contradicts its header",
                partition.0
            )));
        }
        Ok(())
    }

    pub fn follows(&self, earlier: &Self) -> bool {
        self.since <= earlier.archive_end && earlier.applied.index <= self.applied.index
    }
}

pub struct Draft<'a> {
    header: Header,
    pub image: FrameWriter<ThrottledWriter<'a>>,
    reaper: Reaper,
}

impl<'a> Draft<'a> {
    pub fn begin(
        path: &Path,
        header: Header,
        pacer: Pacer<'a>,
        reaper: Reaper,
    ) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(true).open(path)?;
        let mut writer = ThrottledWriter::new(file, pacer);
        frame::write_value(&mut writer, &header)?;
        Ok(Self { header, image: FrameWriter::compressing(writer)?, reaper })
    }

    pub fn finish(self) -> io::Result<CheckpointFile> {
        let file = Some(self.image.finish()?.file);
        let (header, reaper) = (self.header, Some(self.reaper));
        Ok(CheckpointFile { header, is_damaged: false.into(), file, reaper })
    }
}

pub struct CheckpointFile {
    pub header: Header,
    /// Whether a reader has failed to read it. No changes are then stored on top of it.
    pub is_damaged: AtomicBool,
    /// Taken only on drop.
    file: Option<File>,
    /// `None` if the file is open only for reading.
    reaper: Option<Reaper>,
}

impl CheckpointFile {
    /// Reads only the header. Only the node that owns the directory may give a reaper, which
    /// truncates the file once it has been replaced. Another process would truncate it while that
    /// node was still sending it to a peer.
    pub fn open(path: &Path, reaper: Option<Reaper>) -> io::Result<Self> {
        let mut file = File::options().read(true).write(reaper.is_some()).open(path)?;
        let header = frame::read_value(&mut file).map_err(|error| in_file(&file, error))?;
        Ok(Self { header, is_damaged: false.into(), file: Some(file), reaper })
    }

    /// It needs no peer. The state is in memory, and the next checkpoint will be a full one.
    pub fn note_damage(&self, error: &dyn Display) {
        if !self.is_damaged.swap(true, Relaxed) {
            let index = self.header.applied.index;
            tracing::warn!(index, %error, "a checkpoint is damaged; the next one will replace all of it");
        }
    }

    pub fn len(&self) -> io::Result<u64> {
        Ok(self.file().metadata()?.len())
    }

    pub fn images(&self) -> io::Result<FrameReader<impl Read>> {
        let mut reader = ReadAt { file: self.file(), offset: 0 };
        frame::read_bytes(&mut reader)?;
        FrameReader::new(reader)
    }

    /// Reads the whole file, but decodes nothing.
    pub fn verify_checksums(&self) -> io::Result<()> {
        let verified = self.images().and_then(|mut images| io::copy(&mut images, &mut io::sink()));
        verified.map(drop).map_err(|error| in_file(self.file(), error))
    }

    pub fn read_into(&self, layers: &mut ImageLayers) -> io::Result<()> {
        let read = self.images().and_then(|mut images| read_layers(&mut images, layers));
        read.map_err(|error| in_file(self.file(), error))
    }

    pub fn file(&self) -> &File {
        self.file.as_ref().expect("it is there until the drop")
    }
}

impl Drop for CheckpointFile {
    fn drop(&mut self) {
        if let Some((file, reaper)) = self.file.take().zip(self.reaper.as_ref()) {
            reaper.close(file);
        }
    }
}

pub fn read_layers(
    images: &mut FrameReader<impl Read>,
    layers: &mut ImageLayers,
) -> io::Result<()> {
    loop {
        layers.read(images)?;
        if images.is_at_end()? {
            return Ok(());
        }
    }
}

fn in_file(file: &File, error: io::Error) -> io::Error {
    let path = file.path().display();
    let named = io::Error::new(error.kind(), format!("{path}: {error}"));
    match unknown_format(&error) {
        Some(UnknownFormat(what)) => UnknownFormat(format!("{path}: {what}")).into(),
        None if is_bad_copy(&error) => failed_read(named),
        None => named,
    }
}

/// One of several readers of an open file.
struct ReadAt<'a> {
    file: &'a File,
    offset: u64,
}

impl Read for ReadAt<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        read_some(self.file, buffer, self.offset).inspect(|&len| self.offset += len as u64)
    }
}
