//! Logs what an operator does in a member's name. The ledger stores the act, but not who asked for it.

use ledger::{OperatorName, Transfer};
use service::{Call, PaymentCall};
use telemetry::OPERATOR_TARGET;
use tracing::info;
use wire::text;

pub(crate) fn write(operator: OperatorName, call: &Call) {
    for &Transfer { id, debit, credit, amount, .. } in call.transfers() {
        let (id, amount) = (text::of_id(id), amount.get());
        info!(target: OPERATOR_TARGET, act = "transfer", %operator, id, %debit, %credit, amount, "an operator sent a transfer");
    }
    let Call::Payment(call) = call else { return };
    let (id, step) = match **call {
        PaymentCall::Begin(step) => (step.payment.id, format!("{step:?}")),
        PaymentCall::FollowUp(id, step) => (id, format!("{step:?}")),
        PaymentCall::Steps(_) | PaymentCall::Position(_) => return,
    };
    info!(target: OPERATOR_TARGET, act = "payment", %operator, id = text::of_id(id), step, "an operator sent a step of a payment");
}
