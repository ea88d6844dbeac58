//! The routes for a member's position, its accounts and its declines. The command line shares the JSON.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, Request};
use axum::http::Uri;
use ledger::{AccountId, Confirmation, Decline, LivePosition, MemberId, Timestamp};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use service::{Call, MemberCall, MemberReply, Reply};
use wire::{Problem, text};

use super::pages::{Segment, parameters, segment, time_span};
use super::request::{self, Field, no_parameters, object, object_or_empty, string};
use super::response::{decline_reason, refusal};
use super::{AccountJson, Caller, ErrorResponse, SMALL_BYTES_MAX};
use crate::json::{
    AccountNumber, Amount, CapAmount, Member, PageLimit, SettlementTime, Sum, Time, Uuid, sorted,
};

type Response = Result<Json<Value>, ErrorResponse>;
type MemberAndAccount = Result<Path<(String, String)>, PathRejection>;

pub(super) async fn list(session: Caller, uri: Uri) -> Response {
    no_parameters(&uri)?;
    match session.call(Call::ListMembers).await {
        Reply::Members(list) => Ok(Json(members_json(&list))),
        other => Err(refusal(other).into()),
    }
}

pub(super) async fn position(session: Caller, member: Segment, uri: Uri) -> Response {
    no_parameters(&uri)?;
    ask(session, &segment(member), MemberCall::Position).await
}

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct AccountsParameters {
    /// The previous page's `next`.
    after: String,
    #[schemars(with = "PageLimit")]
    limit: u64,
}

pub(super) async fn accounts(session: Caller, member: Segment, uri: Uri) -> Response {
    let AccountsParameters { after, limit } = parameters(&uri)?;
    let call = MemberCall::Accounts { after: wire::cursor(after)?, limit: wire::page_limit(limit) };
    ask(session, &segment(member), call).await
}

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct DeclinesParameters {
    /// Return only what has this time or a later one. Write + as %2B.
    #[schemars(with = "Option<Time>")]
    from: Option<String>,
    /// Return only what has an earlier time.
    #[schemars(with = "Option<Time>")]
    to: Option<String>,
    /// The previous page's `next`.
    after: String,
    #[schemars(with = "PageLimit")]
    limit: u64,
}

pub(super) async fn declines(session: Caller, member: Segment, uri: Uri) -> Response {
    let DeclinesParameters { from, to, after, limit } = parameters(&uri)?;
    let (after, limit) = (wire::cursor(after)?, wire::page_limit(limit));
    let call = MemberCall::Declines { span: time_span(from, to)?, after, limit };
    ask(session, &segment(member), call).await
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct OwnOpeningRequest<'a> {
    #[serde(borrow)]
    #[schemars(with = "AccountNumber")]
    account: Field<'a>,
}

pub(super) async fn open(session: Caller, member: Segment, request: Request) -> Response {
    let body = request::body(request, SMALL_BYTES_MAX).await?;
    let account = string("account", object::<OwnOpeningRequest>(&body)?.account, text::account)?;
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

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct BlockRequest<'a> {
    /// The account's, as the member last saw it.
    #[serde(borrow)]
    #[schemars(with = "Option<u32>")]
    block_revision: Field<'a>,
}

async fn block_request(
    path: MemberAndAccount,
    request: Request,
) -> Result<(String, AccountId, Option<u32>), Problem> {
    let body = request::body(request, SMALL_BYTES_MAX).await?;
    let BlockRequest { block_revision } = object_or_empty(&body)?;
    let seen = block_revision.map(|it| request::number("block_revision", Some(it), text::count));
    let (member, account) = path.map(|path| path.0).unwrap_or_default();
    Ok((member, text::account(&account)?, seen.transpose()?))
}

