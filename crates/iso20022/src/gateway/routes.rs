//! The gateway's HTTP API.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderValue, StatusCode, Uri, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use config::{LEDGER_HEADER, LedgerChanged};
use serde::Deserialize;
use serde_json::json;
use tokio::time::timeout;
use uuid::Uuid;
use wire::{Class, Problem, text};

use super::Gateway;
use super::inbox::Page;
use crate::http::{Failure, Segments, message_in, query_of, retry};
use crate::read::{Content, Message};
use crate::write::Written;

const WAIT_SECONDS_MAX: u64 = 60;
const READY_WITHIN: Duration = Duration::from_secs(2);
/// The header with the cursor of a statement's next page.
const NEXT_HEADER: &str = "meridian-next";

pub fn routes(gateway: Arc<Gateway>) -> Router {
    Router::new()
        .route("/iso/messages", post(message))
        .route("/iso/inbox", get(inbox))
        .route("/iso/statements/{account}", get(statement))
        .route("/livez", get(async || "ok\n"))
        .route("/readyz", get(readiness))
        .layer(from_fn_with_state(gateway.clone(), admit))
        .with_state(gateway)
}

async fn admit(State(gateway): State<Arc<Gateway>>, request: Request, next: Next) -> Response {
    let mut response = match check(&gateway, &request).and_then(|()| Ok(gateway.place()?)) {
        Ok(_place) => next.run(request).await,
        Err(failure) => failure.into_response(),
    };
    let newest = gateway.client.ledger().change().map_or(gateway.ledger, |change| change.new);
    let ledger = HeaderValue::try_from(newest.to_string()).expect("a UUID is plain text");
    response.headers_mut().insert(LEDGER_HEADER, ledger);
    response
}

fn check(gateway: &Gateway, request: &Request) -> Result<(), Failure> {
    // Without TLS, any web page that a browser on this machine shows could otherwise pay or read.
    if request.headers().contains_key(header::ORIGIN)
        || !gateway.has_tls && !names_loopback(request)
    {
        let message = "a gateway serves no browser, and without --hub-ca only the host localhost or a loopback address";
        return Err(Problem::new(Class::Forbidden, "forbidden", message).into());
    }
    if let Some(change) = gateway.client.ledger().change() {
        return Err(Failure::LedgerChanged(change));
    }
    for named in request.headers().get_all(LEDGER_HEADER) {
        let invalid = |_| {
            Problem::invalid(
                "invalid_ledger",
                "Meridian-Ledger must be a UUID from an earlier answer",
            )
        };
        let (named, own) =
            (Uuid::try_parse_ascii(named.as_bytes()).map_err(invalid)?, gateway.ledger);
        if named < own {
            return Err(Failure::LedgerChanged(LedgerChanged::between(
                named,
                own,
                gateway.predecessor,
            )));
        } else if named > own {
            return Err(Failure::Obsolete(own));
        }
    }
    Ok(())
}

fn names_loopback(request: &Request) -> bool {
    let of_header = || Authority::try_from(request.headers().get(header::HOST)?.as_bytes()).ok();
    request.uri().authority().cloned().or_else(of_header).is_none_or(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost")
            || host.parse().is_ok_and(|it: IpAddr| it.is_loopback())
    })
}

async fn message(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
) -> Result<Response, Failure> {
    let bytes = message_in(request.into_body()).await?;
    let passed_on = |key| Ok((StatusCode::ACCEPTED, Json(json!({ "key": key }))).into_response());
    let report = match &Message::read(&bytes)?.content {
        Content::Payment(it) => gateway.pay(it, &bytes).await?.write(&it.labels, &gateway.currency),
        Content::Accept(it) => gateway.accept(it).await?,
        Content::Reject(it, code) => gateway.reject(it, *code).await?,
        Content::StatusRequest(it) => gateway.status(it).await?,
        Content::Return(it) => gateway.give_back(it, &bytes).await?,
        Content::Recall(it) => return passed_on(gateway.recall(it, &bytes).await?),
        Content::RecallAnswer(it) => return passed_on(gateway.answer_recall(it, &bytes).await?),
    };
    Ok(report.into_response())
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct InboxQuery {
    after: String,
    wait: u64,
}

async fn inbox(State(gateway): State<Arc<Gateway>>, uri: Uri) -> Result<Json<Page>, Failure> {
    let InboxQuery { after, wait } = query_of(&uri)?;
    gateway.inbox(&after, Duration::from_secs(wait.min(WAIT_SECONDS_MAX))).await.map(Json)
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct StatementQuery {
    cutoff: Option<String>,
    cursor: String,
}

async fn statement(
    State(gateway): State<Arc<Gateway>>,
    Segments(account): Segments<String>,
    uri: Uri,
) -> Result<Response, Failure> {
    let StatementQuery { cutoff, cursor } = query_of(&uri)?;
    let cutoff = cutoff.map_or(Ok(None), |it| text::cutoff_or_latest(&it))?;
    let (page, next) = gateway.statement(text::account(&account)?, cutoff, &cursor).await?;
    Ok((next.map(|next| [(NEXT_HEADER, next)]), page).into_response())
}

/// A gateway is ready if the ledger answers a read, and enough relays take messages.
async fn readiness(State(gateway): State<Arc<Gateway>>) -> Result<Response, Failure> {
    let relays = gateway.relays.readiness().await?;
    let read = timeout(READY_WITHIN, gateway.client.balance(gateway.reject_account)).await;
    read.map_err(|_| retry("unavailable", "the ledger does not answer"))??;
    Ok(Json(json!({ "member": gateway.member, "relays": relays })).into_response())
}

impl IntoResponse for Written {
    fn into_response(self) -> Response {
        ([(header::CONTENT_TYPE, "application/xml")], self.xml).into_response()
    }
}
