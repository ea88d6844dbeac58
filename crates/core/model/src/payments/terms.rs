//! The terms that a member can give a payment.
//!
//! Invariant: each type checks its bounds when it is made and when it is decoded. The longest record
//! follows from those bounds, and a record that did not fit its frame would stop every replica.

use std::{fmt, str};

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::encoding::{Decoder, Sink};
use crate::{AccountId, Amount, Timestamp};

/// Why a step is invalid. Unlike a decline, this is not stored, and it uses nothing up.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum BadStep {
    #[error("a reference is 1 to 35 printable ASCII characters")]
    Reference,
    #[error("a code is four ASCII letters or digits")]
    Code,
    #[error(
        "a payment has one to four legs, which credit other accounts than it debits and add up to \
         at most 9223372036854775807; linked legs can only be posted whole"
    )]
    Legs,
    #[error("a hold lasts 1 to 604800 seconds, and a deadline lies in the years 1970 to 9999")]
    Time,
    #[error("there is no transfer with this ID")]
    UnknownTransfer,
    #[error("the transfer has held no funds")]
    NotHeld,
    #[error("only a transfer that has settled can be returned")]
    NotSettled,
    #[error("the amount is more than was held")]
    ExceedsHold,
    #[error("the returns would add up to more than was settled")]
    ExceedsOriginal,
    #[error("a transfer has at most 64 returns, including those that were declined")]
    TooManyReturns,
}

/// Up to `N` characters of printable ASCII, kept inline so that a step needs no allocation.
#[derive(Clone, Copy, Eq, PartialEq)]
struct Text<const N: usize> {
    len: u8,
    bytes: [u8; N],
}

impl<const N: usize> Text<N> {
    #[inline]
    fn new(text: &[u8]) -> Option<Self> {
        let mut bytes = [0; N];
        bytes.get_mut(..text.len())?.copy_from_slice(text);
        // Without an early exit, the compiler tests many bytes at once.
        let is_printable = text.iter().fold(true, |all, byte| all & (b' '..=b'~').contains(byte));
        is_printable.then_some(Self { len: text.len() as u8, bytes })
    }

    #[inline(always)]
    fn as_bytes(&self) -> &[u8] {
        // A record with other text could not be read again.
        assert!(
            self.bytes.iter().fold(0_u8, |all, byte| all | byte).is_ascii(),
            "the text is ASCII"
        );
        &self.bytes[..self.len.into()]
    }

    fn as_str(&self) -> &str {
        str::from_utf8(&self.bytes[..self.len.into()]).expect("the text is ASCII")
    }
}

impl<const N: usize> Default for Text<N> {
    fn default() -> Self {
        Self { len: 0, bytes: [0; N] }
    }
}

impl<const N: usize> fmt::Debug for Text<N> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(formatter)
    }
}

/// Postcard stores bytes as it does a string, and the check for UTF-8 is slow.
impl<const N: usize> Serialize for Text<N> {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return serializer.serialize_str(self.as_str());
        }
        serializer.serialize_bytes(self.as_bytes())
    }
}

impl<'de, const N: usize> Deserialize<'de> for Text<N> {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = if deserializer.is_human_readable() {
            <&str>::deserialize(deserializer)?.as_bytes()
        } else {
            <&[u8]>::deserialize(deserializer)?
        };
        Self::new(text)
            .ok_or_else(|| D::Error::custom("the text is too long, or is not printable ASCII"))
    }
}

/// What a payment is for. Both parties see it on every posting and notice. The default is none.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Reference(Text<35>);

impl Reference {
    /// Unlike [`str::parse`], it takes an empty text for none.
    #[inline(always)]
    pub fn of(text: &[u8]) -> Option<Self> {
        Text::new(text).map(Self)
    }

