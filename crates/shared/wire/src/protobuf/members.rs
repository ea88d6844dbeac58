//! Converts a member's calls about its own accounts to and from protocol buffers.

use model::{
    Confirmation, Decline, DeclineReason, Leg, LivePosition, MemberId, MemberList, MemberStatus,
    MemberSums, Quota, StepKey, Timestamp, Transfer,
};
use service::{AccountList, Call, Cursor, DeclineList, MemberCall, MemberReply};

use super::pages::{cursor, page_limit, time_span};
use super::payments::{optional, text};
use super::{Numbered, decode_account, decode_transfer, encode_account, encode_id, holds};
use crate::Problem;
use crate::proto::block_confirmation::{Empty, Of};
use crate::proto::own_change::Action;
use crate::proto::{self, call, reply};

pub(super) fn encode_call(member: MemberId, call: &MemberCall) -> call::Kind {
    let member = member.get().into();
    let change = |action, block_revision| {
        call::Kind::OwnChange(proto::OwnChange { member, action: Some(action), block_revision })
    };
    match *call {
        MemberCall::Position => call::Kind::Position(proto::PositionQuery { member }),
        MemberCall::Accounts { ref after, limit } => {
            let (after, limit) = (after.0.clone(), limit.into());
            call::Kind::Accounts(proto::AccountsQuery { member, after, limit })
        }
        MemberCall::Declines { span, ref after, limit } => {
            call::Kind::Declines(proto::DeclinesQuery {
                member,
                after: after.0.clone(),
                limit: limit.into(),
                from_unix_ms: span.from.0,
                to_unix_ms: span.to.map(|it| it.0),
            })
        }
        MemberCall::Holds { side, ref after, limit } => {
            call::Kind::Holds(holds::encode_query(member, side, after, limit))
        }
        MemberCall::Open(account) => change(Action::Open(account.get()), None),
        MemberCall::Block(account, seen) => change(Action::Block(account.get()), seen),
        MemberCall::Unblock(account, seen) => change(Action::Unblock(account.get()), Some(seen)),
    }
}

pub(super) fn call_of(member: u32, call: MemberCall) -> Result<Call, Problem> {
    Ok(Call::Member(u64::from(member).try_into()?, call.into()))
}

pub(super) fn decode_position_query(query: proto::PositionQuery) -> Result<Call, Problem> {
    call_of(query.member, MemberCall::Position)
}

pub(super) fn decode_accounts_query(query: proto::AccountsQuery) -> Result<Call, Problem> {
    let (after, limit) = (cursor(query.after)?, page_limit(query.limit.into()));
    call_of(query.member, MemberCall::Accounts { after, limit })
}

pub(super) fn decode_declines_query(query: proto::DeclinesQuery) -> Result<Call, Problem> {
    let span = time_span(Timestamp(query.from_unix_ms), query.to_unix_ms.map(Timestamp))?;
    let (after, limit) = (cursor(query.after)?, page_limit(query.limit.into()));
    call_of(query.member, MemberCall::Declines { span, after, limit })
}

pub(super) fn decode_own_change(change: proto::OwnChange) -> Result<Call, Problem> {
    let refuse = |reason, message| Err(Problem::invalid(reason, message));
    let call = match (change.action, change.block_revision) {
        (Some(Action::Open(account)), None) => MemberCall::Open(account.try_into()?),
        (Some(Action::Block(account)), seen) => MemberCall::Block(account.try_into()?, seen),
        (Some(Action::Unblock(account)), Some(it)) => MemberCall::Unblock(account.try_into()?, it),
        (Some(Action::Open(_)), _) => {
            return refuse("unexpected_field", "an opening has no revision");
        }
        (Some(_), None) => return refuse("missing_field", "block_revision is missing"),
        (None, _) => {
            return refuse(super::UNKNOWN_ACTION, "this node does not support that change");
        }
    };
    call_of(change.member, call)
}

pub(super) fn encode_confirmation(confirmation: Confirmation) -> proto::BlockConfirmation {
    let of = match confirmation {
        Confirmation::Own(member) | Confirmation::Member(member) => Of::Member(member.get().into()),
        Confirmation::Operators => Of::Operators(Empty {}),
        Confirmation::All => Of::All(Empty {}),
    };
    proto::BlockConfirmation { of: Some(of) }
}

pub(super) fn decode_confirmation(
    confirmation: proto::BlockConfirmation,
) -> Result<Confirmation, Problem> {
    match confirmation.of {
        Some(Of::Member(member)) => Ok(Confirmation::Member(u64::from(member).try_into()?)),
        Some(Of::Operators(_)) => Ok(Confirmation::Operators),
        Some(Of::All(_)) => Ok(Confirmation::All),
        None => Err(Problem::invalid("missing_field", "say whose blocks are restored")),
    }
}

