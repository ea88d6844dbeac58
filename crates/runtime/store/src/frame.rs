//! A byte stream with a version, checksums and an explicit end. Checkpoints and state transfer use
//! it.
//!
//! After the tag come frames of `length (4 bytes), CRC-32 (4 bytes), payload`, and an empty frame
//! ends the stream. Each checksum continues from the one before, so a lost or misplaced frame is
//! detected too. The tag says whether each payload is compressed.
//!
//! Invariant: a reader never returns a byte that it has not checked.

use std::io::{self, Read, Write};

use ledger::{UnknownFormat, decode_exact};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zstd::bulk::{Compressor, Decompressor};

use crate::error::damage;
use crate::files::STEP_LEN;

/// The last byte is the version.
const TAG: [u8; 4] = *b"MRD\x01";
const COMPRESSED_TAG: [u8; 4] = *b"MRD\x02";
/// The checksums of such a stream begin with this, so that damage cannot turn one tag into the other.
const COMPRESSED_SEED: u32 = 2;
const HEADER_LEN: usize = 8;
const PAYLOAD_LEN_MAX: usize = STEP_LEN;
/// Random bytes grow a little.
const COMPRESSED_LEN_MAX: usize = PAYLOAD_LEN_MAX + PAYLOAD_LEN_MAX / 128;
const COMPRESSION_LEVEL: i32 = 1;

fn checksum(previous: u32, payload: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(previous);
    hasher.update(&(payload.len() as u32).to_le_bytes());
    hasher.update(payload);
    hasher.finalize()
}

pub struct FrameWriter<W> {
    pub sink: W,
    /// Room for the header, and then the payload so far.
    frame: Vec<u8>,
    checksum: u32,
    compressor: Option<Compressor<'static>>,
}

impl<W: Write> FrameWriter<W> {
    pub fn new(mut sink: W) -> io::Result<Self> {
        sink.write_all(&TAG)?;
        Ok(Self { sink, frame: vec![0; HEADER_LEN], checksum: 0, compressor: None })
    }

    pub fn compressing(mut sink: W) -> io::Result<Self> {
        sink.write_all(&COMPRESSED_TAG)?;
        let compressor = Some(Compressor::new(COMPRESSION_LEVEL)?);
        Ok(Self { sink, frame: vec![0; HEADER_LEN], checksum: COMPRESSED_SEED, compressor })
    }

    pub fn finish(mut self) -> io::Result<W> {
        self.flush()?;
        self.write_frame()?;
        self.sink.flush()?;
        Ok(self.sink)
    }

    fn write_frame(&mut self) -> io::Result<()> {
        if let Some(compressor) = self.compressor.as_mut().filter(|_| self.frame.len() > HEADER_LEN)
        {
            let compressed = compressor.compress(&self.frame[HEADER_LEN..])?;
            self.frame.truncate(HEADER_LEN);
            self.frame.extend(compressed);
        }
        let (header, payload) = self.frame.split_at_mut(HEADER_LEN);
        self.checksum = checksum(self.checksum, payload);
        header.copy_from_slice(
            [payload.len() as u32, self.checksum].map(u32::to_le_bytes).as_flattened(),
        );
        self.sink.write_all(&self.frame)?;
        self.frame.truncate(HEADER_LEN);
        Ok(())
    }
}

impl<W: Write> Write for FrameWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let room = HEADER_LEN + PAYLOAD_LEN_MAX - self.frame.len();
        let taken = &bytes[..bytes.len().min(room)];
        self.frame.extend_from_slice(taken);
        if taken.len() == room {
            self.write_frame()?;
        }
        Ok(taken.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        if self.frame.len() > HEADER_LEN { self.write_frame() } else { Ok(()) }
    }
}

/// Reads nothing from its source beyond the stream's end.
pub struct FrameReader<R> {
    source: R,
    payload: io::Cursor<Vec<u8>>,
    checksum: u32,
    ended: bool,
    checked_len: u64,
    decompressor: Option<Decompressor<'static>>,
}

impl<R: Read> FrameReader<R> {
    pub fn new(mut source: R) -> io::Result<Self> {
        let mut tag = [0; TAG.len()];
        source.read_exact(&mut tag)?;
        if ![TAG, COMPRESSED_TAG].contains(&tag) {
            return Err(damage("the stream is damaged, or of an unknown version"));
        }
        Ok(Self {
            source,
            payload: Default::default(),
            checksum: if tag == TAG { 0 } else { COMPRESSED_SEED },
            ended: false,
            checked_len: TAG.len() as u64,
            decompressor: (tag == COMPRESSED_TAG).then(Decompressor::new).transpose()?,
        })
    }

    /// How far into the stream the next frame begins.
    pub fn checked_len(&self) -> u64 {
        self.checked_len
    }

