//! The JSON and CSV forms of decisions and postings, which the HTTP API and the command line share.

use std::fmt::Write;

use ledger::{
    HoldEvent, Line, Notice, PaymentStep, PostingCause, Rest, StepAction, StepOutcome, Transfer,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use service::{FeedPage, PaymentHistory, StatementPage, StepKind, StepResult};
use wire::text;

use super::response::outcome_and_reason;
use crate::admin_json::time;

#[derive(Clone, Debug, Serialize)]
pub struct DecisionJson {
    pub id: String,
    pub debit: String,
    pub credit: String,
    /// These four are those of [`PaymentHistory::outcome`].
    pub amount: String,
    pub outcome: &'static str,
    pub reason: Option<&'static str>,
    pub time: String,
    pub reference: Option<String>,
    deadline: Option<String>,
    hold_seconds: Option<u32>,
    expires: Option<String>,
    linked: Vec<Value>,
    pub state: &'static str,
    steps: Vec<Value>,
    returned: String,
}

impl From<&PaymentHistory> for DecisionJson {
    fn from(history: &PaymentHistory) -> Self {
        let (PaymentStep { payment, action }, first) = (history.terms, history.steps[0].1);
        let (Transfer { id, debit, credit, .. }, result) = (payment.first_leg(), history.outcome());
        let (outcome, reason) = outcome_and_reason(result.outcome);
        let linked = payment.legs.as_slice()[1..].iter().map(|leg| {
            let (credit, amount) = (leg.credit.to_string(), leg.amount.get().to_string());
            json!({ "debit": debit.to_string(), "credit": credit, "amount": amount })
        });
        Self {
            id: text::of_id(id),
            debit: debit.to_string(),
            credit: credit.to_string(),
            amount: result.amount.get().to_string(),
            outcome,
            reason,
            time: time(result.time.0),
            reference: payment.reference.get().map(Into::into),
            deadline: history.terms.deadline().map(|it| time(it.0)),
            hold_seconds: if let StepAction::Hold(_, it) = action { Some(it.get()) } else { None },
            expires: first.expires.map(|it| time(it.0)),
            linked: linked.collect(),
            state: outcome_and_reason(history.state().outcome).0,
            steps: history.steps.iter().map(step).collect(),
            returned: history.returned().to_string(),
        }
    }
}

fn step((kind, result): &(StepKind, StepResult)) -> Value {
    let (name, return_id, code) = match kind {
        StepKind::Pay => ("pay", None, None),
        StepKind::Hold => ("hold", None, None),
        StepKind::Post => ("post", None, None),
        StepKind::Void(code) => ("void", None, code.get()),
        StepKind::Expire => ("expire", None, None),
        StepKind::Return(id, code) => ("return", Some(text::of_return_id(*id)), code.get()),
    };
    let (outcome, reason) = outcome_and_reason(result.outcome);
    json!({
        "step": result.number,
        "kind": name,
        "amount": result.amount.get().to_string(),
        "outcome": outcome,
        "reason": reason,
        "time": time(result.time.0),
        "return_id": return_id,
        "code": code,
    })
}

#[derive(Clone, Debug, Serialize)]
struct PostingJson {
    transfer: String,
    account: String,
    amount: String,
    balance: String,
    cutoff: String,
    funding: bool,
    counterparty: Option<String>,
    time: String,
    step: u8,
    leg: u8,
    reference: Option<String>,
    return_id: Option<String>,
    code: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    by_operator: bool,
}

impl From<&Line> for PostingJson {
    fn from(posting: &Line) -> Self {
        let detail = posting.detail.as_deref();
        let cause = detail.map_or(PostingCause::Pay { leg: 0 }, |it| it.cause);
        let label = if let PostingCause::Return(label) = cause { Some(label) } else { None };
        Self {
            transfer: text::of_id(posting.transfer),
            account: posting.account.to_string(),
            amount: posting.change.to_string(),
            balance: posting.balance.0.to_string(),
            cutoff: posting.cutoff.to_string(),
            funding: posting.counterparty.is_none(),
            counterparty: posting.counterparty.map(|account| account.to_string()),
            time: time(posting.time.0),
            by_operator: posting.by_operator,
            step: cause.step_number(),
            leg: cause.leg(),
            reference: detail.and_then(|it| it.reference.get()).map(Into::into),
            return_id: label.map(|it| text::of_return_id(it.return_id)),
            code: label.and_then(|it| it.code.get().map(Into::into)),
        }
    }
}

fn notice(Notice { account, hold, cutoff, by_operator }: &Notice) -> Value {
    let (outcome, expires, code) = match &hold.event {
        HoldEvent::Held { expires } => (StepOutcome::Held, Some(time(expires.0)), None),
        HoldEvent::Voided(code) => (StepOutcome::Voided, None, code.get()),
        HoldEvent::Expired => (StepOutcome::Expired, None, None),
        HoldEvent::PostDeclined(reason) => (StepOutcome::Declined(*reason), None, None),
    };
    let (outcome, reason) = outcome_and_reason(outcome);
    let mut json = json!({
        "transfer": text::of_id(hold.transfer),
        "account": account.to_string(),
        "outcome": outcome,
        "reason": reason,
        "debit": hold.debit.to_string(),
        "credit": hold.first.credit.to_string(),
        "amount": hold.first.amount.get().to_string(),
        "total": hold.total.get().to_string(),
        "reference": hold.reference.get(),
        "expires": expires,
        "code": code,
        "cutoff": cutoff.to_string(),
        "time": time(hold.time.0),
    });
    if *by_operator {
        json["by_operator"] = true.into();
    }
    json
}

/// Asks for the columns of payments in CSV. They are off, because a reader that goes by position would
/// break. Ask for them to read references, or to tell a return from its original. See
/// journal/decisions/226-what-other-members-can-do-to-you.md.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Columns {
    All,
}

