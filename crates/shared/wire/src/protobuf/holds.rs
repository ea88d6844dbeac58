//! Converts the list of a member's open holds to and from protocol buffers.

use model::{HoldSide, OpenHold};
use service::{Call, Cursor, HoldList, MemberCall, MemberReply};

use super::members::{call_of, next};
use super::pages::{cursor, page_limit};
use super::{decode_id, encode_id};
use crate::proto::holds_query::Side;
use crate::{Problem, proto};

pub(super) fn encode_query(
    member: u32,
    side: HoldSide,
    after: &Cursor,
    limit: u16,
) -> proto::HoldsQuery {
    let side = match side {
        HoldSide::Payer => Side::Payer,
        HoldSide::Payee => Side::Payee,
    };
    proto::HoldsQuery { member, side: side.into(), after: after.0.clone(), limit: limit.into() }
}

pub(super) fn decode_query(query: proto::HoldsQuery) -> Result<Call, Problem> {
    let side = match Side::try_from(query.side).map_err(|_| crate::text::bad_side())? {
        Side::Payer => HoldSide::Payer,
        Side::Payee => HoldSide::Payee,
    };
    let (after, limit) = (cursor(query.after)?, page_limit(query.limit.into()));
    call_of(query.member, MemberCall::Holds { side, after, limit })
}

pub(super) fn encode_list(list: HoldList) -> proto::HoldList {
    let encode = |it: OpenHold| proto::OpenHold {
        transfer: encode_id(it.transfer),
        account: it.account.get(),
        amount: it.amount.get(),
    };
    let holds = list.holds.into_iter().map(encode).collect();
    proto::HoldList { holds, next: list.next.unwrap_or_default().0 }
}

pub(super) fn decode_list(list: proto::HoldList) -> Option<MemberReply> {
    let decode = |it: proto::OpenHold| {
        Some(OpenHold {
            transfer: decode_id(&it.transfer).ok()?,
            account: it.account.try_into().ok()?,
            amount: it.amount.try_into().ok()?,
        })
    };
    let holds = list.holds.into_iter().map(decode).collect::<Option<_>>()?;
    Some(MemberReply::Holds(HoldList { holds, next: next(list.next) }))
}