    /// Reads what [`Self::write`] wrote.
    #[inline(always)]
    pub(crate) fn read(decoder: &mut Decoder) -> Option<Self> {
        const KEPT: [[u8; 35]; 2] = [[u8::MAX; 35], [0; 35]];
        let len = decoder.wide_number()?.try_into().ok().filter(|&len| len <= 35)?;
        let Some(&following) = decoder.0.first_chunk::<35>() else {
            return Self::of(decoder.bytes(len)?);
        };
        // Taking a fixed length and clearing the excess needs no call, and no branch that depends on the length.
        let kept: &[u8; 35] = KEPT.as_flattened()[35 - len..].first_chunk()?;
        let (mut bytes, mut unprintable) = ([0; 35], 0);
        for place in 0..35 {
            bytes[place] = following[place] & kept[place];
            unprintable |= u8::from(!(b' '..=b'~').contains(&following[place])) & kept[place];
        }
        decoder.bytes(len)?;
        (unprintable == 0).then_some(Self(Text { len: len as u8, bytes }))
    }

    /// Its text, padded with zeros.
    #[inline(always)]
    fn words(&self) -> [u64; 5] {
        let bytes = &self.0.bytes;
        let word_at = |at: usize| u64::from_le_bytes(*bytes[at..].first_chunk().expect("it fits"));
        [word_at(0), word_at(8), word_at(16), word_at(24), word_at(27) >> 40]
    }

    /// All its bits, for a check value.
    #[inline(always)]
    pub(crate) fn bits(&self) -> [u64; 5] {
        let [a, b, c, d, last] = self.words();
        [a, b, c, d, last << 8 | u64::from(self.0.len)]
    }

    /// Writes what its `Serialize` would.
    #[inline(always)]
    pub(crate) fn write(&self, sink: &mut impl Sink) {
        let (Text { len, bytes }, words) = (&self.0, self.words());
        // A record with other text could not be read again.
        let is_ascii = words.iter().fold(0, |all, word| all | word).to_le_bytes().is_ascii();
        assert!(is_ascii && usize::from(*len) <= bytes.len(), "the text is ASCII");
        sink.byte(*len);
        sink.padded(words, (*len).into());
    }

    pub fn get(&self) -> Option<&str> {
        Some(self.0.as_str()).filter(|text| !text.is_empty())
    }
}

impl str::FromStr for Reference {
    type Err = BadStep;

    fn from_str(text: &str) -> Result<Self, BadStep> {
        Text::new(text.as_bytes()).filter(|_| !text.is_empty()).map(Self).ok_or(BadStep::Reference)
    }
}

/// The payee's reason for a void or a return, such as ISO 20022's `AC04`. The default is none.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct ReasonCode(Text<4>);

impl ReasonCode {
    pub fn get(&self) -> Option<&str> {
        Some(self.0.as_str()).filter(|text| !text.is_empty())
    }
}

impl str::FromStr for ReasonCode {
    type Err = BadStep;

    fn from_str(text: &str) -> Result<Self, BadStep> {
        let is_code = text.len() == 4 && text.bytes().all(|byte| byte.is_ascii_alphanumeric());
        Text::new(text.as_bytes()).filter(|_| is_code).map(Self).ok_or(BadStep::Code)
    }
}

/// The settlement time from which a payment can no longer succeed. The default is none, which is
/// stored as zero because the longest record has no byte left for an `Option`.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(try_from = "u64")]
pub struct Deadline(u64);

impl Deadline {
    /// The last millisecond of the year 9999.
    pub const LATEST: Self = Self(253_402_300_799_999);

    pub fn at(time: Timestamp) -> Result<Self, BadStep> {
        if time.0 == 0 { Err(BadStep::Time) } else { time.0.try_into() }
    }

    pub fn get(self) -> Option<Timestamp> {
        (self.0 > 0).then_some(Timestamp(self.0))
    }
}

impl TryFrom<u64> for Deadline {
    type Error = BadStep;

    fn try_from(stored: u64) -> Result<Self, BadStep> {
        (stored <= Self::LATEST.0).then_some(Self(stored)).ok_or(BadStep::Time)
    }
}

