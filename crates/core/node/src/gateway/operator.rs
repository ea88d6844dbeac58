//! What the gateway adds to the task of an operator's act: a mandate for its commands, and the search for
//! an approval if a partition asks for one.
//!
//! The task runs first, as if it needed none. So a retry of a finished act gets its stored answer after
//! the approval has expired, and a ledger without the two-person rule takes no further round.
//!
//! A mandate has one approval. A chain is therefore cut where that ends, and the API offers the rest again.

use std::collections::BTreeSet;

use ledger::{
    Approval, Attribution, AuditLog, CallRef, Command, Cover, Mandate, PartitionId, Voter,
};
use service::{Call, Caller, Credential, Reply, RetryReason};

use super::task::Task;
use crate::Sealed;
use crate::gateway::Outbox;
use crate::message::{Query, Response};

pub(super) struct OperatorTask {
    pub task: Task,
    call: Sealed<Call>,
    /// Its origin is filled in when it is logged.
    mandate: Sealed<Mandate>,
    seeks_approval: Sealed<bool>,
    /// While it does, the places of the acts that it asks about.
    unanswered: Sealed<Vec<usize>>,
    credential: Sealed<Credential>,
    /// The voters that have been met, and whose keys are revoked.
    revoked: Sealed<BTreeSet<Voter>>,
}

impl OperatorTask {
    pub fn new(task: Task, call: Call, attribution: Attribution, credential: Credential) -> Self {
        let (origin, is_grave) = (CallRef(0), call.is_grave());
        let mandate = Mandate { origin, attribution, is_grave, approval: None, round: 0 }.into();
        let (call, unanswered) = (call.into(), Vec::new().into());
        let (credential, revoked) = (credential.into(), BTreeSet::new().into());
        Self { task, call, mandate, seeks_approval: false.into(), unanswered, credential, revoked }
    }

    pub fn involves(
        &self,
        placement: &ledger::Placement,
        test: &dyn Fn(PartitionId) -> bool,
    ) -> bool {
        *self.seeks_approval && test(AuditLog::ADMIN_PARTITION)
            || self.task.involves(placement, test)
    }

    pub fn start(&mut self, origin: CallRef, outbox: &mut Outbox) {
        if *self.seeks_approval {
            let acts = self.call.acts();
            let acts = self.unanswered.iter().filter_map(|&place| acts.get(place).cloned());
            let query = Query::Approval(
                self.mandate.round,
                (acts.collect(), self.revoked.clone().open()).into(),
            );
            outbox.read(AuditLog::ADMIN_PARTITION, origin, query);
        } else {
            outbox.accompany(self.mandate(origin), |outbox| self.task.start(origin, outbox));
        }
    }

    fn mandate(&self, origin: CallRef) -> Command {
        Command::Mandate(Mandate { origin, ..*self.mandate }.into())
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
                let next = round.checked_add(1)?;
                self.mandate.change(|it| it.round = next);
                self.seeks_approval = true.into();
                self.unanswered = match &self.task {
                    Task::Payment(chain) => chain.unanswered_places(),
                    _ => vec![0],
                }
                .into();
            }
            // It is about other acts, if some have been answered since.
            Response::Approval { round, .. } if round != self.mandate.round => return None,
            Response::Approval { found: None, is_two_person: true, .. } if *self.seeks_approval => {
                return Some(self.refuse());
            }
            Response::Approval { found: None, .. } if *self.seeks_approval => {
                self.end_search(None);
            }
            Response::Approval { found: Some(cover), .. } if *self.seeks_approval => {
                if outbox.view.doubt.is_some_and(|it| it.may_have_reached(cover.approval.expires)) {
                    return Some(self.task.give_up(RetryReason::ClocksInDoubt));
                }
                self.take(*cover)?
            }
            _ if *self.seeks_approval => return None,
            response => {
                return outbox.accompany(self.mandate(origin), |outbox| {
                    self.task.on_response(response, origin, Caller::Operator, outbox)
                });
            }
        }
        self.start(origin, outbox);
        None
    }

    /// Takes the approval, or notes its revoked voters for the next question. Returns `None` for a late
    /// answer to an earlier question.
    fn take(&mut self, Cover { approval, len, mut voters }: Cover) -> Option<()> {
        voters.retain(|it| self.credential.has_revoked(it));
        if !voters.is_empty() {
            let known = self.revoked.len();
            self.revoked.change(|it| it.extend(voters));
            return (self.revoked.len() > known).then_some(());
        }
        if let (Task::Payment(chain), Some(&uncovered)) = (&mut self.task, self.unanswered.get(len))
        {
            chain.change(|it| it.cut_at(uncovered));
        }
        self.end_search(Some(approval));
        Some(())
    }

    fn end_search(&mut self, approval: Option<Approval>) {
        self.mandate.change(|it| it.approval = approval);
        self.seeks_approval = false.into();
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gateway::admin::AdminTask;

    #[test]
    #[should_panic(expected = "this node's memory is corrupt")]
    fn no_approval_is_sought_once_the_revoked_voters_have_changed() {
        let inner = Task::Admin(AdminTask::audit(0, 1).into());
        let mut task =
            OperatorTask::new(inner, Call::Status, Attribution::default(), Credential::default());
        task.revoked.corrupt().insert(Voter { name: Default::default(), key: None });
        let outbox = &mut Outbox::for_tests(replication::NodeId(1));
        task.on_response(Response::NeedsApproval(0), CallRef(0), outbox);
    }
}