pub(super) fn encode_reply(reply: MemberReply) -> reply::Kind {
    match reply {
        MemberReply::Position(it, time) => reply::Kind::Position(encode_position(&it, time).into()),
        MemberReply::Accounts(list) => reply::Kind::Accounts(proto::AccountList {
            accounts: list.accounts.iter().map(encode_account).collect(),
            next: list.next.unwrap_or_default().0,
            quota: list.quota.allowed,
            quota_used: list.quota.used,
        }),
        MemberReply::Declines(list) => reply::Kind::Declines(proto::DeclineList {
            declines: list.declines.iter().map(encode_decline).collect(),
            next: list.next.unwrap_or_default().0,
            listed_after_unix_ms: list.listed_after.0,
            is_final: list.is_final,
        }),
        MemberReply::Changed { replayed, block_revision, saved_at_standby } => {
            reply::Kind::OwnChanged(proto::OwnChanged {
                replayed,
                block_revision,
                saved_at_standby,
            })
        }
        MemberReply::Holds(list) => reply::Kind::Holds(holds::encode_list(list)),
        MemberReply::Refused(why) => reply::Kind::OwnRefused(Problem::from(why).into()),
    }
}

fn encode_decline(it: &Decline) -> proto::Decline {
    let transfer = proto::Transfer {
        id: encode_id(it.key.id),
        debit: it.debit.get(),
        credit: it.first.credit.get(),
        amount: it.first.amount.get(),
    };
    proto::Decline {
        transfer: Some(transfer),
        step: it.key.number.into(),
        total: it.total.get(),
        reference: text(it.reference.get()),
        reason: it.reason.number(),
        time_unix_ms: it.time.0,
    }
}

fn encode_position(it: &LivePosition, time: Timestamp) -> proto::LivePosition {
    proto::LivePosition {
        balance: it.balance.to_string(),
        opening_balance: it.opening_balance.to_string(),
        held: it.held.to_string(),
        overdraft_limit: it.overdraft_limit.to_string(),
        available: it.available().to_string(),
        time_unix_ms: time.0,
        status: it.status.number(),
        net_debit: it.net_debit().to_string(),
        cap: it.cap.zip(it.headroom()).map(|(cap, headroom)| proto::CapUse {
            cap: cap.limit.get(),
            warn_below: cap.warn_below.get(),
            headroom: headroom.to_string(),
            low: it.is_low() == Some(true),
        }),
    }
}

fn live_position(it: &proto::LivePosition) -> Option<LivePosition> {
    let sums = MemberSums {
        balance: it.balance.parse().ok()?,
        opening_balance: it.opening_balance.parse().ok()?,
        held: it.held.parse().ok()?,
        overdraft_limit: it.overdraft_limit.parse().ok()?,
    };
    let cap = it.cap.as_ref().map(|it| super::admin::decode_cap(it.cap, it.warn_below));
    Some(LivePosition { sums, status: MemberStatus::of(it.status), cap: cap.transpose().ok()? })
}

pub(super) fn decode_position(it: proto::LivePosition) -> Option<MemberReply> {
    Some(MemberReply::Position(live_position(&it)?, Timestamp(it.time_unix_ms)))
}

pub(super) fn encode_list(MemberList { members, time }: &MemberList) -> proto::MemberList {
    let encode = |(member, it): (&MemberId, _)| (member.get().into(), encode_position(it, *time));
    proto::MemberList { members: members.iter().map(encode).collect(), time_unix_ms: time.0 }
}

pub(super) fn decode_list(list: proto::MemberList) -> Option<MemberList> {
    let decode = |(&member, it)| Some((u64::from(member).try_into().ok()?, live_position(it)?));
    let members = list.members.iter().map(decode).collect::<Option<_>>()?;
    Some(MemberList { members, time: Timestamp(list.time_unix_ms) })
}

pub(super) fn decode_accounts(list: proto::AccountList) -> Option<MemberReply> {
    Some(MemberReply::Accounts(AccountList {
        accounts: list.accounts.into_iter().map(decode_account).collect::<Option<_>>()?,
        next: next(list.next),
        quota: Quota { allowed: list.quota, used: list.quota_used },
    }))
}

pub(super) fn decode_declines(list: proto::DeclineList) -> Option<MemberReply> {
    let decode = |it: proto::Decline| {
        let Transfer { id, debit, credit, amount, .. } = decode_transfer(it.transfer?).ok()?;
        Some(Decline {
            key: StepKey { id, number: it.step.try_into().ok()? },
            debit,
            first: Leg { credit, amount },
            total: it.total.try_into().ok()?,
            reference: optional(&it.reference).ok()?,
            reason: DeclineReason::of(it.reason),
            time: Timestamp(it.time_unix_ms),
        })
    };
    Some(MemberReply::Declines(DeclineList {
        declines: list.declines.into_iter().map(decode).collect::<Option<_>>()?,
        next: next(list.next),
        listed_after: Timestamp(list.listed_after_unix_ms),
        is_final: list.is_final,
    }))
}

pub(super) fn next(cursor: String) -> Option<Cursor> {
    (!cursor.is_empty()).then_some(Cursor(cursor))
}
