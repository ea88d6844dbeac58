//! Charges for a request's head and body until its response has ended, and for each piece of the
//! response until it has been sent.
//!
//! A gRPC stream may last for days. It is charged for its two buffers, which keep the size of the
//! longest message that has passed through them.

use std::error::Error;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use axum::http::Request;
use axum::response::Response;
use bytes::Bytes;
use hyper::body::{Body as _, Frame, Incoming, SizeHint};
use tonic::Status;

use super::buffers::WatchedBody;
use super::{Charge, Memory, too_much_memory};

/// What a request's task and buffers take before any of its body has come.
const JSON_REQUEST_BYTES: usize = 8 << 10;
const GRPC_REQUEST_BYTES: usize = 24 << 10;
const HEADER_BYTES: usize = 128;
/// No route keeps more of a body, and none accepts a longer gRPC message.
const BODY_BYTES_MAX: usize = 2 << 20;
/// A buffer grows by doubling.
const BUFFER_FACTOR: usize = 2;
/// Two bytes of a message can decode to a whole transfer. A call that is not on a stream keeps its
/// decoded message for as long as the client leaves the request open.
const DECODED_FACTOR: usize = 32;
/// While its member is over its budget, a stream that holds more than this is ended. Nothing else
/// frees its buffers, so the member would stay over its budget for as long as it kept its streams.
const STREAM_BYTES_KEPT: usize = 128 << 10;
/// A longer response is sent in pieces of this size, so that a slow reader is seen to make progress.
const PIECE_BYTES_MAX: usize = 64 << 10;
/// A gRPC message begins with a flag, and with its length in four bytes.
const PREFIX_LEN: usize = 5;

/// A request that is in progress.
pub(crate) struct Metered {
    charge: Charge,
    is_grpc: bool,
}

impl Memory {
    /// Charges for a request. Pass the second result to [`meter_response`].
    pub fn meter_request(
        self: &Arc<Self>,
        request: Request<Incoming>,
        is_grpc: bool,
    ) -> (Request<Body>, Arc<Metered>) {
        let headers = request.headers().iter();
        let head: usize =
            headers.map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len()).sum();
        let uri = request.uri();
        let target = uri.path_and_query().map_or(0, |it| it.as_str().len())
            + uri.authority().map_or(0, |it| it.as_str().len())
            + uri.scheme_str().map_or(0, str::len)
            + request.method().as_str().len();
        let metered = self.begin_request(head + target, is_grpc);
        if request.body().is_end_stream() {
            return (request.map(Body::new), metered);
        }
        let is_stream = is_grpc && uri.path().ends_with("/Exchange");
        let meter = |body| RequestBody {
            body: WatchedBody::new(body, self.clone()),
            request: metered.clone(),
            messages: is_stream.then(Messages::default),
            kept: 0,
            decoded: self.charge(0),
        };
        (request.map(meter).map(Body::new), metered)
    }

    pub(super) fn begin_request(self: &Arc<Self>, head: usize, is_grpc: bool) -> Arc<Metered> {
        let fixed = if is_grpc { GRPC_REQUEST_BYTES } else { JSON_REQUEST_BYTES };
        Arc::new(Metered { charge: self.charge(fixed + head), is_grpc })
    }
}

impl Drop for Metered {
    fn drop(&mut self) {
        self.charge.memory.buffers.note_response();
    }
}

pub(crate) fn meter_response(response: Response, request: Arc<Metered>) -> Response {
    response.map(|body| Body::new(ResponseBody { body, request, rest: Bytes::new(), longest: 0 }))
}

/// Whether a request's body ended with this error because its member is over its budget.
pub(crate) fn is_refusal(error: &axum::Error) -> bool {
    std::iter::successors(error.source(), |&error| error.source()).any(|it| it.is::<Status>())
}

struct RequestBody {
    body: WatchedBody,
    request: Arc<Metered>,
    /// Only a stream of calls has this. It keeps one message at a time, and the others keep all.
    messages: Option<Messages>,
    /// How many of the body's bytes have been charged for.
    kept: usize,
    decoded: Charge,
}