    /// Checks that the stream ends here.
    pub fn finish(mut self) -> io::Result<()> {
        if self.is_at_end()? {
            Ok(())
        } else {
            Err(UnknownFormat("the stream is longer than it should be".into()).into())
        }
    }

    pub fn is_at_end(&mut self) -> io::Result<bool> {
        if self.payload.position() == self.payload.get_ref().len() as u64 && !self.ended {
            self.read_frame()?;
        }
        Ok(self.ended)
    }

    fn read_frame(&mut self) -> io::Result<()> {
        let mut header = [[0; 4]; 2];
        self.source.read_exact(header.as_flattened_mut())?;
        let [len, expected] = header.map(u32::from_le_bytes);
        let mut payload = std::mem::take(&mut self.payload).into_inner();
        payload.resize((len as usize).min(COMPRESSED_LEN_MAX), 0);
        self.source.read_exact(&mut payload)?;
        if payload.len() != len as usize || checksum(self.checksum, &payload) != expected {
            return Err(damage("a checksum does not match"));
        }
        self.checked_len += (HEADER_LEN + payload.len()) as u64;
        if let Some(decompressor) = self.decompressor.as_mut().filter(|_| len > 0) {
            let whole =
                decompressor.decompress(&payload, PAYLOAD_LEN_MAX).ok().filter(|it| !it.is_empty());
            payload =
                whole.ok_or_else(|| UnknownFormat("a frame cannot be decompressed".into()))?;
        }
        (self.payload, self.checksum, self.ended) = (io::Cursor::new(payload), expected, len == 0);
        Ok(())
    }
}

impl<R: Read> Read for FrameReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.is_at_end()? { Ok(0) } else { self.payload.read(buffer) }
    }
}

/// Writes up to one step of bytes as a whole stream.
pub fn write_bytes(sink: &mut impl Write, bytes: &[u8]) -> io::Result<()> {
    let mut writer = FrameWriter::new(Vec::new())?;
    writer.write_all(bytes)?;
    sink.write_all(&writer.finish()?)?;
    sink.flush()
}

pub fn read_bytes(source: &mut impl Read) -> io::Result<Vec<u8>> {
    let (mut reader, mut bytes) = (FrameReader::new(source)?, Vec::new());
    reader.by_ref().take(STEP_LEN as u64).read_to_end(&mut bytes)?;
    reader.finish()?;
    Ok(bytes)
}

pub fn write_value(sink: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    write_bytes(sink, &postcard::to_stdvec(value).map_err(io::Error::other)?)
}

pub fn read_value<T: DeserializeOwned>(source: &mut impl Read) -> io::Result<T> {
    Ok(decode_exact(&read_bytes(source)?)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::error::is_damage;

    #[test]
    fn every_flipped_byte_and_every_cut_is_found() {
        let (mut plain, mut writer) = (Vec::new(), FrameWriter::compressing(Vec::new()).unwrap());
        write_bytes(&mut plain, b"one balance").and(writer.write_all(b"one balance")).unwrap();
        [plain, writer.finish().unwrap()].into_iter().for_each(expect_damage_to_be_found);
    }

    #[test]
    fn random_bytes_survive_compression() {
        let random = |n: u64| xxhash_rust::xxh3::xxh3_64(&n.to_le_bytes()).to_le_bytes();
        let (bytes, mut read) = (Vec::from_iter((0..100_000).flat_map(random)), Vec::new());
        let mut writer = FrameWriter::compressing(Vec::new()).unwrap();
        writer.write_all(&bytes).unwrap();
        FrameReader::new(&writer.finish().unwrap()[..]).unwrap().read_to_end(&mut read).unwrap();
        assert!(read == bytes);
    }

    fn expect_damage_to_be_found(stream: Vec<u8>) {
        let mut other_kind = stream.clone();
        other_kind[3] ^= TAG[3] ^ COMPRESSED_TAG[3];
        assert!(is_damage(&read_bytes(&mut &other_kind[..]).unwrap_err()));
        assert_eq!(read_bytes(&mut &stream[..]).unwrap(), b"one balance");
        for at in 0..stream.len() {
            let mut flipped = stream.clone();
            flipped[at] ^= 0x10;
            assert!(is_damage(&read_bytes(&mut &flipped[..]).unwrap_err()), "flipped at {at}");
            assert!(is_damage(&read_bytes(&mut &stream[..at]).unwrap_err()), "cut at {at}");
        }
    }

    #[test]
    fn a_whole_frame_that_went_missing_is_found() {
        let mut writer = FrameWriter::new(Vec::new()).unwrap();
        writer.write_all(&vec![7; 2 * PAYLOAD_LEN_MAX]).unwrap();
        let mut stream = writer.finish().unwrap();
        stream.drain(TAG.len()..TAG.len() + HEADER_LEN + PAYLOAD_LEN_MAX);
        assert!(is_damage(&read_bytes(&mut &stream[..]).unwrap_err()));
    }
}
