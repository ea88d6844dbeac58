//! Numbers of a fixed width, in the bytes of `postcard::fixint::le`, for `#[serde(with)]`.
//!
//! That takes a byte at a time. A float is the only thing that postcard takes as eight bytes at once, so
//! this passes the bits as floats. Rust changes no bit of a float that is merely moved.

pub mod word {
    use serde::{Deserialize, Deserializer, Serializer};

    #[inline]
    pub fn serialize<S: Serializer>(word: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return postcard::fixint::le::serialize(word, serializer);
        }
        serializer.serialize_f64(f64::from_bits(*word))
    }

    #[inline]
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        if deserializer.is_human_readable() {
            return postcard::fixint::le::deserialize(deserializer);
        }
        f64::deserialize(deserializer).map(f64::to_bits)
    }
}

/// Leaves out the length that a [`TransferId`](crate::TransferId) is stored with. The longest record has
/// no room for it.
pub(crate) mod bare_id {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::TransferId;

    #[derive(Deserialize, Serialize)]
    struct Half(#[serde(with = "super::word")] u64);

    #[inline]
    pub fn serialize<S: Serializer>(id: &TransferId, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return postcard::fixint::le::serialize(&id.0, serializer);
        }
        (Half(id.0 as u64), Half((id.0 >> 64) as u64)).serialize(serializer)
    }

    #[inline]
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<TransferId, D::Error> {
        if deserializer.is_human_readable() {
            return postcard::fixint::le::deserialize(deserializer).map(TransferId);
        }
        let (Half(low), Half(high)) = Deserialize::deserialize(deserializer)?;
        Ok(TransferId(u128::from(high) << 64 | u128::from(low)))
    }
}

#[cfg(test)]
mod tests {
    use postcard::Deserializer;

    use super::*;

    #[derive(serde::Serialize)]
    struct Id(#[serde(with = "bare_id")] crate::TransferId);

    /// The highest 16 bits make every kind of float, signalling NaNs among them.
    #[test]
    fn every_bit_is_read_as_it_was_written() {
        for word in (0..1_u64 << 16).flat_map(|high| [high << 48, high << 48 | 0x0102_0304]) {
            let id = u128::from(!word) << 64 | u128::from(word);
            let bytes = id.to_le_bytes();
            let mut written = Vec::new();
            crate::append_encoded(&Id(crate::TransferId(id)), &mut written);
            assert_eq!(written, bytes);
            assert_eq!(postcard::to_stdvec(&Id(crate::TransferId(id))).unwrap(), bytes);
            let first = |len| Deserializer::from_bytes(&bytes[..len]);
            assert_eq!(word::deserialize(&mut first(8)), Ok(word));
            assert_eq!(bare_id::deserialize(&mut first(16)), Ok(crate::TransferId(id)));
            assert!(bare_id::deserialize(&mut first(15)).is_err());
        }
    }
}
