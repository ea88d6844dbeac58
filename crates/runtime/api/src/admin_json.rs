//! The JSON forms of cut-offs, changes and audit entries, which the HTTP API and the command line
//! share.

use std::time::{Duration, SystemTime};

use ledger::{AdminOpId, AuditAction, AuditEntry, Change, CutoffNumber, CutoffReport, Refusal};
use serde_json::{Value, json};
use wire::text;

/// The last instant that RFC 3339 can write.
const UNIX_MS_MAX: u64 = 253_402_300_799_999;

pub fn cutoff(cutoff: &CutoffReport) -> Value {
    let positions = cutoff.positions.iter().map(|(member, position)| {
        let mut json = json!({
            "member": member.get(),
            "balance": position.balance.to_string(),
            "opening_balance": position.opening_balance.to_string(),
            "previous_balance": cutoff.previous_balances[member].to_string(),
        });
        if let Some(totals) = cutoff.totals.as_ref().and_then(|it| it.members.get(member)) {
            json["held"] = totals.held.to_string().into();
            json["net"] = totals.net().to_string().into();
            json["debits"] = totals.debits.sum.to_string().into();
            json["credits"] = totals.credits.sum.to_string().into();
            json["debit_count"] = totals.debits.count.into();
            json["credit_count"] = totals.credits.count.into();
            json["issued"] = totals.issued.to_string().into();
        }
        json
    });
    let mut json = json!({
        "cutoff": cutoff.number.to_string(),
        "asked_at": time(cutoff.asked_at_unix_ms),
        "total": cutoff.total.to_string(),
        "issuer": cutoff.issuer.map(|issuer| issuer.to_string()),
        "positions": positions.collect::<Vec<_>>(),
    });
    if let Some(totals) = &cutoff.totals {
        json["totals_partial"] = totals.is_partial.into();
    }
    json
}

/// Formats a page of cut-offs. `after` is the number that the page was requested from.
pub fn cutoffs(cutoffs: &[CutoffReport], after: CutoffNumber) -> Value {
    let next = cutoffs.last().map_or(after, |last| last.number);
    json!({ "cutoffs": cutoffs.iter().map(cutoff).collect::<Vec<_>>(), "next": next.to_string() })
}

pub fn changed(id: AdminOpId, change: Change, refusal: Option<Refusal>, replayed: bool) -> Value {
    let mut json = change_and_outcome(id, change, refusal);
    json["replayed"] = replayed.into();
    json
}

/// Formats a page of the audit log. `after` is the entry number that the page was requested from.
pub fn audit_page(entries: &[AuditEntry], after: u64) -> Value {
    let next = entries.last().map_or(after, |last| last.number);
    json!({ "entries": entries.iter().map(entry).collect::<Vec<_>>(), "next": next.to_string() })
}

pub fn time(unix_ms: u64) -> String {
    let instant = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms.min(UNIX_MS_MAX));
    humantime::format_rfc3339_millis(instant).to_string()
}

fn entry(&AuditEntry { number, attribution, action }: &AuditEntry) -> Value {
    let mut json = match action {
        AuditAction::Changed { id, change, refusal } => change_and_outcome(id, change, refusal),
        AuditAction::CutOff { id, cutoff } => {
            json!({ "action": "cutoff", "outcome": "done", "id": text::of_id(id), "cutoff": cutoff.to_string() })
        }
        AuditAction::Opened { count, lowest, highest } => json!({
            "action": "open", "outcome": "done",
            "count": count, "lowest": lowest.to_string(), "highest": highest.to_string(),
        }),
        AuditAction::Upgraded { rules } => {
            json!({ "action": "upgrade", "outcome": "done", "rules": rules })
        }
    };
    json["number"] = number.to_string().into();
    json["operator"] = attribution.operator.to_string().into();
    json["asked_at"] = time(attribution.at_unix_ms).into();
    json
}

fn change_and_outcome(id: AdminOpId, change: Change, refusal: Option<Refusal>) -> Value {
    let mut json = match change {
        Change::Block(_) => json!({ "action": "block" }),
        Change::Unblock(_) => json!({ "action": "unblock" }),
        Change::Close(_) => json!({ "action": "close" }),
        Change::SetLimit(_, limit) => {
            json!({ "action": "set_limit", "overdraft_limit": limit.get().to_string() })
        }
        Change::Fund(_, amount) => json!({ "action": "fund", "amount": amount.get().to_string() }),
        Change::Suspend(member) => json!({ "action": "suspend", "member": member.get() }),
        Change::Reinstate(member) => json!({ "action": "reinstate", "member": member.get() }),
        Change::Withdraw(_, amount) => {
            json!({ "action": "withdraw", "amount": amount.get().to_string() })
        }
        Change::SetQuota(member, quota) => {
            json!({ "action": "set_quota", "member": member.get(), "quota": quota })
        }
    };
    if let Some(account) = change.account() {
        json["account"] = account.to_string().into();
    }
    json["id"] = text::of_id(id).into();
    json["outcome"] = if refusal.is_some() { "refused" } else { "done" }.into();
    json["reason"] = json!(refusal);
    if let Some(refusal) = refusal {
        json["message"] = refusal.to_string().into();
    }
    json
}
