//! A connection's requests, from their first bytes to the end of their responses.
//!
//! A request is read whole, and then takes a [`Shortcut`] or is [`Routed`]. Only a stream of calls,
//! or of reflection, begins sooner.
//!
//! Invariant: whichever way it takes, no request reaches the node before it has passed the checks of
//! its member's memory and of the ledger that it names.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::http::header::CONNECTION;
use axum::response::{IntoResponse, Response};
use framing::{Event, Fields, Protocol, StreamId};
use service::{Reply, RetryReason};
use tokio::time::Instant;
use wire::{Class, Problem, checksum};

use super::checked;
use super::mailbox::{Mail, Mailbox};
use super::routed::{self, Handler, Routed};
use super::shortcut::Shortcut;
use crate::backend::{REPLY_TIMEOUT, Session};
use crate::grpc::{self, Exchange, reflection};
use crate::memory::{Charge, Memory, too_much_memory};
use crate::served_ledger::names_ledger;
use crate::{ServedLedger, http};

const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// No route takes a body of this size, and none accepts such a gRPC message. The rest of a longer one
/// is read and dropped, because most clients do not read a response until they have sent their request.
const BODY_BYTES_KEPT: usize = http::BODY_BYTES_MAX + 1;
/// What a request takes apart from its head and body, and what each header takes once it is routed.
const JSON_REQUEST_BYTES: usize = 8 << 10;
const GRPC_REQUEST_BYTES: usize = 24 << 10;
const HEADER_BYTES: usize = 128;
/// Decoding more input than this may take many milliseconds.
const SMALL_INPUT_BYTES: usize = 64 << 10;

pub(super) enum Service {
    Open(Session, axum::Router),
    /// Every request gets this answer.
    Refused(Problem),
}

pub(super) struct Requests {
    service: Service,
    ledger: ServedLedger,
    pub memory: Arc<Memory>,
    pub mailbox: Arc<Mailbox>,
    open: BTreeMap<StreamId, Request>,
    /// The first of the woken requests for which the last turn had no time.
    next_due: StreamId,
    /// Whether a request has had large input since the timeouts were last checked.
    pub has_large_input: bool,
}

enum Request {
    Arriving(Box<Arriving>),
    /// Its call is in the node until this deadline.
    Called(Shortcut, Instant),
    Routed(Box<Routed>),
    Exchange(Box<Exchange>),
    Reflection(Box<Routed>, reflection::Input),
}

struct Arriving {
    head: Fields,
    body: Vec<u8>,
    /// A gRPC call over HTTP/2 has none. Its member's budget bounds it, and its client must answer pings.
    deadline: Option<Instant>,
    charge: Charge,
}

