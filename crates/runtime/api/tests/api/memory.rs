//! A member cannot exhaust a node's memory, and one that keeps to the limits never meets its budget.

use std::convert::Infallible;

use ::framing::grpc::encode;
use axum::body::Body;
use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use hyper::Response;
use hyper::body::Incoming;
use hyper::client::conn::http2;
use hyper_util::rt::TokioExecutor;
use prost::Message;
use serde_json::json;
use service::Caller;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::watch;
use wire::proto::{self, call, reply};

use crate::fake::{World, member, until};
use crate::grpc::{exchange, reads};
use crate::{Connection, allow_many_files, order, request, secure};

/// The start of a gRPC message of the greatest length, for which a stream is charged 1 MiB.
const LONG_PREFIX: [u8; 5] = [0, 0, 8, 0, 0];

/// A connection of member 7 that takes the heads of responses, and none of their bodies.
async fn deaf(world: &World) -> Connection {
    let mut builder = http2::Builder::new(TokioExecutor::new());
    let stream = secure(world, member(7), b"h2").await;
    let (requests, connection) =
        builder.initial_stream_window_size(0).handshake(stream).await.unwrap();
    tokio::spawn(connection);
    Connection(requests, world.cluster.id)
}

/// Opens a stream of calls with this body, and returns once the node has begun its response.
async fn open_stream(
    on: &Connection,
    body: impl Stream<Item = Bytes> + Send + 'static,
) -> Response<Incoming> {
    let body = Body::from_stream(body.map(Ok::<_, Infallible>));
    let head = request("POST", "/meridian.v1.Ledger/Exchange");
    let request = head.header("content-type", "application/grpc").body(body).unwrap();
    on.0.clone().send_request(request).await.unwrap()
}

/// These bytes, and then nothing until the sender of `go` is dropped, and then `rest`.
fn paused(first: Bytes, go: &watch::Sender<()>, rest: Bytes) -> impl Stream<Item = Bytes> + use<> {
    let mut go = go.subscribe();
    stream::iter([first]).chain(stream::once(async move { (go.changed().await, rest).1 }))
}

/// Takes about this many MiB of member 7's budget, until the result is dropped.
async fn hold(world: &World, mebibytes: usize) -> impl Sized + use<> {
    let (connection, go, mut held) = (deaf(world).await, watch::Sender::new(()), Vec::new());
    for _ in 0..mebibytes {
        held.push(
            open_stream(&connection, paused(LONG_PREFIX[..].into(), &go, Bytes::new())).await,
        );
    }
    (held, go)
}

async fn is_refused(probe: &Connection) -> bool {
    let (status, problem) = probe.get("/v1/accounts/1").await;
    (status, &problem["reason"]) == (429, &json!("too_much_memory"))
}

#[tokio::test]
async fn a_member_is_served_on_a_stream_on_each_of_its_1024_connections() {
    allow_many_files();
    let (world, mut open) = (World::start(), Vec::new());
    for _ in 0..1_024 {
        let connection = Connection::open(&world, member(7)).await;
        let calls = stream::iter([reads(100)]).chain(stream::pending());
        let (mut replies, mut missing) = (exchange(&connection, calls).await, 100);
        while missing > 0 {
            for reply in replies.message().await.unwrap().unwrap().replies {
                assert!(matches!(reply.kind, Some(reply::Kind::Account(_))), "{reply:?}");
                missing -= 1;
            }
        }
        open.push((connection, replies));
    }
}

