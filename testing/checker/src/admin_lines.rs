//! Admin operations and cut-offs as JSON lines, with the field names of the HTTP interface.
//! ```text
//! {"event":"admin","caller":null,"id":"…","action":"fund","account":"12","amount":"500","sent":10,"answer":{"at":25,"outcome":"done","replayed":false}}
//! {"event":"admin","caller":null,"id":"…","action":"cutoff","sent":30,"answer":{"at":55,"outcome":"cutoff","cutoff":"1","total":"0","issuer":"-500","positions":[…]}}
//! {"event":"admin","caller":7,"action":"fetch","cutoff":null,"sent":60,"answer":null}
//! ```

use model::{
    AdminAction, Cap, Change, Cutoff, CutoffNumber, Invalid, MemberId, Position, Refusal,
    TransferId,
};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use service::Caller;
use uuid::Uuid;

use crate::lines::Timed;
use crate::{AdminAnswer, AdminAttempt, AdminRequest, Time};

#[serde_as]
#[derive(Clone, Copy, Deserialize, Serialize)]
struct Number(#[serde_as(as = "DisplayFromStr")] u64);

#[serde_as]
#[derive(Clone, Copy, Deserialize, Serialize)]
struct Sum(#[serde_as(as = "DisplayFromStr")] i128);

#[derive(Deserialize, Serialize)]
pub(crate) struct AdminLine {
    caller: Option<MemberId>,
    #[serde(flatten)]
    asked: Asked,
    sent: Time,
    answer: Option<Timed<Told>>,
}

#[derive(Deserialize, Serialize)]
#[serde(tag = "action", rename_all = "snake_case")]
enum Asked {
    Block { id: Uuid, account: Number },
    Unblock { id: Uuid, account: Number },
    Close { id: Uuid, account: Number },
    SetLimit { id: Uuid, account: Number, overdraft_limit: Number },
    Fund { id: Uuid, account: Number, amount: Number },
    Suspend { id: Uuid, member: MemberId },
    Reinstate { id: Uuid, member: MemberId },
    StopDebits { id: Uuid, member: MemberId },
    ResumeDebits { id: Uuid, member: MemberId },
    SetCap { id: Uuid, member: MemberId, cap: Number, warn_below: Number },
    ClearCap { id: Uuid, member: MemberId },
    Cutoff { id: Uuid },
    Fetch { cutoff: Option<Number> },
}

#[derive(Deserialize, Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
enum Told {
    Done {
        replayed: bool,
    },
    Refused {
        reason: Refusal,
        replayed: bool,
    },
    Cutoff {
        cutoff: Number,
        #[serde(default)]
        asked_at_unix_ms: u64,
        total: Sum,
        issuer: Option<Sum>,
        positions: Vec<PositionLine>,
    },
    UnknownCutoff,
    Conflict,
    Forbidden,
    Unrelated,
    ApprovalRequired,
}

#[derive(Deserialize, Serialize)]
struct PositionLine {
    member: MemberId,
    balance: Sum,
    opening_balance: Sum,
}

impl From<&AdminAttempt> for AdminLine {
    fn from(&AdminAttempt { caller, request, sent, ref answer }: &AdminAttempt) -> Self {
        let caller = if let Caller::Member(member) = caller { Some(member) } else { None };
        let answer = answer.as_ref().map(|(at, answer)| Timed { at: *at, told: answer.into() });
        Self { caller, asked: request.into(), sent, answer }
    }
}

impl TryFrom<AdminLine> for AdminAttempt {
    type Error = Invalid;

    fn try_from(AdminLine { caller, asked, sent, answer }: AdminLine) -> Result<Self, Invalid> {
        let (caller, request) =
            (caller.map_or(Caller::Operator, Caller::Member), asked.try_into()?);
        Ok(Self {
            caller,
            request,
            sent,
            answer: answer.map(|answer| (answer.at, answer.told.into())),
        })
    }
}

impl From<AdminRequest> for Asked {
    fn from(request: AdminRequest) -> Self {
        let (id, change) = match request {
            AdminRequest::Fetch(number) => {
                return Self::Fetch { cutoff: number.map(|it| Number(it.0)) };
            }
            AdminRequest::Operation(id, AdminAction::CutOff) => {
                return Self::Cutoff { id: Uuid::from_u128(id.0) };
            }
            AdminRequest::Operation(id, AdminAction::Change(change)) => {
                (Uuid::from_u128(id.0), change)
            }
        };
        let account = Number(change.account().map_or(0, |account| account.get()));
        match change {
            Change::Block(_) => Self::Block { id, account },
            Change::Unblock(_) => Self::Unblock { id, account },
            Change::Close(_) => Self::Close { id, account },
            Change::SetLimit(_, limit) => {
                Self::SetLimit { id, account, overdraft_limit: Number(limit.get()) }
            }
            Change::Fund(_, amount) => Self::Fund { id, account, amount: Number(amount.get()) },
            Change::Suspend(member) => Self::Suspend { id, member },
            Change::Reinstate(member) => Self::Reinstate { id, member },
            Change::StopDebits(member) => Self::StopDebits { id, member },
            Change::ResumeDebits(member) => Self::ResumeDebits { id, member },
            Change::SetCap(member, Cap { limit, warn_below }) => {
                let [cap, warn_below] = [limit, warn_below].map(|it| Number(it.get()));
                Self::SetCap { id, member, cap, warn_below }
            }
            Change::ClearCap(member) => Self::ClearCap { id, member },
            Change::Withdraw(..) | Change::SetQuota(..) | Change::SetTwoPerson(_) => {
                unreachable!("the API has no call to {change}")
            }
        }
    }
}

impl TryFrom<Asked> for AdminRequest {
    type Error = Invalid;

    fn try_from(asked: Asked) -> Result<Self, Invalid> {
        let (id, change) = match asked {
            Asked::Fetch { cutoff } => {
                return Ok(Self::Fetch(cutoff.map(|number| CutoffNumber(number.0))));
            }
            Asked::Cutoff { id } => {
                return Ok(Self::Operation(TransferId(id.as_u128()), AdminAction::CutOff));
            }
            Asked::Block { id, account } => (id, Change::Block(account.0.try_into()?)),
            Asked::Unblock { id, account } => (id, Change::Unblock(account.0.try_into()?)),
            Asked::Close { id, account } => (id, Change::Close(account.0.try_into()?)),
            Asked::SetLimit { id, account, overdraft_limit } => {
                (id, Change::SetLimit(account.0.try_into()?, overdraft_limit.0.try_into()?))
            }
            Asked::Fund { id, account, amount } => {
                (id, Change::Fund(account.0.try_into()?, amount.0.try_into()?))
            }
            Asked::Suspend { id, member } => (id, Change::Suspend(member)),
            Asked::Reinstate { id, member } => (id, Change::Reinstate(member)),
            Asked::StopDebits { id, member } => (id, Change::StopDebits(member)),
            Asked::ResumeDebits { id, member } => (id, Change::ResumeDebits(member)),
            Asked::SetCap { id, member, cap, warn_below } => {
                let cap = Cap { limit: cap.0.try_into()?, warn_below: warn_below.0.try_into()? };
                (id, Change::SetCap(member, cap))
            }
            Asked::ClearCap { id, member } => (id, Change::ClearCap(member)),
        };
        Ok(Self::Operation(TransferId(id.as_u128()), AdminAction::Change(change)))
    }
}

impl From<&AdminAnswer> for Told {
    fn from(answer: &AdminAnswer) -> Self {
        let line = |(&member, position): (&MemberId, &Position)| PositionLine {
            member,
            balance: Sum(position.balance),
            opening_balance: Sum(position.opening_balance),
        };
        match *answer {
            AdminAnswer::Changed { refusal: None, replayed } => Self::Done { replayed },
            AdminAnswer::Changed { refusal: Some(reason), replayed } => {
                Self::Refused { reason, replayed }
            }
            AdminAnswer::Cutoff(Cutoff {
                number,
                asked_at_unix_ms,
                total,
                issuer,
                ref positions,
            }) => Self::Cutoff {
                cutoff: Number(number.0),
                asked_at_unix_ms,
                total: Sum(total),
                issuer: issuer.map(Sum),
                positions: positions.iter().map(line).collect(),
            },
            AdminAnswer::UnknownCutoff => Self::UnknownCutoff,
            AdminAnswer::Conflict => Self::Conflict,
            AdminAnswer::Forbidden => Self::Forbidden,
            AdminAnswer::Unrelated => Self::Unrelated,
            AdminAnswer::NeedsApproval => Self::ApprovalRequired,
        }
    }
}

impl From<Told> for AdminAnswer {
    fn from(told: Told) -> Self {
        let position = |line: PositionLine| {
            (
                line.member,
                Position { balance: line.balance.0, opening_balance: line.opening_balance.0 },
            )
        };
        match told {
            Told::Done { replayed } => Self::Changed { refusal: None, replayed },
            Told::Refused { reason, replayed } => Self::Changed { refusal: Some(reason), replayed },
            Told::Cutoff { cutoff, asked_at_unix_ms, total, issuer, positions } => {
                Self::Cutoff(Cutoff {
                    number: CutoffNumber(cutoff.0),
                    asked_at_unix_ms,
                    total: total.0,
                    issuer: issuer.map(|sum| sum.0),
                    positions: positions.into_iter().map(position).collect(),
                })
            }
            Told::UnknownCutoff => Self::UnknownCutoff,
            Told::Conflict => Self::Conflict,
            Told::Forbidden => Self::Forbidden,
            Told::Unrelated => Self::Unrelated,
            Told::ApprovalRequired => Self::NeedsApproval,
        }
    }
}