impl Requests {
    pub fn new(service: Service, ledger: ServedLedger, memory: Arc<Memory>) -> Self {
        Self {
            service,
            ledger,
            memory,
            mailbox: Arc::default(),
            open: BTreeMap::new(),
            next_due: 0,
            has_large_input: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// Whether a request has come whole, and its response has not ended.
    pub fn is_answering(&self) -> bool {
        self.open.values().any(|request| !matches!(request, Request::Arriving(_)))
    }

    pub fn handle(&mut self, event: Event, protocol: &mut impl Protocol, now: Instant) {
        match event {
            Event::Head { stream, fields, ends } => self.begin(stream, fields, ends, protocol, now),
            Event::Data { stream, bytes, ends } => {
                self.take_data(stream, bytes, ends, protocol, now)
            }
            Event::Unreadable(stream, _)
                if let Some(Request::Arriving(_)) = self.open.get(&stream) =>
            {
                let problem =
                    Problem::invalid("incomplete_body", "the request body was incomplete");
                self.stop_reading(stream, Some(problem), protocol, now);
            }
            Event::Unreadable(stream, flaw) => {
                self.open.remove(&stream);
                self.respond(stream, http::refuse_unreadable(flaw), None, protocol);
            }
            Event::Reset(stream) => drop(self.open.remove(&stream)),
            Event::Drained(stream) => self.advance(stream, protocol),
            Event::Control => {}
        }
    }

    pub fn session(&self) -> Option<&Session> {
        if let Service::Open(session, _) = &self.service { Some(session) } else { None }
    }

    /// Empties `mail`. What is for a request that has ended is dropped.
    pub fn deliver(
        &mut self,
        Mail { answers, woken }: &mut Mail,
        protocol: &mut impl Protocol,
        has_time: impl Fn() -> bool,
    ) {
        for (stream, answer) in answers.drain(..) {
            match self.open.get_mut(&stream) {
                Some(Request::Called(..)) => self.answer(stream, answer.reply.open(), protocol),
                Some(Request::Exchange(exchange)) => {
                    exchange.take_answer(answer);
                    woken.extend((woken.last() != Some(&stream)).then_some(stream));
                }
                _ => {}
            }
        }
        woken.sort_unstable_by_key(|stream| stream.wrapping_sub(self.next_due));
        woken.dedup();
        for (place, &stream) in woken.iter().enumerate() {
            if place > 0 && !has_time() {
                self.next_due = stream;
                self.mailbox.wake_all(&woken[place..]);
                break;
            }
            if let Some(Request::Exchange(exchange)) = self.open.get_mut(&stream) {
                exchange.note_delivery();
            }
            self.advance(stream, protocol);
        }
        woken.clear();
    }

    /// Gives up what is overdue, and returns the next deadline.
    pub fn time_out(&mut self, protocol: &mut impl Protocol, now: Instant) -> Option<Instant> {
        let overdue = self.open.iter().filter(|(_, it)| it.deadline().is_some_and(|it| it <= now));
        for stream in Vec::from_iter(overdue.map(|(&stream, _)| stream)) {
            if let Request::Called(..) = self.open[&stream] {
                self.answer(stream, Reply::Retry(RetryReason::OutcomeUnknown), protocol);
            } else {
                self.stop_reading(stream, Some(body_too_slow()), protocol, now);
            }
        }
        self.has_large_input = self.open.values().any(|it| it.input_bytes() > SMALL_INPUT_BYTES);
        self.open.values().filter_map(Request::deadline).min()
    }

    fn begin<P: Protocol>(
        &mut self,
        stream: StreamId,
        head: Fields,
        ends: bool,
        protocol: &mut P,
        now: Instant,
    ) {
        let is_grpc = grpc::is_grpc(&head);
        let problem = match &self.service {
            Service::Refused(problem) => Some(problem.clone()),
            Service::Open(..) => (!self.memory.has_room()).then(too_much_memory),
        };
        if let Some(problem) = problem {
            return self.respond(stream, refusal(problem, is_grpc), Some(&head), protocol);
        }
        if is_grpc && grpc::is_unknown_method(&head) && P::IS_MULTIPLEXED {
            let refusal = tonic::Status::unimplemented("this node has no such method").into_http();
            return self.respond(stream, refusal, Some(&head), protocol);
        }
        let fixed = if is_grpc { GRPC_REQUEST_BYTES } else { JSON_REQUEST_BYTES };
        let charge =
            self.memory.charge(fixed + head.allocated_bytes() + head.count() * HEADER_BYTES);
        let deadline = (!is_grpc || !P::IS_MULTIPLEXED).then(|| now + BODY_TIMEOUT);
        let request = Arriving { head, body: Vec::new(), deadline, charge };
        if is_grpc
            && (Exchange::is_opened_by(&request.head)
                || P::IS_MULTIPLEXED && reflection::is_opened_by(&request.head))
        {
            self.start(stream, request, None, protocol, now);
            self.take_data(stream, &[], ends, protocol, now);
        } else if ends {
            self.start(stream, request, None, protocol, now);
        } else {
            self.open.insert(stream, Request::Arriving(request.into()));
        }
    }

    fn take_data(
        &mut self,
        stream: StreamId,
        bytes: &[u8],
        ends: bool,
        protocol: &mut impl Protocol,
        now: Instant,
    ) {
        let request = match self.open.get_mut(&stream) {
            Some(Request::Arriving(request)) => request,
            Some(Request::Exchange(exchange)) => {
                exchange.take_data(bytes, ends);
                self.has_large_input |= exchange.input_bytes() > SMALL_INPUT_BYTES;
                return self.advance(stream, protocol);
            }
            Some(Request::Reflection(_, input)) => {
                protocol.release(stream);
                if !input.take(bytes, ends) {
                    self.open.remove(&stream);
                    protocol.abort(stream);
                }
                return;
            }
            _ => return protocol.release(stream),
        };
        protocol.release(stream);
        let Arriving { body, charge, deadline, .. } = &mut **request;
        let (kept, before) = (bytes.len().min(BODY_BYTES_KEPT - body.len()), body.capacity());
        if kept > 0 && !self.memory.has_room() {
            return self.stop_reading(stream, Some(too_much_memory()), protocol, now);
        }
        body.extend_from_slice(&bytes[..kept]);
        charge.add(body.capacity() - before);
        self.has_large_input |= body.len() > SMALL_INPUT_BYTES;
        if ends || deadline.is_none() && body.len() == BODY_BYTES_KEPT {
            self.stop_reading(stream, None, protocol, now);
        }
    }

    fn stop_reading(
        &mut self,
        stream: StreamId,
        cut_short: Option<Problem>,
        protocol: &mut impl Protocol,
        now: Instant,
    ) {
        if let Some(Request::Arriving(request)) = self.open.remove(&stream) {
            self.start(stream, *request, cut_short, protocol, now);
        }
    }

    /// `cut_short` says why the body is incomplete, if it is.
    fn start<P: Protocol>(
        &mut self,
        stream: StreamId,
        Arriving { head, body, charge, .. }: Arriving,
        cut_short: Option<Problem>,
        protocol: &mut P,
        now: Instant,
    ) {
        let Service::Open(session, router) = &self.service else {
            unreachable!("a refused connection reads no request")
        };
        let (is_grpc, address) = (grpc::is_grpc(&head), self.mailbox.address(stream));
        if let Err(mismatch) = self.ledger.check(&head) {
            let refusal =
                if is_grpc { mismatch.into_grpc() } else { http::refuse_mismatch(&head, mismatch) };
            self.respond(stream, refusal, Some(&head), protocol);
        } else if is_grpc && let Some(problem) = cut_short {
            self.respond(stream, refusal(problem, is_grpc), Some(&head), protocol);
        } else if is_grpc
            && P::IS_MULTIPLEXED
            && Exchange::is_opened_by(&head)
            && grpc::is_uncompressed(&head)
        {
            let session = session.clone().naming_ledger(names_ledger(&head));
            let exchange = Exchange::open(session, &head, address, charge, &self.ledger, protocol);
            self.open.insert(stream, Request::Exchange(exchange.into()));
        } else if is_grpc && P::IS_MULTIPLEXED && reflection::is_opened_by(&head) {
            if let Err(reason) = session.count_local_read() {
                return self.respond(
                    stream,
                    refusal(reason.into(), is_grpc),
                    Some(&head),
                    protocol,
                );
            }
            charge.add(reflection::STREAM_BYTES);
            let (input, body) = reflection::Input::new();
            let handler = routed::handler(session, router, &head, body, None);
            let mut routed = Routed::new(handler, address, true, charge);
            if routed.advance(&self.ledger, protocol).is_pending() {
                self.open.insert(stream, Request::Reflection(routed.into(), input));
            }
        } else if !is_grpc
            && let Some(stated) = head.get(checksum::HEADER)
            // The handler refuses a body that is not all here, and says why.
            && cut_short.is_none()
            && body.len() < BODY_BYTES_KEPT
        {
            let route = |body: Vec<u8>| routed::handler(session, router, &head, body.into(), None);
            let handler = checked::handler(&head, stated, body, route);
            self.run(stream, handler, Some(&head), charge, protocol);
        } else if cut_short.is_none()
            && let Some((shortcut, call)) = Shortcut::find(&head, &body, is_grpc)
        {
            session.submit_to([(0, call)].into_iter(), &address);
            self.open.insert(stream, Request::Called(shortcut, now + REPLY_TIMEOUT));
        } else {
            let handler = routed::handler(session, router, &head, body.into(), cut_short);
            self.run(stream, handler, Some(&head), charge, protocol);
        }
    }

    fn answer(&mut self, stream: StreamId, reply: Reply, protocol: &mut impl Protocol) {
        if let Some(Request::Called(shortcut, _)) = self.open.remove(&stream)
            && let Some(refusal) = shortcut.answer(stream, reply, &self.ledger, protocol)
        {
            self.respond(stream, refusal, None, protocol);
        }
    }

    fn respond(
        &mut self,
        stream: StreamId,
        response: Response,
        head: Option<&Fields>,
        protocol: &mut impl Protocol,
    ) {
        let handler = Box::pin(std::future::ready(Ok(response)));
        self.run(stream, handler, head, self.memory.charge(0), protocol);
    }

    fn run(
        &mut self,
        stream: StreamId,
        handler: Handler,
        head: Option<&Fields>,
        charge: Charge,
        protocol: &mut impl Protocol,
    ) {
        let wants_body = head.is_none_or(|head| head.get(":method") != Some(b"HEAD"));
        let handler = checked::answering(head, handler);
        let mut routed = Routed::new(handler, self.mailbox.address(stream), wants_body, charge);
        if routed.advance(&self.ledger, protocol).is_pending() {
            self.open.insert(stream, Request::Routed(routed.into()));
        }
    }

    fn advance(&mut self, stream: StreamId, protocol: &mut impl Protocol) {
        let polled = match self.open.get_mut(&stream) {
            Some(Request::Routed(routed) | Request::Reflection(routed, _)) => {
                routed.advance(&self.ledger, protocol)
            }
            Some(Request::Exchange(exchange)) => exchange.advance(protocol),
            _ => return,
        };
        if polled.is_ready() {
            self.open.remove(&stream);
        }
    }
}

impl Request {
    fn input_bytes(&self) -> usize {
        match self {
            Self::Arriving(request) => request.body.len(),
            Self::Exchange(exchange) => exchange.input_bytes(),
            Self::Called(..) | Self::Routed(_) | Self::Reflection(..) => 0,
        }
    }

    fn deadline(&self) -> Option<Instant> {
        match self {
            Self::Arriving(request) => request.deadline,
            Self::Called(_, deadline) => Some(*deadline),
            Self::Routed(_) | Self::Exchange(_) | Self::Reflection(..) => None,
        }
    }
}

/// Refuses a request without reading its body, after which HTTP/1.1 cannot use the connection again.
fn refusal(problem: Problem, is_grpc: bool) -> Response {
    if !is_grpc {
        return ([(CONNECTION, "close")], http::ErrorResponse(problem)).into_response();
    }
    let code = match problem.class {
        Class::RateLimited => tonic::Code::ResourceExhausted,
        Class::Retry => tonic::Code::Unavailable,
        _ => tonic::Code::Unauthenticated,
    };
    tonic::Status::new(code, problem.message).into_http()
}

/// The answer is `retry`, because a slow network does not make the request invalid, and a final answer
/// could make a bank abandon the transfer.
fn body_too_slow() -> Problem {
    Problem::new(Class::Retry, "body_too_slow", "the body did not arrive in time; send it again")
}
