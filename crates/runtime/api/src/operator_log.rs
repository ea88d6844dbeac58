//! Logs what an operator sends in a member's name, also if nothing comes of it, and words the note of a
//! change of machines.

use config::Stamp;
use ledger::{Note, OperatorName, PaymentStep, StepAction, Transfer};
use service::{Call, MachineChange, PaymentCall, Permission};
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
        Call::Member(member, change) if call.operation().spec().permission == Permission::Pay => {
            info!(target: OPERATOR_TARGET, act = "own_account", %operator, %member, ?change, "an operator sent a member's change to its account");
        }
        _ => {}
    }
}

/// The request is noted, because its answer may be lost. Its retries make one entry in a minute.
pub(crate) fn note_of(change: &MachineChange, stamp: Stamp) -> Note {
    let what = match change {
        MachineChange::Add { name, site, api, peer } => {
            format!("ask to add {name} to site {site}, at {api} and {peer}")
        }
        MachineChange::Replace { name, api, peer, stopped, .. } => {
            let vouched: String = stopped.iter().map(|it| format!(", with {it} stopped")).collect();
            format!("ask to replace {name} by a machine at {api} and {peer}{vouched}")
        }
        MachineChange::Remove { name, .. } => format!("ask to remove {name}"),
    };
    let key = format!("{} {} {change:?}", stamp.by, stamp.at_ms / 60_000);
    config::note("change_machines", key, stamp, what.escape_default().take(1_000).collect())
}
