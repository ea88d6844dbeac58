//! The file that holds a segment's packed blocks.
//!
//! ```text
//! a table with an entry for each block: its offset (4 bytes) and its length (4 bytes), or zeros
//! the blocks, in the order in which they were written
//! ```
//!
//! The table needs no checksum, because a block's own covers its place in the archive. A wrong entry therefore
//! leads to nothing, as one does whose block a power loss has taken.
//!
//! Invariant: a block is never changed. A repair appends a new one, and changes the entry.

use std::io;
use std::ops::Range;
use std::path::Path;

use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use objects::SEGMENT_LEN;

use super::codec::{BLOCK_LEN, PACKED_LEN_MAX, Unpacker};
use crate::files::{prefetch, read_some, write_again};

const ENTRY_LEN: usize = 8;
const BLOCKS: u64 = SEGMENT_LEN / BLOCK_LEN;
const TABLE_LEN: u64 = BLOCKS * ENTRY_LEN as u64;

/// A packed block, with the offset at which it begins in the archive.
pub type PackedBlock = (u64, Vec<u8>);

/// Each of its functions names a block by any offset of the archive within it.
pub struct PackedFile(pub File);

impl PackedFile {
    /// Where the table says that the block is. It is `None` if the block is not *listed*.
    pub fn place_of(&self, at: u64) -> io::Result<Option<Range<u64>>> {
        let mut entry = [0; ENTRY_LEN];
        read_some(&self.0, &mut entry, entry_of(at))?;
        Ok(place_in(entry))
    }

    /// Whether any block with some of these bytes may be listed. It takes one read, however many there are.
    pub fn may_list_any(&self, bytes: Range<u64>) -> bool {
        let blocks = bytes.end.div_ceil(BLOCK_LEN) - bytes.start / BLOCK_LEN;
        let mut entries = vec![0; blocks as usize * ENTRY_LEN];
        let read = read_some(&self.0, &mut entries, entry_of(bytes.start));
        read.is_err() || entries.iter().any(|&it| it != 0)
    }

    /// The bytes in the block's place. Nothing has checked them.
    pub fn read(&self, at: u64) -> io::Result<Option<Vec<u8>>> {
        let Some(place) = self.place_of(at)? else { return Ok(None) };
        let len = PACKED_LEN_MAX.min((place.end - place.start) as usize);
        let mut packed = vec![0; len];
        let len = read_some(&self.0, &mut packed, place.start)?;
        packed.truncate(len);
        Ok(Some(packed))
    }

    /// It is `None` unless the block is listed and intact.
    pub fn open_block(&self, at: u64) -> io::Result<Option<Unpacker>> {
        let start = block_of(at).start;
        let unpacker = self.read(at)?.and_then(|packed| Unpacker::new(start, &packed));
        Ok(unpacker.filter(|it| it.range() == block_of(at)))
    }

    pub fn unpack(&self, at: u64) -> io::Result<Option<Vec<u8>>> {
        Ok(self.open_block(at)?.and_then(|mut it| it.read_all().map(<[u8]>::to_vec)))
    }

    pub fn prefetch_entry(&self, at: u64) {
        prefetch(&self.0, entry_of(at), ENTRY_LEN);
    }

    /// It waits for the block's entry. An error is left to the read that follows.
    pub fn prefetch_block(&self, at: u64) {
        if let Ok(Some(Range { start, end })) = self.place_of(at) {
            prefetch(&self.0, start, PACKED_LEN_MAX.min((end - start) as usize));
        }
    }

    /// How much of the segment lies up to the last block that the file holds. That counts one more listed block,
    /// so that a flipped bit in the last entry is damage to repair, and not a file that has been cut short.
    pub fn reach(&self) -> io::Result<u64> {
        let len = self.len()?;
        let is_held = |place: &Option<Range<u64>>| place.as_ref().is_some_and(|it| it.end <= len);
        if is_held(&self.place_of(SEGMENT_LEN - 1)?) {
            return Ok(SEGMENT_LEN);
        }
        let places = self.places()?;
        let held = places.iter().rposition(is_held).map_or(0, |it| it + 1);
        Ok((held + usize::from(places.get(held).is_some_and(Option::is_some))) as u64 * BLOCK_LEN)
    }

