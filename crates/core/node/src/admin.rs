//! The gateway's part in admin operations, and in reading the audit log.
//!
//! An order must come after every transfer that was acknowledged before it was given. But a credit
//! may be acknowledged a moment before its partition applies it. So an order starts with a
//! confirmed read at every partition's leader, which waits for those, and only then goes to the
//! register's keeper.

use ledger::{
    AdminOp, AdminOpId, AuditAction, AuditEntry, AuditLog, CallRef, Cutoff, CutoffNumber, MemberId,
    Partition, PartitionId, Placement,
};
use serde::{Deserialize, Serialize};
use service::{AUDIT_PAGE_MAX, Caller, Reply};

use crate::message::LeaderRequest;
use crate::outbox::Outbox;

/// For a leader, once it is confirmed. All but the first are for the register's keeper.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub enum AdminQuery {
    Level,
    /// As it is shown to this member, if one asks.
    Cutoff(Option<CutoffNumber>, Option<MemberId>),
    Audit {
        after: u64,
        limit: u32,
    },
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Report {
    /// This partition has applied all that was acknowledged before the inquiry was sent.
    Level(PartitionId),
    Cutoff(Option<Box<Cutoff>>),
    Audit(Vec<AuditEntry>),
    /// What was done under the order's ID, by which call, and the cut-off if it was one.
    Done(Box<AuditAction>, CallRef, Option<Box<Cutoff>>),
}

impl AdminQuery {
    pub(crate) fn answer(self, ledger: &Partition) -> Report {
        let register = ledger.audit_log();
        match self {
            Self::Level => Report::Level(ledger.id()),
            Self::Cutoff(number, member) => Report::Cutoff(register.cutoff(number).map(|cutoff| {
                Box::new(member.map_or_else(|| cutoff.clone(), |member| cutoff.as_shown_to(member)))
            })),
            Self::Audit { after, limit } => {
                Report::Audit(register.entries_after(after).take(limit as usize).collect())
            }
        }
    }
}

impl Report {
    pub(crate) fn on(id: AdminOpId, ledger: &Partition) -> Self {
        let (deed, cause) =
            ledger.audit_log().outcome(id).expect("the register said that it has it");
        let cutoff = match deed {
            AuditAction::CutOff { cutoff, .. } => ledger.audit_log().cutoff(Some(cutoff)).cloned(),
            _ => None,
        };
        Self::Done(deed.into(), cause, cutoff.map(Box::new))
    }
}

pub(crate) enum AdminTask {
    /// With the partitions that have yet to report that they are level.
    Order(Box<AdminOp>, Vec<PartitionId>),
    Inquiry(AdminQuery),
}

impl AdminTask {
    pub fn order(order: Box<AdminOp>, placement: &Placement) -> Self {
        Self::Order(order, placement.all().collect())
    }

    pub fn cutoff(number: Option<CutoffNumber>, caller: Caller) -> Self {
        let member = if let Caller::Member(member) = caller { Some(member) } else { None };
        Self::Inquiry(AdminQuery::Cutoff(number, member))
    }

    pub fn audit(after: u64, limit: u32) -> Self {
        let limit = if (1..AUDIT_PAGE_MAX).contains(&limit) { limit } else { AUDIT_PAGE_MAX };
        Self::Inquiry(AdminQuery::Audit { after, limit })
    }

    pub fn involves(&self, test: impl Fn(PartitionId) -> bool) -> bool {
        test(AuditLog::ADMIN_PARTITION)
            || matches!(self, Self::Order(_, awaited) if awaited.iter().copied().any(test))
    }

    pub fn start(&self, origin: CallRef, mail: &mut Outbox) {
        match self {
            Self::Order(order, awaited) if awaited.is_empty() => {
                mail.work(AuditLog::ADMIN_PARTITION, LeaderRequest::AdminOp(origin, order.clone()));
            }
            Self::Order(_, awaited) => {
                awaited.iter().for_each(|&partition| {
                    mail.work(partition, LeaderRequest::AdminQuery(origin, AdminQuery::Level))
                });
            }
            Self::Inquiry(inquiry) => {
                mail.work(AuditLog::ADMIN_PARTITION, LeaderRequest::AdminQuery(origin, *inquiry))
            }
        }
    }

    pub fn hear(&mut self, report: Report, origin: CallRef, mail: &mut Outbox) -> Option<Reply> {
        match (&mut *self, report) {
            (Self::Order(_, awaited), Report::Level(partition)) if awaited.contains(&partition) => {
                awaited.retain(|&other| other != partition);
                if awaited.is_empty() {
                    self.start(origin, mail);
                }
                None
            }
            (Self::Order(order, _), Report::Done(deed, cause, cutoff)) => match *deed {
                _ if deed.admin_op() != Some((order.id, order.action)) => Some(Reply::Conflict),
                AuditAction::Changed { refusal, .. } => {
                    Some(Reply::Changed { refusal, replayed: cause != origin })
                }
                _ => cutoff.map(Reply::Cutoff),
            },
            (Self::Inquiry(_), Report::Cutoff(cutoff)) => {
                Some(cutoff.map_or(Reply::UnknownCutoff, Reply::Cutoff))
            }
            (Self::Inquiry(_), Report::Audit(entries)) => Some(Reply::Audit(entries)),
            _ => None,
        }
    }
}
