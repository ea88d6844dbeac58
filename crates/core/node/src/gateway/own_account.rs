//! The gateway's part when a member opens, blocks or unblocks one of its accounts.
//!
//! The ledger checks the owner itself, and each command is idempotent without an ID: an opening by its
//! account's number, and a block by the revision that it makes.

use ledger::{
    AccountId, AuditLog, CallRef, Command, MemberId, OwnBlock, OwnChange, OwnOpening, PartitionId,
    Placement,
};
use service::{MemberReply, OwnRefusal, Reply};

use crate::outbox::Outbox;

pub(super) struct OwnAccountTask {
    pub partition: PartitionId,
    member: MemberId,
    account: AccountId,
    /// The revision to be made, or `None` for an opening.
    revision: Option<u32>,
    /// Whether the account is to be blocked whatever its revision.
    blocks_anyway: bool,
}

impl OwnAccountTask {
    pub fn open(member: MemberId, account: AccountId) -> Self {
        let partition = AuditLog::ADMIN_PARTITION;
        Self { partition, member, account, revision: None, blocks_anyway: false }
    }

    /// An odd revision is a block, so an account that was seen blocked keeps its revision.
    pub fn block(member: MemberId, account: AccountId, seen: Option<u32>, at: &Placement) -> Self {
        let (partition, revision) = (at.of_account(account), Some(seen.unwrap_or(0) | 1));
        Self { partition, member, account, revision, blocks_anyway: seen.is_none() }
    }

    pub fn unblock(member: MemberId, account: AccountId, seen: u32, at: &Placement) -> Self {
        let (partition, revision) = (at.of_account(account), Some(seen.saturating_add(1) & !1));
        Self { partition, member, account, revision, blocks_anyway: false }
    }

    pub fn is_opening(&self) -> bool {
        self.revision.is_none()
    }

    pub fn start(&self, origin: CallRef, outbox: &mut Outbox) {
        let Self { partition, member, account, .. } = *self;
        let command = match self.revision {
            None => Command::OpenOwn(origin, OwnOpening { member, account }),
            Some(revision) => Command::BlockOwn(origin, OwnBlock { member, account, revision }),
        };
        outbox.log(partition, command);
    }

    /// Returns the reply to the caller, if this result completes the call.
    pub fn on_change(
        &mut self,
        change: OwnChange,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        let done = |replayed, block_revision| MemberReply::Changed { replayed, block_revision };
        let refusal = match change {
            OwnChange::Made => return Some(done(false, self.revision).into()),
            OwnChange::AlreadyMade => return Some(done(true, self.revision).into()),
            OwnChange::Stale(revision) if self.blocks_anyway && revision % 2 == 1 => {
                return Some(done(true, Some(revision)).into());
            }
            OwnChange::Stale(revision) if self.blocks_anyway => {
                // A late answer to an earlier command names a revision that has been tried already.
                if Some(revision | 1) > self.revision {
                    self.revision = Some(revision | 1);
                    self.start(origin, outbox);
                }
                return None;
            }
            OwnChange::NotEnabled => return Some(Reply::NotEnabled),
            OwnChange::NotYours if self.revision.is_some() => return Some(Reply::Forbidden),
            OwnChange::NotYours => OwnRefusal::AccountTaken,
            OwnChange::Stale(_) => OwnRefusal::StaleRevision,
            OwnChange::MemberSuspended => OwnRefusal::MemberSuspended,
            OwnChange::OverQuota => OwnRefusal::OverQuota,
            OwnChange::PartitionFull => OwnRefusal::PartitionFull,
            OwnChange::AccountClosed => OwnRefusal::AccountClosed,
        };
        Some(MemberReply::Refused(refusal).into())
    }
}
