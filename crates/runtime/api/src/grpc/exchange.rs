//! A stream of calls, which its connection's job drives.
//!
//! It reads calls only when it has no reply left to write. This gives backpressure: when a client
//! stops reading replies, the node stops reading its calls, and HTTP/2 flow control then blocks the
//! client.

use std::collections::VecDeque;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use bytes::{Buf, Bytes, BytesMut};
use framing::grpc::{PREFIX_LEN, announced_len, encode, encode_with_trailer};
use framing::{Fields, Protocol};
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use prost::Message as _;
use service::{Reply, RetryReason};
use tonic::Status;
use wire::proto::{self, call};
use wire::{BATCH_MAX, Problem, checksum};

use super::{
    Batch, CONTENT_TYPE, MESSAGE_BYTES_MAX, SERVICE_PATH, answer, has_steps, invalid, is_checked,
    run_batch,
};
use crate::ServedLedger;
use crate::backend::{Answer, Session};
use crate::connection::{Address, begin_response, headers_of};
use crate::memory::{Charge, too_much_memory};

/// A message of replies takes no more once it has this size. gRPC libraries refuse one of over 4 MiB
/// unless they are told otherwise, and that would end the stream.
const REPLIES_BYTES_FULL: usize = 1024 * 1024;
/// How long a batch on a stream may go on starting transfers. Our clients try another node after a
/// second without a reply, so a long batch reports its progress sooner, and they send the rest.
const BATCH_START_WITHIN: Duration = Duration::from_millis(500);
/// The most unanswered batches on one stream. Admission control counts only the transfers that have
/// started, so it does not bound those that wait.
const BATCHES_MAX: usize = 256;
/// A buffer grows by doubling.
const BUFFER_FACTOR: usize = 2;
/// While its member is over its budget, a stream whose buffer is larger than this is ended. Nothing
/// else frees that, so the member would stay over its budget for as long as it kept its streams.
const BUFFER_BYTES_KEPT: usize = 100 << 10;
/// No budget pays for more spare room than this in the list of answers.
const ANSWERS_KEPT: usize = 32;

pub(crate) struct Exchange {
    session: Session,
    address: Address,
    waker: Waker,
    /// Whether each message, in both directions, ends with its checksum.
    is_checked: bool,
    /// What has come and has not been decoded.
    input: BytesMut,
    has_input_ended: bool,
    /// Once it is set, no more is read. The stream ends with it when every call has its reply.
    status: Option<Status>,
    /// The longest message so far, and the most that `input` has had to hold.
    longest: usize,
    fullest: usize,
    buffer_charge: Charge,
    _request_charge: Charge,
    /// How many calls have been started, apart from batches, whose answers have not come.
    unanswered: usize,
    /// How many calls it has read since the last delivery. Refusals come by the mailbox and need no
    /// permit, so only a limit on this bounds them.
    taken: usize,
    answers: VecDeque<Answer>,
    /// For that list while the stream is held back, because a refusal has no charge of its own.
    answers_charge: Charge,
    batches: FuturesUnordered<BoxFuture<'static, proto::Reply>>,
}

impl Exchange {
    /// Whether this gRPC request asks for a stream of calls.
    pub fn is_opened_by(head: &Fields) -> bool {
        head.get(":path").and_then(|it| it.strip_prefix(SERVICE_PATH.as_bytes()))
            == Some(b"Exchange")
    }

    pub fn open(
        session: Session,
        head: &Fields,
        address: Address,
        charge: Charge,
        ledger: &ServedLedger,
        protocol: &mut impl Protocol,
    ) -> Self {
        let is_checked = is_checked(head);
        let promise = is_checked.then_some((checksum::HEADER, checksum::ALGORITHM.as_bytes()));
        let headers = [("content-type", CONTENT_TYPE.as_bytes())].into_iter().chain(promise);
        begin_response(protocol, address.stream, ledger, StatusCode::OK, headers, None, false);
        Self {
            waker: address.clone().into_waker(),
            address,
            is_checked,
            input: BytesMut::new(),
            has_input_ended: false,
            status: None,
            longest: 0,
            fullest: 0,
            buffer_charge: session.memory.charge(0),
            _request_charge: charge,
            unanswered: 0,
            taken: 0,
            answers: VecDeque::new(),
            answers_charge: session.memory.charge(0),
            batches: FuturesUnordered::new(),
            session,
        }
    }

