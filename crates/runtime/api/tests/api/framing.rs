//! Our own HTTP/2 and HTTP/1.1, as clients that share no code with them see them.

use std::time::Duration;

use axum::body::Body;
use hyper::client::conn::http1;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::cancelled::frame;
use crate::fake::{Behaviour, World, member, until};
use crate::grpc::reads;
use crate::{Connection, order, request, secure};

/// An empty query keeps a request off the shortcuts.
#[tokio::test]
async fn a_shortcut_answers_as_the_router_does() {
    let world = World::start();
    let bank = Connection::open(&world, member(7)).await;
    bank.post("/v1/transfers", order(1, 1, 2, 5)).await;
    for order in [order(1, 1, 2, 5), order(1, 1, 2, 6), order(2, 2, 1, 5)] {
        assert_eq!(
            bank.post("/v1/transfers", &order).await,
            bank.post("/v1/transfers?", &order).await
        );
    }
    let posts = [json!({}), json!({"amount": "3"}), json!({"x": 1})].map(|body| ("post", body));
    for (step, body) in posts.into_iter().chain([("void", json!({}))]) {
        let path = format!("/v1/transfers/{}/{step}", uuid::Uuid::from_u128(1));
        assert_eq!(bank.post(&path, &body).await, bank.post(&format!("{path}?"), &body).await);
    }
    let lookups = [1, 2].map(|id| format!("/v1/transfers/{}", uuid::Uuid::from_u128(id)));
    for path in [1, 2, 404].map(|it| format!("/v1/accounts/{it}")).into_iter().chain(lookups) {
        assert_eq!(bank.get(&path).await, bank.get(&format!("{path}?")).await);
    }
}

#[tokio::test]
async fn a_call_that_a_stuck_node_never_answers_gets_retry() {
    let world = World::start();
    world.nodes[0].behave(Behaviour::Hold);
    let bank = Connection::open(&world, member(7)).await;
    let (status, result) = bank.post("/v1/transfers", order(1, 1, 2, 5)).await;
    assert_eq!((status, &result["reason"]), (503, &json!("outcome_unknown")));
}

#[tokio::test]
async fn compressed_headers_of_every_byte_and_length_are_understood() {
    let world = World::start();
    let bank = Connection::open(&world, member(7)).await;
    for len in (1..20_000).step_by(331) {
        let value = Vec::from_iter((b'!'..=b'~').chain(128..=255).cycle().take(len));
        let read = request("GET", "/v1/accounts/1").header("x-long", value).header("x-same", "1");
        assert_eq!(bank.send(read.body(Body::empty()).unwrap()).await.0, 200);
    }
}

#[tokio::test]
async fn the_response_to_head_has_a_length_and_no_body() {
    let world = World::start();
    let (mut requests, connection) =
        http1::handshake(secure(&world, member(7), b"http/1.1").await).await.unwrap();
    tokio::spawn(connection);
    for (path, status) in [("/openapi.json", 200), ("/nowhere", 404), ("/v1/accounts/1", 200)] {
        requests.ready().await.unwrap();
        let head = request("HEAD", path).body(Body::empty()).unwrap();
        let response = requests.send_request(head).await.unwrap();
        assert_eq!(response.status(), status);
        assert_ne!(response.headers()["content-length"], "0");
    }
}

#[tokio::test]
async fn a_transfer_with_a_malformed_chunk_gets_an_outcome() {
    let world = World::start();
    let mut stream = secure(&world, member(7), b"http/1.1").await.into_inner();
    let (order, mut response) = (order(1, 1, 2, 5).to_string(), String::new());
    let head = "POST /v1/transfers HTTP/1.1\r\ntransfer-encoding: chunked";
    let request = format!("{head}\r\n\r\n{:x}\r\n{order}\r\nzz\r\n", order.len());
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.read_to_string(&mut response).await.unwrap();
    for part in ["HTTP/1.1 400", r#""outcome":"invalid""#, "incomplete_body"] {
        assert!(response.contains(part), "{response}");
    }
    assert_eq!(world.balance(1), 1_000);
}

/// A client that waits for TLS's `close_notify` reports an error if that does not come.
#[tokio::test]
async fn a_client_that_ends_tls_in_good_order_is_answered_in_kind() {
    let world = World::start();
    for protocol in ["h2", "http/1.1"] {
        let mut stream = secure(&world, member(7), protocol.as_bytes()).await.into_inner();
        stream.shutdown().await.unwrap();
        stream.read_to_end(&mut Vec::new()).await.expect(protocol);
    }
}

#[tokio::test]
async fn a_client_that_closes_its_own_side_still_gets_each_answer() {
    let world = World::start();
    let mut stream = secure(&world, member(7), b"http/1.1").await.into_inner();
    world.nodes[0].behave(Behaviour::Hold);
    for id in [1, 2] {
        let body = order(id, 1, 2, 5).to_string();
        let head = format!("POST /v1/transfers HTTP/1.1\r\ncontent-length: {}\r\n\r\n", body.len());
        stream.write_all((head + &body).as_bytes()).await.unwrap();
    }
    stream.write_all(b"GET /never-finished").await.unwrap();
    stream.shutdown().await.unwrap();
    until(async || world.nodes[0].received() == 1).await;
    world.nodes[0].behave(Behaviour::Serve);
    let mut answers = String::new();
    stream.read_to_string(&mut answers).await.unwrap();
    assert_eq!(answers.matches("settled").count(), 2, "{answers}");
}

#[tokio::test]
async fn a_client_that_pings_and_never_reads_is_held_back() {
    let world = World::start();
    let mut stream = secure(&world, member(7), b"h2").await.into_inner();
    stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await.unwrap();
    let (pings, mut sent) = (b"\0\0\x08\x06\0\0\0\0\0anything".repeat(1_000), 0);
    while let Ok(written) = timeout(Duration::from_secs(1), stream.write_all(&pings)).await {
        written.unwrap();
        sent += pings.len();
        assert!(sent < 200 << 20, "the node holds any number of answers to pings");
    }
    assert_eq!(Connection::open(&world, member(7)).await.get("/v1/accounts/1").await.0, 200);
}

/// Refusals count against no limit, so a stream could otherwise fill the node's memory with them.
#[tokio::test]
async fn a_stream_with_a_backlog_takes_no_more_calls_until_it_has_sent_their_replies() {
    const DATA: u8 = 0;
    let world = World::start();
    let mut stream = secure(&world, member(7), b"h2").await.into_inner();
    let message =
        |calls| frame(DATA, 0, 1, &::framing::grpc::encode(&wire::proto::Calls { calls }));
    let no_window = frame(4, 0, 0, &[0, 4, 0, 0, 0, 0]);
    let head =
        frame(1, 4, 1, b"\x83\x87\x04\x1c/meridian.v1.Ledger/Exchange\x0f\x10\x10application/grpc");
    let (ping, backlog) = (message(Vec::new()), message(reads(1_000)).repeat(12));
    let (room_for_ping, nudges) =
        (frame(8, 0, 1, &[0, 0, 0, 5]), frame(DATA, 0, 1, &[]).repeat(20));
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    let bytes = [preface, no_window, head, ping, backlog, room_for_ping, nudges].concat();
    stream.write_all(&bytes).await.and(stream.flush().await).unwrap();
    until(async || world.nodes[0].received() > 0).await;
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert_eq!(world.nodes[0].received(), 1_000);
}
