//! Logs what an operator does in a member's name. The ledger stores the act, but not who asked for it.

use ledger::{OperatorName, Transfer};
use service::{Call, Operation, PaymentCall};
use telemetry::OPERATOR_TARGET;
use tracing::info;
use wire::text;

pub(crate) fn write(operator: OperatorName, call: &Call) {
    let plain = call.transfers().iter().map(|&transfer| (transfer, None));
    let payments = call.first_steps().iter().map(|it| (it.payment.first_leg(), Some(it)));
    for (Transfer { id, debit, credit, amount, .. }, terms) in plain.chain(payments) {
        let (id, amount, terms) = (text::of_id(id), amount.get(), terms.map(tracing::field::debug));
        info!(target: OPERATOR_TARGET, act = "transfer", %operator, id, %debit, %credit, amount, terms, "an operator sent a transfer");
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