    /// Flow control bounds what this keeps, because it is released only once it has been decoded.
    pub fn take_data(&mut self, bytes: &[u8], ends: bool) {
        if self.status.is_none() {
            self.input.extend_from_slice(bytes);
            self.has_input_ended = ends;
            self.charge_for_buffer(self.input.len());
        }
    }

    /// How much has come and has not been decoded.
    pub fn input_bytes(&self) -> usize {
        self.input.len()
    }

    pub fn take_answer(&mut self, answer: Answer) {
        self.unanswered -= 1;
        self.answers.push_back(answer);
    }

    /// Notes that it has been given all the answers that were in the mailbox.
    pub fn note_delivery(&mut self) {
        self.taken = 0;
    }

    /// Sends the replies that are ready, and starts the calls that have come. It is ready once the
    /// stream has ended.
    pub fn advance(&mut self, protocol: &mut impl Protocol) -> Poll<()> {
        let stream = self.address.stream;
        while !protocol.is_held_back(stream) {
            if let Some(replies) = self.ready_replies() {
                protocol.send(stream, &self.message_of(replies), false);
            } else if let Some(status) = &self.status {
                protocol.release(stream);
                if self.unanswered > 0 || !self.batches.is_empty() {
                    break;
                }
                let mut trailers = HeaderMap::new();
                status.add_header(&mut trailers).expect("a status's text is escaped");
                protocol.send_trailers(stream, headers_of(&trailers));
                return Poll::Ready(());
            } else if self.taken >= BATCH_MAX {
                self.waker.wake_by_ref();
                break;
            } else {
                match self.next_calls() {
                    Ok(Some(calls)) => {
                        self.taken += calls.iter().map(size).sum::<usize>().max(1);
                        let (is_ping, replies) = (calls.is_empty(), self.start(calls));
                        if is_ping || !replies.is_empty() {
                            protocol.send(stream, &self.message_of(replies), false);
                        }
                    }
                    Ok(None) => {
                        protocol.release(stream);
                        break;
                    }
                    Err(status) => self.status = Some(status),
                }
            }
        }
        let room = self.answers.capacity().saturating_sub(ANSWERS_KEPT);
        self.answers_charge.set(room * size_of::<Answer>());
        Poll::Pending
    }

    fn message_of(&self, replies: Vec<proto::Reply>) -> Vec<u8> {
        let replies = proto::Replies { replies };
        if self.is_checked {
            encode_with_trailer(&replies, checksum::trailer)
        } else {
            encode(&replies)
        }
    }

    /// Takes a batch's reply, or as many of the oldest answers as fill one message.
    fn ready_replies(&mut self) -> Option<Vec<proto::Reply>> {
        if !self.batches.is_empty()
            && let Poll::Ready(Some(reply)) =
                self.batches.poll_next_unpin(&mut Context::from_waker(&self.waker))
        {
            return Some(vec![reply]);
        }
        let (mut replies, mut bytes) = (Vec::with_capacity(self.answers.len().min(BATCH_MAX)), 0);
        while bytes < REPLIES_BYTES_FULL
            && replies.len() < BATCH_MAX
            && let Some(answer) = self.answers.pop_front()
        {
            let reply = proto::Reply {
                tag: *answer.tag,
                kind: Some(wire::encode_reply(answer.reply.open())),
            };
            bytes += reply.encoded_len();
            replies.push(reply);
        }
        if self.answers.is_empty() {
            self.answers.shrink_to(ANSWERS_KEPT);
        }
        (!replies.is_empty()).then_some(replies)
    }

