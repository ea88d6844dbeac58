//! What a member can ask about its own accounts, and do to them without an operator.
//!
//! | Module | Subject |
//! |---|---|
//! | `directory` | Lists a member's accounts |
//! | `position` | Its sums over all partitions, at one instant |
//! | `opening` | It opens empty accounts, up to a quota |
//! | `blocking` | It blocks and unblocks its accounts |
//!
//! The audit log has such a change only if an operator makes it. The archive has a record of each.

pub(crate) mod blocking;
pub(crate) mod directory;
pub(crate) mod opening;
pub(crate) mod position;

use serde::{Deserialize, Serialize};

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
    /// See [`crate::Partition::has_paused_openings_of`].
    Paused,
    /// The account that is to be blocked or unblocked does not exist, and may yet be opened.
    UnknownAccount,
}
