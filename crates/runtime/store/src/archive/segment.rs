//! One segment of an archive, which has up to two files.
//!
//! `N.packed` has its whole blocks. `N.segment`, the *plain* file, has bytes as they are, each at its own offset,
//! with holes between them. Those are the unfinished block at an fsync, the edges of a gap or a repair, and all
//! that a release before packing has written. A block is read from the packed file if it is intact there, and
//! otherwise from the plain one. What neither has reads as zeros, which are no record.
//!
//! Invariant: a byte that was durable stays so. Packing a block leaves its plain bytes alone until both
//! files have been fsynced, and a block is unlisted only once the plain file has all of it durably.
//!
//! Invariant: the plain file has no other bytes than the packed block over them, apart from holes. Damage to
//! the block could otherwise uncover valid records of another history.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use objects::SEGMENT_LEN;
use rustix::fs::{SeekFrom, seek};

use super::codec::{self, BLOCK_LEN, Packer, Unpacker};
use super::packed_file::{PackedBlock, PackedFile, block_of};
use crate::files::{prefetch, read_at, read_some, sync_dir, write_again};

pub const EXTENSIONS: [&str; 2] = [PLAIN, PACKED];
const PLAIN: &str = "segment";
const PACKED: &str = "packed";
/// A feed turns back and forth between its items and the index records above them.
const OPEN_BLOCKS_MAX: usize = 4;

/// Its files are opened when they are first needed, and then kept open. Offsets are those of the archive.
pub struct Segment {
    pub number: u64,
    /// Its path without an extension.
    stem: PathBuf,
    may_write: bool,
    plain: Option<File>,
    packed: Option<PackedFile>,
    /// Where the next block goes, once one has been written.
    packed_end: Option<u64>,
    /// The blocks that were read last, the newest first.
    open_blocks: Vec<Unpacker>,
}

impl Segment {
    pub fn to_read(dir: &Path, number: u64) -> Self {
        let (plain, packed, packed_end, open_blocks) = Default::default();
        let stem = stem(dir, number);
        Self { number, stem, may_write: false, plain, packed, packed_end, open_blocks }
    }

    pub fn to_write(dir: &Path, number: u64) -> Self {
        Self { may_write: true, ..Self::to_read(dir, number) }
    }

    pub fn has_packed_file(&mut self) -> io::Result<bool> {
        Ok(self.packed()?.is_some())
    }

    /// How far its files reach, for a reader who begins at this offset. There may be damage before that.
    pub fn len_from(&mut self, start: u64) -> io::Result<u64> {
        let packed = self.packed()?.map_or(Ok(0), PackedFile::reach)?;
        let Some(plain) = self.plain()? else { return Ok(packed) };
        let (len, next) =
            (plain.metadata()?.len().min(SEGMENT_LEN), packed.max(start % SEGMENT_LEN));
        // A hole there shows that the packed file is missing or short.
        Ok(if next < len && next < data_from(plain, next) { packed } else { packed.max(len) })
    }

    /// The file that holds a byte, and the offset there. For a packed one, that is where its block begins.
    pub fn place_of(&mut self, at: u64) -> (PathBuf, u64) {
        let listed = self.packed().ok().flatten().and_then(|it| it.place_of(at).ok()?);
        match listed {
            Some(place) => (self.path(PACKED), place.start),
            None if self.path(PLAIN).exists() => (self.path(PLAIN), at % SEGMENT_LEN),
            None => (self.path(PACKED), 0),
        }
    }

    /// Fills `bytes`, which must be zeros. Without a packed file, it fails unless the plain one has all of them.
    pub fn read(&mut self, start: u64, bytes: &mut [u8]) -> io::Result<()> {
        if !self.has_packed_file()? {
            let path = self.path(PLAIN);
            let plain = match &mut self.plain {
                Some(plain) => plain,
                closed => closed.insert(File::open(path)?),
            };
            return read_at(plain, bytes, start % SEGMENT_LEN);
        }
        for (at, part) in blocks(start, bytes.len()) {
            let (wanted, part) = (at..at + part.len() as u64, &mut bytes[part]);
            if let Some(unpacked) = self.open_block(at)?.and_then(|it| it.read(wanted)) {
                part.copy_from_slice(unpacked);
            } else if let Some(plain) = self.plain()? {
                read_some(plain, part, at % SEGMENT_LEN)?;
            }
        }
        Ok(())
    }

    fn open_block(&mut self, at: u64) -> io::Result<Option<&mut Unpacker>> {
        let block = match self.open_blocks.iter().position(|it| it.range().contains(&at)) {
            Some(0) => return Ok(self.open_blocks.first_mut()),
            Some(place) => Some(self.open_blocks.remove(place)),
            None => self.packed()?.map_or(Ok(None), |it| it.open_block(at))?,
        };
        self.open_blocks.truncate(OPEN_BLOCKS_MAX - 1);
        Ok(block.map(|block| self.open_blocks.insert_mut(0, block)))
    }

