//! The gateway's part when a member opens, blocks or unblocks one of its accounts.
//!
//! The ledger checks the owner itself, and each command is idempotent without an ID: an opening by its
//! account's number, and a block by the revision that it makes.
//!
//! A block that names no revision first logs revision 0, which changes nothing and shows the present one. It
//! then names another only if the last cannot have been made. Otherwise it could block again after a lost answer and an unblock.

use ledger::{
    AccountId, AuditLog, CallRef, Command, MemberId, OwnBlock, OwnChange, OwnOpening, PartitionId,
    Placement,
};
use serde::Serialize;
use service::{MemberReply, OwnRefusal, Reply, RetryReason};

use crate::gateway::Outbox;

#[derive(Serialize)]
pub(super) struct OwnAccountTask {
    pub partition: PartitionId,
    asked: (MemberId, AccountId),
    /// The revision to be made, or `None` for an opening.
    revision: Option<u32>,
    /// Whether the account is to be blocked whatever its revision.
    blocks_anyway: bool,
    /// Whether the account was seen as it is wanted, so that only its revision rises.
    renews: bool,
}

impl OwnAccountTask {
    pub fn open(member: MemberId, account: AccountId) -> Self {
        let partition = AuditLog::ADMIN_PARTITION;
        Self {
            partition,
            asked: (member, account),
            revision: None,
            blocks_anyway: false,
            renews: false,
        }
    }

    pub fn block(member: MemberId, account: AccountId, seen: Option<u32>, at: &Placement) -> Self {
        let (partition, blocks_anyway) = (at.of_account(account), seen.is_none());
        let (revision, renews) = seen.map_or((0, false), |seen| next_revision(seen, true));
        Self {
            partition,
            asked: (member, account),
            revision: Some(revision),
            blocks_anyway,
            renews,
        }
    }

    pub fn unblock(member: MemberId, account: AccountId, seen: u32, at: &Placement) -> Self {
        let (partition, (revision, renews)) = (at.of_account(account), next_revision(seen, false));
        Self {
            partition,
            asked: (member, account),
            revision: Some(revision),
            blocks_anyway: false,
            renews,
        }
    }

    pub fn start(&self, origin: CallRef, outbox: &mut Outbox) {
        let (partition, (member, account)) = (self.partition, self.asked);
        let command = match self.revision {
            None => Command::OpenOwn(origin, OwnOpening { member, account }),
            Some(revision) if self.renews => {
                Command::RenewOwn(origin, OwnBlock { member, account, revision })
            }
            Some(revision) => Command::BlockOwn(origin, OwnBlock { member, account, revision }),
        };
        outbox.log(partition, command);
    }

    /// Returns the reply to the caller, if this result completes the call.
    pub fn on_change(
        &mut self,
        change: OwnChange,
        tried: Option<u32>,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        // A replica that is behind may still report on an earlier revision, which has been lifted since.
        if tried != self.revision {
            return None;
        }
        let done = |replayed, block_revision| MemberReply::Changed {
            replayed,
            block_revision,
            saved_at_standby: None,
        };
        let is_probe = self.blocks_anyway && tried == Some(0);
        let refusal = match change {
            OwnChange::AlreadyMade if is_probe => return self.aim_at((1, false), origin, outbox),
            OwnChange::Made => return Some(done(false, self.revision).into()),
            OwnChange::AlreadyMade => return Some(done(true, self.revision).into()),
            OwnChange::Stale(present) if self.blocks_anyway => {
                return if is_probe || Some(present) < tried {
                    self.aim_at(next_revision(present, true), origin, outbox)
                } else if present % 2 == 1 {
                    Some(done(true, Some(present)).into())
                } else {
                    // It may have been made, and lifted since.
                    Some(Reply::Retry(RetryReason::OutcomeUnknown))
                };
            }
            // Only a replay of old rules gives this, and it is no answer to this call.
            OwnChange::NotEnabled => return None,
            OwnChange::UnknownAccount => return Some(Reply::UnknownAccount),
            OwnChange::NotYours if self.revision.is_some() => return Some(Reply::Forbidden),
            OwnChange::NotYours => OwnRefusal::AccountTaken,
            OwnChange::Stale(_) => OwnRefusal::StaleRevision,
            OwnChange::MemberSuspended => OwnRefusal::MemberSuspended,
            OwnChange::Paused => OwnRefusal::OpeningsPaused,
            OwnChange::OverQuota => OwnRefusal::OverQuota,
            OwnChange::PartitionFull => OwnRefusal::PartitionFull,
            OwnChange::AccountClosed => OwnRefusal::AccountClosed,
        };
        Some(MemberReply::Refused(refusal).into())
    }

    fn aim_at(
        &mut self,
        (revision, renews): (u32, bool),
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        (self.revision, self.renews) = (Some(revision), renews);
        self.start(origin, outbox);
        None
    }
}

/// The revision that a block or an unblock makes, and whether the account was so already. An odd one is a block.
fn next_revision(seen: u32, blocks: bool) -> (u32, bool) {
    match seen.checked_add(2) {
        Some(renewed) if (seen % 2 == 1) == blocks => (renewed, true),
        _ if blocks => (seen | 1, false),
        _ => (seen.saturating_add(1) & !1, false),
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU16;

    use replication::NodeId;

    use super::*;

    #[test]
    fn a_late_report_of_a_lifted_block_does_not_pass_for_the_new_one() {
        let placement = Placement { key: [0; 16], partitions: NonZeroU16::MIN };
        let (member, account) = (7.try_into().unwrap(), 1.try_into().unwrap());
        let mut task = OwnAccountTask::block(member, account, None, &placement);
        let mut outbox = Outbox::for_tests(NodeId(0));
        let mut hear = |change, tried| task.on_change(change, Some(tried), CallRef(0), &mut outbox);
        assert_eq!(hear(OwnChange::Stale(2), 0), None);
        assert_eq!(hear(OwnChange::Made, 1), None);
        let made = MemberReply::Changed {
            replayed: false,
            block_revision: Some(3),
            saved_at_standby: None,
        };
        assert_eq!(hear(OwnChange::Made, 3), Some(made.into()));
    }

    #[test]
    fn a_block_whose_answer_is_lost_does_not_block_again_after_an_unblock() {
        let placement = Placement { key: [0; 16], partitions: NonZeroU16::MIN };
        let (member, account) = (7.try_into().unwrap(), 1.try_into().unwrap());
        let mut task = OwnAccountTask::block(member, account, None, &placement);
        let (mut outbox, mut revision, mut blocks) = (Outbox::for_tests(NodeId(0)), 0, 0);
        loop {
            let tried = task.revision.unwrap();
            let change = if tried == revision {
                OwnChange::AlreadyMade
            } else if tried != revision + 1 {
                OwnChange::Stale(revision)
            } else {
                // It is made, its answer is lost, and the member unblocks.
                (revision, blocks) = (tried + 1, blocks + 1);
                assert_eq!(blocks, 1);
                continue;
            };
            if let Some(reply) = task.on_change(change, Some(tried), CallRef(0), &mut outbox) {
                return assert_eq!((reply, blocks), (Reply::Retry(RetryReason::OutcomeUnknown), 1));
            }
        }
    }
}
