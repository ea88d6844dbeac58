//! The gateway's steps for a funding.
//!
//! A member knows a posting by its ID and its account, so a funding and a transfer must never share an
//! ID. Only the ID's own partition can promise that. A funding therefore takes three rounds:
//!
//! 1. If the audit log has the ID, that is the answer. Rules 1 let a transfer use the ID of a funding, and
//!    a retry of that funding must not get a conflict, or the operator would fund the account again. The
//!    question waits for a barrier, which follows the switch, and so sees every funding of those rules.
//!    If the account's member is paused after a loss, the call ends here, before it has used the ID.
//! 2. The gateway logs a reservation of the ID. If a transfer has it, that is a conflict.
//! 3. It logs the funding like any other admin operation.

use ledger::{
    AccountId, AdminAction, AdminOp, AuditLog, CallRef, Change, PartitionId, PausedSide, Placement,
    StepKey, Transfer,
};
use serde::Serialize;
use service::{Caller, Reply};

use super::admin::{AdminTask, Write};
use super::payment::PaymentTask;
use crate::gateway::Outbox;
use crate::message::{Query, Response};

#[derive(Serialize)]
pub(super) struct FundingTask {
    /// Each of the first two steps is `None` once it is done.
    question: Option<Query>,
    reservation: Option<PaymentTask>,
    funding: AdminTask,
    op: Box<AdminOp>,
    placement: Placement,
}

impl FundingTask {
    pub fn new(op: Box<AdminOp>, placement: &Placement) -> Self {
        let reservation = [Transfer::reservation(op.id)];
        Self {
            question: Some(Query::AdminOp(StepKey::of_admin_op(op.id))),
            reservation: Some(PaymentTask::new(reservation, Caller::Operator, placement)),
            funding: AdminTask::write(Write::Op(op.clone())),
            op,
            placement: *placement,
        }
    }

    /// The account whose money it moves, and that account's side.
    fn money(&self) -> (AccountId, PausedSide) {
        match self.op.action {
            AdminAction::Change(Change::Fund(account, _)) => (account, PausedSide::Credit),
            AdminAction::Change(Change::Withdraw(account, _)) => (account, PausedSide::Debit),
            other => unreachable!("{other:?} is no funding"),
        }
    }

    pub fn involves(&self, test: impl Fn(PartitionId) -> bool) -> bool {
        test(AuditLog::ADMIN_PARTITION)
            || self.question.is_some() && test(self.placement.of_account(self.money().0))
            || self.reservation.as_ref().is_some_and(|it| it.involves(&self.placement, test))
    }

    pub fn start(&mut self, origin: CallRef, outbox: &mut Outbox) {
        match (&self.question, &mut self.reservation) {
            (&Some(Query::IsPaused(account)), _) => {
                outbox.read(self.placement.of_account(account), origin, Query::IsPaused(account))
            }
            (Some(question), _) => outbox.read(AuditLog::ADMIN_PARTITION, origin, question.clone()),
            (None, Some(reservation)) => reservation.start(origin, outbox),
            (None, None) => self.funding.start(origin, outbox),
        }
    }

    /// Returns the reply to the caller, if this response completes the call.
    pub fn on_response(
        &mut self,
        response: Response,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        let is_last_round = self.question.is_none() && self.reservation.is_none();
        match response {
            _ if is_last_round || matches!(response, Response::AdminOpFinished(..)) => {
                return self.funding.on_response(response, origin, outbox);
            }
            Response::IsPaused(is_paused) => {
                self.question.take_if(|question| matches!(question, Query::IsPaused(_)))?;
                if is_paused {
                    return Some(Reply::Retry(self.money().1.into()));
                }
            }
            Response::AdminOpUnknown(_) => {
                self.question.take_if(|question| matches!(question, Query::AdminOp(_)))?;
                self.question = Some(Query::IsPaused(self.money().0));
            }
            response => match self.reservation.as_mut()?.on_response(response, origin, outbox)? {
                Reply::Decided { .. } => self.reservation = None,
                conflict => return Some(conflict),
            },
        }
        self.start(origin, outbox);
        None
    }
}
