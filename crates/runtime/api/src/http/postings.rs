//! The JSON and CSV forms of decisions and postings, which the HTTP API and the command line share.

use std::fmt::Write;

use ledger::{
    HoldEvent, Line, Notice, PaymentStep, PostingCause, Rest, StepAction, StepOutcome, Transfer,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use service::{FeedPage, PaymentHistory, StatementPage, StepKind, StepResult};
use wire::text;

use super::response::outcome_and_reason;
use crate::admin_json::time;
use crate::json::{
    AccountNumber, Amount, Balance, Count, Outcome, SettlementTime, Sum, Time, Uuid,
};

#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(rename = "Decision")]
pub struct DecisionJson {
    id: Uuid,
    debit: AccountNumber,
    credit: AccountNumber,
    amount: Amount,
    /// That of a hold's post if it has one, and otherwise step 0's, like `amount`, `reason` and
    /// `time`. So `held` means that no money has moved, and `state` says whether the hold has
    /// ended.
    #[schemars(extend("enum" = ["settled", "declined", "held"]))]
    outcome: &'static str,
    /// Why it was declined.
    reason: Option<&'static str>,
    time: SettlementTime,
    reference: Option<String>,
    deadline: Option<Time>,
    hold_seconds: Option<u32>,
    expires: Option<Time>,
    linked: Vec<LegJson>,
    /// How the hold ended, or else `outcome`.
    state: Outcome,
    /// In order, from step 0. Only the payee sees a declined return.
    steps: Vec<Step>,
    /// The sum of the settled returns.
    returned: Sum,
}

#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(rename = "Leg")]
struct LegJson {
    amount: Amount,
    credit: AccountNumber,
    debit: AccountNumber,
}

impl From<&PaymentHistory> for DecisionJson {
    fn from(history: &PaymentHistory) -> Self {
        let (PaymentStep { payment, action }, first) = (history.terms, history.steps[0].1);
        let (Transfer { id, debit, credit, .. }, result) = (payment.first_leg(), history.outcome());
        let (outcome, reason) = outcome_and_reason(result.outcome);
        let linked = payment.legs.as_slice()[1..].iter().map(|leg| LegJson {
            amount: leg.amount.into(),
            credit: leg.credit.into(),
            debit: debit.into(),
        });
        Self {
            id: id.into(),
            debit: debit.into(),
            credit: credit.into(),
            amount: result.amount.into(),
            outcome,
            reason,
            time: result.time.into(),
            reference: payment.reference.get().map(Into::into),
            deadline: history.terms.deadline().map(Into::into),
            hold_seconds: if let StepAction::Hold(_, it) = action { Some(it.get()) } else { None },
            expires: first.expires.map(Into::into),
            linked: linked.collect(),
            state: history.state().outcome.into(),
            steps: history.steps.iter().map(step).collect(),
            returned: Sum::of(history.returned()),
        }
    }
}

#[derive(Clone, Debug, JsonSchema, Serialize)]
struct Step {
    /// On the first leg.
    amount: Amount,
    code: Option<String>,
    #[schemars(extend("enum" = ["pay", "hold", "post", "void", "expire", "return"]))]
    kind: &'static str,
    outcome: Outcome,
    reason: Option<&'static str>,
    return_id: Option<String>,
    step: u8,
    time: SettlementTime,
}

fn step((kind, result): &(StepKind, StepResult)) -> Step {
    let (name, return_id, code) = match kind {
        StepKind::Pay => ("pay", None, None),
        StepKind::Hold => ("hold", None, None),
        StepKind::Post => ("post", None, None),
        StepKind::Void(code) => ("void", None, code.get()),
        StepKind::Expire => ("expire", None, None),
        StepKind::Other => ("other", None, None),
        StepKind::Return(id, code) => ("return", Some(text::of_return_id(*id)), code.get()),
    };
    Step {
        step: result.number,
        kind: name,
        amount: result.amount.into(),
        outcome: result.outcome.into(),
        reason: outcome_and_reason(result.outcome).1,
        time: result.time.into(),
        return_id,
        code: code.map(Into::into),
    }
}

#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(rename = "Posting")]
struct PostingJson {
    #[schemars(with = "Uuid")]
    transfer: String,
    #[schemars(with = "AccountNumber")]
    account: String,
    /// Negative for a debit.
    #[schemars(pattern("^-?[0-9]+$"))]
    amount: String,
    #[schemars(with = "Balance")]
    balance: String,
    /// The first cut-off that includes this posting, which may not have been taken yet. Near a
    /// cut-off, postings from before and after it can be interleaved.
    #[schemars(with = "Count")]
    cutoff: String,
    /// True if the money came from the issuer, or went to it. `transfer` is then the ID of the
    /// operator's change.
    funding: bool,
    /// The transfer's other account, or null for a funding.
    counterparty: Option<String>,
    #[schemars(with = "SettlementTime")]
    time: String,
    /// 0 for a transfer, 1 for a post, and from 2 for a return. A posting's key is (`transfer`,
    /// `step`, `leg`, `account`).
    step: u8,
    /// 0 for the payee's leg, and from 1 for the linked ones.
    leg: u8,
    reference: Option<String>,
    return_id: Option<String>,
    code: Option<String>,
    /// Present and true in a feed, if an operator did this in a member's name.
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

/// Tells the payer and the payee that a hold has opened, or has ended without a posting.
#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(rename = "Notice")]
struct NoticeJson {
    /// The reader's own, which is `debit` or `credit`.
    account: AccountNumber,
    /// The first leg's. For a declined post, the post's.
    amount: Amount,
    /// Present and true in a feed, if an operator did this in a member's name.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    by_operator: bool,
    code: Option<String>,
    credit: AccountNumber,
    /// The first cut-off after it.
    cutoff: Count,
    debit: AccountNumber,
    expires: Option<Time>,
    /// `declined` means that the post was declined, which has released all the funds.
    #[schemars(extend("enum" = ["held", "voided", "expired", "declined"]))]
    outcome: &'static str,
    reason: Option<&'static str>,
    reference: Option<String>,
    time: SettlementTime,
    /// The sum of all the legs.
    total: Amount,
    transfer: Uuid,
}

fn notice(Notice { account, hold, cutoff, by_operator }: &Notice) -> NoticeJson {
    let (outcome, expires, code) = match &hold.event {
        HoldEvent::Held { expires } => (Some(StepOutcome::Held), Some((*expires).into()), None),
        HoldEvent::Voided(code) => (Some(StepOutcome::Voided), None, code.get()),
        HoldEvent::Expired => (Some(StepOutcome::Expired), None, None),
        HoldEvent::PostDeclined(reason) => (Some(StepOutcome::Declined(*reason)), None, None),
        HoldEvent::Other => (None, None, None),
    };
    let (outcome, reason) = outcome.map_or(("other", None), outcome_and_reason);
    NoticeJson {
        transfer: hold.transfer.into(),
        account: (*account).into(),
        outcome,
        reason,
        debit: hold.debit.into(),
        credit: hold.first.credit.into(),
        amount: hold.first.amount.into(),
        total: hold.total.into(),
        reference: hold.reference.get().map(Into::into),
        expires,
        code: code.map(Into::into),
        cutoff: Count::of(cutoff),
        time: hold.time.into(),
        by_operator: *by_operator,
    }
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
pub fn csv_text(text: Option<String>) -> String {
    let Some(text) = text else { return String::new() };
    let needs_guard = text.starts_with('\'') || text.trim_start().starts_with(['=', '+', '-', '@']);
    format!("\"{}{}\"", if needs_guard { "'" } else { "" }, text.replace('"', "\"\""))
}

#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(rename = "FeedPage")]
pub struct FeedJson {
    /// Read these before this page's postings. They share its cursor and its limit.
    notices: Vec<NoticeJson>,
    postings: Vec<PostingJson>,
    /// The cursor for the next page. Store it in the same database transaction as the effects of
    /// this page's postings.
    next: String,
    /// True if more postings may be available immediately.
    more: bool,
    /// This page and the earlier pages contain every posting up to and including this cut-off. The
    /// value is 0 while `more` is true, and another node may briefly report a lower one, so keep
    /// the highest that you have seen.
    complete_through: Count,
}

impl From<&FeedPage> for FeedJson {
    fn from(page: &FeedPage) -> Self {
        Self {
            notices: page.notices.iter().map(notice).collect(),
            postings: page.postings.iter().map(PostingJson::from).collect(),
            next: page.next.0.clone(),
            more: page.more,
            complete_through: Count::of(page.complete_through),
        }
    }
}

#[derive(Clone, Debug, JsonSchema, Serialize)]
#[schemars(rename = "StatementPage")]
pub struct StatementJson {
    postings: Vec<PostingJson>,
    /// Null on the last page.
    next: Option<String>,
    /// On the last page: the balance before the statement's oldest posting.
    opening_balance: Option<String>,
    /// True if the statement's end, by cut-off or by time, had passed when its first page was read.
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
