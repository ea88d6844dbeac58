//! Compresses the steps in a receipt. Their accounts, times and references repeat, and their codec keeps every byte.
//!
//! Only a leader compresses, and its bytes are what is logged. So replicas need not agree on the library's version.

use std::cell::RefCell;

use model::encoding::{Decoder, encode};
use zstd::bulk::{Compressor, Decompressor};

/// Higher levels save one byte in fifty more, for half as much time again.
const LEVEL: i32 = 1;
/// Fewer bytes than this hardly shrink.
const LEN_MIN: usize = 1024;
/// Bytes that would shrink by more are left alone, so that a corrupt length cannot exhaust the memory.
const RATIO_MAX: usize = 64;

thread_local! {
    /// A new context would take longer than a small receipt does.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        Compressor::new(LEVEL).expect("the level is valid").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Returns the length and a `zstd` frame, if that is worth it.
pub fn compress(plain: &[u8]) -> Option<Vec<u8>> {
    if plain.len() < LEN_MIN {
        return None;
    }
    let frame = COMPRESSOR.with_borrow_mut(|it| it.compress(plain)).ok()?;
    let mut bytes = Vec::with_capacity(size_of::<u64>() + frame.len());
    encode(&plain.len(), &mut bytes);
    bytes.extend(&frame);
    (bytes.len() < plain.len() && plain.len() / RATIO_MAX < frame.len()).then_some(bytes)
}

pub fn decompress(mut decoder: Decoder) -> Option<Vec<u8>> {
    let len = decoder.number().filter(|len| len / RATIO_MAX < decoder.0.len())?;
    let plain = DECOMPRESSOR.with_borrow_mut(|it| it.decompress(decoder.0, len)).ok()?;
    (plain.len() == len).then_some(plain)
}
