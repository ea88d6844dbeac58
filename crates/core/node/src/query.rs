//! The queries that a gateway sends to a partition's leader, and their results.

use ledger::{
    AccountId, AdminOpId, AuditAction, AuditEntry, CallRef, Cutoff, CutoffNumber, Decision,
    FeedRequest, MemberId, Partition, PartitionId, ScanResult, StatementRequest, TransferId,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum LeaderQuery {
    Decision(TransferId),
    Owner(AccountId),
    Statement(Box<StatementRequest>),
    /// A feed from a cursor that some replica had not reached. Only the leader can tell whether
    /// that replica was behind or the cursor's history has been lost.
    Feed(FeedRequest),
}

impl LeaderQuery {
    /// Whether the query must wait for the credits that were acknowledged early and are not applied
    /// yet.
    pub(crate) fn needs_every_credit(&self) -> bool {
        matches!(self, Self::Statement(_))
    }
}

/// The answer to a query. A negative answer was true at some instant after the query was sent.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum QueryResult {
    Decision(Option<Decision>),
    Owner(AccountId, Option<MemberId>),
    Scan(ScanResult),
    UnknownCutoff,
}

/// A query that a leader answers once a quorum has confirmed that it still leads. `CaughtUp` goes
/// to every partition, and the others go to the admin partition.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub enum AdminQuery {
    /// Asks to be told once the partition has applied every credit that it has acknowledged.
    CaughtUp,
    /// Asks for the cut-off with this number, or else the latest. If a member is given, the result
    /// holds only what that member may see.
    Cutoff(Option<CutoffNumber>, Option<MemberId>),
    Audit {
        after: u64,
        limit: u32,
    },
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum AdminResult {
    /// This partition has applied everything that it had acknowledged before the query was sent.
    CaughtUp(PartitionId),
    Cutoff(Option<Box<Cutoff>>),
    Audit(Vec<AuditEntry>),
    /// What was done under the operation's ID, the call that caused it, and the cut-off if it took
    /// one.
    Done(Box<AuditAction>, CallRef, Option<Box<Cutoff>>),
}

impl AdminQuery {
    pub(crate) fn answer(self, ledger: &Partition) -> AdminResult {
        let audit_log = ledger.audit_log();
        match self {
            Self::CaughtUp => AdminResult::CaughtUp(ledger.id()),
            Self::Cutoff(number, member) => {
                AdminResult::Cutoff(audit_log.cutoff(number).map(|cutoff| {
                    Box::new(
                        member.map_or_else(|| cutoff.clone(), |member| cutoff.as_shown_to(member)),
                    )
                }))
            }
            Self::Audit { after, limit } => {
                AdminResult::Audit(audit_log.entries_after(after).take(limit as usize).collect())
            }
        }
    }
}

impl AdminResult {
    /// Returns the result of an admin operation, which must have finished.
    pub(crate) fn on(id: AdminOpId, ledger: &Partition) -> Self {
        let (action, first_call) =
            ledger.audit_log().outcome(id).expect("a finished operation is in the audit log");
        let cutoff = match action {
            AuditAction::CutOff { cutoff, .. } => ledger.audit_log().cutoff(Some(cutoff)).cloned(),
            _ => None,
        };
        Self::Done(action.into(), first_call, cutoff.map(Box::new))
    }
}