    /// Decodes the next message if it has come. Fails with the stream's status if none ever will.
    fn next_calls(&mut self) -> Result<Option<Vec<proto::Call>>, Status> {
        let Some(message) = self.next_message()? else {
            return match (self.has_input_ended, self.input.is_empty()) {
                (false, _) => Ok(None),
                (true, true) => Err(Status::ok("")),
                (true, false) => {
                    Err(Status::internal("the stream ended in the middle of a message"))
                }
            };
        };
        let proto::Calls { calls } = checksum::decode(message, self.is_checked)?;
        if calls.len() > BATCH_MAX {
            return Err(Status::invalid_argument(Problem::too_many("calls", BATCH_MAX).message));
        }
        Ok(Some(calls))
    }

    fn next_message(&mut self) -> Result<Option<Bytes>, Status> {
        let compressed =
            |_| Status::internal("a message is compressed, and the stream named no encoding");
        let Some(len) = announced_len(&self.input).map_err(compressed)? else { return Ok(None) };
        if len > MESSAGE_BYTES_MAX {
            let message =
                format!("a message has {len} bytes, and the limit is {MESSAGE_BYTES_MAX}");
            return Err(Status::out_of_range(message));
        }
        let is_large = self.longest * BUFFER_FACTOR > BUFFER_BYTES_KEPT;
        if (len > self.longest || is_large) && !self.session.memory.has_room() {
            return Err(Status::resource_exhausted(too_much_memory().message));
        }
        self.longest = self.longest.max(len);
        self.charge_for_buffer(len);
        if self.input.len() < PREFIX_LEN + len {
            return Ok(None);
        }
        self.input.advance(PREFIX_LEN);
        let message = self.input.split_to(len).freeze();
        // The buffer keeps the size of the longest message, but not that of a backlog.
        if self.input.is_empty() && self.fullest > self.longest + BUFFER_BYTES_KEPT / BUFFER_FACTOR
        {
            (self.input, self.fullest) = (BytesMut::new(), self.longest);
            self.buffer_charge.set(self.fullest * BUFFER_FACTOR);
        }
        Ok(Some(message))
    }

    fn charge_for_buffer(&mut self, len: usize) {
        if len > self.fullest {
            self.fullest = len;
            self.buffer_charge.set(len * BUFFER_FACTOR);
        }
    }

    /// Starts the well-formed calls, and returns what can be answered at once.
    fn start(&mut self, calls: Vec<proto::Call>) -> Vec<proto::Reply> {
        let Self { session, address, batches, unanswered, .. } = self;
        let mut replies = Vec::new();
        let start_batch = |tag, batch: Batch| {
            let session = session.clone();
            let waiting = session.memory.charge(batch.items.as_deref().map_or(0, size_of_val));
            batches.push(Box::pin(async move {
                drop(waiting);
                let kind = run_batch(&session, batch, BATCH_START_WITHIN).await;
                proto::Reply { tag, kind: Some(kind) }
            }));
        };
        let well_formed = calls.into_iter().filter_map(|proto::Call { tag, kind }| {
            match kind {
                Some(kind)
                    if (matches!(kind, call::Kind::Batch(_) | call::Kind::PaymentBatch(_))
                        || has_steps(&kind))
                        && (batches.len() >= BATCHES_MAX || !session.memory.has_room()) =>
                {
                    let refusal = wire::encode_reply(Reply::Retry(RetryReason::RateLimited));
                    replies.push(proto::Reply { tag, kind: Some(refusal) });
                }
                Some(call::Kind::Batch(batch)) => start_batch(tag, batch.into()),
                Some(call::Kind::PaymentBatch(batch)) => start_batch(tag, batch.into()),
                Some(kind) if has_steps(&kind) => {
                    let session = session.clone();
                    batches.push(Box::pin(async move { answer(&session, tag, kind).await }));
                }
                kind => match wire::decode_call(kind) {
                    Ok(call) => return Some((tag, call)),
                    Err(problem) => replies.push(invalid(tag, problem)),
                },
            }
            None
        });
        session.submit_to(well_formed.inspect(|_| *unanswered += 1), address);
        replies
    }
}

/// How many calls this one counts as.
fn size(call: &proto::Call) -> usize {
    match &call.kind {
        Some(call::Kind::Batch(batch)) => 1 + batch.transfers.len(),
        Some(call::Kind::PaymentBatch(batch)) => 1 + batch.payments.len(),
        _ => 1,
    }
}