pub(super) async fn confirm_own(session: Caller, member: Segment, request: Request) -> Response {
    request::empty_body(request).await?;
    confirm(session, Confirmation::Member(text::member(&segment(member))?)).await
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct ConfirmationRequest {
    /// `operators` stands for the operators' blocks, suspensions and limits. `all` covers every member's
    /// own blocks too, and ends the pause.
    of: Whose,
}

#[derive(Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[schemars(inline)]
enum Whose {
    Operators,
    All,
}

pub(super) async fn confirm_many(session: Caller, request: Request) -> Response {
    let ConfirmationRequest { of } = object(&request::body(request, SMALL_BYTES_MAX).await?)?;
    let confirmation = match of {
        Whose::Operators => Confirmation::Operators,
        Whose::All => Confirmation::All,
    };
    confirm(session, confirmation).await
}

async fn confirm(session: Caller, confirmation: Confirmation) -> Response {
    match session.call(Call::ConfirmBlocks(confirmation)).await {
        Reply::Member(reply) if let MemberReply::Changed { replayed, .. } = *reply => {
            Ok(Json(confirmed_json(replayed)))
        }
        other => Err(refusal(other).into()),
    }
}

#[derive(JsonSchema, Serialize)]
pub(super) struct Confirmed {
    #[schemars(extend("enum" = ["done"]))]
    outcome: &'static str,
    /// True if it was confirmed already, or if no payment is paused.
    replayed: bool,
}

pub fn confirmed_json(replayed: bool) -> Value {
    sorted(Confirmed { outcome: "done", replayed })
}

pub(super) async fn ask(session: Caller, member: &str, call: MemberCall) -> Response {
    let member = text::member(member)?;
    match session.call(Call::Member(member, call.into())).await {
        Reply::Member(reply) => Ok(Json(member_json(member, &reply)?)),
        other => Err(refusal(other).into()),
    }
}

/// Sums over the member's accounts, whatever their status.
#[derive(JsonSchema, Serialize)]
pub(super) struct Position {
    member: Member,
    balance: Sum,
    opening_balance: Sum,
    held: Sum,
    overdraft_limit: Sum,
    available: Sum,
    /// A suspended member's debits may be stopped too. That shows once it is reinstated.
    #[schemars(extend("enum" = ["active", "debits_stopped", "suspended"]))]
    status: &'static str,
    /// `opening_balance` + `held` - `balance`.
    net_debit: Sum,
    /// The net debit cap. Without one, this and the next three are null.
    cap: Option<CapAmount>,
    /// `cap` - `net_debit`. A lower cap or a withdrawal can make it negative.
    headroom: Option<Sum>,
    warn_below: Option<CapAmount>,
    /// Whether `headroom` is less than `warn_below`.
    low: Option<bool>,
    /// The sums include no step with a later time.
    time: SettlementTime,
}

impl Position {
    fn of(member: MemberId, it: &LivePosition, time: Timestamp) -> Self {
        Self {
            member: member.into(),
            balance: Sum::of(it.balance),
            opening_balance: Sum::of(it.opening_balance),
            held: Sum::of(it.held),
            overdraft_limit: Sum::of(it.overdraft_limit),
            available: Sum::of(it.available()),
            status: it.status.name(),
            net_debit: Sum::of(it.net_debit()),
            cap: it.cap.map(|cap| cap.limit.into()),
            headroom: it.headroom().map(Sum::of),
            warn_below: it.cap.map(|cap| cap.warn_below.into()),
            low: it.is_low(),
            time: time.into(),
        }
    }
}

#[derive(JsonSchema, Serialize)]
pub(super) struct MemberList {
    /// Every member that has an account or a restriction, in order.
    members: Vec<Position>,
    time: SettlementTime,
}

pub fn members_json(&ledger::MemberList { ref members, time }: &ledger::MemberList) -> Value {
    let members = members.iter().map(|(&member, it)| Position::of(member, it, time)).collect();
    sorted(MemberList { members, time: time.into() })
}

#[derive(JsonSchema, Serialize)]
pub(super) struct AccountList {
    accounts: Vec<AccountJson>,
    /// Null on the last page. A page may be short before that.
    next: Option<String>,
    /// How many accounts the member may open by itself, for all time.
    quota: u32,
    quota_used: u32,
}

#[derive(JsonSchema, Serialize)]
pub(super) struct DeclineList {
    declines: Vec<DeclineJson>,
    /// Null on the last page. A page may be short before that.
    next: Option<String>,
    /// When the ledger was switched to rules 3. No decline up to that time is listed.
    listed_after: Time,
    /// True if the ledger's time has reached `to`, so that there will be no more.
    r#final: bool,
}

#[derive(JsonSchema, Serialize)]
#[schemars(rename = "Decline")]
struct DeclineJson {
    transfer: Uuid,
    step: u8,
    debit: AccountNumber,
    credit: AccountNumber,
    amount: Amount,
    total: Amount,
    reference: Option<String>,
    reason: &'static str,
    time: SettlementTime,
}

#[derive(JsonSchema, Serialize)]
pub(super) struct OwnChangeResult {
    #[schemars(extend("enum" = ["done"]))]
    outcome: &'static str,
    /// True if the account was so already.
    replayed: bool,
    /// The revision that a block or an unblock has made.
    block_revision: Option<u32>,
    /// Present for a restriction that was made, if the ledger has a standby. If it is false, the restriction is in
    /// force, but a promotion could lose it. Send the same request again to find out.
    #[serde(skip_serializing_if = "Option::is_none")]
    saved_at_standby: Option<bool>,
}

/// The JSON form of a reply to a member, unless that is a refusal.
pub fn member_json(member: MemberId, reply: &MemberReply) -> Result<Value, Problem> {
    Ok(match reply {
        MemberReply::Position(it, time) => sorted(Position::of(member, it, *time)),
        MemberReply::Accounts(list) => sorted(AccountList {
            accounts: list.accounts.iter().copied().map(AccountJson::from).collect(),
            next: list.next.as_ref().map(|it| it.0.clone()),
            quota: list.quota.allowed,
            quota_used: list.quota.used,
        }),
        MemberReply::Declines(list) => sorted(DeclineList {
            declines: list.declines.iter().map(decline).collect(),
            next: list.next.as_ref().map(|it| it.0.clone()),
            listed_after: list.listed_after.into(),
            r#final: list.is_final,
        }),
        &MemberReply::Changed { replayed, block_revision, saved_at_standby } => {
            sorted(OwnChangeResult { outcome: "done", replayed, block_revision, saved_at_standby })
        }
        MemberReply::Holds(list) => sorted(super::holds::HoldList::from(list)),
        &MemberReply::Refused(why) => return Err(why.into()),
    })
}

fn decline(it: &Decline) -> DeclineJson {
    DeclineJson {
        transfer: it.key.id.into(),
        step: it.key.number,
        debit: it.debit.into(),
        credit: it.first.credit.into(),
        amount: it.first.amount.into(),
        total: it.total.into(),
        reference: it.reference.get().map(Into::into),
        reason: decline_reason(it.reason),
        time: it.time.into(),
    }
}
