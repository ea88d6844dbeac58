//! A client's one HTTP/2 connection.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::task::{Context, Poll};

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use config::LEDGER_HEADER;
use framing::grpc::{PREFIX_LEN, announced_len};
use framing::{Event, Header, Http2, Protocol as _, Socket, StreamId};
use http::StatusCode;
use prost::Message;
use service::{Call, Reply};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;
use wire::{BATCH_MAX, proto};

use super::{Origin, QueuedCalls, json};
use crate::Protocol;

pub(crate) struct Connection {
    socket: Socket<TlsStream<TcpStream>>,
    queued: QueuedCalls,
    streams: Streams,
    /// It is reported after the replies that came before it.
    failure: Option<anyhow::Error>,
}

struct Streams {
    http2: Http2,
    origin: Origin,
    kind: Kind,
    waiting: VecDeque<(u64, Call)>,
    replies: Vec<(u64, Reply)>,
    /// Whether a response or a message has come since the replies were last taken.
    is_answered: bool,
}

enum Kind {
    /// The stream of calls, and what has come of its next message.
    Grpc(StreamId, Vec<u8>),
    Json(BTreeMap<StreamId, JsonRequest>),
}

#[derive(Default)]
struct JsonRequest {
    /// The request that opens the connection has none.
    call: Option<(u64, Call)>,
    status: StatusCode,
    body: Vec<u8>,
}

impl Connection {
    pub(super) async fn open(
        origin: Origin,
        stream: TlsStream<TcpStream>,
        queued: QueuedCalls,
    ) -> Result<Box<Self>> {
        let mut http2 = Http2::client(wire::CONNECTION_WINDOW);
        let kind = if origin.endpoint.protocol == Protocol::Grpc {
            let headers: [Header; _] = [("content-type", b"application/grpc"), ("te", b"trailers")];
            let stream =
                request(&mut http2, &origin, "POST", "/meridian.v1.Ledger/Exchange", &headers);
            http2.send(stream, &framing::grpc::encode(&proto::Calls::default()), false);
            Kind::Grpc(stream, Vec::new())
        } else {
            Kind::Json(
                [(request(&mut http2, &origin, "GET", "/livez", &[]), JsonRequest::default())]
                    .into(),
            )
        };
        let (waiting, replies) = Default::default();
        let streams = Streams { http2, origin, kind, waiting, replies, is_answered: false };
        let mut connection =
            Box::new(Self { socket: Socket::new(stream), queued, streams, failure: None });
        connection.next_replies().await?;
        Ok(connection)
    }

    pub async fn next_replies(&mut self) -> Result<Vec<(u64, Reply)>> {
        let poll = |context: &mut Context| {
            if self.failure.is_none() {
                self.failure = self.turn(context).err();
            }
            if std::mem::take(&mut self.streams.is_answered) {
                self.streams.origin.check_is_newest()?;
                return Poll::Ready(Ok(std::mem::take(&mut self.streams.replies)));
            }
            self.failure.take().map_or(Poll::Pending, |failure| Poll::Ready(Err(failure)))
        };
        poll_fn(poll).await
    }

    fn turn(&mut self, context: &mut Context) -> Result<()> {
        let (Self { socket, queued, streams, .. }, mut handled) = (self, Ok(()));
        while let Poll::Ready(call) = queued.poll_recv(context) {
            streams.waiting.push_back(call.context("the client has been closed")?);
        }
        socket.read(context, |input| {
            while handled.is_ok()
                && let Some(event) = streams.http2.next_event(input)
            {
                handled = streams.handle(event);
            }
            handled.is_ok()
        })?;
        handled?;
        ensure!(!streams.http2.is_finished(), "the connection has ended");
        streams.send_waiting();
        socket.write(context, streams.http2.output())?;
        if streams.http2.can_continue() {
            context.waker().wake_by_ref();
        }
        Ok(())
    }
}

/// Begins a request. A GET ends with its headers.
pub(super) fn request(
    http2: &mut Http2,
    origin: &Origin,
    method: &str,
    path: &str,
    headers: &[Header],
) -> StreamId {
    let fields = [
        (":method", method),
        (":scheme", "https"),
        (":authority", &origin.endpoint.authority),
        (":path", path),
        (LEDGER_HEADER, &origin.ledger_text),
    ];
    let fields = fields.into_iter().map(|(name, value)| (name, value.as_bytes()));
    http2.request(fields.chain(headers.iter().copied()), method == "GET")
}

