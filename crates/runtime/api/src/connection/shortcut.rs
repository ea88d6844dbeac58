//! Single transfers, holds, posts, voids, balances and lookups are nearly all requests. They skip the router and the gRPC
//! service, and need no future, timer or map of headers.
//!
//! Invariant: a shortcut is taken only by a request that its handler would turn into the same call, and
//! answers as that handler does. A call's permission is checked when it is admitted, so no guard is
//! skipped. Whatever is malformed or unusual is left to the handler.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use framing::grpc::{PREFIX_LEN, announced_len};
use framing::{Fields, Protocol, StreamId};
use prost::Message;
use serde::Serialize;
use service::{Call, PaymentCall, Reply};
use wire::proto::{self, call};
use wire::text;

use super::begin_response;
use crate::http::{self, TransferResult};
use crate::{ServedLedger, grpc};

/// Room for any of the usual answers.
const JSON_BYTES: usize = 256;

/// How to answer.
pub(super) enum Shortcut {
    /// It has the ID as the sender wrote it.
    Transfer(Option<String>),
    Account,
    Lookup,
    Grpc,
}

impl Shortcut {
    pub fn find(head: &Fields, body: &[u8], is_grpc: bool) -> Option<(Self, Call)> {
        let path = str::from_utf8(head.get(":path")?).ok()?;
        match head.get(":method")? {
            _ if body.len() > http::SMALL_BYTES_MAX => None,
            b"POST" if is_grpc && grpc::is_uncompressed(head) => {
                Some((Self::Grpc, grpc_call(path, body)?))
            }
            _ if is_grpc => None,
            b"POST" if head.get("origin").is_some() => None,
            b"POST" if path == "/v1/transfers" => {
                let parsed = http::parse_transfer(body);
                Some((Self::Transfer(parsed.id), PaymentCall::Begin(parsed.transfer.ok()?).into()))
            }
            b"POST" if let Some(rest) = path.strip_prefix("/v1/transfers/") => {
                let (id, follow_up) = match rest.split_once('/')? {
                    (id, "post") => (id, http::read_post(body)),
                    (id, "void") => (id, http::read_void(body)),
                    _ => return None,
                };
                let call = PaymentCall::FollowUp(text::id(id).ok()?, follow_up.ok()?);
                Some((Self::Transfer(Some(id.to_owned())), call.into()))
            }
            b"GET" if let Some(account) = path.strip_prefix("/v1/accounts/") => {
                Some((Self::Account, Call::Balance(text::account(account).ok()?)))
            }
            b"GET" if let Some(id) = path.strip_prefix("/v1/transfers/") => {
                Some((Self::Lookup, Call::Lookup(text::id(id).ok()?)))
            }
            _ => None,
        }
    }

    /// Sends the response if it is a success, and otherwise returns it.
    pub fn answer(
        self,
        stream: StreamId,
        reply: Reply,
        ledger: &ServedLedger,
        protocol: &mut impl Protocol,
    ) -> Option<Response> {
        let mut send = |content_type: &str, body: Vec<u8>, ends: bool| {
            let (headers, length) =
                ([("content-type", content_type.as_bytes())], body.len() as u64);
            begin_response(
                protocol,
                stream,
                ledger,
                StatusCode::OK,
                headers,
                ends.then_some(length),
                false,
            );
            protocol.send(stream, &body, ends);
        };
        let mut send_json = |json| send("application/json", json, true);
        let refusal = match self {
            Self::Transfer(id) => {
                let result = TransferResult::new(id, reply);
                if !result.is_success() {
                    return Some(result.into_response());
                }
                send_json(to_json(result));
                None
            }
            Self::Account => http::account_json(reply).map(to_json).map(send_json).err(),
            Self::Lookup => http::decision_json(reply).map(to_json).map(send_json).err(),
            Self::Grpc => {
                let reply = proto::Reply { tag: 0, kind: Some(wire::encode_reply(reply)) };
                send(grpc::CONTENT_TYPE, framing::grpc::encode(&reply), false);
                protocol.send_trailers(stream, [grpc::STATUS_OK].into_iter());
                None
            }
        };
        refusal.map(IntoResponse::into_response)
    }
}

fn grpc_call(path: &str, body: &[u8]) -> Option<Call> {
    let message = body.get(PREFIX_LEN..).filter(|it| announced_len(body) == Ok(Some(it.len())))?;
    let kind = match path.strip_prefix(grpc::SERVICE_PATH)? {
        "SubmitTransfer" => call::Kind::Transfer(Message::decode(message).ok()?),
        "SubmitPayment" => call::Kind::Payment(Message::decode(message).ok()?),
        "PostHold" => call::Kind::Post(Message::decode(message).ok()?),
        "VoidHold" => call::Kind::VoidHold(Message::decode(message).ok()?),
        "GetAccount" => call::Kind::Account(Message::decode(message).ok()?),
        "LookUpTransfer" => call::Kind::Lookup(Message::decode(message).ok()?),
        _ => return None,
    };
    wire::decode_call(Some(kind)).ok()
}

fn to_json(value: impl Serialize) -> Vec<u8> {
    let mut json = Vec::with_capacity(JSON_BYTES);
    serde_json::to_writer(&mut json, &value).expect("an answer is plain data");
    json
}
