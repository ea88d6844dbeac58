//! The routes for a member's position, its accounts and its declines. The command line shares the JSON.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, Request};
use axum::http::Uri;
use ledger::{AccountId, Decline, MemberId};
use serde::Deserialize;
use serde_json::{Value, json};
use service::{Call, MemberCall, MemberReply, Reply};
use wire::{Problem, text};

use super::pages::{Segment, parameters, segment, time_span};
use super::request::{self, Field, no_parameters, object, object_or_empty, string};
use super::response::{decline_reason, refusal};
use super::{AccountJson, Caller, ErrorResponse, SMALL_BYTES_MAX};
use crate::admin_json::time;

type Response = Result<Json<Value>, ErrorResponse>;
type MemberAndAccount = Result<Path<(String, String)>, PathRejection>;

pub(super) async fn position(session: Caller, member: Segment, uri: Uri) -> Response {
    no_parameters(&uri)?;
    ask(session, &segment(member), MemberCall::Position).await
}

pub(super) async fn accounts(session: Caller, member: Segment, uri: Uri) -> Response {
    #[derive(Default, Deserialize)]
    #[serde(default, deny_unknown_fields)]
    struct Parameters {
        after: String,
        limit: u64,
    }
    let Parameters { after, limit } = parameters(&uri)?;
    let call = MemberCall::Accounts { after: wire::cursor(after)?, limit: wire::page_limit(limit) };
    ask(session, &segment(member), call).await
}

pub(super) async fn declines(session: Caller, member: Segment, uri: Uri) -> Response {
    #[derive(Default, Deserialize)]
    #[serde(default, deny_unknown_fields)]
    struct Parameters {
        from: Option<String>,
        to: Option<String>,
        after: String,
        limit: u64,
    }
    let Parameters { from, to, after, limit } = parameters(&uri)?;
    let (after, limit) = (wire::cursor(after)?, wire::page_limit(limit));
    let call = MemberCall::Declines { span: time_span(from, to)?, after, limit };
    ask(session, &segment(member), call).await
}

pub(super) async fn open(session: Caller, member: Segment, request: Request) -> Response {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Fields<'a> {
        #[serde(borrow)]
        account: Field<'a>,
    }
    let body = request::body(request, SMALL_BYTES_MAX).await?;
    let account = string("account", object::<Fields>(&body)?.account, text::account)?;
    ask(session, &segment(member), MemberCall::Open(account)).await
}

pub(super) async fn block(session: Caller, path: MemberAndAccount, request: Request) -> Response {
    let (member, account, seen) = block_request(path, request).await?;
    ask(session, &member, MemberCall::Block(account, seen)).await
}

pub(super) async fn unblock(session: Caller, path: MemberAndAccount, request: Request) -> Response {
    let (member, account, seen) = block_request(path, request).await?;
    let message = "block_revision is missing; name the block that you mean to lift";
    let seen = seen.ok_or_else(|| Problem::invalid("missing_field", message))?;
    ask(session, &member, MemberCall::Unblock(account, seen)).await
}

async fn block_request(
    path: MemberAndAccount,
    request: Request,
) -> Result<(String, AccountId, Option<u32>), Problem> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Fields<'a> {
        #[serde(borrow)]
        block_revision: Field<'a>,
    }
    let body = request::body(request, SMALL_BYTES_MAX).await?;
    let Fields { block_revision } = object_or_empty(&body)?;
    let seen = block_revision.map(|it| request::number("block_revision", Some(it), text::count));
    let (member, account) = path.map(|path| path.0).unwrap_or_default();
    Ok((member, text::account(&account)?, seen.transpose()?))
}

async fn ask(session: Caller, member: &str, call: MemberCall) -> Response {
    let member = text::member(member)?;
    match session.call(Call::Member(member, call.into())).await {
        Reply::Member(reply) => Ok(Json(member_json(member, &reply)?)),
        other => Err(refusal(other).into()),
    }
}

/// The JSON form of a reply to a member, unless that is a refusal.
pub fn member_json(member: MemberId, reply: &MemberReply) -> Result<Value, Problem> {
    Ok(match reply {
        MemberReply::Position(sums, at) => json!({
            "member": member.get(),
            "balance": sums.balance.to_string(),
            "opening_balance": sums.opening_balance.to_string(),
            "held": sums.held.to_string(),
            "overdraft_limit": sums.overdraft_limit.to_string(),
            "available": sums.available().to_string(),
            "time": time(at.0),
        }),
        MemberReply::Accounts(list) => json!({
            "accounts": Vec::from_iter(list.accounts.iter().copied().map(AccountJson::from)),
            "next": list.next.as_ref().map(|it| &it.0),
            "quota": list.quota.allowed,
            "quota_used": list.quota.used,
        }),
        MemberReply::Declines(list) => json!({
            "declines": Vec::from_iter(list.declines.iter().map(decline)),
            "next": list.next.as_ref().map(|it| &it.0),
            "listed_after": time(list.listed_after.0),
            "final": list.is_final,
        }),
        MemberReply::Changed { replayed, block_revision } => {
            json!({ "outcome": "done", "replayed": replayed, "block_revision": block_revision })
        }
        &MemberReply::Refused(why) => return Err(why.into()),
    })
}

fn decline(it: &Decline) -> Value {
    json!({
        "transfer": text::of_id(it.key.id),
        "step": it.key.number,
        "debit": it.debit.to_string(),
        "credit": it.first.credit.to_string(),
        "amount": it.first.amount.get().to_string(),
        "total": it.total.get().to_string(),
        "reference": it.reference.get(),
        "reason": decline_reason(it.reason),
        "time": time(it.time.0),
    })
}
