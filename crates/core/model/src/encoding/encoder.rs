//! Writes postcard's encoding, several times faster than postcard does.
//!
//! Postcard encodes a number seven bits at a time, which would be half of the work of executing a
//! transfer. This spreads all the bits at once, and hands them on in a register. Postcard reads the result.

use serde::{Serialize, ser};

/// Takes an encoding piece by piece.
pub trait Sink {
    fn byte(&mut self, byte: u8);

    /// Takes the lowest `len` bytes of `word`, from none to eight, and the lowest first. The others are zero.
    fn word(&mut self, word: u64, len: usize);

    /// Takes a number in postcard's form, of seven bits a byte.
    #[inline(always)]
    fn number(&mut self, number: u64) {
        if number < 0x4000 {
            // Members and amounts fall on both sides of 128, so a branch there would be mispredicted.
            let is_long = u64::from(number >= 0x80);
            self.word(number & 0x7f | is_long << 7 | number >> 7 << 8, 1 + is_long as usize);
        } else if number >> 56 == 0 {
            let word = spread(number);
            let last = word.ilog2() / 8;
            self.word(word | MORE & ((1 << (8 * last)) - 1), last as usize + 1);
        } else {
            // The 64th bit is both the ninth byte's `MORE`, and the whole of the tenth.
            let tenth = number >> 63;
            self.word(spread(number) | MORE, 8);
            self.word(number >> 56 | tenth << 8, 1 + tenth as usize);
        }
    }

    /// Takes a number of fixed width: see `fixed`.
    #[inline(always)]
    fn fixed(&mut self, word: u64) {
        self.word(word, 8);
    }

    /// Takes a [`TransferId`](crate::TransferId), with its length.
    #[inline(always)]
    fn id(&mut self, id: u128) {
        self.byte(16);
        self.word(id as u64, 8);
        self.word((id >> 64) as u64, 8);
    }

    /// Takes the first `len` bytes of the words, whose other bytes are zero. It goes through all five, since a
    /// loop over the length would end in a mispredicted branch.
    #[inline(always)]
    fn padded(&mut self, words: [u64; 5], len: usize) {
        for (place, word) in words.into_iter().enumerate() {
            self.word(word, len.saturating_sub(8 * place).min(8));
        }
    }

    /// Takes the bytes as words of eight, and then the rest.
    #[inline]
    fn bytes(&mut self, bytes: &[u8]) {
        let (words, rest) = bytes.as_chunks();
        words.iter().for_each(|&word| self.word(u64::from_le_bytes(word), 8));
        if !rest.is_empty() {
            self.word(rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)), rest.len());
        }
    }
}

impl Sink for Vec<u8> {
    #[inline]
    fn byte(&mut self, byte: u8) {
        self.push(byte);
    }

    /// Copying a fixed length is one instruction, and any other length is a call.
    #[inline]
    fn word(&mut self, word: u64, len: usize) {
        let end = self.len() + len;
        self.extend_from_slice(&word.to_le_bytes());
        self.truncate(end);
    }

    #[inline]
    fn bytes(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}

pub fn encode(value: &(impl Serialize + ?Sized), sink: &mut impl Sink) {
    value.serialize(&mut Encoder(sink)).expect("the ledger's types can be encoded")
}

struct Encoder<'a, S>(&'a mut S);

/// A value has no encoding: it is a list of unknown length, or its `Serialize` has refused.
#[derive(Debug, thiserror::Error)]
#[error("the value has no encoding")]
struct Refused;

impl ser::Error for Refused {
    fn custom<T>(_: T) -> Self {
        Self
    }
}

type Written = Result<(), Refused>;

/// The highest bit of each byte, which says that another byte of the number follows.
pub const MORE: u64 = 0x8080_8080_8080_8080;

/// Moves each seven of the lowest 56 bits into a byte of their own.
#[inline]
pub fn spread(bits: u64) -> u64 {
    let bits = bits & 0x0fff_ffff | (bits & 0x00ff_ffff_f000_0000) << 4;
    let bits = bits & 0x0000_3fff_0000_3fff | (bits & 0x0fff_c000_0fff_c000) << 2;
    bits & 0x007f_007f_007f_007f | (bits & 0x3f80_3f80_3f80_3f80) << 1
}

/// The reverse of [`spread`].
#[inline]
pub fn gather(bytes: u64) -> u64 {
    let bits = bytes & 0x007f_007f_007f_007f | (bytes & 0x7f00_7f00_7f00_7f00) >> 1;
    let bits = bits & 0x0000_3fff_0000_3fff | (bits & 0x3fff_0000_3fff_0000) >> 2;
    bits & 0x0fff_ffff | (bits & 0x0fff_ffff_0000_0000) >> 4
}

impl<S: Sink> Encoder<'_, S> {
    #[inline]
    fn number(&mut self, number: u64) -> Written {
        self.0.number(number);
        Ok(())
    }

    #[inline]
    fn fixed(&mut self, word: u64) -> Written {
        self.0.fixed(word);
        Ok(())
    }

    fn wide_number(&mut self, mut number: u128) -> Written {
        while number >> 56 != 0 {
            self.0.word(spread(number as u64) | MORE, 8);
            number >>= 56;
        }
        self.number(number as u64)
    }
}

/// Implements methods of a `Serializer`, each of which is one expression.
macro_rules! methods {
    ($this:ident: $($name:ident($($argument:tt: $type:ty),*) -> $output:ty = $body:expr;)*) => {$(
        #[inline]
        fn $name($this, $($argument: $type),*) -> Result<$output, Refused> {
            $body
        }
    )*};
}

type Name = &'static str;

