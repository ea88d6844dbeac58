//! What the gateway adds to the task of an operator's act: a mandate for its commands, and the search for
//! an approval if a partition asks for one.
//!
//! The task runs first, as if it needed none. So a retry of a finished act gets its stored answer after
//! the approval has expired, and a ledger without the two-person rule takes no further round.

use ledger::{Attribution, AuditLog, CallRef, Command, Mandate, PartitionId};
use service::{Call, Caller, Reply, RetryReason};

use super::task::Task;
use crate::message::{Query, Response};
use crate::outbox::Outbox;

pub(super) struct OperatorTask {
    pub task: Task,
    call: Call,
    /// Its origin is filled in when it is logged.
    mandate: Mandate,
    seeks_approval: bool,
}

impl OperatorTask {
    pub fn new(task: Task, call: Call, attribution: Attribution) -> Self {
        let (origin, is_grave) = (CallRef(0), call.is_grave());
        let mandate = Mandate { origin, attribution, is_grave, approval: None, round: 0 };
        Self { task, call, mandate, seeks_approval: false }
    }

    pub fn involves(&self, test: &dyn Fn(PartitionId) -> bool) -> bool {
        self.seeks_approval && test(AuditLog::ADMIN_PARTITION) || self.task.involves(test)
    }

    pub fn start(&mut self, origin: CallRef, outbox: &mut Outbox) {
        if self.seeks_approval {
            let query = Query::Approval(self.call.acts().into());
            outbox.read(AuditLog::ADMIN_PARTITION, origin, query);
        } else {
            outbox.accompany(self.mandate(origin), |outbox| self.task.start(origin, outbox));
        }
    }

    fn mandate(&self, origin: CallRef) -> Command {
        Command::Mandate(Mandate { origin, ..self.mandate }.into())
    }

    /// Returns the reply to the caller, if this response completes the call.
    pub fn on_response(
        &mut self,
        response: Response,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        match response {
            Response::NeedsApproval(round) if round == self.mandate.round => {
                self.mandate.round = round.checked_add(1)?;
                self.seeks_approval = true;
            }
            Response::Approval { found: None, is_two_person: true } if self.seeks_approval => {
                return Some(self.refuse());
            }
            Response::Approval { found, .. } if self.seeks_approval => {
                (self.mandate.approval, self.seeks_approval) = (found.map(|it| *it), false);
            }
            _ if self.seeks_approval => return None,
            response => {
                return outbox.accompany(self.mandate(origin), |outbox| {
                    self.task.on_response(response, origin, Caller::Operator, outbox)
                });
            }
        }
        self.start(origin, outbox);
        None
    }

    /// A chain keeps the answers of those transfers that had been decided before.
    fn refuse(&mut self) -> Reply {
        let mut refusals = self.call.acts().into_iter().map(|act| Reply::NeedsApproval(act.into()));
        match self.task.give_up(RetryReason::OutcomeUnknown) {
            Reply::Batch(replies) => {
                let choose = |(reply, refusal)| match reply {
                    Reply::Retry(_) => refusal,
                    answer => answer,
                };
                Reply::Batch(replies.into_iter().zip(refusals).map(choose).collect())
            }
            _ if refusals.len() > 1 => Reply::Batch(refusals.collect()),
            retry => refusals.next().unwrap_or(retry),
        }
    }
}
