//! SHA-256, and bytes as hexadecimal text.

use aws_lc_rs::digest::{Context, SHA256};

#[derive(Clone)]
pub(crate) struct Sha256(Context);

impl Sha256 {
    pub fn new() -> Self {
        Self(Context::new(&SHA256))
    }

    pub fn of(bytes: impl AsRef<[u8]>) -> String {
        let mut hash = Self::new();
        hash.update(bytes.as_ref());
        hash.so_far()
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    pub fn so_far(&self) -> String {
        to_hex(self.0.clone().finish().as_ref())
    }
}

pub(crate) fn to_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Accepts only what [`to_hex`] writes.
#[expect(clippy::disallowed_methods, reason = "the callers refuse the signature")]
pub(crate) fn from_hex(text: &str) -> Option<Vec<u8>> {
    let byte = |at| u8::from_str_radix(text.get(at..at + 2)?, 16).ok();
    let bytes = (0..text.len()).step_by(2).map(byte).collect::<Option<Vec<_>>>()?;
    (to_hex(&bytes) == text).then_some(bytes)
}