impl Streams {
    fn send_waiting(&mut self) {
        let Self { http2, origin, waiting, .. } = self;
        match &mut self.kind {
            Kind::Grpc(stream, _) => {
                while !waiting.is_empty() {
                    // A batch ends its message, which keeps that within a node's limit.
                    let batch =
                        waiting.iter().take(BATCH_MAX).position(|(_, call)| call.step_count() > 1);
                    let len = batch.map_or(waiting.len().min(BATCH_MAX), |place| place + 1);
                    let encode =
                        |(tag, call)| proto::Call { tag, kind: Some(wire::encode_call(&call)) };
                    let calls = waiting.drain(..len).map(encode).collect();
                    http2.send(*stream, &framing::grpc::encode(&proto::Calls { calls }), false);
                }
            }
            Kind::Json(requests) => {
                while http2.has_room()
                    && let Some(call) = waiting.pop_front()
                {
                    let (path, body) = json::request(&call.1);
                    let stream = if let Some(body) = body {
                        let length = body.len().to_string();
                        let headers: [Header; _] = [
                            ("content-type", b"application/json"),
                            ("content-length", length.as_bytes()),
                        ];
                        let stream = request(http2, origin, "POST", &path, &headers);
                        http2.send(stream, &body, true);
                        stream
                    } else {
                        request(http2, origin, "GET", &path, &[])
                    };
                    requests.insert(stream, JsonRequest { call: Some(call), ..Default::default() });
                }
            }
        }
    }

    fn handle(&mut self, event: Event) -> Result<()> {
        match (event, &mut self.kind) {
            (Event::Head { stream, fields, ends }, kind) => {
                self.origin.check_response(|| fields.iter())?;
                if let Kind::Json(requests) = kind {
                    let status = StatusCode::from_bytes(fields.get(":status").unwrap_or_default())?;
                    requests.entry(stream).or_default().status = status;
                }
                if ends {
                    self.handle(Event::Data { stream, bytes: &[], ends })?;
                }
            }
            (Event::Data { stream, bytes, ends }, Kind::Grpc(_, input)) => {
                self.http2.release(stream);
                input.extend_from_slice(bytes);
                let mut rest = &input[..];
                while let Some(len) = announced_len(rest).map_err(|it| anyhow!("{it:?}"))?
                    && let Some(message) = rest.split_off(..PREFIX_LEN + len)
                {
                    for reply in proto::Replies::decode(&message[PREFIX_LEN..])?.replies {
                        let decoded = wire::decode_reply(reply.kind)
                            .filter(|it| !matches!(it, Reply::Other(_)))
                            .unwrap_or(json::MALFORMED);
                        self.replies.push((reply.tag, decoded));
                    }
                    self.is_answered = true;
                }
                input.drain(..input.len() - rest.len());
                ensure!(!ends, "the stream has ended");
            }
            (Event::Data { stream, bytes, ends }, Kind::Json(requests)) => {
                self.http2.release(stream);
                requests.entry(stream).or_default().body.extend_from_slice(bytes);
                if ends && let Some(JsonRequest { call, status, body }) = requests.remove(&stream) {
                    self.replies
                        .extend(call.map(|(tag, call)| (tag, json::reply(&call, status, &body))));
                    self.is_answered = true;
                }
            }
            (Event::Reset(_) | Event::Unreadable(..), _) => bail!("a request has failed"),
            (Event::Drained(_) | Event::Control, _) => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_without_a_body_is_a_wrong_answer_and_not_a_broken_connection() {
        let [mut server, http2] = [Http2::server(1, 1 << 20), Http2::client(1 << 20)];
        let (origin, kind) = (Origin::example(), Kind::Json(BTreeMap::new()));
        let waiting = [(7, Call::Balance(1.try_into().unwrap()))].into();
        let mut client =
            Streams { http2, origin, kind, waiting, replies: Vec::new(), is_answered: false };
        client.send_waiting();
        let request = &mut &client.http2.output()[..];
        while server.next_event(request).is_some() {}
        let ledger = (LEDGER_HEADER, client.origin.ledger_text.as_bytes());
        server.respond(1, StatusCode::OK, [ledger].into_iter(), None, true);
        let response = &mut &server.output()[..];
        while let Some(event) = client.http2.next_event(response) {
            client.handle(event).unwrap();
        }
        assert_eq!(client.replies, [(7, json::MALFORMED)]);
    }
}
