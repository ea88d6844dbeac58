//! The gateway's part in admin operations, and in reading cut-offs and the audit log.
//!
//! An admin operation must be ordered after every transfer that was acknowledged before it was
//! requested. Otherwise a cut-off could leave out a transfer that a member already knows to be
//! settled. A credit may be acknowledged a moment before its partition applies it, so the operation
//! begins with a linearizable read at every partition's leader, which waits for such credits. Only
//! then is it sent to the admin partition.

use ledger::{AdminOp, AuditAction, AuditLog, CallRef, CutoffNumber, PartitionId, Placement};
use service::{AUDIT_PAGE_MAX, Caller, Reply};

use crate::message::LeaderRequest;
use crate::outbox::Outbox;
use crate::query::{AdminQuery, AdminResult};

/// The gateway's state for one admin call.
pub(crate) enum AdminTask {
    /// An admin operation, with the partitions that have yet to report that they are caught up.
    Op(Box<AdminOp>, Vec<PartitionId>),
    Query(AdminQuery),
}

impl AdminTask {
    pub fn op(op: Box<AdminOp>, placement: &Placement) -> Self {
        Self::Op(op, placement.all().collect())
    }

    pub fn cutoff(number: Option<CutoffNumber>, caller: Caller) -> Self {
        let member = if let Caller::Member(member) = caller { Some(member) } else { None };
        Self::Query(AdminQuery::Cutoff(number, member))
    }

    pub fn audit(after: u64, limit: u32) -> Self {
        let limit = if (1..AUDIT_PAGE_MAX).contains(&limit) { limit } else { AUDIT_PAGE_MAX };
        Self::Query(AdminQuery::Audit { after, limit })
    }

    pub fn involves(&self, test: impl Fn(PartitionId) -> bool) -> bool {
        test(AuditLog::ADMIN_PARTITION)
            || matches!(self, Self::Op(_, awaited) if awaited.iter().copied().any(test))
    }

    /// Sends the requests of the current step. It is safe to repeat.
    pub fn start(&self, origin: CallRef, outbox: &mut Outbox) {
        match self {
            Self::Op(op, awaited) if awaited.is_empty() => {
                outbox.send_to_leader(
                    AuditLog::ADMIN_PARTITION,
                    LeaderRequest::AdminOp(origin, op.clone()),
                );
            }
            Self::Op(_, awaited) => {
                awaited.iter().for_each(|&partition| {
                    outbox.send_to_leader(
                        partition,
                        LeaderRequest::AdminQuery(origin, AdminQuery::CaughtUp),
                    )
                });
            }
            Self::Query(query) => outbox.send_to_leader(
                AuditLog::ADMIN_PARTITION,
                LeaderRequest::AdminQuery(origin, *query),
            ),
        }
    }

    /// Returns the reply to the caller, if this result completes the call.
    pub fn on_response(
        &mut self,
        result: AdminResult,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        match (&mut *self, result) {
            (Self::Op(_, awaited), AdminResult::CaughtUp(partition))
                if awaited.contains(&partition) =>
            {
                awaited.retain(|&other| other != partition);
                if awaited.is_empty() {
                    self.start(origin, outbox);
                }
                None
            }
            (Self::Op(op, _), AdminResult::Done(action, first_call, cutoff)) => match *action {
                _ if action.admin_op() != Some((op.id, op.action)) => Some(Reply::Conflict),
                AuditAction::Changed { refusal, .. } => {
                    Some(Reply::Changed { refusal, replayed: first_call != origin })
                }
                _ => cutoff.map(Reply::Cutoff),
            },
            (Self::Query(_), AdminResult::Cutoff(cutoff)) => {
                Some(cutoff.map_or(Reply::UnknownCutoff, Reply::Cutoff))
            }
            (Self::Query(_), AdminResult::Audit(entries)) => Some(Reply::Audit(entries)),
            _ => None,
        }
    }
}
