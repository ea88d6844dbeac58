//! A member that floods a node does not slow down or lock out the other members.

use axum::body::Body;
use futures_util::stream;
use serde_json::json;
use service::Caller;
use wire::proto::{self, reply, retry};

use crate::fake::{Behaviour, CALLS_MAX, World, member, until};
use crate::grpc::{exchange, reads};
use crate::{Connection, allow_many_files, order, request};

#[tokio::test]
async fn nobody_can_revoke_the_certificates_that_a_member_has_yet_to_get() {
    let world = World::start();
    let holder = config::Identity::Member(7.try_into().unwrap());
    let range = world.cluster.generations([]).unwrap().all_of(&holder).to_string();
    let operator = Connection::open(&world, Caller::Operator).await;
    let revoke =
        async |it| operator.post("/v1/policy", json!({ "revoke": [it], "force": true })).await;
    // The first ends at the last generation, and the second at a time.
    for range in ["900000007FFFFFFFFFFFFF0000000000", "90000000765721D3A9C4B00000000000"] {
        assert_eq!(revoke(range).await.1["reason"], "order_refused");
    }
    assert_eq!(revoke(&range).await.0, 200);
}

#[tokio::test]
async fn a_flood_is_told_to_wait_on_all_its_connections_and_others_are_served() {
    let world = World::start();
    world.nodes[0].behave(Behaviour::Hold);
    let flood = Connection::open(&world, member(7)).await;
    let mut replies = exchange(&flood, stream::iter(vec![reads(1_000); 9])).await;
    let limited = proto::Retry { reason: retry::Reason::RateLimited.into(), retry_after_ms: 100 };
    assert_eq!(
        replies.message().await.unwrap().unwrap().replies[0].kind,
        Some(reply::Kind::Retry(limited))
    );
    assert_eq!(world.nodes[0].received(), CALLS_MAX / 2);

    let mut second = Connection::open(&world, member(7)).await;
    let read = request("GET", "/v1/accounts/1").body(Body::empty()).unwrap();
    let refusal = second.0.send_request(read).await.unwrap();
    assert_eq!(
        (refusal.status().as_u16(), refusal.headers()["retry-after"].as_bytes()),
        (429, &b"1"[..])
    );

    let other = Connection::open(&world, member(8)).await;
    let (read, own_payment, ()) = tokio::join!(
        other.get("/v1/accounts/2"),
        second.post("/v1/transfers", order(1, 1, 2, 5)),
        async {
            until(async || world.nodes[0].received() == CALLS_MAX / 2 + 2).await;
            world.nodes[0].behave(Behaviour::Serve);
        }
    );
    assert_eq!((read.0, own_payment.0), (200, 200));
    assert_eq!(second.get("/v1/accounts/1").await.0, 200, "its share comes back with the answers");
}

#[tokio::test]
async fn an_operators_limit_binds_an_open_connection_of_that_member_alone_until_it_is_lifted() {
    let world = World::start();
    let operator = Connection::open(&world, Caller::Operator).await;
    let (bank, other) =
        (Connection::open(&world, member(7)).await, Connection::open(&world, member(8)).await);
    let limit = json!({ "limits": { "7": { "transfers_per_s": 1 } } });
    assert_eq!(bank.post("/v1/policy", &limit).await.0, 403);
    assert_eq!(operator.post("/v1/policy", &limit).await.0, 200);

    until(async || bank.post("/v1/transfers", order(1, 1, 2, 5)).await.0 == 429).await;
    let batch = json!({ "transfers": [order(2, 1, 2, 5), order(3, 1, 2, 5)] });
    until(async || bank.post("/v1/transfers/batch", &batch).await.0 == 429).await;
    for id in 10..20 {
        assert_eq!(bank.get("/v1/accounts/1").await.0, 200);
        assert_eq!(other.post("/v1/transfers", order(id, 2, 3, 1)).await.0, 200);
    }

    operator.post("/v1/policy", json!({ "limits": { "7": {} } })).await;
    until(async || {
        bank.post("/v1/transfers/batch", &batch).await.1["results"][1]["outcome"] == "settled"
    })
    .await;
}

#[tokio::test]
async fn a_member_that_leaks_connections_is_told_so_and_shuts_out_nobody_else() {
    allow_many_files();
    let world = World::start();
    let mut leaked = Vec::new();
    for _ in 0..1_024 {
        leaked.push(Connection::open(&world, member(7)).await);
        assert_eq!(leaked[leaked.len() - 1].get("/livez").await.0, 200);
    }
    let probe = async |caller| Connection::open(&world, caller).await.get("/livez").await;
    let (status, problem) = probe(member(7)).await;
    assert_eq!((status, &problem["reason"]), (429, &json!("too_many_connections")));
    assert_eq!(probe(member(8)).await.0, 200);
    leaked.pop();
    until(async || probe(member(7)).await.0 == 200).await;
}

#[tokio::test]
async fn one_http2_connection_can_have_a_thousand_transfers_in_flight() {
    let world = World::start();
    world.nodes[0].behave(Behaviour::Hold);
    let bank = Connection::open(&world, member(7)).await;
    let payments = (1..=1_000).map(|id| bank.post("/v1/transfers", order(id, 1, 2, 1)));
    let (answers, ()) = tokio::join!(futures_util::future::join_all(payments), async {
        until(async || world.nodes[0].received() == 1_000).await;
        world.nodes[0].behave(Behaviour::Serve);
    });
    assert!(answers.iter().all(|(status, _)| *status == 200));
}

/// The first thread watches everybody's sockets.
#[tokio::test]
async fn even_a_members_first_large_message_is_decoded_on_a_helper_thread() {
    if std::thread::available_parallelism().unwrap().get() == 1 {
        return eprintln!("skipped: with one core there is no helper");
    }
    let world = World::start();
    let padded = format!("{}{}", json!({ "transfers": [order(1, 1, 2, 5)] }), " ".repeat(90_000));
    let batch = request("POST", "/v1/transfers/batch").body(Body::from(padded)).unwrap();
    assert_eq!(Connection::open(&world, member(7)).await.send(batch).await.0, 200);
    assert_eq!(world.nodes[0].received_from_helpers(), 1);
}

/// A stream stays open for days, and a member that is set aside gets one thread and a detour for each call.
#[tokio::test]
async fn one_large_message_on_a_stream_does_not_set_its_member_aside_for_good() {
    let world = World::start();
    let connection = Connection::open(&world, member(7)).await;
    let (calls, mut sent) = tokio::sync::mpsc::unbounded_channel();
    let mut replies = exchange(&connection, stream::poll_fn(move |it| sent.poll_recv(it))).await;
    let large = proto::call::Kind::Lookup(proto::TransferQuery { id: vec![0; 90_000].into() });
    calls.send(vec![proto::Call { tag: 0, kind: Some(large) }]).unwrap();
    replies.message().await.unwrap().unwrap();
    until(async || {
        calls.send(reads(1)).unwrap();
        replies.message().await.unwrap().unwrap();
        world.nodes[0].received_from_helpers() < world.nodes[0].received()
    })
    .await;
}
