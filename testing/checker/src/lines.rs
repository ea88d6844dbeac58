//! A history as JSON lines, for people, `grep` and recorders written in other languages.
//!
//! The field names are those of the HTTP interface. As in that interface, account numbers and
//! amounts are decimal strings. The recorder's times are in nanoseconds. A settlement time is in
//! `time_unix_ms`, which a recorder may leave out everywhere. A `caller` is a member's number, or
//! null for the operator.
//! ```text
//! {"event":"opening","account":"12","member":7,"balance":"900","overdraft_limit":"0"}
//! {"event":"transfer","caller":7,"site":"a","id":"…","debit":"12","credit":"34","amount":"500","sent":10,"answer":{"at":25,"outcome":"settled","time_unix_ms":1800000000000,"replayed":false}}
//! {"event":"read","caller":null,"site":"b","account":"12","sent":30,"answer":null}
//! {"event":"link_cut","at":40}
//! ```

use std::io::{self, BufRead, Read, Write};

use model::{
    Account, AccountId, AccountStatus, Balance, DeclineReason, Invalid, MemberId, Opening, Outcome,
    Timestamp, Transfer, TransferId,
};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use service::{Caller, RetryReason};
use uuid::Uuid;

use crate::admin_lines::AdminLine;
use crate::query_lines::{LookupLine, PageLine};
use crate::step_lines::{BadLine, StepLine, StepLookupLine};
use crate::{Answer, Attempt, Event, Fault, ReadError, Request, Site, StepPage, Time};

const LINE_LEN_MAX: u64 = 1 << 20;

pub fn write_line(event: &Event, output: &mut impl Write) -> io::Result<()> {
    serde_json::to_writer(&mut *output, &Line::from(event))?;
    output.write_all(b"\n")
}

pub fn read_lines(mut input: impl BufRead) -> impl Iterator<Item = Result<Event, ReadError>> {
    let mut text = Vec::new();
    (1..).map_while(move |number| {
        text.clear();
        match input.by_ref().take(LINE_LEN_MAX).read_until(b'\n', &mut text) {
            Ok(0) => None,
            Ok(_) => Some(parse(&text).map_err(|error| ReadError::Line(number, error.to_string()))),
            Err(error) => Some(Err(error.into())),
        }
    })
}

fn parse(text: &[u8]) -> Result<Event, BadLine> {
    serde_json::from_slice::<Line>(text.trim_ascii_end())?.try_into()
}

#[derive(Deserialize, Serialize)]
#[serde(tag = "event", rename_all = "snake_case", deny_unknown_fields)]
enum Line {
    Opening(AccountFields),
    Transfer(TransferLine),
    Read(ReadLine),
    Admin(AdminLine),
    WholeLedger,
    Lookup(LookupLine),
    Page(PageLine),
    Step(StepLine),
    StepLookup(StepLookupLine),
    LinkCut { at: Time },
    LinkHealed { at: Time },
    Note { at: Time, text: String },
}

#[serde_as]
#[derive(Deserialize, Serialize)]
struct AccountFields {
    #[serde_as(as = "DisplayFromStr")]
    account: u64,
    member: MemberId,
    #[serde_as(as = "DisplayFromStr")]
    balance: i64,
    #[serde_as(as = "DisplayFromStr")]
    overdraft_limit: u64,
}

#[serde_as]
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct TransferLine {
    caller: Option<MemberId>,
    site: Site,
    id: Uuid,
    #[serde_as(as = "DisplayFromStr")]
    debit: u64,
    #[serde_as(as = "DisplayFromStr")]
    credit: u64,
    #[serde_as(as = "DisplayFromStr")]
    amount: u64,
    sent: Time,
    answer: Option<Timed<Told>>,
}

#[serde_as]
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct ReadLine {
    caller: Option<MemberId>,
    site: Site,
    #[serde_as(as = "DisplayFromStr")]
    account: u64,
    sent: Time,
    answer: Option<Timed<Told>>,
}

/// An answer, with the time at which it arrived.
#[derive(Deserialize, Serialize)]
pub(crate) struct Timed<Answer> {
    pub at: Time,
    #[serde(flatten)]
    pub told: Answer,
}

#[derive(Deserialize, Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
enum Told {
    Settled {
        #[serde(default)]
        time_unix_ms: Timestamp,
        replayed: bool,
    },
    Declined {
        reason: DeclineReason,
        #[serde(default)]
        time_unix_ms: Timestamp,
        replayed: bool,
    },
    Conflict,
    Account {
        #[serde(flatten)]
        fields: AccountFields,
        status: AccountStatus,
    },
    UnknownAccount,
    Forbidden,
    Retry {
        reason: RetryReason,
    },
    Unrelated,
    ApprovalRequired,
}