impl hyper::body::Body for RequestBody {
    type Data = Bytes;
    type Error = axum::BoxError;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let Self { body, request, messages, kept, decoded } = self.get_mut();
        let frame = ready!(body.poll_frame(context)?);
        let Some(data) = frame.as_ref().and_then(Frame::data_ref) else {
            // No route reads trailers, so they are not kept.
            return Poll::Ready(None);
        };
        let needed = messages.as_mut().map_or(*kept + data.len(), |it| it.longest_in(data));
        let more = needed.min(BODY_BYTES_MAX).saturating_sub(*kept);
        let is_large = request.charge.bytes.load(Relaxed) > STREAM_BYTES_KEPT;
        if (more > 0 || is_large) && !request.charge.memory.has_room() {
            let refusal = Status::resource_exhausted(too_much_memory().message);
            return Poll::Ready(Some(Err(refusal.into())));
        }
        *kept += more;
        request.charge.add(more * BUFFER_FACTOR);
        if request.is_grpc && messages.is_none() {
            decoded.add(more * DECODED_FACTOR);
        }
        Poll::Ready(frame.map(Ok))
    }
}

/// Follows the boundaries of the gRPC messages in a body.
#[derive(Default)]
struct Messages {
    prefix: [u8; PREFIX_LEN],
    prefix_len: usize,
    /// How many bytes of the current message have yet to come.
    missing: usize,
}

impl Messages {
    /// Takes the body's next bytes, and returns the length of the longest message that they begin.
    /// The decoder needs room for all of `data` too.
    fn longest_in(&mut self, mut data: &[u8]) -> usize {
        let mut longest = data.len();
        loop {
            let skipped = self.missing.min(data.len());
            self.missing -= skipped;
            let Some((&byte, rest)) = data[skipped..].split_first() else { return longest };
            (self.prefix[self.prefix_len], data) = (byte, rest);
            self.prefix_len = (self.prefix_len + 1) % PREFIX_LEN;
            if self.prefix_len == 0 {
                let [_, len @ ..] = self.prefix;
                self.missing = u32::from_be_bytes(len) as usize;
                longest = longest.max(self.missing);
            }
        }
    }
}

struct ResponseBody {
    body: Body,
    request: Arc<Metered>,
    /// What is left of the body's latest frame.
    rest: Bytes,
    longest: usize,
}

impl hyper::body::Body for ResponseBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let Self { body, request, rest, longest } = self.get_mut();
        let memory = &request.charge.memory;
        if rest.is_empty() {
            let data = match ready!(Pin::new(body).poll_frame(context)?).map(Frame::into_data) {
                Some(Ok(data)) => data,
                Some(Err(trailers)) => return Poll::Ready(Some(Ok(trailers))),
                None => return Poll::Ready(None),
            };
            if request.is_grpc && data.len() > *longest {
                request.charge.add((data.len() - *longest) * BUFFER_FACTOR);
                *longest = data.len();
            }
            let charge = memory.charge(data.len());
            *rest = Bytes::from_owner(Keeping(data, charge));
        }
        let len = rest.len();
        // An empty remainder would still keep the whole frame.
        let piece = if len > PIECE_BYTES_MAX {
            rest.split_to(PIECE_BYTES_MAX)
        } else {
            std::mem::take(rest)
        };
        memory.queued.fetch_add(1, Relaxed);
        let piece = Keeping(piece, Unsent { request: request.clone() });
        Poll::Ready(Some(Ok(Frame::data(Bytes::from_owner(piece)))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let exact = self.body.size_hint().exact();
        exact.map_or_else(SizeHint::new, |len| SizeHint::with_exact(len + self.rest.len() as u64))
    }
}

/// Bytes, and something to drop once the connection has written them.
struct Keeping<T>(Bytes, T);

impl<T> AsRef<[u8]> for Keeping<T> {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// A piece of a response keeps its request's charge, since HTTP/2 keeps the stream until it is sent.
struct Unsent {
    request: Arc<Metered>,
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.request.charge.memory.sent.fetch_add(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_is_charged_for_its_longest_message_however_its_bytes_are_split() {
        let message = |len: u32| [&[0][..], &len.to_be_bytes(), &vec![255; len as usize]].concat();
        let body = [message(0), message(3), message(300), message(7)].concat();
        for split in 1..20 {
            let mut messages = Messages::default();
            assert_eq!(body.chunks(split).map(|it| messages.longest_in(it)).max(), Some(300));
        }
    }
}
