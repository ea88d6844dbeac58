//! An object's format: the segment in blocks of 8 KiB, each encrypted and followed by its 16-byte tag.
//!
//! The cipher is AES-256-GCM-SIV. Each object has its own key, derived from its name, and a block's
//! nonce is its number. So a block opens only in its own place in its own object. There is no header,
//! and any part of a segment takes one request.
//!
//! Sealing is deterministic, so two uploaders make the same object. With plain GCM that would be
//! unsafe: a cluster whose disks were all rolled back could seal other bytes under the same key and
//! nonce, which reveals both and allows forgeries. GCM-SIV then reveals only which blocks are equal.

use std::ops::Range;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce};
use aws_lc_rs::digest::SHA256;
use aws_lc_rs::hkdf::{HKDF_SHA256, Prk, Salt};
use bytes::Bytes;

use crate::Fault;

pub const SEGMENT_LEN: u64 = 32 << 20;
/// An object holds a segment, and then a table of that segment's IDs.
pub const TABLE_LEN: u64 = 2 << 20;
pub const CONTENT_LEN: u64 = SEGMENT_LEN + TABLE_LEN;
pub const OBJECT_LEN: u64 = CONTENT_LEN / BLOCK_LEN * SEALED_BLOCK_LEN;
const BLOCK_LEN: u64 = 8 << 10;
const SEALED_BLOCK_LEN: u64 = BLOCK_LEN + 16;

/// The SHA-256 of a segment, by which two replicas compare it before it is uploaded.
pub fn digest(segment: &[u8]) -> [u8; 32] {
    aws_lc_rs::digest::digest(&SHA256, segment).as_ref().try_into().expect("it has 256 bits")
}

/// The secret from which every object's key is derived.
pub struct Key(Prk);

impl Key {
    pub fn derive(secret: &[u8; 16]) -> Self {
        Self(Salt::new(HKDF_SHA256, b"meridian archive objects").extract(secret))
    }

    /// Tells keys apart without revealing them.
    pub(crate) fn fingerprint(&self) -> String {
        self.bytes_for(b"fingerprint")[..8].iter().map(|byte| format!("{byte:02x}")).collect()
    }

    pub(crate) fn of_tables(&self) -> [u64; 2] {
        let bytes = self.bytes_for(b"tables");
        [0, 1].map(|word| u64::from_le_bytes(bytes.as_chunks().0[word]))
    }

    /// What shows that a node, and not a store, has noted a loss in this ledger.
    pub(crate) fn proof_of_loss(&self, ledger: uuid::Uuid) -> Bytes {
        Bytes::copy_from_slice(&self.bytes_for(format!("loss in {ledger}").as_bytes()))
    }

    fn bytes_for(&self, purpose: &[u8]) -> [u8; 32] {
        let (mut bytes, info) = ([0; 32], [purpose]);
        let derived = self.0.expand(&info, HKDF_SHA256);
        derived.and_then(|it| it.fill(&mut bytes)).expect("the length is the hash's");
        bytes
    }

    pub(crate) fn cipher(&self, name: impl ToString) -> Cipher {
        let name = name.to_string();
        let info = [name.as_bytes()];
        let key = self.0.expand(&info, &AES_256_GCM_SIV).expect("the length is the hash's");
        Cipher(LessSafeKey::new(key.into()))
    }
}

/// The part of an object that holds this part of its segment.
pub(crate) fn sealed_range(range: &Range<u64>) -> Range<u64> {
    range.start / BLOCK_LEN * SEALED_BLOCK_LEN..range.end.div_ceil(BLOCK_LEN) * SEALED_BLOCK_LEN
}

/// Seals and opens one object.
pub(crate) struct Cipher(LessSafeKey);

impl Cipher {
    pub fn seal(&self, segment: &[u8]) -> Bytes {
        assert_eq!(
            segment.len() as u64,
            CONTENT_LEN,
            "only a whole segment with its table is sealed"
        );
        let mut object = Vec::with_capacity(OBJECT_LEN as usize);
        for (number, block) in (0..).zip(segment.chunks(BLOCK_LEN as usize)) {
            let start = object.len();
            object.extend_from_slice(block);
            let block = &mut object[start..];
            let tag = self.0.seal_in_place_separate_tag(nonce(number), Aad::empty(), block);
            object.extend_from_slice(tag.expect("a block is short enough").as_ref());
        }
        object.into()
    }

    /// Seals an object that has any length, and is read whole.
    pub fn seal_whole(&self, mut content: Vec<u8>) -> Bytes {
        let sealed = self.0.seal_in_place_append_tag(nonce(0), Aad::empty(), &mut content);
        sealed.expect("it is short enough");
        content.into()
    }

    pub fn open_whole(&self, sealed: &[u8]) -> Result<Vec<u8>, Fault> {
        let mut bytes = sealed.to_vec();
        let content = self.0.open_in_place(nonce(0), Aad::empty(), &mut bytes);
        Ok(content.map_err(|_| Fault::Damaged)?.to_vec())
    }

    /// Returns `range` of the segment, given the [`sealed_range`] of the object.
    pub fn open(&self, range: &Range<u64>, sealed: &[u8]) -> Result<Vec<u8>, Fault> {
        let expected = sealed_range(range);
        if sealed.len() as u64 != expected.end - expected.start {
            return Err(Fault::Damaged);
        }
        let mut bytes = Vec::with_capacity(sealed.len());
        for (number, block) in (range.start / BLOCK_LEN..).zip(blocks(sealed)) {
            bytes.extend(self.open_block(number, block).ok_or(Fault::Damaged)?);
        }
        bytes.drain(..(range.start % BLOCK_LEN) as usize);
        bytes.truncate((range.end - range.start) as usize);
        Ok(bytes)
    }

    /// Compares what a store has with the right object. Damage cannot make a block that differs and
    /// still opens, so one such block shows that other bytes were sealed under this name.
    pub fn compare(&self, found: &[u8], right: &[u8]) -> Result<(), Fault> {
        if found == right {
            return Ok(());
        }
        let mut pairs = (0..).zip(blocks(found).zip(blocks(right)));
        let conflicts = pairs.any(|(number, (found, right))| {
            found != right && self.open_block(number, found).is_some()
        });
        Err(if conflicts { Fault::Conflict } else { Fault::Damaged })
    }

    /// Takes each block from the first copy in which it is authentic. The result must still be compared with
    /// every copy, because they may be of different histories.
    pub fn piece_together<'a>(&self, copies: impl Iterator<Item = &'a Bytes>) -> Option<Bytes> {
        let copies = copies.filter(|copy| copy.len() as u64 == OBJECT_LEN);
        let copies: Vec<Vec<_>> = copies.map(|copy| blocks(copy).collect()).collect();
        let authentic = |number: u64| {
            let mut found = copies.iter().map(|blocks| blocks[number as usize]);
            found.find(|block| self.open_block(number, block).is_some())
        };
        let object: Option<Vec<_>> = (0..CONTENT_LEN / BLOCK_LEN).map(authentic).collect();
        Some(object?.concat().into())
    }

    fn open_block(&self, number: u64, sealed: &[u8]) -> Option<Vec<u8>> {
        let mut block = sealed.to_vec();
        let len = self.0.open_in_place(nonce(number), Aad::empty(), &mut block).ok()?.len();
        block.truncate(len);
        Some(block)
    }
}

fn blocks(sealed: &[u8]) -> impl Iterator<Item = &[u8]> {
    sealed.chunks(SEALED_BLOCK_LEN as usize)
}

fn nonce(block: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[NONCE_LEN - 8..].copy_from_slice(&block.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}
