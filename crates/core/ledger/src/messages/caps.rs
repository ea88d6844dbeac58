//! What net debit caps add to the votes and the verdicts. A ledger without caps sends none of it.

use model::{AccountId, Amount, Leg, MemberId, PartitionId};
use serde::{Deserialize, Serialize};

use crate::IntentKey;
use crate::messages::{Credits, Quote};

/// A place in one of the lists that two partitions exchange, which are all in the order of the requests.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub(crate) enum Place {
    Credit(usize),
    Leg(usize),
    Debit(usize),
    Id(usize),
    Key(usize),
    /// In the entry. A partition names one only to itself.
    Command(usize),
}

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct CapVotes {
    /// The members whose slices here may not cover their debits. Every partition is told the same.
    pub short: Vec<MemberId>,
    /// The owner of each account that the receiver has asked about, if it has a cap. It is sorted.
    pub owners: Vec<(Place, MemberId)>,
}

impl CapVotes {
    pub fn owner_at(&self, place: Place) -> Option<MemberId> {
        let found = self.owners.binary_search_by_key(&place, |it| it.0).ok()?;
        Some(self.owners[found].1)
    }
}

/// One partition's part of the pool. Only the stakes differ between its receivers.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Pool {
    /// The sender's slice of each member that any partition is short of, in the order of the members.
    pub slices: Vec<(MemberId, i128)>,
    /// In the order of the entry.
    pub bids: Vec<Bid>,
    /// Each verdict that waits for a bid's outcome, with that bid's number.
    pub stakes: Vec<(usize, Place)>,
}

/// All that decides a debit, apart from the bids before it.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Bid {
    /// It is `None` for an ordered row that only pays a pooled member, or has followed another bid into the pool.
    pub member: Option<MemberId>,
    pub account: AccountId,
    pub amount: Amount,
    /// How much of that uses headroom.
    pub outgoing: i128,
    pub payer: Quote,
    pub credits: Credits,
    /// Whether it must stay undecided if the bid before it does.
    pub is_chained: bool,
    /// It finds [what its sender was told](crate::Told), after a recovery. The bid cannot say that itself, because true
    /// answers must change no message of an epoch that the old ledger has committed.
    pub key: IntentKey,
    pub kind: BidKind,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum BidKind {
    /// A transfer, a pay or a return from an account of the sender.
    Payment,
    /// A hold on such an account, with the slots that were free for its member after the second pass.
    Hold { free_slots: usize },
    /// A row of an ordered batch, with its account's partition, and what it would pay to other members that are pooled.
    Ordered { payer: PartitionId, legs: Vec<Leg>, is_hold: bool, gains: Vec<(MemberId, Amount)> },
}