/// How long a hold lasts, from a second to a week.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(try_from = "u32")]
pub struct HoldSeconds(u32);

impl HoldSeconds {
    pub const MAX: Self = Self(7 * 24 * 60 * 60);

    pub fn get(self) -> u32 {
        self.0
    }
}

impl TryFrom<u32> for HoldSeconds {
    type Error = BadStep;

    fn try_from(seconds: u32) -> Result<Self, BadStep> {
        (1..=Self::MAX.0).contains(&seconds).then_some(Self(seconds)).ok_or(BadStep::Time)
    }
}

/// One of the credits of a payment.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Leg {
    pub credit: AccountId,
    pub amount: Amount,
}

/// One to four legs, which settle together or not at all. Their total is an [`Amount`] too.
#[derive(Clone, Copy, Eq, PartialEq)]
pub struct LinkedLegs {
    len: u8,
    /// The unused places repeat the first leg.
    legs: [Leg; Self::LEN_MAX],
}

impl LinkedLegs {
    pub const LEN_MAX: usize = 4;

    /// Takes legs until there are no more.
    #[inline(always)]
    pub fn gather<E>(
        mut next: impl FnMut() -> Result<Option<Leg>, E>,
        invalid: impl Fn() -> E,
    ) -> Result<Self, E> {
        let mut linked = Self::from(next()?.ok_or_else(&invalid)?);
        while let Some(leg) = next()? {
            *linked.legs.get_mut(usize::from(linked.len)).ok_or_else(&invalid)? = leg;
            linked.len += 1;
        }
        sum(linked.as_slice().iter()).ok_or_else(invalid)?;
        Ok(linked)
    }

    #[inline]
    pub fn as_slice(&self) -> &[Leg] {
        &self.legs[..self.len.into()]
    }

    /// All four places, whether they are used or not, for a check value.
    #[inline(always)]
    pub(crate) fn bits(&self) -> (u8, &[Leg; Self::LEN_MAX]) {
        (self.len, &self.legs)
    }

    /// The payee's leg. The others are typically fees.
    pub fn first(&self) -> Leg {
        self.legs[0]
    }

    #[inline]
    pub fn total(&self) -> Amount {
        sum(self.as_slice().iter()).expect("the total was checked")
    }

    /// What all the legs to this account add up to, if there are any.
    #[inline]
    pub fn total_to(&self, account: AccountId) -> Option<Amount> {
        sum(self.as_slice().iter().filter(|leg| leg.credit == account))
    }
}

fn sum<'a>(mut legs: impl Iterator<Item = &'a Leg>) -> Option<Amount> {
    legs.try_fold(0_u64, |sum, leg| sum.checked_add(leg.amount.get()))?.try_into().ok()
}

impl From<Leg> for LinkedLegs {
    fn from(only: Leg) -> Self {
        Self { len: 1, legs: [only; Self::LEN_MAX] }
    }
}

impl TryFrom<Vec<Leg>> for LinkedLegs {
    type Error = BadStep;

    fn try_from(given: Vec<Leg>) -> Result<Self, BadStep> {
        sum(given.iter()).ok_or(BadStep::Legs)?;
        let mut legs = [given[0]; Self::LEN_MAX];
        legs.get_mut(..given.len()).ok_or(BadStep::Legs)?.copy_from_slice(&given);
        Ok(Self { len: given.len() as u8, legs })
    }
}

impl Serialize for LinkedLegs {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.as_slice().serialize(serializer)
    }
}

/// Reads a list of legs without allocating.
impl<'de> Deserialize<'de> for LinkedLegs {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(LegsVisitor)
    }
}

struct LegsVisitor;

impl<'de> Visitor<'de> for LegsVisitor {
    type Value = LinkedLegs;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a list of legs")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<LinkedLegs, A::Error> {
        LinkedLegs::gather(|| list.next_element(), || A::Error::custom(BadStep::Legs))
    }
}

impl fmt::Debug for LinkedLegs {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_slice().fmt(formatter)
    }
}