#[tokio::test]
async fn a_member_whose_messages_never_end_is_told_so_and_shuts_out_nobody_else() {
    let world = World::start();
    let bank = Connection::open(&world, member(7)).await;
    let (more, calls) = tokio::sync::mpsc::unbounded_channel();
    let calls = stream::unfold(calls, async |mut it| Some((it.recv().await?, it)));
    let mut replies = exchange(&bank, calls).await;
    more.send(reads(1)).unwrap();
    replies.message().await.unwrap();
    let (rest, chunks) = tokio::sync::oneshot::channel::<String>();
    let slow = request("POST", "/v1/transfers").body(Body::from_stream(stream::once(chunks)));
    let slow = bank.0.clone().send_request(slow.unwrap());
    assert_eq!(bank.get("/v1/accounts/1").await.0, 200);

    let held = hold(&world, 300).await;
    until(async || is_refused(&bank).await).await;
    // Neither a request that had begun nor a call on an open stream gets a final answer.
    rest.send(order(1, 1, 2, 5).to_string()).unwrap();
    assert!([429, 503].contains(&slow.await.unwrap().status().as_u16()));
    more.send(reads(1)).unwrap();
    let reply = replies.message().await.unwrap().unwrap().replies.remove(0);
    assert!(matches!(reply.kind, Some(reply::Kind::Retry(_))), "{reply:?}");
    more.send(reads(1_000)).unwrap();
    assert_eq!(replies.message().await.unwrap_err().code(), tonic::Code::ResourceExhausted);

    for caller in [member(8), Caller::Operator] {
        assert_eq!(Connection::open(&world, caller).await.get("/v1/accounts/2").await.0, 200);
    }
    drop(held);
    until(async || bank.post("/v1/transfers", order(1, 1, 2, 5)).await.0 == 200).await;
}

#[tokio::test]
async fn a_stream_with_large_buffers_is_ended_to_bring_its_member_back_within_its_budget() {
    let world = World::start();
    let bank = Connection::open(&world, member(7)).await;
    let (more, calls) = tokio::sync::mpsc::unbounded_channel();
    let calls = stream::unfold(calls, async |mut it| Some((it.recv().await?, it)));
    let mut replies = exchange(&bank, calls).await;
    let long = proto::Transfer { id: vec![0; 400_000].into(), ..Default::default() };
    more.send(vec![proto::Call { tag: 0, kind: Some(call::Kind::Transfer(long)) }]).unwrap();
    replies.message().await.unwrap();

    let _held = hold(&world, 300).await;
    until(async || is_refused(&bank).await).await;
    more.send(reads(1)).unwrap();
    assert_eq!(replies.message().await.unwrap_err().code(), tonic::Code::ResourceExhausted);
}

#[tokio::test]
async fn replies_that_a_member_does_not_read_count_against_its_budget() {
    let world = World::start();
    let (_held, probe) = (hold(&world, 240).await, Connection::open(&world, member(7)).await);
    let (mut deaf, mut unread) = (deaf(&world).await, Vec::new());
    while !is_refused(&probe).await {
        assert!(unread.len() < 500, "the node holds any number of unread replies");
        let long = request("GET", "/openapi.json").body(Body::empty()).unwrap();
        unread.push(deaf.0.send_request(long).await.unwrap());
    }
}

/// Whether too little is left for a new stream, which is then ended and so never takes the rest.
async fn is_full(probe: &Connection) -> bool {
    let heavy = request("POST", "/v1/transfers").header("x-filler", "x".repeat(20_000));
    probe.send(heavy.body("{}".into()).unwrap()).await.1["reason"] == "too_much_memory"
}

/// About 10 MiB of the budget are left. Each stream takes 48 KB, and keeps 999 refusals of over 64 bytes.
#[tokio::test]
async fn refusals_that_wait_on_a_stream_count_against_its_members_budget() {
    let world = World::start();
    let (_held, probe) = (hold(&world, 240).await, Connection::open(&world, member(7)).await);
    let message = |count| encode(&proto::Calls { calls: reads(count) });
    let calls = Bytes::from([message(999), message(1_000)].concat());
    let (deaf, mut unread) = (deaf(&world).await, Vec::new());
    while !is_full(&probe).await {
        assert!(unread.len() < 100, "the node holds refusals that no budget pays for");
        let body = stream::iter([calls.clone()]).chain(stream::pending());
        unread.push(open_stream(&deaf, body).await);
    }
}

