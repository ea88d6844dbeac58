//! Runs a request through the JSON router or the gRPC service, and sends the response that comes back.

use std::cell::RefCell;
use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, UNIX_EPOCH};

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::header::CONTENT_LENGTH;
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use framing::{Fields, Flaw, Header, Protocol, StreamId};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tower::ServiceExt;
use wire::Problem;

use super::Address;
use crate::backend::Session;
use crate::memory::Charge;
use crate::served_ledger::names_ledger;
use crate::{ServedLedger, grpc, http};

/// The gRPC service keeps the buffer of a response's longest message, and that grows by doubling.
const BUFFER_FACTOR: usize = 2;

pub(super) type Handler = BoxFuture<'static, Result<Response, Infallible>>;

pub(super) struct Routed {
    stream: StreamId,
    stage: Stage,
    waker: Waker,
    wants_body: bool,
    charge: Charge,
    /// The longest piece of the body so far.
    longest: usize,
}

enum Stage {
    Handling(Handler),
    Sending(Body),
}

/// `cut_short` says why the body is incomplete, if it is.
pub(super) fn handler(
    session: &Session,
    router: &axum::Router,
    head: &Fields,
    body: Body,
    cut_short: Option<Problem>,
) -> Handler {
    let request = head.iter().fold(Request::builder(), |request, (name, value)| match name {
        b":method" => request.method(value),
        b":path" => request.uri(value),
        [b':', ..] => request,
        _ => request.header(name, value),
    });
    let Ok(mut request) = request.body(body) else {
        return std::future::ready(Ok(http::refuse_unreadable(Flaw::Malformed))).boxed();
    };
    let session = session.clone().naming_ledger(names_ledger(head));
    if grpc::is_grpc(head) {
        return grpc::handle(session, head, request);
    }
    request.extensions_mut().insert(session);
    if let Some(problem) = cut_short {
        request.extensions_mut().insert(http::CutShort(problem));
    }
    router.clone().oneshot(request).boxed()
}

impl Routed {
    pub fn new(handler: Handler, address: Address, wants_body: bool, charge: Charge) -> Self {
        let (stream, stage) = (address.stream, Stage::Handling(handler));
        Self { stream, stage, waker: address.into_waker(), wants_body, charge, longest: 0 }
    }

    /// Is ready once the response has ended. The next piece of a body is made only when the last has
    /// gone, so a client that stops reading a live feed makes no more calls.
    pub fn advance(&mut self, ledger: &ServedLedger, protocol: &mut impl Protocol) -> Poll<()> {
        let (stream, context) = (self.stream, &mut Context::from_waker(&self.waker));
        let mut has_ended = false;
        if let Stage::Handling(handler) = &mut self.stage {
            let Ok(response) = ready!(handler.poll_unpin(context));
            let (mut head, body) = response.into_parts();
            // The router leaves the body out of its response to HEAD, but states its length.
            let stated =
                head.headers.remove(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
            let length = stated.or(body.size_hint().exact());
            has_ended = !self.wants_body || body.is_end_stream();
            begin_response(
                protocol,
                stream,
                ledger,
                head.status,
                headers_of(&head.headers),
                length,
                has_ended,
            );
            self.stage = Stage::Sending(body);
        }
        while !has_ended && let Stage::Sending(body) = &mut self.stage {
            if protocol.is_held_back(stream) {
                return Poll::Pending;
            }
            has_ended = true;
            match ready!(Pin::new(&mut *body).poll_frame(context)) {
                Some(Ok(ref frame)) if let Some(data) = frame.data_ref() => {
                    has_ended = body.is_end_stream();
                    protocol.send(stream, data, has_ended);
                    if !has_ended && data.len() > self.longest {
                        self.charge.add((data.len() - self.longest) * BUFFER_FACTOR);
                        self.longest = data.len();
                    }
                }
                Some(Ok(frame)) => protocol
                    .send_trailers(stream, frame.trailers_ref().into_iter().flat_map(headers_of)),
                Some(Err(_)) => protocol.abort(stream),
                None => protocol.send(stream, &[], true),
            }
        }
        Poll::Ready(())
    }
}

pub(crate) fn headers_of(headers: &HeaderMap) -> impl Iterator<Item = Header<'_>> {
    headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes()))
}

/// Every response begins here, and gets the ledger ID and the date.
pub(crate) fn begin_response<'a>(
    protocol: &mut impl Protocol,
    stream: StreamId,
    ledger: &ServedLedger,
    status: StatusCode,
    headers: impl IntoIterator<Item = Header<'a>>,
    length: Option<u64>,
    ends: bool,
) {
    thread_local! {
        /// A second since 1970, and its text.
        static DATE: RefCell<(Option<u64>, String)> = const { RefCell::new((None, String::new())) };
    }
    DATE.with_borrow_mut(|(second, date)| {
        let now = telemetry::unix_time().as_secs();
        if second.replace(now) != Some(now) {
            *date = httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_secs(now));
        }
        let own = headers.into_iter().map(|(name, value)| -> Header { (name, value) });
        let all = own.chain([ledger.header(), ("date", date.as_bytes())]);
        protocol.respond(stream, status, all, length, ends);
    });
}
