//! A member's changes to its own accounts, and what can come of them. The audit log has such a change only
//! if an operator makes it. The archive has a record of each.

use model::{AccountId, MemberId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct OwnOpening {
    pub member: MemberId,
    pub account: AccountId,
}

impl OwnOpening {
    pub(crate) fn if_owned_by(self, owner: MemberId) -> OwnChange {
        if owner == self.member { OwnChange::AlreadyMade } else { OwnChange::NotYours }
    }
}

/// Blocks the account if `revision` is odd, and unblocks it otherwise.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct OwnBlock {
    pub member: MemberId,
    pub account: AccountId,
    pub revision: u32,
}

/// What came of a member's change to one of its accounts. None of these is stored.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum OwnChange {
    Made,
    /// It was so already, perhaps by an earlier copy of the call.
    AlreadyMade,
    NotEnabled,
    /// The account is another member's.
    NotYours,
    MemberSuspended,
    OverQuota,
    /// The account's partition can keep no more members' positions, or no more of this member's blocks.
    PartitionFull,
    AccountClosed,
    /// The account has this revision, which is not the one before that in the request.
    Stale(u32),
    /// See [`crate::Books::has_paused_openings_of`].
    Paused,
    /// The account that is to be blocked or unblocked does not exist, and may yet be opened.
    UnknownAccount,
}