    /// Writes the blocks from `end`, which must not be below the file's length, and lists them. Returns where they are.
    pub fn append(&self, end: u64, blocks: &[PackedBlock]) -> io::Result<Range<u64>> {
        self.write_from(end.max(TABLE_LEN), blocks)
    }

    fn write_from(&self, start: u64, blocks: &[PackedBlock]) -> io::Result<Range<u64>> {
        let (mut bytes, mut entries) = (Vec::new(), Vec::<(u64, Vec<u8>)>::new());
        for (at, packed) in blocks {
            let offset = u32::try_from(start + bytes.len() as u64).map_err(io::Error::other)?;
            let entry = [offset, packed.len() as u32].map(u32::to_le_bytes);
            match entries.last_mut().filter(|it| it.0 + it.1.len() as u64 == entry_of(*at)) {
                Some((_, run)) => run.extend(entry.as_flattened()),
                None => entries.push((entry_of(*at), entry.concat())),
            }
            bytes.extend_from_slice(packed);
        }
        self.0.write_all_at(&bytes, start)?;
        entries.iter().try_for_each(|(offset, run)| self.0.write_all_at(run, *offset))?;
        Ok(start..start + bytes.len() as u64)
    }

    pub fn unlist(&self, at: u64) -> io::Result<()> {
        self.0.write_all_at(&[0; ENTRY_LEN], entry_of(at))
    }

    /// Removes this block and all later ones.
    pub fn cut_from(&self, at: u64) -> io::Result<()> {
        let places = self.places()?;
        let (kept, cut) = places.split_at((at % SEGMENT_LEN / BLOCK_LEN) as usize);
        if cut.iter().any(Option::is_some) {
            self.0.write_all_at(&vec![0; cut.len() * ENTRY_LEN], entry_of(at))?;
        }
        let end = kept.iter().flatten().map(|it| it.end).max().unwrap_or(0);
        if end < self.len()? { self.0.set_len(end) } else { Ok(()) }
    }

    /// Makes the table durable, and up to `len_max` of the file's end, from this block on. See [`write_again`].
    pub fn write_again(&self, path: &Path, at: u64, len_max: u64) -> io::Result<()> {
        let (len, first) = (self.len()?, self.place_of(at)?.map_or(0, |it| it.start));
        // A damaged entry may point anywhere.
        let first = if first < len { first } else { 0 };
        write_again(path, first.max(len.saturating_sub(len_max)).max(TABLE_LEN)..len)?;
        write_again(path, 0..TABLE_LEN)
    }

    /// Makes these blocks and their entries durable where they are, like [`Self::write_again`].
    pub fn write_blocks_again(&self, blocks: &[u64]) -> io::Result<()> {
        for &at in blocks {
            if let Some((place, packed)) = self.place_of(at)?.zip(self.read(at)?) {
                self.write_from(place.start, &[(at, packed)])?;
            }
        }
        self.0.sync_data()
    }

    pub fn len(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn places(&self) -> io::Result<Vec<Option<Range<u64>>>> {
        let mut table = vec![[0; ENTRY_LEN]; BLOCKS as usize];
        read_some(&self.0, table.as_flattened_mut(), 0)?;
        Ok(table.into_iter().map(place_in).collect())
    }
}

/// The offsets of the block that holds this one.
pub fn block_of(at: u64) -> Range<u64> {
    let start = at - at % BLOCK_LEN;
    start..start.saturating_add(BLOCK_LEN)
}

fn entry_of(at: u64) -> u64 {
    at % SEGMENT_LEN / BLOCK_LEN * ENTRY_LEN as u64
}

fn place_in(entry: [u8; ENTRY_LEN]) -> Option<Range<u64>> {
    let entry = u64::from_le_bytes(entry);
    let (offset, len) = (entry & u64::from(u32::MAX), entry >> u32::BITS);
    (entry != 0).then_some(offset..offset + len)
}
