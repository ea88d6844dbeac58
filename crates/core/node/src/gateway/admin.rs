//! The gateway's part in admin operations, and in reading cut-offs and the audit log. All of these go
//! to the admin partition.

use ledger::{AdminOp, AuditAction, AuditLog, CallRef, Command, CutoffNumber};
use service::{AUDIT_PAGE_MAX, Caller, Reply};

use crate::message::{Query, Response};
use crate::outbox::Outbox;

pub(super) enum AdminTask {
    Op(Box<AdminOp>),
    Read(Query),
}

impl AdminTask {
    pub fn cutoff(number: Option<CutoffNumber>, caller: Caller) -> Self {
        Self::Read(Query::Cutoff(number, caller.member()))
    }

    pub fn cutoffs(after: CutoffNumber, limit: u16, caller: Caller) -> Self {
        Self::Read(Query::Cutoffs(after, limit, caller.member()))
    }

    pub fn audit(after: u64, limit: u32) -> Self {
        let limit = if (1..AUDIT_PAGE_MAX).contains(&limit) { limit } else { AUDIT_PAGE_MAX };
        Self::Read(Query::Audit { after, limit })
    }

    pub fn start(&self, origin: CallRef, outbox: &mut Outbox) {
        let partition = AuditLog::ADMIN_PARTITION;
        match self {
            Self::Op(op) => outbox.log(partition, Command::AdminOp(origin, op.clone())),
            Self::Read(query) => outbox.read(partition, origin, query.clone()),
        }
    }

    /// Returns the reply to the caller, if this response completes the call.
    pub fn on_response(&self, response: Response, origin: CallRef) -> Option<Reply> {
        match (self, response) {
            (Self::Op(op), Response::AdminOpFinished(action, first_call, cutoff)) => {
                match *action {
                    _ if action.admin_op() != Some((op.id, op.action)) => Some(Reply::Conflict),
                    AuditAction::Changed { refusal, .. } => {
                        Some(Reply::Changed { refusal, replayed: first_call != origin })
                    }
                    _ => cutoff.map(Reply::Cutoff),
                }
            }
            (Self::Read(_), Response::Cutoff(cutoff)) => {
                Some(cutoff.map_or(Reply::UnknownCutoff, Reply::Cutoff))
            }
            (Self::Read(_), Response::Cutoffs(cutoffs)) => Some(Reply::Cutoffs(cutoffs)),
            (Self::Read(_), Response::Audit(entries)) => Some(Reply::Audit(entries)),
            _ => None,
        }
    }
}