impl From<&Event> for Line {
    fn from(event: &Event) -> Self {
        match *event {
            Event::Opening(Opening { account, member, balance, limit, .. }) => {
                Self::Opening(AccountFields {
                    account: account.get(),
                    member,
                    balance: balance.0,
                    overdraft_limit: limit.get(),
                })
            }
            Event::Attempt(Attempt { caller, site, request, sent, answer }) => {
                let caller = if let Caller::Member(member) = caller { Some(member) } else { None };
                let answer = answer.map(|(at, answer)| Timed { at, told: answer.into() });
                match request {
                    Request::Balance(account) => {
                        Self::Read(ReadLine { caller, site, account: account.get(), sent, answer })
                    }
                    Request::Transfer(Transfer { id, debit, credit, amount, .. }) => {
                        let (id, debit, credit, amount) =
                            (Uuid::from_u128(id.0), debit.get(), credit.get(), amount.get());
                        Self::Transfer(TransferLine {
                            caller,
                            site,
                            id,
                            debit,
                            credit,
                            amount,
                            sent,
                            answer,
                        })
                    }
                }
            }
            Event::Admin(ref attempt) => Self::Admin(attempt.as_ref().into()),
            Event::WholeLedger => Self::WholeLedger,
            Event::Lookup(lookup) => Self::Lookup(lookup.into()),
            Event::Page(ref page) => Self::Page(PageLine::of(page, &[], &[])),
            Event::StepPage(ref it) => Self::Page(PageLine::of(&it.page, &it.details, &it.notices)),
            Event::Step(ref attempt) => Self::Step((**attempt).into()),
            Event::StepLookup(ref lookup) => Self::StepLookup(lookup.as_ref().into()),
            Event::Fault(at, Fault::LinkCut) => Self::LinkCut { at },
            Event::Fault(at, Fault::LinkHealed) => Self::LinkHealed { at },
            Event::Fault(at, Fault::Other(ref text)) => Self::Note { at, text: text.clone() },
        }
    }
}

impl TryFrom<Line> for Event {
    type Error = BadLine;

    fn try_from(line: Line) -> Result<Self, BadLine> {
        let attempt =
            |caller: Option<MemberId>, site, request, sent, answer: Option<Timed<Told>>| {
                let caller = caller.map_or(Caller::Operator, Caller::Member);
                let answer =
                    answer.map(|it| it.told.try_into().map(|told| (it.at, told))).transpose()?;
                Ok(Self::Attempt(Attempt { caller, site, request, sent, answer }))
            };
        match line {
            Line::Opening(AccountFields { account, member, balance, overdraft_limit }) => {
                Ok(Self::Opening(Opening::new(
                    account.try_into()?,
                    member,
                    Balance(balance),
                    overdraft_limit.try_into()?,
                )?))
            }
            Line::Transfer(TransferLine {
                caller,
                site,
                id,
                debit,
                credit,
                amount,
                sent,
                answer,
            }) => {
                let transfer = Transfer::new(
                    TransferId(id.as_u128()),
                    debit.try_into()?,
                    credit.try_into()?,
                    amount.try_into()?,
                )?;
                attempt(caller, site, Request::Transfer(transfer), sent, answer)
            }
            Line::Read(ReadLine { caller, site, account, sent, answer }) => {
                attempt(caller, site, Request::Balance(account.try_into()?), sent, answer)
            }
            Line::Admin(line) => Ok(Self::Admin(Box::new(line.try_into()?))),
            Line::WholeLedger => Ok(Self::WholeLedger),
            Line::Lookup(line) => Ok(Self::Lookup(line.try_into()?)),
            Line::Page(line) => StepPage::try_from(line).map(Self::from),
            Line::Step(line) => Ok(Self::Step(Box::new(line.try_into()?))),
            Line::StepLookup(line) => Ok(Self::StepLookup(Box::new(line.try_into()?))),
            Line::LinkCut { at } => Ok(Self::Fault(at, Fault::LinkCut)),
            Line::LinkHealed { at } => Ok(Self::Fault(at, Fault::LinkHealed)),
            Line::Note { at, text } => Ok(Self::Fault(at, Fault::Other(text))),
        }
    }
}

impl From<Answer> for Told {
    fn from(answer: Answer) -> Self {
        match answer {
            Answer::Decided { outcome: Outcome::Settled, time, replayed } => {
                Self::Settled { time_unix_ms: time, replayed }
            }
            Answer::Decided { outcome: Outcome::Declined(reason), time, replayed } => {
                Self::Declined { reason, time_unix_ms: time, replayed }
            }
            Answer::Conflict => Self::Conflict,
            Answer::Account(Account { id, member, balance, limit, status }) => {
                let fields = AccountFields {
                    account: id.get(),
                    member,
                    balance: balance.0,
                    overdraft_limit: limit.get(),
                };
                Self::Account { fields, status }
            }
            Answer::UnknownAccount => Self::UnknownAccount,
            Answer::Forbidden => Self::Forbidden,
            Answer::Retry(reason) => Self::Retry { reason },
            Answer::Unrelated => Self::Unrelated,
            Answer::NeedsApproval => Self::ApprovalRequired,
        }
    }
}

impl TryFrom<Told> for Answer {
    type Error = Invalid;

    fn try_from(told: Told) -> Result<Self, Invalid> {
        Ok(match told {
            Told::Settled { time_unix_ms: time, replayed } => {
                Self::Decided { outcome: Outcome::Settled, time, replayed }
            }
            Told::Declined { reason, time_unix_ms: time, replayed } => {
                Self::Decided { outcome: Outcome::Declined(reason), time, replayed }
            }
            Told::Conflict => Self::Conflict,
            Told::Account {
                fields: AccountFields { account, member, balance, overdraft_limit },
                status,
            } => {
                let (id, limit) = (AccountId::try_from(account)?, overdraft_limit.try_into()?);
                Self::Account(Account { id, member, balance: Balance(balance), limit, status })
            }
            Told::UnknownAccount => Self::UnknownAccount,
            Told::Forbidden => Self::Forbidden,
            Told::Retry { reason } => Self::Retry(reason),
            Told::Unrelated => Self::Unrelated,
            Told::ApprovalRequired => Self::NeedsApproval,
        })
    }
}