    /// The bytes in a packed block's place. Nothing has checked them.
    pub fn read_packed(&mut self, at: u64) -> io::Result<Option<Vec<u8>>> {
        self.packed()?.map_or(Ok(None), |it| it.read(at))
    }

    /// Fails if the block is intact, but of an unknown format.
    pub fn check_format(&mut self, at: u64) -> io::Result<()> {
        let packed = self.read_packed(at).ok().flatten().unwrap_or_default();
        Ok(codec::check_format(block_of(at).start, &packed)?)
    }

    /// Starts the first read for these bytes. An error is left to the read that follows.
    pub fn prefetch(&mut self, at: u64, len: usize) {
        if let Ok(Some(packed)) = self.packed() {
            packed.prefetch_entry(at);
        } else if let Ok(Some(plain)) = self.plain() {
            prefetch(plain, at % SEGMENT_LEN, len);
        }
    }

    /// Waits for that read, and starts the second if there is one.
    pub fn prefetch_block(&mut self, at: u64) {
        self.packed().ok().flatten().into_iter().for_each(|it| it.prefetch_block(at));
    }

    /// Stores these bytes, whatever was there. A block among `given` is not packed again. What goes into the plain
    /// file is fsynced at once. Returns the part of the packed file that it has added, which is not.
    ///
    /// Bytes that are there already are written again, because a failed fsync may have left them in the cache alone.
    pub fn write(
        &mut self,
        start: u64,
        bytes: &[u8],
        given: &[PackedBlock],
        packer: &mut Packer,
    ) -> io::Result<Range<u64>> {
        let (mut packed, mut repeated, mut has_written_plain) = (Vec::new(), Vec::new(), false);
        // Nearly every write goes where neither file has anything, and then looks at no single block.
        let range = start..start + bytes.len() as u64;
        let may_be_listed = self.packed()?.is_some_and(|it| it.may_list_any(range));
        let plain_len = self.plain()?.map_or(Ok(0), |it| it.metadata().map(|it| it.len()))?;
        for (at, part) in blocks(start, bytes.len()) {
            let (part, block) = (&bytes[part], block_of(at).start);
            // A block that cannot be read is replaced like a damaged one.
            if may_be_listed
                && let Some(unpacked) = self.packed()?.and_then(|it| it.unpack(at).ok()?)
            {
                if unpacked[(at - block) as usize..].starts_with(part) {
                    repeated.push(block);
                    continue;
                }
                self.unlist(block, &unpacked)?;
            }
            let is_new = at % SEGMENT_LEN >= plain_len
                || self.read_plain(at, part.len())?.is_some_and(|it| {
                    it != part && it.iter().zip(part).all(|(&a, &b)| a == 0 || a == b)
                });
            if is_new && part.len() as u64 == BLOCK_LEN {
                let given = given.iter().find(|it| it.0 == at).cloned();
                packed.push(given.unwrap_or_else(|| (at, packer.pack(at, part))));
                continue;
            }
            self.create_plain()?.write_all_at(part, at % SEGMENT_LEN)?;
            has_written_plain = true;
            if is_new {
                let whole = self.read_plain(block, BLOCK_LEN as usize)?;
                // If a hole is left in it, it does not get shorter.
                let whole = whole.filter(|it| it.len() as u64 == BLOCK_LEN);
                let shorter = whole.map(|it| packer.pack(block, &it));
                packed.extend(
                    shorter.filter(|it| it.len() < BLOCK_LEN as usize).map(|it| (block, it)),
                );
            }
        }
        if has_written_plain {
            self.create_plain()?.sync_data()?;
        }
        if !repeated.is_empty() {
            self.packed()?.map_or(Ok(()), |it| it.write_blocks_again(&repeated))?;
        }
        self.append_packed(&packed)
    }

    fn append_packed(&mut self, blocks: &[PackedBlock]) -> io::Result<Range<u64>> {
        if blocks.is_empty() {
            return Ok(0..0);
        }
        let path = self.path(PACKED);
        let packed = match &mut self.packed {
            Some(packed) => packed,
            closed => closed.insert(PackedFile(create(path)?)),
        };
        let written = packed.append(self.packed_end.unwrap_or(0).max(packed.len()?), blocks)?;
        self.packed_end = Some(written.end);
        Ok(written)
    }

    /// As much of these bytes as the plain file has, or `None` if it cannot be read.
    fn read_plain(&mut self, at: u64, len: usize) -> io::Result<Option<Vec<u8>>> {
        let Some(plain) = self.plain()? else { return Ok(Some(Vec::new())) };
        let mut bytes = vec![0; len];
        Ok(read_some(plain, &mut bytes, at % SEGMENT_LEN).ok().map(|len| bytes[..len].to_vec()))
    }

