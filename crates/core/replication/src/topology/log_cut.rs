//! Where a disaster recovery cut the logs.

use std::fmt;

use serde::de::{self, SeqAccess};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// This crate only stores and distributes it. The two epochs and the note are the caller's, and have
/// nothing to do with the grant's.
///
/// It is part of the topology because a node ignores every peer whose topology is newer than its
/// own. A node therefore knows of the cut before it can receive an entry to which the cut applies.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(remote = "Self")]
pub struct LogCut {
    /// The entries of earlier terms were logged before the recovery, and no others were.
    pub term: u64,
    /// The last epoch whose commands are kept, and the last whose receipts are.
    pub last_epoch: u64,
    pub stable_epoch: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub note: Vec<u8>,
}

/// Data format 20 has no note, and its logs and signed plans stay as they are. So in the compact encoding,
/// a cut that has one begins with this, which is no recovery's term.
const HAS_NOTE: u64 = 0;

impl Serialize for LogCut {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let Self { term, last_epoch, stable_epoch, note } = self;
        if out.is_human_readable() {
            Self::serialize(self, out)
        } else if note.is_empty() && *term != HAS_NOTE {
            (term, last_epoch, stable_epoch).serialize(out)
        } else {
            (HAS_NOTE, term, last_epoch, stable_epoch, note).serialize(out)
        }
    }
}

impl<'de> Deserialize<'de> for LogCut {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() {
            Self::deserialize(input)
        } else {
            input.deserialize_tuple(5, Compact)
        }
    }
}

struct Compact;

impl<'de> de::Visitor<'de> for Compact {
    type Value = LogCut;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a cut of the logs")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<LogCut, A::Error> {
        let missing = || de::Error::custom("a cut of the logs ends early");
        let mut number = || fields.next_element::<u64>()?.ok_or_else(missing);
        let first = number()?;
        let term = if first == HAS_NOTE { number()? } else { first };
        let (last_epoch, stable_epoch) = (number()?, number()?);
        let note = if first == HAS_NOTE {
            fields.next_element()?.ok_or_else(missing)?
        } else {
            Vec::new()
        };
        Ok(LogCut { term, last_epoch, stable_epoch, note })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode_exact, encode};

    #[test]
    fn a_cut_without_a_note_has_the_bytes_of_format_20_and_one_with_a_note_can_follow_it() {
        let earlier = LogCut { term: 3, last_epoch: 20, stable_epoch: 18, note: Vec::new() };
        assert_eq!(encode(&earlier), [3, 20, 18]);
        let cuts = vec![earlier.clone(), LogCut { note: vec![0, 9], ..earlier.clone() }, earlier];
        assert_eq!(decode_exact::<Vec<LogCut>>(&encode(&cuts)), cuts);
    }
}
