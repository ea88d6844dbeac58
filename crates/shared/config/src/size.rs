//! An amount of bytes in the cluster file or on the command line, such as `200 GB`.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const UNITS: [(&str, u64); 5] =
    [("TB", 1_000_000_000_000), ("GB", 1_000_000_000), ("MB", 1_000_000), ("kB", 1_000), ("B", 1)];

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(try_from = "String", into = "String")]
pub struct Size(pub u64);

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let bytes = |&(name, unit): &(&str, u64)| {
            text.strip_suffix(name)?.trim_end().parse::<u64>().ok()?.checked_mul(unit)
        };
        UNITS.iter().find_map(bytes).map(Self).ok_or_else(|| {
            format!("{text:?} is no size; write a whole number and B, kB, MB, GB or TB, as in \"200 GB\"")
        })
    }
}

impl TryFrom<String> for Size {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for Size {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let exact = UNITS.into_iter().find(|&(_, unit)| self.0.is_multiple_of(unit));
        let (name, unit) = exact.expect("the last unit is one byte");
        write!(formatter, "{} {name}", self.0 / unit)
    }
}

impl From<Size> for String {
    fn from(size: Size) -> Self {
        size.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_size_needs_its_unit_and_is_written_as_it_was_read() {
        assert_eq!("200GB".parse(), Ok(Size(200_000_000_000)));
        assert_eq!("1500 MB".parse::<Size>().unwrap().to_string(), "1500 MB");
        for bad in ["200", "GB", "-1 GB", "1.5 GB", "2 GiB", "99999999999 TB"] {
            assert!(bad.parse::<Size>().is_err(), "{bad}");
        }
    }
}
