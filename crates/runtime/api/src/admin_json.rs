//! The JSON forms of cut-offs and changes, which the HTTP API and the command line share.

use std::time::{Duration, SystemTime};

use ledger::{AdminOpId, Change, CutoffNumber, CutoffReport, Refusal, Timestamp};
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::Value;

use crate::json::{
    AccountNumber, Amount, CapAmount, Count, Member, OrderId, OverdraftLimit, Sum, Time, sorted,
};

/// The last instant that RFC 3339 can write.
const UNIX_MS_MAX: u64 = 253_402_300_799_999;

#[derive(JsonSchema, Serialize)]
pub(crate) struct Cutoff {
    cutoff: Count,
    /// When the cut-off was requested, by the clock of the node that received the request.
    asked_at: Time,
    /// The sum of every balance, including the issuer's. It is 0 when the books balance.
    total: Sum,
    /// The other side of all opening balances and fundings. Null for a member.
    issuer: Option<Sum>,
    positions: Vec<CutoffPosition>,
    /// Present unless the cut-off is from before rules 3, and has no totals. True if the period began
    /// under earlier rules, whose postings are not counted.
    #[serde(skip_serializing_if = "Option::is_none")]
    totals_partial: Option<bool>,
}

/// Sums over the member's accounts. `opening_balance` plus the member's postings up to this cut-off
/// equals `balance`. `previous_balance` is its `balance` in the cut-off before, or 0 if it had no
/// position there.
#[derive(JsonSchema, Serialize)]
struct CutoffPosition {
    member: Member,
    balance: Sum,
    opening_balance: Sum,
    previous_balance: Sum,
    #[serde(flatten)]
    totals: Option<Totals>,
}

#[derive(JsonSchema, Serialize)]
struct Totals {
    /// The sum of its open holds. That money is still part of `balance`.
    held: Sum,
    /// `credits` - `debits`, since the cut-off before. The members' nets add up to 0.
    net: Sum,
    debits: Sum,
    credits: Sum,
    /// Each leg counts by itself.
    debit_count: u64,
    credit_count: u64,
    /// Its fundings less its withdrawals, which are not part of `net`.
    issued: Sum,
}

impl From<&CutoffReport> for Cutoff {
    fn from(cutoff: &CutoffReport) -> Self {
        let totals = |member| {
            let totals = cutoff.totals.as_ref()?.members.get(member)?;
            Some(Totals {
                held: Sum::of(totals.held),
                net: Sum::of(totals.net()),
                debits: Sum::of(totals.debits.sum),
                credits: Sum::of(totals.credits.sum),
                debit_count: totals.debits.count,
                credit_count: totals.credits.count,
                issued: Sum::of(totals.issued),
            })
        };
        let positions = cutoff.positions.iter().map(|(member, position)| CutoffPosition {
            member: (*member).into(),
            balance: Sum::of(position.balance),
            opening_balance: Sum::of(position.opening_balance),
            previous_balance: Sum::of(cutoff.previous_balances[member]),
            totals: totals(member),
        });
        Self {
            cutoff: Count::of(cutoff.number),
            asked_at: Timestamp(cutoff.asked_at_unix_ms).into(),
            total: Sum::of(cutoff.total),
            issuer: cutoff.issuer.map(Sum::of),
            positions: positions.collect(),
            totals_partial: cutoff.totals.as_ref().map(|it| it.is_partial),
        }
    }
}

pub fn cutoff(cutoff: &CutoffReport) -> Value {
    sorted(Cutoff::from(cutoff))
}

#[derive(JsonSchema, Serialize)]
pub(crate) struct CutoffList {
    cutoffs: Vec<Cutoff>,
    next: Count,
}

/// Formats a page of cut-offs. `after` is the number that the page was requested from.
pub fn cutoffs(cutoffs: &[CutoffReport], after: CutoffNumber) -> Value {
    let next = Count::of(cutoffs.last().map_or(after, |last| last.number));
    sorted(CutoffList { cutoffs: cutoffs.iter().map(Cutoff::from).collect(), next })
}

