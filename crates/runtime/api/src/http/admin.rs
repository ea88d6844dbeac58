//! The HTTP routes for cut-offs, operators' changes and the audit log.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, RawQuery, Request};
use axum::http::Uri;
use ledger::{AdminAction, AdminOp, AdminOpId, Cap, Change, CutoffNumber};
use schemars::JsonSchema;
use serde::Deserialize;
use serde_json::Value;
use service::{Call, Reply};
use uuid::Uuid;
use wire::{Problem, text};

use super::pages::parameters;
use super::request::{self, Field, object, string};
use super::response::refusal;
use super::{Caller, ErrorResponse, SMALL_BYTES_MAX};
use crate::json::{
    AccountNumber, Amount, CapAmount, Count, Member, OrderId, OverdraftLimit, PageLimit,
};
use crate::{admin_json, audit_json};

type Response = Result<Json<Value>, ErrorResponse>;

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct CutoffRequest<'a> {
    #[serde(borrow)]
    #[schemars(with = "Option<OrderId>")]
    id: Field<'a>,
}

pub(super) async fn take_cutoff(session: Caller, request: Request) -> Response {
    let body = request::body(request, SMALL_BYTES_MAX).await?;
    let fields: CutoffRequest = request::object_or_empty(&body)?;
    let id = match fields.id {
        Some(_) => string("id", fields.id, text::id)?,
        None => ledger::TransferId(Uuid::new_v4().as_u128()),
    };
    show_cutoff(session.call(Call::AdminOp(AdminOp::new(id, AdminAction::CutOff).into())).await)
}

pub(super) async fn cutoff(
    session: Caller,
    path: Result<Path<String>, PathRejection>,
    uri: Uri,
) -> Response {
    request::no_parameters(&uri)?;
    let number = text::cutoff_or_latest(path.as_ref().map_or("", |path| path.as_str()))?;
    show_cutoff(session.call(Call::Cutoff(number)).await)
}

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct PageParameters {
    /// The number of the last one already seen, which is the last page's `next`.
    #[schemars(with = "Count")]
    after: CutoffNumber,
    #[schemars(with = "PageLimit")]
    limit: u64,
}

pub(super) async fn cutoffs(session: Caller, uri: Uri) -> Response {
    let PageParameters { after, limit } = parameters(&uri)?;
    match session.call(Call::Cutoffs { after, limit: wire::page_limit(limit) }).await {
        Reply::Cutoffs(cutoffs) => Ok(Json(admin_json::cutoffs(&cutoffs, after))),
        other => Err(refusal(other).into()),
    }
}

fn show_cutoff(reply: Reply) -> Response {
    match reply {
        Reply::Cutoff(cutoff) => Ok(Json(admin_json::cutoff(&cutoff))),
        other => Err(refusal(other).into()),
    }
}

pub(super) async fn make_change(session: Caller, request: Request) -> Response {
    let (id, change) = change(&request::body(request, SMALL_BYTES_MAX).await?)?;
    match session.call(Call::AdminOp(AdminOp::new(id, AdminAction::Change(change)).into())).await {
        Reply::Changed { refusal, replayed, saved_at_standby } => {
            Ok(Json(admin_json::changed(id, change, refusal, replayed, saved_at_standby)))
        }
        other => Err(refusal(other).into()),
    }
}

/// `suspend` and `reinstate` take `member`, and the other actions take `account`. `set_limit` also
/// takes `overdraft_limit`, and `fund` also takes `amount`. No money moves in or out of a blocked
/// account, or of a suspended member's accounts. Only an account with a balance of zero can be
/// closed, and closing is permanent. `withdraw` takes `amount` of an account's
/// available funds to the issuer, and `set_quota` lets `member` open `quota` accounts by itself,
/// for all time. `two_person_on` and `two_person_off` switch the two-person rule, and
/// take no field. `stop_debits` declines the new payments, holds and returns of `member` until `resume_debits`.
/// `set_cap` limits the net debit of `member` to `cap` until `clear_cap`. Its headroom is low below `warn_below`, which is
/// 0 unless it is given.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "Change")]
pub(super) struct ChangeFields<'a> {
    #[serde(borrow)]
    #[schemars(with = "OrderId")]
    id: Field<'a>,
    #[schemars(with = "admin_json::ChangeAction")]
    action: Field<'a>,
    #[schemars(with = "Option<AccountNumber>")]
    account: Field<'a>,
    #[schemars(with = "Option<Member>")]
    member: Field<'a>,
    #[schemars(with = "Option<OverdraftLimit>")]
    overdraft_limit: Field<'a>,
    #[schemars(with = "Option<Amount>")]
    amount: Field<'a>,
    #[schemars(with = "Option<u32>")]
    quota: Field<'a>,
    #[schemars(with = "Option<CapAmount>")]
    cap: Field<'a>,
    #[schemars(with = "Option<CapAmount>")]
    warn_below: Field<'a>,
}

