#![allow(unused_variables)]
use crate::{ArchivePosition, PartitionId, Placement};
use std::io;

/// One partition's replicated state.
#[derive(Debug)]
pub struct Partition {}
/// A partition frozen at one instant.
#[derive(Clone, Debug)]
pub struct Image {}

impl Partition {
    pub fn new(id: PartitionId, placement: Placement) -> Self {
        todo!()
    }
    pub fn id(&self) -> PartitionId {
        todo!()
    }
    /// Where the next record goes.
    pub fn archive_end(&self) -> ArchivePosition {
        todo!()
    }
    pub fn image(&self) -> Image {
        todo!()
    }
    /// Reads exactly what `Image::write_to` wrote.
    pub fn read_from(reader: &mut impl io::Read) -> io::Result<Self> {
        todo!()
    }
}
impl Image {
    pub fn archive_end(&self) -> ArchivePosition {
        todo!()
    }
    /// Writes in pieces of some tens of KB, and frees each as it goes.
    pub fn write_to(self, writer: &mut impl io::Write) -> io::Result<()> {
        todo!()
    }
}
