//! The words that end the pause of payments after a loss.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::MemberId;

/// Says whose restrictions are again as they were before the loss. Archives keep it, so a new variant goes
/// at the end.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Confirmation {
    /// A member speaks for its own blocks. It cannot speak for the operators', or one whose suspension was
    /// lost would release itself.
    Own(MemberId),
    /// An operator speaks for the operators' blocks, suspensions and limits, on all members.
    Operators,
    /// An operator speaks for both kinds, as far as they concern this member.
    Member(MemberId),
    /// An operator speaks for both kinds and for every member.
    All,
}

impl Confirmation {
    pub fn member(self) -> Option<MemberId> {
        match self {
            Self::Own(member) | Self::Member(member) => Some(member),
            Self::Operators | Self::All => None,
        }
    }
}

impl fmt::Display for Confirmation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Own(member) => {
                write!(formatter, "confirm, as member {member}, that its own blocks")
            }
            Self::Operators => write!(formatter, "confirm that the operators' restrictions"),
            Self::Member(member) => {
                write!(formatter, "confirm that all restrictions of member {member}")
            }
            Self::All => write!(formatter, "confirm that all restrictions of all members"),
        }?;
        formatter.write_str(" are restored")
    }
}

/// The side of a payment whose member is paused.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum PausedSide {
    Debit,
    Credit,
}
