//! A checkpoint's way from one node to another.
//!
//! It crosses the wire as one increment over the receiver's own checkpoint. It is stored whole, because a fallback may
//! keep the old one, and damage to one file must not cost both.
//!
//! Each side needs a second or two for five million accounts. That is done on threads of its own, so that the link can
//! carry the archive meanwhile.

use std::io;
use std::sync::mpsc::Receiver;

use ledger::{ArchiveOffset, CheckpointImage, ImageExtent, ImageLayers, PartitionId};
use node::disk::Checkpoint;

use super::Failure::{self, Disk, Peer};
use crate::checkpoint::{Author, CheckpointFile, Checkpoints, Header, Stack};
use crate::control::{Control, Pacer};
use crate::frame::{FrameReader, FrameWriter};

/// How fast the image is written. The archive is being copied to the same disk meanwhile.
const BYTES_PER_SECOND: u64 = 128_000_000;

/// Many accounts are in several of the stack's increments, so only the image gives each changed one once.
pub fn changes_since(checkpoint: &Stack, since: ImageExtent) -> io::Result<Vec<u8>> {
    let image = checkpoint.image().inspect_err(|error| checkpoint.note_damage(error))?;
    let mut changes = FrameWriter::compressing(Vec::new())?;
    image.write_changes(since, &mut changes)?;
    changes.finish()
}

/// A peer's checkpoint that is about to arrive.
pub struct Expected {
    pub partition: PartitionId,
    pub header: Header,
    /// The checkpoint here that the changes continue. Without one, they are a whole image.
    pub base: Option<Stack>,
}

impl Expected {
    /// Waits for the changes, and writes the draft.
    pub fn store(
        self,
        changes: &Receiver<Vec<u8>>,
        checkpoints: &Checkpoints,
        control: &Control,
    ) -> Result<(CheckpointFile, Checkpoint), Failure> {
        let image = self.image(changes).map_err(Peer)?;
        let applied = self.header.applied.clone();
        let header = Header { since: ArchiveOffset(0), layers: 0, ..self.header };
        let write = |image: CheckpointImage| {
            let mut draft =
                checkpoints.draft(Author::Peer, header, Pacer::new(control, BYTES_PER_SECOND))?;
            image.write_to(&mut draft.image)?;
            draft.finish()
        };
        Ok((write(image.clone()).map_err(Disk)?, Checkpoint { applied, ledger: image.into() }))
    }

    fn image(&self, changes: &Receiver<Vec<u8>>) -> io::Result<CheckpointImage> {
        // Either side may be at fault, so the next fetch takes a whole image.
        let distrust = |error: &_| self.base.iter().for_each(|base| base.note_damage(error));
        let base = self.base.as_ref().map(Stack::layers).transpose().inspect_err(distrust)?;
        let changes = changes.recv().map_err(io::Error::other)?;
        self.apply(base.unwrap_or_default(), &changes).inspect_err(distrust)
    }

    fn apply(&self, mut layers: ImageLayers, changes: &[u8]) -> io::Result<CheckpointImage> {
        let mut changes = FrameReader::new(changes)?;
        layers.read(&mut changes)?;
        changes.finish()?;
        let image = layers.finish()?;
        self.header.check(self.partition, &image).map(|()| image)
    }
}