fn change(json: &[u8]) -> Result<(AdminOpId, Change), Problem> {
    let ChangeFields {
        id,
        action,
        mut account,
        mut member,
        mut overdraft_limit,
        mut amount,
        mut quota,
        mut cap,
        mut warn_below,
    } = object(json)?;
    let mut the_account = || string("account", account.take(), text::account);
    let mut the_member = || request::number("member", member.take(), text::member);
    let change = match string("action", action, |name| Ok(name.to_owned()))?.as_str() {
        "block" => Change::Block(the_account()?),
        "unblock" => Change::Unblock(the_account()?),
        "close" => Change::Close(the_account()?),
        "set_limit" => Change::SetLimit(
            the_account()?,
            string("overdraft_limit", overdraft_limit.take(), text::limit)?,
        ),
        "fund" => Change::Fund(the_account()?, string("amount", amount.take(), text::amount)?),
        "withdraw" => {
            Change::Withdraw(the_account()?, string("amount", amount.take(), text::amount)?)
        }
        "set_quota" => {
            Change::SetQuota(the_member()?, request::number("quota", quota.take(), text::count)?)
        }
        "suspend" => Change::Suspend(the_member()?),
        "reinstate" => Change::Reinstate(the_member()?),
        "stop_debits" => Change::StopDebits(the_member()?),
        "resume_debits" => Change::ResumeDebits(the_member()?),
        "set_cap" => {
            let (member, limit) = (the_member()?, string("cap", cap.take(), text::cap_amount)?);
            let warn_below = match warn_below.take() {
                None => Default::default(),
                given => string("warn_below", given, text::cap_amount)?,
            };
            Change::SetCap(member, Cap { limit, warn_below })
        }
        "clear_cap" => Change::ClearCap(the_member()?),
        "two_person_on" => Change::SetTwoPerson(true),
        "two_person_off" => Change::SetTwoPerson(false),
        _ => {
            let message = "action must be block, unblock, close, set_limit, fund, withdraw, \
                set_quota, suspend, reinstate, stop_debits, resume_debits, \
                set_cap, clear_cap, two_person_on or two_person_off";
            return Err(Problem::invalid("unknown_action", message));
        }
    };
    // Refuse fields that the action does not use. For example, an operator who suspends a member
    // and also names an account may have meant to affect only that account.
    if [account, member, overdraft_limit, amount, quota, cap, warn_below]
        .iter()
        .any(Option::is_some)
    {
        return Err(Problem::invalid(
            "unexpected_field",
            "the request has a field that this action does not take",
        ));
    }
    Ok((string("id", id, text::id)?, change))
}

pub(super) async fn audit(session: Caller, RawQuery(query): RawQuery) -> Response {
    let malformed = || {
        Problem::invalid("invalid_query", "this path takes after=N and limit=N, as whole numbers")
    };
    let (mut after, mut limit) = (0, 0);
    for pair in query.iter().flat_map(|query| query.split_terminator('&')) {
        match pair.split_once('=') {
            Some(("after", number)) => after = text::number(number).ok_or_else(malformed)?,
            Some(("limit", number)) => limit = text::number(number).ok_or_else(malformed)?,
            _ => return Err(malformed().into()),
        }
    }
    match session.call(Call::Audit { after, limit }).await {
        Reply::Audit(entries) => Ok(Json(audit_json::page(&entries, after))),
        other => Err(refusal(other).into()),
    }
}
