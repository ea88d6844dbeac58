//! The HTTP routes of the two-person rule's proposals.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, Request};
use axum::http::Uri;
use ledger::{
    Proposal, ProposalAnswer, ProposalNumber, ProposalQuery, ProposalRefusal, ProposalStep,
};
use serde::Deserialize;
use serde_json::{Value, json};
use service::{
    ACT_BYTES_MAX, ACTS_MAX, Call, PROPOSAL_BYTES_MAX, PROPOSAL_SECONDS, PROPOSAL_SECONDS_MAX,
    Reply,
};
use wire::{Class, Problem, text};

use super::pages::parameters;
use super::response::refusal;
use super::{Caller, ErrorResponse, SMALL_BYTES_MAX, request};
use crate::admin_json::time;

type Response = Result<Json<Value>, ErrorResponse>;
type Number = Result<Path<String>, PathRejection>;

pub(super) async fn propose(session: Caller, request: Request) -> Response {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Fields {
        acts: BTreeSet<String>,
        seconds: Option<u32>,
    }
    let Fields { acts, seconds } =
        request::object(&request::body(request, PROPOSAL_BYTES_MAX).await?)?;
    let seconds = seconds.unwrap_or(PROPOSAL_SECONDS);
    let is_line = |act: &String| {
        (1..=ACT_BYTES_MAX).contains(&act.len()) && act.bytes().all(|it| matches!(it, b' '..=b'~'))
    };
    if !((1..=ACTS_MAX).contains(&acts.len())
        && acts.iter().all(is_line)
        && (1..=PROPOSAL_SECONDS_MAX).contains(&seconds))
    {
        let message = format!(
            "a proposal has 1 to {ACTS_MAX} acts, each of 1 to {ACT_BYTES_MAX} printable ASCII \
             characters, and lasts 1 to {PROPOSAL_SECONDS_MAX} seconds"
        );
        return Err(Problem::invalid("invalid_proposal", message).into());
    }
    answer(session, ProposalStep::Propose { acts: acts.into(), seconds }.into()).await
}

pub(super) async fn approve(session: Caller, path: Number, request: Request) -> Response {
    empty_body(request).await?;
    answer(session, ProposalStep::Approve(number(path)?).into()).await
}

pub(super) async fn cancel(session: Caller, path: Number, request: Request) -> Response {
    empty_body(request).await?;
    answer(session, ProposalStep::Cancel(number(path)?).into()).await
}

pub(super) async fn show(session: Caller, path: Number, uri: Uri) -> Response {
    request::no_parameters(&uri)?;
    answer(session, ProposalQuery::One(number(path)?).into()).await
}

pub(super) async fn list(session: Caller, uri: Uri) -> Response {
    #[derive(Default, Deserialize)]
    #[serde(default, deny_unknown_fields)]
    struct Parameters {
        after: ProposalNumber,
    }
    let Parameters { after } = parameters(&uri)?;
    answer(session, ProposalQuery::After(after).into()).await
}

async fn empty_body(request: Request) -> Result<(), Problem> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Fields {}
    let Fields {} = request::object_or_empty(&request::body(request, SMALL_BYTES_MAX).await?)?;
    Ok(())
}

fn number(path: Number) -> Result<ProposalNumber, Problem> {
    let invalid = || Problem::invalid("invalid_proposal", "a proposal is named by its number");
    path.ok().and_then(|path| text::number(&path)).ok_or_else(invalid)
}

async fn answer(session: Caller, call: Call) -> Response {
    let answer = match session.call(call).await {
        Reply::Proposal(answer) => *answer,
        other => return Err(refusal(other).into()),
    };
    match answer {
        ProposalAnswer::One(proposal) => Ok(Json(json_of(&proposal))),
        ProposalAnswer::List { is_two_person, proposals } => {
            let proposals = Vec::from_iter(proposals.iter().map(json_of));
            Ok(Json(json!({ "two_person": is_two_person, "proposals": proposals })))
        }
        ProposalAnswer::Refused(why) => {
            let (class, reason) = match why {
                ProposalRefusal::Unknown => (Class::NotFound, "unknown_proposal"),
                ProposalRefusal::OwnProposal => (Class::Conflict, "own_proposal"),
                ProposalRefusal::TooMany => (Class::Conflict, "too_many_proposals"),
            };
            Err(Problem::new(class, reason, why.to_string()).into())
        }
    }
}

fn json_of(
    Proposal { number, acts, count, proposed_by, approved_by, expires }: &Proposal,
) -> Value {
    json!({
        "proposal": number.to_string(), "acts": acts, "count": count,
        "proposed_by": proposed_by, "approved_by": approved_by, "expires": time(expires.0),
    })
}
