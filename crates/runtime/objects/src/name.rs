//! An object's name, which is `v1/LEDGER/PARTITION/GROUP/SEGMENT`.
//!
//! It follows from the segment's position, so a reader needs no catalogue. `v1` is the format.

use std::fmt;
use std::str::FromStr;

use object_store::path::Path;
use uuid::Uuid;

/// How many segments share a directory. S3 lists this many in one answer.
pub const GROUP_LEN: u64 = 1000;

/// The segments of one partition that one ledger has uploaded. A recovery or a restore may continue
/// an archive differently, and its new ledger ID keeps the two apart.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Series {
    pub ledger: Uuid,
    pub partition: u16,
}

impl Series {
    pub fn name(self, segment: u64) -> Name {
        Name { series: self, segment }
    }

    pub(crate) fn directory(self, group: u64) -> Path {
        format!("v1/{}/{:03}/{group:09}", self.ledger, self.partition).into()
    }
}

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Name {
    pub series: Series,
    pub segment: u64,
}

impl Name {
    pub(crate) fn path(self) -> Path {
        self.to_string().into()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let directory = self.series.directory(self.segment / GROUP_LEN);
        write!(formatter, "{directory}/{:012}", self.segment)
    }
}

impl FromStr for Name {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let [_, ledger, partition, _, segment] = text.split('/').collect::<Vec<_>>()[..] else {
                return None;
            };
            let series =
                Series { ledger: ledger.parse().ok()?, partition: partition.parse().ok()? };
            Some(series.name(segment.parse::<u32>().ok()?.into()))
        };
        parse()
            .filter(|it| it.to_string() == text)
            .ok_or("an object's name is v1/LEDGER/PARTITION/GROUP/SEGMENT")
    }
}
