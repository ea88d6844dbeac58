//! Converts admin operations and cut-offs to and from protocol buffers.

use model::{
    AdminAction, AdminOp, AdminOpId, Cap, Change, Cutoff, CutoffNumber, CutoffReport, CutoffTotals,
    MemberId, MemberTotals, Position, Turnover,
};

use super::{UNKNOWN_ACTION, decode_id, encode_id};
use crate::Problem;
use crate::proto::{self, call, change};

pub(super) fn encode_admin_op(operation: &AdminOp) -> call::Kind {
    match operation.action {
        AdminAction::CutOff => {
            call::Kind::TakeCutoff(proto::CutoffRequest { id: encode_id(operation.id) })
        }
        AdminAction::Change(change) => call::Kind::Change(encode_change(operation.id, change)),
    }
}

pub(super) fn encode_change(id: AdminOpId, change: Change) -> proto::Change {
    let action = match change {
        Change::Block(account) => change::Action::Block(account.get()),
        Change::Unblock(account) => change::Action::Unblock(account.get()),
        Change::Close(account) => change::Action::Close(account.get()),
        Change::SetLimit(account, limit) => change::Action::SetLimit(proto::NewLimit {
            account: account.get(),
            overdraft_limit: limit.get(),
        }),
        Change::Fund(account, amount) => {
            change::Action::Fund(proto::Funding { account: account.get(), amount: amount.get() })
        }
        Change::SetTwoPerson(is_on) => change::Action::SetTwoPerson(is_on),
        Change::Suspend(member) => change::Action::Suspend(member.get().into()),
        Change::Reinstate(member) => change::Action::Reinstate(member.get().into()),
        Change::StopDebits(member) => change::Action::StopDebits(member.get().into()),
        Change::ResumeDebits(member) => change::Action::ResumeDebits(member.get().into()),
        Change::SetCap(member, cap) => change::Action::SetCap(proto::NewCap {
            member: member.get().into(),
            cap: cap.limit.get(),
            warn_below: cap.warn_below.get(),
        }),
        Change::ClearCap(member) => change::Action::ClearCap(member.get().into()),
        Change::Withdraw(account, amount) => change::Action::Withdraw(proto::Funding {
            account: account.get(),
            amount: amount.get(),
        }),
        Change::SetQuota(member, accounts) => {
            change::Action::SetQuota(proto::NewQuota { member: member.get().into(), accounts })
        }
    };
    proto::Change { id: encode_id(id), action: Some(action) }
}

pub(super) fn decode_change(
    proto::Change { id, action }: proto::Change,
) -> Result<(AdminOpId, Change), Problem> {
    let action = action.ok_or_else(|| {
        Problem::invalid(UNKNOWN_ACTION, "this node does not support that kind of change")
    })?;
    let change = match action {
        change::Action::Block(account) => Change::Block(account.try_into()?),
        change::Action::Unblock(account) => Change::Unblock(account.try_into()?),
        change::Action::Close(account) => Change::Close(account.try_into()?),
        change::Action::SetLimit(new) => {
            Change::SetLimit(new.account.try_into()?, new.overdraft_limit.try_into()?)
        }
        change::Action::Fund(funding) => {
            Change::Fund(funding.account.try_into()?, funding.amount.try_into()?)
        }
        change::Action::SetTwoPerson(is_on) => Change::SetTwoPerson(is_on),
        change::Action::Suspend(member) => Change::Suspend(u64::from(member).try_into()?),
        change::Action::Reinstate(member) => Change::Reinstate(u64::from(member).try_into()?),
        change::Action::StopDebits(member) => Change::StopDebits(u64::from(member).try_into()?),
        change::Action::ResumeDebits(member) => Change::ResumeDebits(u64::from(member).try_into()?),
        change::Action::SetCap(it) => {
            Change::SetCap(u64::from(it.member).try_into()?, decode_cap(it.cap, it.warn_below)?)
        }
        change::Action::ClearCap(member) => Change::ClearCap(u64::from(member).try_into()?),
        change::Action::Withdraw(it) => {
            Change::Withdraw(it.account.try_into()?, it.amount.try_into()?)
        }
        change::Action::SetQuota(it) => {
            Change::SetQuota(u64::from(it.member).try_into()?, it.accounts)
        }
    };
    Ok((decode_id(&id)?, change))
}

pub(super) fn decode_cap(limit: u64, warn_below: u64) -> Result<Cap, Problem> {
    Ok(Cap { limit: limit.try_into()?, warn_below: warn_below.try_into()? })
}

pub(super) fn encode_cutoff(cutoff: &CutoffReport) -> proto::Cutoff {
    let position = |(member, position): (&MemberId, &Position)| proto::Position {
        member: member.get().into(),
        balance: position.balance.to_string(),
        opening_balance: position.opening_balance.to_string(),
        previous_balance: cutoff.previous_balances[member].to_string(),
        totals: cutoff.totals.as_ref().and_then(|it| it.members.get(member)).map(encode_totals),
    };
    proto::Cutoff {
        cutoff: cutoff.number.0,
        asked_at_unix_ms: cutoff.asked_at_unix_ms,
        total: cutoff.total.to_string(),
        issuer: cutoff.issuer.map(|issuer| issuer.to_string()),
        positions: cutoff.positions.iter().map(position).collect(),
        totals_partial: cutoff.totals.as_ref().map(|it| it.is_partial),
    }
}

fn encode_totals(totals: &MemberTotals) -> proto::Totals {
    proto::Totals {
        net: totals.net().to_string(),
        debits: totals.debits.sum.to_string(),
        credits: totals.credits.sum.to_string(),
        debit_count: totals.debits.count,
        credit_count: totals.credits.count,
        issued: totals.issued.to_string(),
        held: totals.held.to_string(),
    }
}

fn decode_totals(position: &proto::Position) -> Option<(MemberId, MemberTotals)> {
    let it = position.totals.as_ref()?;
    let totals = MemberTotals {
        debits: Turnover { sum: it.debits.parse().ok()?, count: it.debit_count },
        credits: Turnover { sum: it.credits.parse().ok()?, count: it.credit_count },
        issued: it.issued.parse().ok()?,
        held: it.held.parse().ok()?,
    };
    Some((u64::from(position.member).try_into().ok()?, totals))
}

pub(super) fn decode_cutoff(cutoff: proto::Cutoff) -> Option<CutoffReport> {
    let position = |it: &proto::Position| {
        let position = Position {
            balance: it.balance.parse().ok()?,
            opening_balance: it.opening_balance.parse().ok()?,
        };
        let member: MemberId = u64::from(it.member).try_into().ok()?;
        Some(((member, position), (member, it.previous_balance.parse::<i128>().ok()?)))
    };
    let (positions, previous_balances) =
        cutoff.positions.iter().map(position).collect::<Option<_>>()?;
    let totals = match cutoff.totals_partial {
        None => None,
        Some(is_partial) => {
            let members = cutoff.positions.iter().map(decode_totals).collect::<Option<_>>()?;
            Some(CutoffTotals { is_partial, members })
        }
    };
    let cutoff = Cutoff {
        number: CutoffNumber(cutoff.cutoff),
        asked_at_unix_ms: cutoff.asked_at_unix_ms,
        total: cutoff.total.parse().ok()?,
        issuer: cutoff.issuer.map(|issuer| issuer.parse()).transpose().ok()?,
        positions,
    };
    Some(CutoffReport { cutoff, previous_balances, totals })
}
