//! The audit log's entries as JSON and in words, which the HTTP API and the command line share.

use ledger::{
    Approval, AuditAction, AuditEntry, OpenedRange, OpenedSums, OwnAct, Payment, PaymentKind,
    StepOutcome,
};
use serde_json::{Value, json};
use wire::text;

use crate::admin_json::{change_and_outcome, time};
use crate::outcome_and_reason;

/// Formats a page of the audit log. `after` is the entry number that the page was requested from.
pub fn page(entries: &[AuditEntry], after: u64) -> Value {
    let next = entries.last().map_or(after, |last| last.number);
    json!({ "entries": entries.iter().map(entry).collect::<Vec<_>>(), "next": next.to_string() })
}

fn entry(AuditEntry { number, attribution, action, recorded, approval }: &AuditEntry) -> Value {
    let mut json = fields(action);
    if json.get("outcome").is_none() {
        json["outcome"] = "done".into();
    }
    json["number"] = number.to_string().into();
    json["operator"] = attribution.operator.to_string().into();
    json["asked_at"] = time(attribution.at_unix_ms).into();
    json["what"] = describe(action).into();
    if let Some(recorded) = recorded {
        json["recorded_at"] = time(recorded.0).into();
    }
    if let Some(Approval { proposal, proposed_by, approved_by, .. }) = approval {
        json["proposal"] = proposal.to_string().into();
        (json["proposed_by"], json["approved_by"]) = (json!(proposed_by), json!(approved_by));
    }
    json
}

fn fields(action: &AuditAction) -> Value {
    match action {
        &AuditAction::Changed { id, change, refusal } => change_and_outcome(id, change, refusal),
        AuditAction::CutOff { id, cutoff } => {
            json!({ "action": "cutoff", "id": text::of_id(*id), "cutoff": cutoff.to_string() })
        }
        AuditAction::Opened(range) => opened(range),
        AuditAction::OpenedFor(range, members) => {
            let mut json = with_sums(opened(range), members.values().copied().sum());
            let members =
                members.iter().map(|(of, &sums)| with_sums(json!({ "member": of.get() }), sums));
            json["members"] = members.collect();
            json
        }
        AuditAction::Upgraded { rules } => json!({ "action": "upgrade", "rules": rules }),
        AuditAction::Paid(kind, payment, outcome) => paid(*kind, payment, *outcome),
        AuditAction::ChangedOwn(act, member, account) => json!({
            "action": format!("{}_for_member", verb(*act)), "member": member.get(), "account": account.to_string(),
        }),
        AuditAction::Noted { kind, .. } => json!({ "action": kind }),
        AuditAction::Proposed { acts, expires } => {
            json!({ "action": "propose", "acts": acts, "expires": time(expires.0) })
        }
        AuditAction::Approved(it) => json!({ "action": "approve", "proposal": it.to_string() }),
        AuditAction::Cancelled(it) => json!({ "action": "cancel", "proposal": it.to_string() }),
    }
}

fn opened(OpenedRange { count, lowest, highest }: &OpenedRange) -> Value {
    json!({ "action": "open", "count": count, "lowest": lowest.to_string(), "highest": highest.to_string() })
}

fn with_sums(mut json: Value, OpenedSums { count, balance, limit }: OpenedSums) -> Value {
    json["count"] = count.into();
    json["opening_balance"] = balance.to_string().into();
    json["overdraft_limit"] = limit.to_string().into();
    json
}

fn paid(kind: PaymentKind, payment: &Payment, outcome: StepOutcome) -> Value {
    let (Payment { id, debit, legs, reference }, (outcome, reason)) =
        (payment, outcome_and_reason(outcome));
    let legs = legs.as_slice().iter().map(
        |leg| json!({ "credit": leg.credit.to_string(), "amount": leg.amount.get().to_string() }),
    );
    json!({
        "action": kind, "outcome": outcome, "reason": reason, "id": text::of_id(*id),
        "debit": debit.to_string(), "amount": payment.legs.total().get().to_string(),
        "legs": Vec::from_iter(legs), "reference": reference.get(),
    })
}

fn verb(act: OwnAct) -> &'static str {
    match act {
        OwnAct::Open => "open",
        OwnAct::Block => "block",
        OwnAct::Unblock => "unblock",
    }
}

/// One line that says what was done.
pub fn describe(action: &AuditAction) -> String {
    let accounts = |OpenedRange { count, lowest, highest }: &OpenedRange| match count {
        1 => format!("open account {lowest}"),
        _ => format!("open {count} accounts between {lowest} and {highest}"),
    };
    match action {
        AuditAction::Changed { change, refusal: None, .. } => change.to_string(),
        AuditAction::Changed { change, refusal: Some(why), .. } => {
            format!("{change} (refused: {why})")
        }
        AuditAction::CutOff { cutoff, .. } => format!("take cut-off {cutoff}"),
        AuditAction::Upgraded { rules } => format!("switch to rules {rules}"),
        AuditAction::Opened(range) => accounts(range),
        AuditAction::OpenedFor(range, members) => {
            let OpenedSums { balance, limit, .. } = members.values().copied().sum();
            let owners = match Vec::from_iter(members.keys())[..] {
                [member] => format!("member {member}"),
                _ => format!("{} members", members.len()),
            };
            format!("{} for {owners}: balance {balance}, limit {limit}", accounts(range))
        }
        AuditAction::Paid(kind, payment, outcome) => {
            let (kind, (outcome, reason)) =
                (format!("{kind:?}").to_lowercase(), outcome_and_reason(*outcome));
            let reason = reason.map(|it| format!(": {it}")).unwrap_or_default();
            let (terms, id) = (service::describe_payment(payment), text::of_id(payment.id));
            format!("{kind} {terms}, ID {id} ({outcome}{reason})")
        }
        AuditAction::ChangedOwn(act, member, account) => {
            format!("{} account {account} in the name of member {member}", verb(*act))
        }
        AuditAction::Noted { what, .. } => what.to_string(),
        AuditAction::Proposed { acts, .. } => match acts.first().filter(|_| acts.len() == 1) {
            Some(act) => format!("propose: {act}"),
            None => format!("propose {} acts", acts.len()),
        },
        AuditAction::Approved(number) => format!("approve proposal {number}"),
        AuditAction::Cancelled(number) => format!("cancel proposal {number}"),
    }
}
