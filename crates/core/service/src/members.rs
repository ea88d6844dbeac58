//! What a member can ask about its own accounts, and do to them without an operator.

use model::{
    AccountId, AccountReport, Decline, HoldSide, LivePosition, OpenHold, Quota, TimeSpan, Timestamp,
};
use serde::Serialize;

use crate::{Cursor, Reply};

/// Each is idempotent, and an operator may make it for any member. A `limit` is from 1 to
/// [`PAGE_MAX`](crate::PAGE_MAX).
#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
pub enum MemberCall {
    /// The sums over its accounts, at one instant during the call.
    Position,
    Accounts {
        after: Cursor,
        limit: u16,
    },
    /// The steps and transfers that would have debited it, and were declined.
    Declines {
        span: TimeSpan,
        after: Cursor,
        limit: u16,
    },
    /// Opens an account with no money and no overdraft, within the member's quota.
    Open(AccountId),
    /// Blocks an account. With the `block_revision` that the member last read, a late copy of the
    /// call cannot undo a newer unblock.
    Block(AccountId, Option<u32>),
    /// Lifts the member's block that has this `block_revision`, and no later one.
    Unblock(AccountId, u32),
    Holds {
        side: HoldSide,
        after: Cursor,
        limit: u16,
    },
}

#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
pub enum MemberReply {
    Position(LivePosition, Timestamp),
    Accounts(AccountList),
    Declines(DeclineList),
    /// The account is as the member asked. `replayed` is true if it was so already.
    Changed {
        replayed: bool,
        block_revision: Option<u32>,
        /// The API sets this for a restriction, if the ledger has a standby.
        saved_at_standby: Option<bool>,
    },
    /// Nothing changed. A refusal is not stored, so the same call may succeed later.
    Refused(OwnRefusal),
    Holds(HoldList),
}

impl From<MemberReply> for Reply {
    fn from(reply: MemberReply) -> Self {
        Self::Member(reply.into())
    }
}

/// A page of a member's accounts, in no useful order. A page may be short before the last.
#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
pub struct AccountList {
    pub accounts: Vec<AccountReport>,
    pub next: Option<Cursor>,
    pub quota: Quota,
}

/// A page of a member's open holds, in no useful order. A page may be short before the last.
#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
pub struct HoldList {
    pub holds: Vec<OpenHold>,
    pub next: Option<Cursor>,
}

/// A page of a member's declines, oldest first. A page may be short before the last.
#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
pub struct DeclineList {
    pub declines: Vec<Decline>,
    pub next: Option<Cursor>,
    /// The time at which the ledger began to list declines. None up to that time is listed.
    pub listed_after: Timestamp,
    /// Whether the span is over, so that it will get no more declines.
    pub is_final: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
pub enum OwnRefusal {
    AccountTaken,
    MemberSuspended,
    OverQuota,
    PartitionFull,
    AccountClosed,
    StaleRevision,
    OpeningsPaused,
}
