//! One transfer or step of a call, and how far it has come.

use ledger::{
    ArchiveOffset, CallRef, Command, Decision, DecisionNotice, PartitionId, Placement, RecentStep,
    StepRequest, TransferId,
};
use serde::Serialize;
use service::Reply;

use super::derivation::reply_with;
use crate::offer::Asked;
use crate::{CheckValue, Sealed};

pub(super) struct Item {
    pub asked: Asked,
    /// It has followed `asked` since the call arrived.
    pub check: CheckValue,
    /// The ID's partition.
    pub home: PartitionId,
    /// The partitions of the first leg's accounts, unless only an earlier step can tell.
    pub debit: Option<PartitionId>,
    credit: Option<PartitionId>,
    pub progress: Sealed<Progress>,
}

#[derive(Serialize)]
pub(super) enum Progress {
    /// The gateway waits for the result of a lookup, or for the execution.
    Awaited,
    /// The key has been looked up, and the item has yet to be logged.
    Unused(ArchiveOffset),
    Answered(Reply),
}

impl Item {
    pub fn new(asked: Asked, placement: &Placement) -> Self {
        let leg = asked.first_leg();
        Self {
            check: check_value(&asked),
            home: placement.of_id(asked.key().id),
            debit: leg.map(|it| placement.of_account(it.debit)),
            credit: leg.map(|it| placement.of_account(it.credit)),
            progress: Progress::Awaited.into(),
            asked,
        }
    }

    pub fn id(&self) -> TransferId {
        self.asked.key().id
    }

    pub fn legs(&self) -> usize {
        match &self.asked {
            Asked::Begin(step) => step.payment.legs.as_slice().len(),
            _ => 1,
        }
    }

    /// The partitions of a later step are not known in advance, and no epoch finishes without all of them.
    pub fn involves(&self, placement: &Placement, test: impl Fn(PartitionId) -> bool) -> bool {
        match self.debit.zip(self.credit) {
            Some((debit, credit)) => test(debit) || test(self.home) || test(credit),
            None => placement.all().any(test),
        }
    }

    pub fn is_awaited(&self) -> bool {
        matches!(*self.progress, Progress::Awaited)
    }

    pub fn is_answered(&self) -> bool {
        matches!(*self.progress, Progress::Answered(_))
    }

    pub fn is_intact(&self) -> bool {
        self.check == check_value(&self.asked)
    }

    /// The command of a transfer or a first step, with its check value.
    pub fn command(
        &self,
        origin: CallRef,
        absent_below: ArchiveOffset,
        (is_mixed, is_chained): (bool, bool),
    ) -> Option<(Command, CheckValue)> {
        let command = match self.asked {
            Asked::Transfer(transfer) => {
                let plain = ledger::Request { transfer, origin, absent_below };
                if is_chained { Command::Chained(plain) } else { Command::Transfer(plain) }
            }
            Asked::Begin(ref step) => {
                let request = StepRequest { step: **step, origin, absent_below, basis: None };
                request.into_command(is_chained)
            }
            Asked::FollowUp(..) => return None,
        };
        let command = if is_mixed { command.into_ordered() } else { command };
        let check = self.check.absent_below(absent_below)
            + CheckValue::of_order(&command)
            + CheckValue::of_origin(&command);
        Some((command, check))
    }

    /// The answer if a plain transfer has used the ID.
    pub fn answer(&self, notice: DecisionNotice, origin: CallRef) -> Reply {
        let Decision { transfer, outcome, time } = notice.decision;
        match self.asked {
            Asked::Transfer(asked) if asked == transfer => {
                Reply::Decided { outcome, time, replayed: notice.origin != Some(origin) }
            }
            _ => Reply::Conflict,
        }
    }

    /// The answer if a payment has used the ID.
    pub fn answer_by_step(&self, used: &RecentStep, origin: CallRef) -> Reply {
        match &self.asked {
            Asked::Begin(asked) if **asked == used.decision.step => reply_with(used, origin),
            _ => Reply::Conflict,
        }
    }
}

fn check_value(asked: &Asked) -> CheckValue {
    match asked {
        Asked::Transfer(transfer) => CheckValue::of(&[*transfer]),
        Asked::Begin(step) => CheckValue::of_step(step),
        Asked::FollowUp(..) => CheckValue::of_encoded(asked),
    }
}
