//! The binary file format of a history, which is written and read as a stream.
//!
//! A file has `MAGIC`, a version byte, and then blocks of
//! `length (4 bytes), CRC-32 (4 bytes), events`. An empty block ends the file. Each checksum
//! continues from the one before, so a missing or misplaced block is detected too. A partial
//! history must never be accepted as complete: a missing transfer would look like money from
//! nowhere, and a missing answer could hide a broken promise.

use std::io::{self, Read, Write};

use crate::Event;

const MAGIC: &[u8; 16] = b"meridian history";
const VERSION: u8 = 3;
const BLOCK_LEN_TARGET: usize = 1 << 16;
const BLOCK_LEN_MAX: usize = 1 << 20;

/// Writes in blocks of 64 KB, so it needs no other buffer. Call [`Writer::finish`] at the end.
#[derive(Debug)]
pub struct Writer<W> {
    output: W,
    block: Vec<u8>,
    checksum: u32,
}

impl<W: Write> Writer<W> {
    pub fn new(mut output: W) -> io::Result<Self> {
        output.write_all(MAGIC)?;
        output.write_all(&[VERSION])?;
        Ok(Self { output, block: Vec::new(), checksum: 0 })
    }

    pub fn record(&mut self, event: &Event) -> io::Result<()> {
        postcard::to_io(event, &mut self.block).map_err(io::Error::other)?;
        if self.block.len() >= BLOCK_LEN_TARGET { self.write_block() } else { Ok(()) }
    }

    /// Marks the history as complete. Without this mark it cannot be read.
    pub fn finish(mut self) -> io::Result<W> {
        if !self.block.is_empty() {
            self.write_block()?;
        }
        self.write_block()?;
        self.output.flush()?;
        Ok(self.output)
    }

    fn write_block(&mut self) -> io::Result<()> {
        if self.block.len() > BLOCK_LEN_MAX {
            return Err(io::Error::other("a fault's note is too long for a history"));
        }
        self.checksum = continue_checksum(self.checksum, &self.block);
        self.output.write_all(&(self.block.len() as u32).to_le_bytes())?;
        self.output.write_all(&self.checksum.to_le_bytes())?;
        self.output.write_all(&self.block)?;
        self.block.clear();
        Ok(())
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("this is not a history; `meridian bench --history FILE` records one")]
    NotAHistory,
    #[error(
        "this history is in format {0}, and this program reads format {VERSION}; use the one that wrote it"
    )]
    Version(u8),
    #[error(
        "the history is cut short after byte {0}: its recorder did not finish, or the copy is partial"
    )]
    CutShort(u64),
    #[error("the history is damaged in the block at byte {0}; fetch another copy")]
    Damaged(u64),
    #[error("line {0} is not an event: {1}")]
    Line(u64, String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// An iterator over the events of a file, in the order in which they were written. It ends after
/// the first error.
#[derive(Debug)]
pub struct Reader<R> {
    input: R,
    block: Vec<u8>,
    block_read: usize,
    block_start: u64,
    block_end: u64,
    checksum: u32,
    ended: bool,
}

impl<R: Read> Reader<R> {
    pub fn new(mut input: R) -> Result<Self, ReadError> {
        let mut header = [0; MAGIC.len() + 1];
        fill(&mut input, &mut header, ReadError::NotAHistory)?;
        let [magic @ .., version] = header;
        if magic != *MAGIC {
            return Err(ReadError::NotAHistory);
        }
        if version != VERSION {
            return Err(ReadError::Version(version));
        }
        let block_end = header.len() as u64;
        Ok(Self {
            input,
            block: Vec::new(),
            block_read: 0,
            block_start: 0,
            block_end,
            checksum: 0,
            ended: false,
        })
    }

    fn next_event(&mut self) -> Result<Option<Event>, ReadError> {
        if self.block_read == self.block.len() {
            self.read_block()?;
        }
        if self.block.is_empty() {
            let is_last = self.input.read(&mut [0])? == 0;
            return if is_last { Ok(None) } else { Err(ReadError::Damaged(self.block_end)) };
        }
        let (event, rest) = postcard::take_from_bytes(&self.block[self.block_read..])
            .map_err(|_| ReadError::Damaged(self.block_start))?;
        self.block_read = self.block.len() - rest.len();
        Ok(Some(event))
    }

    fn read_block(&mut self) -> Result<(), ReadError> {
        self.block_start = self.block_end;
        let mut header = [[0; 4]; 2];
        fill(&mut self.input, header.as_flattened_mut(), ReadError::CutShort(self.block_start))?;
        let [len, checksum] = header.map(u32::from_le_bytes);
        if len as usize > BLOCK_LEN_MAX {
            return Err(ReadError::Damaged(self.block_start));
        }
        self.block.resize(len as usize, 0);
        fill(&mut self.input, &mut self.block, ReadError::CutShort(self.block_start))?;
        self.checksum = continue_checksum(self.checksum, &self.block);
        self.block_read = 0;
        self.block_end += size_of_val(&header) as u64 + u64::from(len);
        if self.checksum == checksum { Ok(()) } else { Err(ReadError::Damaged(self.block_start)) }
    }
}

impl<R: Read> Iterator for Reader<R> {
    type Item = Result<Event, ReadError>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.ended {
            return None;
        }
        let next = self.next_event().transpose();
        self.ended = !matches!(next, Some(Ok(_)));
        next
    }
}

fn fill(input: &mut impl Read, bytes: &mut [u8], if_short: ReadError) -> Result<(), ReadError> {
    input.read_exact(bytes).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => if_short,
        _ => error.into(),
    })
}

fn continue_checksum(previous: u32, block: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(previous);
    // The checksum covers the length, so that a run of zeros is not mistaken for the end of the
    // file.
    hasher.update(&(block.len() as u32).to_le_bytes());
    hasher.update(block);
    hasher.finalize()
}
