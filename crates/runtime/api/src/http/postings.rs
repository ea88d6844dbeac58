//! The JSON and CSV forms of decisions and postings, which the HTTP API and the command line share.

use ledger::{Decision, Movement, Rest, Transfer};
use serde::Serialize;
use service::{FeedPage, Reply, StatementPage};
use wire::text;

use crate::{TransferResult, admin_json};

#[derive(Clone, Debug, Serialize)]
pub struct DecisionJson {
    pub id: String,
    pub debit: String,
    pub credit: String,
    pub amount: String,
    pub outcome: &'static str,
    pub reason: Option<&'static str>,
    pub time: String,
}

impl From<Decision> for DecisionJson {
    fn from(
        Decision { transfer: Transfer { id, debit, credit, amount, .. }, outcome, time }: Decision,
    ) -> Self {
        let TransferResult { outcome, reason, .. } =
            TransferResult::new(None, Reply::Decided { outcome, time, replayed: true });
        let (debit, credit, amount) =
            (debit.to_string(), credit.to_string(), amount.get().to_string());
        let time = admin_json::time(time.0);
        Self { id: text::of_id(id), debit, credit, amount, outcome, reason, time }
    }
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
}

impl From<&Movement> for PostingJson {
    fn from(posting: &Movement) -> Self {
        Self {
            transfer: text::of_id(posting.transfer),
            account: posting.account.to_string(),
            amount: posting.change.to_string(),
            balance: posting.balance.0.to_string(),
            cutoff: posting.cutoff.to_string(),
            funding: posting.counterparty.is_none(),
            counterparty: posting.counterparty.map(|account| account.to_string()),
            time: admin_json::time(posting.time.0),
        }
    }
}

pub const CSV_HEADER: &str = "transfer,account,amount,balance,cutoff,funding,counterparty,time\n";

/// Formats a posting as a CSV row. No field can contain a comma or a quote, so nothing needs
/// escaping.
pub fn csv_row(posting: &Movement) -> String {
    let PostingJson { transfer, account, amount, balance, cutoff, funding, counterparty, time } =
        posting.into();
    let counterparty = counterparty.unwrap_or_default();
    format!("{transfer},{account},{amount},{balance},{cutoff},{funding},{counterparty},{time}\n")
}

#[derive(Clone, Debug, Serialize)]
pub struct FeedJson {
    postings: Vec<PostingJson>,
    next: String,
    more: bool,
    complete_through: String,
}

impl From<&FeedPage> for FeedJson {
    fn from(page: &FeedPage) -> Self {
        Self {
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
        }
    }
}
