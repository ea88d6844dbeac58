//! The routes with which a payee posts or voids a hold, and returns a transfer.

use axum::extract::Request;
use ledger::FollowUp;
use schemars::JsonSchema;
use serde::Deserialize;
use service::PaymentCall;
use wire::{Problem, text};

use super::pages::{Segment, segment};
use super::request::{self, Field, object_or_empty, optional, string};
use super::{Caller, SMALL_BYTES_MAX, TransferResult};
use crate::json::{Amount, Code, Uuid};

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct PostRequest<'a> {
    /// The default is all.
    #[serde(borrow)]
    #[schemars(with = "Option<Amount>")]
    amount: Field<'a>,
}

pub(super) async fn post(session: Caller, id: Segment, request: Request) -> TransferResult {
    follow_up(session, id, request, read_post).await
}

pub(crate) fn read_post(json: &[u8]) -> Result<FollowUp, Problem> {
    let PostRequest { amount } = object_or_empty(json)?;
    optional("amount", amount, text::amount).map(FollowUp::Post)
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct VoidRequest<'a> {
    #[serde(borrow)]
    #[schemars(with = "Option<Code>")]
    code: Field<'a>,
}

pub(super) async fn void(session: Caller, id: Segment, request: Request) -> TransferResult {
    follow_up(session, id, request, read_void).await
}

pub(crate) fn read_void(json: &[u8]) -> Result<FollowUp, Problem> {
    let VoidRequest { code } = object_or_empty(json)?;
    Ok(FollowUp::Void(optional("code", code, text::code)?.unwrap_or_default()))
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct ReturnRequest<'a> {
    /// The idempotency key. It need be unique only among this transfer's returns.
    #[serde(borrow)]
    #[schemars(with = "Uuid")]
    return_id: Field<'a>,
    #[schemars(with = "Amount")]
    amount: Field<'a>,
    #[schemars(with = "Option<Code>")]
    code: Field<'a>,
}

pub(super) async fn give_back(session: Caller, id: Segment, request: Request) -> TransferResult {
    let read = |json: &[u8]| {
        let ReturnRequest { return_id, amount, code } = object_or_empty(json)?;
        Ok(FollowUp::Return(
            string("return_id", return_id, text::return_id)?,
            string("amount", amount, text::amount)?,
            optional("code", code, text::code)?.unwrap_or_default(),
        ))
    };
    follow_up(session, id, request, read).await
}

async fn follow_up(
    session: Caller,
    id: Segment,
    request: Request,
    read: fn(&[u8]) -> Result<FollowUp, Problem>,
) -> TransferResult {
    let (body, written) = (request::body(request, SMALL_BYTES_MAX).await, segment(id));
    let id = text::id(&written);
    let written = id.is_ok().then_some(written);
    match id.and_then(|id| Ok(PaymentCall::FollowUp(id, read(&body?)?))) {
        Ok(call) => TransferResult::new(written, session.call(call.into()).await),
        Err(problem) => TransferResult::refused(written, problem),
    }
}
