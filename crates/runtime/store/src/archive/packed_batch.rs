//! Records on their way to a peer, in the blocks in which they are stored. The source does not unpack those, and the
//! peer does not pack them again.
//!
//! ```text
//! how many bytes of records there are, and then each packed piece with its length
//! ```
//!
//! The first piece ends where a block does, and so does every other but the last. The pieces may go on into a
//! record that the batch does not include.

use std::io;

use ledger::encoding::{Decoder, Sink};
use ledger::{ArchiveBatch, ArchiveOffset, Record};

use super::codec::{BLOCK_LEN, PACKED_LEN_MAX, Packer, Unpacker, framed_len};
use super::packed_file::{PackedBlock, block_of};
use super::segment::blocks;
use super::segments::LastRead;
use super::{Archive, Remote, sound_records};
use crate::files::STEP_LEN;

const RECORDS_LEN_MAX: u64 = 4 * STEP_LEN as u64;
/// One more piece fits in a step after this many bytes, with all the lengths.
const PIECES_LEN_MAX: usize = STEP_LEN - PACKED_LEN_MAX - 1024;

/// Whole records, as the source sends them. They take at most a step.
pub struct PackedBatch {
    pub end: ArchiveOffset,
    pub bytes: Vec<u8>,
}

/// Whole, valid records from a peer, and those of their blocks that it has packed.
#[derive(Default)]
pub struct ReceivedBatch {
    pub records: ArchiveBatch,
    pub(super) blocks: Vec<PackedBlock>,
}

impl Archive {
    /// Like [`Self::read_anywhere`]. It ends at `from` if there is no valid record there.
    pub fn read_packed(
        &self,
        from: ArchiveOffset,
        end: ArchiveOffset,
        remote: &Remote,
    ) -> io::Result<PackedBatch> {
        let mut packer = Packer::default();
        let (end, pieces) = match self.stored_pieces(from, end, &mut packer) {
            Some(stored) => stored,
            None => {
                let end = end.min(ArchiveOffset(from.0.saturating_add(PIECES_LEN_MAX as u64)));
                let records = self.read_anywhere(from, end, remote)?;
                let pack = |(at, part)| packer.pack(at, &records.bytes[part]);
                (records.end(), blocks(from.0, records.bytes.len()).map(pack).collect())
            }
        };
        let mut bytes = Vec::new();
        bytes.number(end.0 - from.0);
        for piece in pieces {
            bytes.number(piece.len() as u64);
            bytes.extend(piece);
        }
        Ok(PackedBatch { end, bytes })
    }

    /// The records up to the next block's start, and at least one stored block.
    fn stored_pieces(
        &self,
        from: ArchiveOffset,
        end: ArchiveOffset,
        packer: &mut Packer,
    ) -> Option<(ArchiveOffset, Vec<Vec<u8>>)> {
        let mut at = from.0.checked_next_multiple_of(BLOCK_LEN).filter(|&it| it < end.0)?;
        let head =
            self.read_valid(from, end.min(ArchiveOffset(at + Record::LEN_MAX as u64))).ok()?;
        let mut starts = std::iter::successors(Some(from.0), |&it| {
            Some(it + framed_len(*head.bytes.get((it - from.0) as usize)?) as u64)
        });
        let (mut first, mut reached) = (starts.find(|&it| it >= at)?, None);
        let head =
            (from.0 < at).then(|| packer.pack(from.0, &head.bytes[..(at - from.0) as usize]));
        let (mut pieces, mut last) = (Vec::from_iter(head), LastRead::default());
        while block_of(at).end <= end.0.min(from.0 + RECORDS_LEN_MAX)
            && pieces.iter().map(Vec::len).sum::<usize>() <= PIECES_LEN_MAX
            && let Some(packed) = self.segments.read_packed(&mut last, at)
            && let Some(block) = Unpacker::new(at, &packed)
            && let Some(straddling) = block.straddling_record(first)
        {
            pieces.push(packed);
            (at, first, reached) = (block.range().end, straddling.end, Some(straddling.start));
        }
        Some((ArchiveOffset(reached?), pieces))
    }
}

impl PackedBatch {
    /// Where these bytes say that their records end. [`ReceivedBatch::checked`] ends there too, or fails.
    pub fn claimed_end(start: ArchiveOffset, bytes: &[u8]) -> Option<ArchiveOffset> {
        start.0.checked_add(Decoder(bytes).wide_number()?).map(ArchiveOffset)
    }
}

impl ReceivedBatch {
    /// Unpacks the bytes of a [`PackedBatch`], and checks every record. Returns `None` unless all are valid.
    pub fn checked(start: ArchiveOffset, bytes: &[u8]) -> Option<Self> {
        let (mut pieces, mut records, mut blocks) = (Decoder(bytes), Vec::new(), Vec::new());
        let len = pieces.number().filter(|&it| it as u64 <= RECORDS_LEN_MAX)?;
        while records.len() < len {
            let (at, packed) = (start.0 + records.len() as u64, pieces.number()?);
            let packed = pieces.bytes(packed)?;
            let mut piece = Unpacker::new(at, packed)?;
            records.extend_from_slice(piece.read_all().filter(|it| !it.is_empty())?);
            if piece.range() == block_of(at) {
                blocks.push((at, packed.to_vec()));
            }
        }
        records.truncate(len);
        let records = sound_records(start, records);
        (records.bytes.len() == len).then_some(Self { records, blocks })
    }

    pub fn end(&self) -> ArchiveOffset {
        self.records.end()
    }
}
