//! Logs what an operator does in a member's name. The ledger stores the act, but not who asked for it.

use ledger::{OperatorName, PaymentStep, StepAction, Transfer};
use service::{Call, Operation, PaymentCall};
use telemetry::OPERATOR_TARGET;
use tracing::info;
use wire::text;

pub(crate) fn write(operator: OperatorName, call: &Call) {
    let plain = call.transfers().iter().map(|&transfer| transfer.into());
    for PaymentStep { payment, action } in plain.chain(call.first_steps().iter().copied()) {
        let Transfer { id, debit, credit, amount, .. } = payment.first_leg();
        let (id, amount) = (text::of_id(id), amount.get());
        let hold_seconds = if let StepAction::Hold(_, it) = action { Some(it.get()) } else { None };
        let linked = payment.legs.as_slice()[1..].iter();
        let linked = linked.map(|it| format!("{}:{}", it.credit, it.amount.get()));
        let linked = linked.reduce(|all, next| format!("{all},{next}"));
        info!(target: OPERATOR_TARGET, act = "transfer", %operator, id, %debit, %credit, amount, hold_seconds, linked, "an operator sent a transfer");
    }
    match call {
        Call::Payment(payment) => {
            if let PaymentCall::FollowUp(id, step) = **payment {
                info!(target: OPERATOR_TARGET, act = "step", %operator, id = text::of_id(id), ?step, "an operator sent a payee's step");
            }
        }
        Call::Member(member, change) if call.operation() == Operation::ChangeOwnAccount => {
            info!(target: OPERATOR_TARGET, act = "own_account", %operator, %member, ?change, "an operator sent a member's change to its account");
        }
        _ => {}
    }
}
