//! The JSON forms of cut-offs and changes, which the HTTP API and the command line share.

use std::time::{Duration, SystemTime};

use ledger::{AdminOpId, Change, CutoffNumber, CutoffReport, Refusal};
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

pub fn time(unix_ms: u64) -> String {
    let instant = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms.min(UNIX_MS_MAX));
    humantime::format_rfc3339_millis(instant).to_string()
}

pub(crate) fn change_and_outcome(id: AdminOpId, change: Change, refusal: Option<Refusal>) -> Value {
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
        Change::SetTwoPerson(true) => json!({ "action": "two_person_on" }),
        Change::SetTwoPerson(false) => json!({ "action": "two_person_off" }),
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