/// Formats postings as CSV, with a header. The columns do not depend on the postings, which other
/// members can cause.
pub fn postings_csv(postings: &[Line], columns: Option<Columns>) -> String {
    let is_wide = columns.is_some();
    let mut csv = "transfer,account,amount,balance,cutoff,funding,counterparty,time".to_owned();
    csv += if is_wide { ",step,leg,reference,return_id,code\n" } else { "\n" };
    for it in postings.iter().map(PostingJson::from) {
        let PostingJson { transfer, account, amount, balance, cutoff, funding, time, .. } = it;
        let counterparty = it.counterparty.unwrap_or_default();
        _ = write!(
            csv,
            "{transfer},{account},{amount},{balance},{cutoff},{funding},{counterparty},{time}"
        );
        if is_wide {
            let (reference, code) = (csv_text(it.reference), csv_text(it.code));
            let return_id = it.return_id.unwrap_or_default();
            _ = write!(csv, ",{},{},{reference},{return_id},{code}", it.step, it.leg);
        }
        csv.push('\n');
    }
    csv
}

/// Quotes a member's text. A spreadsheet would run a cell that begins like a formula even so, and such
/// a cell gets an apostrophe in front. So does one that begins with an apostrophe, so that a program
/// gets the exact text by removing one.
fn csv_text(text: Option<String>) -> String {
    let Some(text) = text else { return String::new() };
    let needs_guard = text.starts_with('\'') || text.trim_start().starts_with(['=', '+', '-', '@']);
    format!("\"{}{}\"", if needs_guard { "'" } else { "" }, text.replace('"', "\"\""))
}

#[derive(Clone, Debug, Serialize)]
pub struct FeedJson {
    notices: Vec<Value>,
    postings: Vec<PostingJson>,
    next: String,
    more: bool,
    complete_through: String,
}

impl From<&FeedPage> for FeedJson {
    fn from(page: &FeedPage) -> Self {
        Self {
            notices: page.notices.iter().map(notice).collect(),
            postings: page.postings.iter().map(PostingJson::from).collect(),
            next: page.next.0.clone(),
            more: page.more,
            complete_through: page.complete_through.to_string(),
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct StatementJson {
    postings: Vec<PostingJson>,
    next: Option<String>,
    opening_balance: Option<String>,
    r#final: bool,
}

impl From<&StatementPage> for StatementJson {
    fn from(page: &StatementPage) -> Self {
        let (next, opening_balance) = match &page.rest {
            Rest::From(cursor) => (Some(cursor.0.clone()), None),
            Rest::OpeningBalance(balance) => (None, Some(balance.0.to_string())),
        };
        Self {
            postings: page.postings.iter().map(PostingJson::from).collect(),
            next,
            opening_balance,
            r#final: page.is_final,
        }
    }
}
