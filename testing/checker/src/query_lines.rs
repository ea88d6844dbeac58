//! Lookups and pages as JSON lines.
//! ```text
//! {"event":"lookup","caller":7,"id":"…","sent":10,"at":25,"found":{"decision":{"debit":"12","credit":"34","amount":"500","declined":null}}}
//! {"event":"lookup","caller":9,"id":"…","sent":10,"at":25,"found":"forbidden"}
//! {"event":"page","member":7,"number":0,"at":30,"complete_through":"0","last":false,"postings":[…]}
//! ```

use model::{
    Balance, CutoffNumber, Decision, DeclineReason, Invalid, MemberId, Movement, Notice, Outcome,
    PostingDetail, Timestamp, Transfer, TransferId,
};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use service::Caller;
use uuid::Uuid;

use crate::step_lines::{BadLine, DetailLine, NoticeLine};
use crate::{Found, Lookup, Page, StepPage, Time};

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct LookupLine {
    caller: Option<MemberId>,
    id: Uuid,
    sent: Time,
    at: Time,
    found: FoundLine,
}

#[serde_as]
#[derive(Deserialize, Serialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum FoundLine {
    Decision {
        #[serde_as(as = "DisplayFromStr")]
        debit: u64,
        #[serde_as(as = "DisplayFromStr")]
        credit: u64,
        #[serde_as(as = "DisplayFromStr")]
        amount: u64,
        declined: Option<DeclineReason>,
        #[serde(default)]
        time_unix_ms: Timestamp,
    },
    Nothing,
    Forbidden,
}

#[serde_as]
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PageLine {
    member: MemberId,
    number: u32,
    at: Time,
    #[serde_as(as = "DisplayFromStr")]
    complete_through: u64,
    last: bool,
    postings: Vec<PostingLine>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    notices: Vec<NoticeLine>,
}

/// A posting, with the fields of the HTTP interface, except that its time is a number.
#[serde_as]
#[derive(Deserialize, Serialize)]
struct PostingLine {
    transfer: Uuid,
    #[serde_as(as = "DisplayFromStr")]
    account: u64,
    #[serde_as(as = "Option<DisplayFromStr>")]
    counterparty: Option<u64>,
    #[serde_as(as = "DisplayFromStr")]
    amount: i64,
    #[serde_as(as = "DisplayFromStr")]
    balance: i64,
    #[serde_as(as = "DisplayFromStr")]
    cutoff: u64,
    #[serde(default)]
    time_unix_ms: Timestamp,
    #[serde(skip_serializing_if = "Option::is_none")]
    detail: Option<DetailLine>,
}

impl From<Lookup> for LookupLine {
    fn from(Lookup { caller, id, sent, answered, found }: Lookup) -> Self {
        let found = match found {
            Found::Decision(Decision { transfer, outcome, time }) => FoundLine::Decision {
                debit: transfer.debit.get(),
                credit: transfer.credit.get(),
                amount: transfer.amount.get(),
                declined: if let Outcome::Declined(reason) = outcome { Some(reason) } else { None },
                time_unix_ms: time,
            },
            Found::Nothing => FoundLine::Nothing,
            Found::Forbidden => FoundLine::Forbidden,
        };
        let caller = if let Caller::Member(member) = caller { Some(member) } else { None };
        Self { caller, id: Uuid::from_u128(id.0), sent, at: answered, found }
    }
}

impl TryFrom<LookupLine> for Lookup {
    type Error = Invalid;

    fn try_from(LookupLine { caller, id, sent, at, found }: LookupLine) -> Result<Self, Invalid> {
        let id = TransferId(id.as_u128());
        let found = match found {
            FoundLine::Decision { debit, credit, amount, declined, time_unix_ms } => {
                Found::Decision(Decision {
                    transfer: Transfer::new(
                        id,
                        debit.try_into()?,
                        credit.try_into()?,
                        amount.try_into()?,
                    )?,
                    outcome: declined.map_or(Outcome::Settled, Outcome::Declined),
                    time: time_unix_ms,
                })
            }
            FoundLine::Nothing => Found::Nothing,
            FoundLine::Forbidden => Found::Forbidden,
        };
        Ok(Self {
            caller: caller.map_or(Caller::Operator, Caller::Member),
            id,
            sent,
            answered: at,
            found,
        })
    }
}

impl PageLine {
    pub fn of(page: &Page, details: &[Option<PostingDetail>], notices: &[Notice]) -> Self {
        let line = |(place, posting): (usize, &Movement)| PostingLine {
            transfer: Uuid::from_u128(posting.transfer.0),
            account: posting.account.get(),
            counterparty: posting.counterparty.map(|account| account.get()),
            amount: posting.change,
            balance: posting.balance.0,
            cutoff: posting.cutoff.0,
            time_unix_ms: posting.time,
            detail: details.get(place).copied().flatten().map(Into::into),
        };
        let Page { member, number, answered: at, complete_through, is_last: last, .. } = *page;
        let postings = page.postings.iter().enumerate().map(line).collect();
        let notices = notices.iter().map(Into::into).collect();
        Self { member, number, at, complete_through: complete_through.0, last, postings, notices }
    }
}

impl TryFrom<PageLine> for StepPage {
    type Error = BadLine;

    fn try_from(line: PageLine) -> Result<Self, BadLine> {
        let posting = |line: &PostingLine| {
            Ok(Movement {
                transfer: TransferId(line.transfer.as_u128()),
                account: line.account.try_into()?,
                counterparty: line.counterparty.map(TryInto::try_into).transpose()?,
                change: line.amount,
                balance: Balance(line.balance),
                cutoff: CutoffNumber(line.cutoff),
                time: line.time_unix_ms,
            })
        };
        let page = Page {
            member: line.member,
            number: line.number,
            answered: line.at,
            postings: line.postings.iter().map(posting).collect::<Result<_, Invalid>>()?,
            complete_through: CutoffNumber(line.complete_through),
            is_last: line.last,
        };
        let detail = |line: PostingLine| line.detail.map(TryInto::try_into).transpose();
        let details = line.postings.into_iter().map(detail).collect::<Result<_, _>>()?;
        let notices = line.notices.into_iter().map(TryInto::try_into).collect::<Result<_, _>>()?;
        Ok(Self { page, details, notices })
    }
}