impl<S: Sink> ser::Serializer for &mut Encoder<'_, S> {
    type Ok = ();
    type Error = Refused;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    methods! { self:
        serialize_bool(it: bool) -> () = self.serialize_u8(it.into());
        serialize_u16(it: u16) -> () = self.number(it.into());
        serialize_u32(it: u32) -> () = self.number(it.into());
        serialize_u64(it: u64) -> () = self.number(it);
        serialize_u128(it: u128) -> () = self.wide_number(it);
        serialize_i8(it: i8) -> () = self.serialize_u8(it.cast_unsigned());
        serialize_i16(it: i16) -> () = self.serialize_i64(it.into());
        serialize_i32(it: i32) -> () = self.serialize_i64(it.into());
        serialize_i64(it: i64) -> () = self.number((it << 1 ^ it >> 63).cast_unsigned());
        serialize_i128(it: i128) -> () = self.wide_number((it << 1 ^ it >> 127).cast_unsigned());
        serialize_f32(it: f32) -> () = it.to_le_bytes().serialize(self);
        serialize_f64(it: f64) -> () = self.fixed(it.to_bits());
        serialize_char(it: char) -> () = self.serialize_str(it.encode_utf8(&mut [0; 4]));
        serialize_str(it: &str) -> () = self.serialize_bytes(it.as_bytes());
        serialize_bytes(it: &[u8]) -> () = self.number(it.len() as u64).map(|()| self.0.bytes(it));
        serialize_none() -> () = self.serialize_u8(0);
        serialize_unit() -> () = Ok(());
        serialize_unit_struct(_: Name) -> () = Ok(());
        serialize_unit_variant(_: Name, index: u32, _: Name) -> () = self.number(index.into());
        serialize_seq(len: Option<usize>) -> Self =
            self.number(len.ok_or(Refused)? as u64).and(Ok(self));
        serialize_map(len: Option<usize>) -> Self = self.serialize_seq(len);
        serialize_tuple(_: usize) -> Self = Ok(self);
        serialize_tuple_struct(_: Name, _: usize) -> Self = Ok(self);
        serialize_struct(_: Name, _: usize) -> Self = Ok(self);
        serialize_tuple_variant(_: Name, index: u32, _: Name, _: usize) -> Self =
            self.number(index.into()).and(Ok(self));
        serialize_struct_variant(_: Name, index: u32, _: Name, _: usize) -> Self =
            self.number(index.into()).and(Ok(self));
    }

    #[inline]
    fn serialize_u8(self, byte: u8) -> Written {
        self.0.byte(byte);
        Ok(())
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Written {
        self.0.byte(1);
        value.serialize(self)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Written {
        value.serialize(self)
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        index: u32,
        _: Name,
        value: &T,
    ) -> Written {
        self.number(index.into())?;
        value.serialize(self)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The parts of a list, a map or a struct simply follow one another.
macro_rules! compounds {
    ($($compound:ident: $($method:ident($($name:ty)?)),*;)*) => {$(
        impl<S: Sink> ser::$compound for &mut Encoder<'_, S> {
            type Ok = ();
            type Error = Refused;

            $(#[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? part: &T) -> Written {
                part.serialize(&mut **self)
            })*

            #[inline]
            fn end(self) -> Written {
                Ok(())
            }
        }
    )*};
}

compounds! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key(), serialize_value();
    SerializeStruct: serialize_field(Name);
    SerializeStructVariant: serialize_field(Name);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::encoding::Checksum;

    /// The checksum as the first release computed it, which every logged receipt depends on.
    struct FirstChecksum(Checksum);

    impl postcard::ser_flavors::Flavor for FirstChecksum {
        type Output = u64;

        fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
            self.try_extend(&[byte])
        }

        fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
            let word = |chunk: &[u8]| chunk.iter().fold(0, |word, &it| word << 8 | u64::from(it));
            self.0 = bytes.chunks(8).map(word).fold(self.0, Checksum::with);
            Ok(())
        }

        fn finalize(self) -> postcard::Result<u64> {
            Ok(self.0.0)
        }
    }

    fn assert_as_postcard(value: impl Serialize + std::fmt::Debug) {
        let mut bytes = Vec::new();
        encode(&value, &mut bytes);
        assert_eq!(bytes, postcard::to_stdvec(&value).unwrap(), "{value:?}");
        let first = postcard::serialize_with_flavor(&value, FirstChecksum(Checksum::default()));
        assert_eq!(Checksum::of(&value), first.unwrap(), "{value:?}");
    }

    #[test]
    fn numbers_of_every_length_get_postcards_bytes_and_the_first_releases_checksums() {
        let patterns = [1 << 127, u128::MAX, 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c834, 0];
        for bits in (0..128).flat_map(|shift| patterns.map(|it| it >> shift)) {
            for it in [bits, !bits] {
                assert_as_postcard((it, it as u64, it as u32, it as u16, it as u8));
                assert_as_postcard((it as i128, it as i64, it as i32, it as i16, it as i8));
            }
        }
    }

    #[test]
    fn so_does_every_other_kind_of_value() {
        #[derive(Debug, Serialize)]
        enum Kinds {
            Unit,
            Newtype(Option<bool>),
            Tuple((), char),
            Struct { map: BTreeMap<u16, [u8; 3]> },
        }
        let map = [(1, [2, 3, 4]), (500, [255; 3])].into();
        assert_as_postcard(vec![Kinds::Unit, Kinds::Tuple((), 'é'), Kinds::Struct { map }]);
        assert_as_postcard([None, Some(true)].map(Kinds::Newtype));
        for len in 0..200 {
            assert_as_postcard((0..len).map(|it| char::from(b'0' + it % 70)).collect::<String>());
        }
    }
}