#[derive(JsonSchema, Serialize)]
pub(crate) struct ChangeResult {
    #[serde(flatten)]
    change: ChangeAndOutcome,
    replayed: bool,
    /// Present for a restriction that was made, if the ledger has a standby. If it is false, the restriction is in
    /// force, but a promotion could lose it. Send the same request again to find out.
    #[serde(skip_serializing_if = "Option::is_none")]
    saved_at_standby: Option<bool>,
}

pub fn changed(
    id: AdminOpId,
    change: Change,
    refusal: Option<Refusal>,
    replayed: bool,
    saved_at_standby: Option<bool>,
) -> Value {
    sorted(ChangeResult {
        change: ChangeAndOutcome::new(id, change, refusal),
        replayed,
        saved_at_standby,
    })
}

pub fn time(unix_ms: u64) -> String {
    let instant = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms.min(UNIX_MS_MAX));
    humantime::format_rfc3339_millis(instant).to_string()
}

#[derive(JsonSchema, Serialize)]
#[schemars(extend("enum" = [
    "block", "unblock", "close", "set_limit", "fund", "suspend", "reinstate", "withdraw",
    "set_quota", "two_person_on", "two_person_off", "stop_debits", "resume_debits",
    "set_cap", "clear_cap",
]))]
pub(crate) struct ChangeAction(pub &'static str);

#[derive(JsonSchema, Serialize)]
pub(crate) struct ChangeAndOutcome {
    pub id: OrderId,
    pub action: ChangeAction,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub account: Option<AccountNumber>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub member: Option<Member>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub overdraft_limit: Option<OverdraftLimit>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub amount: Option<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub quota: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cap: Option<CapAmount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub warn_below: Option<CapAmount>,
    #[schemars(extend("enum" = ["done", "refused"]))]
    pub outcome: &'static str,
    pub reason: Option<Refusal>,
    /// For people, if it was refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
}

impl ChangeAndOutcome {
    pub fn new(id: AdminOpId, change: Change, refusal: Option<Refusal>) -> Self {
        let plain = |action| Self {
            id: id.into(),
            action: ChangeAction(action),
            account: change.account().map(Into::into),
            member: None,
            overdraft_limit: None,
            amount: None,
            quota: None,
            cap: None,
            warn_below: None,
            outcome: if refusal.is_some() { "refused" } else { "done" },
            reason: refusal,
            message: refusal.map(|it| it.to_string()),
        };
        let of_member = |action, it| Self { member: Some(Member::from(it)), ..plain(action) };
        match change {
            Change::Block(_) => plain("block"),
            Change::Unblock(_) => plain("unblock"),
            Change::Close(_) => plain("close"),
            Change::SetLimit(_, it) => {
                Self { overdraft_limit: Some(it.into()), ..plain("set_limit") }
            }
            Change::Fund(_, it) => Self { amount: Some(it.into()), ..plain("fund") },
            Change::Withdraw(_, it) => Self { amount: Some(it.into()), ..plain("withdraw") },
            Change::Suspend(member) => of_member("suspend", member),
            Change::Reinstate(member) => of_member("reinstate", member),
            Change::StopDebits(member) => of_member("stop_debits", member),
            Change::ResumeDebits(member) => of_member("resume_debits", member),
            Change::SetCap(member, it) => Self {
                cap: Some(it.limit.into()),
                warn_below: Some(it.warn_below.into()),
                ..of_member("set_cap", member)
            },
            Change::ClearCap(member) => of_member("clear_cap", member),
            Change::SetQuota(member, it) => {
                Self { quota: Some(it), ..of_member("set_quota", member) }
            }
            Change::SetTwoPerson(true) => plain("two_person_on"),
            Change::SetTwoPerson(false) => plain("two_person_off"),
        }
    }
}