/// About 10 MiB of the budget are left, and each feed keeps the buffer of a page of over 50 KB.
#[tokio::test]
async fn a_live_feed_is_charged_for_its_longest_page() {
    let world = World::start();
    let (_held, mut bank) = (hold(&world, 240).await, Connection::open(&world, member(7)).await);
    let query = encode(&proto::FeedQuery { member: 7, after: "full".into(), limit: 0 });
    let mut feeds = Vec::new();
    while !is_full(&bank).await {
        assert!(feeds.len() < 150, "the node holds buffers that no budget pays for");
        let follow = request("POST", "/meridian.v1.Ledger/FollowFeed")
            .header("content-type", "application/grpc")
            .body(query.clone().into());
        let feed = bank.0.send_request(follow.unwrap()).await.unwrap().into_body();
        let (mut feed, mut read) = (Body::new(feed).into_data_stream(), 0);
        while read < 50_000
            && let Some(piece) = feed.next().await
        {
            read += piece.unwrap().len();
        }
        feeds.push(feed);
    }
}

#[tokio::test]
async fn a_stream_is_charged_for_its_longest_message_however_its_bytes_are_split() {
    let world = World::start();
    let (bank, mut open) = (Connection::open(&world, member(7)).await, Vec::new());
    let bytes = [&encode(&proto::Calls::default())[..], &LONG_PREFIX].concat();
    while !is_full(&bank).await {
        assert!(open.len() < 270, "some streams are charged less than 1 MiB");
        let pieces = bytes.chunks(1 + open.len() % bytes.len()).map(Bytes::copy_from_slice);
        let body = stream::iter(Vec::from_iter(pieces)).chain(stream::pending());
        open.push(open_stream(&bank, body).await);
    }
}

#[tokio::test]
async fn a_member_that_goes_on_sending_to_streams_that_are_held_back_is_closed() {
    let world = World::start();
    let (_held, mut unread) = (hold(&world, 240).await, Vec::new());
    // A call without a kind is refused. Its stream reads no more until that refusal has been sent.
    let calls = proto::Calls { calls: vec![proto::Call::default()] }.encode_to_vec();
    let first = Bytes::from([&[0, 0, 0, 0, calls.len() as u8], &calls[..]].concat());
    let (go, filler) = (watch::Sender::new(()), Bytes::from(vec![0; 1_000_000]));
    let mut connections = Vec::new();
    for _ in 0..16 {
        let connection = deaf(&world).await;
        for _ in 0..7 {
            let body = paused(first.clone(), &go, filler.clone()).chain(stream::pending());
            unread.push(open_stream(&connection, body).await);
        }
        connections.push(connection);
    }
    drop(go);
    // A connection that is merely stalled is closed too, but only after a minute.
    until(async || connections.iter().any(|it| it.0.is_closed())).await;
    assert_eq!(Connection::open(&world, member(8)).await.get("/v1/accounts/2").await.0, 200);
}

#[tokio::test]
async fn a_refused_connection_may_have_only_a_few_requests() {
    const MAX_CONCURRENT_STREAMS: [u8; 2] = [0, 3];
    let world = World::start();
    let certificate = &world.cluster.credentials(member(7)).unwrap().cert;
    let serial = config::Certificate::load(certificate).unwrap().serial;
    let operator = Connection::open(&world, Caller::Operator).await;
    assert_eq!(operator.post("/v1/policy", json!({ "revoke": [serial] })).await.0, 200);

    let mut stream = secure(&world, member(7), b"h2").await.into_inner();
    stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.unwrap();
    let mut head = [0; 9];
    stream.read_exact(&mut head).await.unwrap();
    let mut settings = vec![0; head[2].into()];
    stream.read_exact(&mut settings).await.unwrap();
    let limit = settings.chunks(6).find(|it| it[..2] == MAX_CONCURRENT_STREAMS).unwrap();
    assert_eq!(limit[2..], 8_u32.to_be_bytes());
}