    /// Moves a block to the plain file, where it can be changed.
    fn unlist(&mut self, block: u64, unpacked: &[u8]) -> io::Result<()> {
        let plain = self.create_plain()?;
        plain.write_all_at(unpacked, block % SEGMENT_LEN)?;
        plain.sync_data()?;
        sync_dir(self.dir())?;
        self.packed()?.map_or(Ok(()), |it| it.unlist(block).and_then(|()| it.0.sync_data()))
    }

    /// Cuts it off at this offset, or extends it with a hole.
    pub fn end_at(&mut self, end: u64) -> io::Result<()> {
        let block = block_of(end).start;
        if let Some(packed) = self.packed()?.filter(|_| block < end)
            && let Some(unpacked) = packed.unpack(end)?
        {
            self.unlist(block, &unpacked)?;
        }
        self.packed()?.map_or(Ok(()), |it| it.cut_from(end))?;
        self.create_plain()?.set_len(end % SEGMENT_LEN)
    }

    pub fn sync_packed(&mut self) -> io::Result<()> {
        self.packed()?.map_or(Ok(()), |it| it.0.sync_data())
    }

    /// Fails if it has no file.
    pub fn sync(&mut self) -> io::Result<()> {
        if !self.has_packed_file()? {
            return File::open(self.path(PLAIN))?.sync_data();
        }
        self.plain()?.map_or(Ok(()), File::sync_data)?;
        self.sync_packed()
    }

    /// Makes up to `len_max` of each file's end durable, from this offset on: see [`write_again`].
    pub fn write_again(&mut self, range: Range<u64>, len_max: u64) -> io::Result<()> {
        let (path, mut start) = (self.path(PACKED), range.start % SEGMENT_LEN);
        let end = start + (range.end - range.start);
        if let Some(packed) = self.packed()? {
            packed.write_again(&path, range.start, len_max)?;
            // No block is listed after a write to the plain file until that has been fsynced.
            start = start.max(packed.reach()?.saturating_sub(BLOCK_LEN));
        }
        let range = start.max(end.saturating_sub(len_max))..end;
        if_found(write_again(&self.path(PLAIN), range)).map(drop)
    }

    /// Deletes the plain file if the packed one is complete, and has all that it has. That must be durable.
    pub fn drop_plain_file_if_covered(&mut self) -> io::Result<()> {
        let start = self.number * SEGMENT_LEN;
        self.plain()?;
        self.packed()?;
        let (Some(plain), Some(packed)) = (&self.plain, &self.packed) else { return Ok(()) };
        let is_intact = |offset| packed.open_block(start + offset).is_ok_and(|it| it.is_some());
        let mut offset = 0;
        while offset < SEGMENT_LEN {
            let data = data_from(plain, offset);
            if !is_intact(data.min(SEGMENT_LEN - 1)) {
                return Ok(());
            }
            offset = block_of(data).end;
        }
        self.plain = None;
        fs_err::remove_file(self.path(PLAIN))
    }

    /// A file that is missing is looked for again each time, because another thread may have made it.
    fn packed(&mut self) -> io::Result<Option<&PackedFile>> {
        if self.packed.is_none() {
            self.packed = self.open(PACKED)?.map(PackedFile);
        }
        Ok(self.packed.as_ref())
    }

    fn plain(&mut self) -> io::Result<Option<&File>> {
        if self.plain.is_none() {
            self.plain = self.open(PLAIN)?;
        }
        Ok(self.plain.as_ref())
    }

    fn create_plain(&mut self) -> io::Result<&File> {
        let path = self.path(PLAIN);
        Ok(match &mut self.plain {
            Some(plain) => plain,
            closed => closed.insert(create(path)?),
        })
    }

    fn open(&self, extension: &str) -> io::Result<Option<File>> {
        if_found(File::options().read(true).write(self.may_write).open(self.path(extension)))
    }

    fn path(&self, extension: &str) -> PathBuf {
        self.stem.with_extension(extension)
    }

    fn dir(&self) -> &Path {
        self.stem.parent().expect("it was joined to a directory")
    }
}

/// It sorts before the segment's files, and after those of every earlier one.
pub fn stem(dir: &Path, number: u64) -> PathBuf {
    dir.join(format!("{number:012}"))
}

/// The first offset from this one on that is not known to be in a hole.
fn data_from(plain: &File, offset: u64) -> u64 {
    match seek(plain, SeekFrom::Data(offset)) {
        Err(rustix::io::Errno::NXIO) => SEGMENT_LEN,
        data => data.unwrap_or(offset),
    }
}

fn create(path: PathBuf) -> io::Result<File> {
    File::options().read(true).write(true).create(true).open(path)
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Cuts some bytes at the blocks' edges: each part's offset, and its place among them.
pub fn blocks(start: u64, len: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
    let (mut at, end) = (start, start + len as u64);
    std::iter::from_fn(move || {
        let next = end.min(block_of(at).end);
        let from = Some(std::mem::replace(&mut at, next)).filter(|&it| it < next)?;
        Some((from, (from - start) as usize..(next - start) as usize))
    })
}
