//! The HTTP routes of the two-person rule's proposals.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, Request};
use axum::http::Uri;
use ledger::{
    Proposal, ProposalAnswer, ProposalNumber, ProposalQuery, ProposalRefusal, ProposalStep,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use service::{
    ACT_BYTES_MAX, ACTS_MAX, Call, PROPOSAL_BYTES_MAX, PROPOSAL_SECONDS, PROPOSAL_SECONDS_MAX,
    Reply,
};
use wire::{Class, Problem, text};

use super::pages::parameters;
use super::response::refusal;
use super::{Caller, ErrorResponse, request};
use crate::json::{Act, Count, Time, sorted};

type Response = Result<Json<Value>, ErrorResponse>;
type Number = Result<Path<String>, PathRejection>;

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct ProposalRequest {
    #[schemars(with = "Vec<Act>", length(min = 1, max = ACTS_MAX))]
    acts: BTreeSet<String>,
    /// How long it lasts.
    #[schemars(range(min = 1, max = PROPOSAL_SECONDS_MAX), extend("default" = PROPOSAL_SECONDS))]
    seconds: Option<u32>,
}

pub(super) async fn propose(session: Caller, request: Request) -> Response {
    let ProposalRequest { acts, seconds } =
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
    request::empty_body(request).await?;
    answer(session, ProposalStep::Approve(number(path)?).into()).await
}

pub(super) async fn cancel(session: Caller, path: Number, request: Request) -> Response {
    request::empty_body(request).await?;
    answer(session, ProposalStep::Cancel(number(path)?).into()).await
}

pub(super) async fn show(session: Caller, path: Number, uri: Uri) -> Response {
    request::no_parameters(&uri)?;
    answer(session, ProposalQuery::One(number(path)?).into()).await
}

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct ListParameters {
    /// The last proposal of the page before.
    #[schemars(with = "Count")]
    after: ProposalNumber,
}

pub(super) async fn list(session: Caller, uri: Uri) -> Response {
    let ListParameters { after } = parameters(&uri)?;
    answer(session, ProposalQuery::After(after).into()).await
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
        ProposalAnswer::One(proposal) => Ok(Json(sorted(json_of(&proposal)))),
        ProposalAnswer::List { is_two_person, proposals } => {
            let proposals = Vec::from_iter(proposals.iter().map(json_of));
            Ok(Json(sorted(ProposalList { two_person: is_two_person, proposals })))
        }
        ProposalAnswer::Refused(why) => {
            let (class, reason) = match why {
                ProposalRefusal::Unknown => (Class::NotFound, "unknown_proposal"),
                ProposalRefusal::OwnProposal => (Class::Conflict, "own_proposal"),
                ProposalRefusal::TooMany => (Class::Conflict, "too_many_proposals"),
                ProposalRefusal::UnknownAccount(_) => (Class::Conflict, "unknown_account"),
            };
            Err(Problem::new(class, reason, why.to_string()).into())
        }
    }
}

#[derive(JsonSchema, Serialize)]
pub(super) struct ProposalList {
    two_person: bool,
    proposals: Vec<ProposalJson>,
}

#[derive(JsonSchema, Serialize)]
#[schemars(rename = "Proposal")]
pub(super) struct ProposalJson {
    proposal: Count,
    acts: Vec<Act>,
    /// How many acts it has. A list shows only the first ten.
    count: usize,
    proposed_by: String,
    approved_by: Option<String>,
    expires: Time,
}

fn json_of(it: &Proposal) -> ProposalJson {
    ProposalJson {
        proposal: Count::of(it.number),
        acts: it.acts.iter().cloned().map(Act).collect(),
        count: it.count,
        proposed_by: it.proposed_by.to_string(),
        approved_by: it.approved_by.map(|name| name.to_string()),
        expires: it.expires.into(),
    }
}
