//! The name by which a recovery knows a request.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A keyed hash of an `Intent`, from which the witness can guess no account or amount. Topologies store it
/// for ever, so it must never change.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct IntentKey(#[serde(with = "postcard::fixint::le")] pub(crate) u64);

impl fmt::Display for IntentKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "k{:016x}", self.0)
    }
}

impl FromStr for IntentKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let digits = text.strip_prefix(['k', 'K']).filter(|it| it.len() == 16);
        let key = digits.and_then(|it| u64::from_str_radix(it, 16).ok());
        key.map(Self).ok_or("a key is the letter k and 16 hexadecimal digits")
    }
}
