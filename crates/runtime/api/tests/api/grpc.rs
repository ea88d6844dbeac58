use std::time::Duration;

use axum::body::Body;
use futures_util::stream;
use futures_util::{Stream, StreamExt, TryStreamExt};
use service::{Call, Caller};
use tonic::{Code, Streaming};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;
use tonic_reflection::pb::v1::server_reflection_response::MessageResponse;
use wire::proto::ledger_client::LedgerClient;
use wire::proto::{self, call, reply};

use crate::fake::{Behaviour, TIME, World, account, member, transfer, until};
use crate::{Connection, order};

/// The generated client, as a bank would use it.
macro_rules! ledger {
    ($connection:expr) => {
        ledger!($connection, LedgerClient)
    };
    ($connection:expr, $client:ident) => {{
        let mut requests = $connection.0.clone();
        let transport = tower::service_fn(move |request: hyper::Request<_>| {
            requests.send_request(request.map(Body::new))
        });
        $client::with_origin(transport, "https://a1".try_into().unwrap())
    }};
}

pub async fn exchange(
    connection: &Connection,
    batches: impl Stream<Item = Vec<proto::Call>> + Send + 'static,
) -> Streaming<proto::Replies> {
    let mut request = tonic::Request::new(batches.map(|calls| proto::Calls { calls }));
    request.metadata_mut().insert("meridian-ledger", connection.1.to_string().parse().unwrap());
    ledger!(connection).exchange(request).await.unwrap().into_inner()
}

fn tagged(tag: u64, call: Call) -> proto::Call {
    proto::Call { tag, kind: Some(wire::encode_call(&call)) }
}

pub fn reads(count: usize) -> Vec<proto::Call> {
    vec![tagged(0, Call::Balance(account(1))); count]
}

#[tokio::test]
async fn an_opening_for_an_unknown_member_is_refused_unless_it_may_add_members() {
    let world = World::start();
    let operator = Connection::open(&world, Caller::Operator).await;
    for (account, member, new_members, is_taken) in
        [(50, 88, false, false), (51, 8, false, true), (52, 88, true, true)]
    {
        let openings = vec![proto::Opening { account, member, ..Default::default() }];
        let openings = proto::Openings { openings, id: 0, new_members };
        let call = proto::Call { tag: 9, kind: Some(call::Kind::Openings(openings.clone())) };
        let mut replies = exchange(&operator, stream::iter([vec![call]])).await;
        let streamed = replies.message().await.unwrap().unwrap().replies.remove(0);
        assert_eq!(streamed.tag, 9);
        let unary = ledger!(operator).open_accounts(openings).await.unwrap().into_inner();
        for reply in [streamed, unary] {
            match reply.kind.unwrap() {
                reply::Kind::Opened(_) if is_taken => {}
                reply::Kind::Invalid(it) if !is_taken => assert_eq!(it.reason, "unknown_member"),
                other => panic!("account {account}: {other:?}"),
            }
        }
    }
    assert!(!world.book.lock().unwrap().accounts.contains_key(&account(50)));
}

#[tokio::test]
async fn the_health_service_agrees_with_the_readiness_probe() {
    let world = World::start();
    let connection = Connection::open(&world, member(7)).await;
    let mut health = ledger!(connection, HealthClient);
    let of = |service: &str| HealthCheckRequest { service: service.into() };
    let mut changes = health.watch(of("")).await.unwrap().into_inner();
    assert_eq!(changes.message().await.unwrap().unwrap().status(), ServingStatus::Serving);
    world.nodes[0].behave(Behaviour::Refuse(service::RetryReason::NoQuorum));
    assert_eq!(changes.message().await.unwrap().unwrap().status(), ServingStatus::NotServing);
    let checked = health.check(of("meridian.v1.Ledger")).await.unwrap();
    assert_eq!(checked.get_ref().status(), ServingStatus::NotServing);
    assert_eq!(health.check(of("another")).await.unwrap_err().code(), Code::NotFound);
}

#[tokio::test]
async fn reflection_answers_on_an_open_stream_but_not_without_end() {
    let world = World::start();
    let connection = Connection::open(&world, member(7)).await;
    let mut reflection = ledger!(connection, ServerReflectionClient);
    let symbol = MessageRequest::FileContainingSymbol("meridian.v1.Ledger".into());
    let question = ServerReflectionRequest { host: String::new(), message_request: Some(symbol) };
    let endless = async {
        let answers = reflection.server_reflection_info(stream::repeat(question.clone())).await?;
        answers.into_inner().take(5_000).try_for_each(async |_| Ok(())).await
    };
    assert!(endless.await.is_err());

    let open = stream::iter([question]).chain(stream::pending());
    let mut answers = reflection.server_reflection_info(open).await.unwrap().into_inner();
    let answer = answers.message().await.unwrap().unwrap().message_response;
    let Some(MessageResponse::FileDescriptorResponse(files)) = answer else { panic!("{answer:?}") };
    assert!(String::from_utf8_lossy(&files.file_descriptor_proto[0]).contains("SubmitTransfer"));
}

#[tokio::test]
async fn an_unknown_method_is_refused_while_its_request_is_open() {
    let world = World::start();
    let mut connection = Connection::open(&world, member(7)).await;
    for path in ["/meridian.v1.Ledger/Later", "/grpc.health.v1.Health/Later", "/other.Service/Chat"]
    {
        let open = Body::from_stream(stream::pending::<std::io::Result<Vec<u8>>>());
        let call = crate::request("POST", path).header("content-type", "application/grpc");
        let answer = connection.0.send_request(call.body(open).unwrap());
        let answer = tokio::time::timeout(Duration::from_secs(60), answer).await.expect(path);
        assert_eq!(answer.unwrap().headers()["grpc-status"], "12", "{path}");
    }
}

#[tokio::test]
async fn an_id_is_the_same_id_in_grpc_and_in_json() {
    let world = World::start();
    let bank = Connection::open(&world, member(7)).await;
    bank.post("/v1/transfers", order(0x0102, 1, 2, 5)).await;
    let id = [&[0; 14][..], &[1, 2]].concat().into();
    let again =
        ledger!(bank).submit_transfer(proto::Transfer { id, debit: 1, credit: 2, amount: 5 }).await;
    assert_eq!(
        again.unwrap().into_inner().kind,
        Some(reply::Kind::Settled(proto::Settled {
            replayed: true,
            time_unix_ms: TIME.0,
            amount: 0,
            step: 0
        }))
    );
}

#[tokio::test]
async fn a_batch_has_the_same_results_alone_and_on_a_stream_and_a_bad_transfer_spoils_no_other() {
    let world = World::start();
    let bank = Connection::open(&world, member(7)).await;
    let item = |id: u8, debit, amount| proto::Transfer {
        id: vec![id; 16].into(),
        debit,
        credit: 3,
        amount,
    };
    let transfers = vec![item(1, 1, 600), item(2, 1, 0), item(3, 2, 1), item(4, 1, 600)];
    let batch = proto::Batch { transfers, ordered: true };
    let alone = ledger!(bank).submit_batch(batch.clone()).await.unwrap().into_inner();
    let call = proto::Call { tag: 5, kind: Some(call::Kind::Batch(batch)) };
    let mut streamed: Vec<_> =
        exchange(&bank, stream::iter([vec![call]])).await.try_collect().await.unwrap();
    let streamed = streamed.remove(0).replies.remove(0);
    assert_eq!(streamed.tag, 5);
    for reply in [alone, streamed] {
        use reply::Kind::{Batch, Declined, Forbidden, Invalid, Settled};
        let Some(Batch(results)) = reply.kind else { panic!("{reply:?}") };
        let kinds: Vec<_> = results.replies.into_iter().flat_map(|reply| reply.kind).collect();
        assert!(
            matches!(kinds[..], [Settled(_), Invalid(_), Forbidden(_), Declined(_)]),
            "{kinds:?}"
        );
    }
}

#[tokio::test]
async fn each_call_on_a_stream_gets_one_reply_and_a_bad_one_spoils_no_other() {
    let world = World::start();
    let bank = Connection::open(&world, member(7)).await;
    let no_id = proto::Transfer { debit: 1, credit: 2, amount: 5, ..Default::default() };
    let calls = vec![
        tagged(10, Call::Transfer(transfer(1, 1, 2, 5))),
        proto::Call { tag: 11, kind: Some(call::Kind::Transfer(no_id)) },
        proto::Call { tag: 12, kind: None },
        tagged(13, Call::Balance(account(2))),
    ];
    let batches: Vec<_> = exchange(&bank, stream::iter([calls])).await.try_collect().await.unwrap();
    let mut replies: Vec<_> = batches.into_iter().flat_map(|batch| batch.replies).collect();
    replies.sort_by_key(|reply| reply.tag);
    let replies: Vec<_> =
        replies.into_iter().map(|reply| (reply.tag, reply.kind.unwrap())).collect();
    use reply::Kind::{Forbidden, Invalid, Settled};
    assert!(matches!(
        replies[..],
        [(10, Settled(_)), (11, Invalid(_)), (12, Invalid(_)), (13, Forbidden(_))]
    ));
}

#[tokio::test]
async fn an_oversized_batch_ends_the_stream_after_the_earlier_replies() {
    let world = World::start();
    let bank = Connection::open(&world, member(7)).await;
    let huge = proto::Transfer { id: vec![0; 600_000].into(), ..Default::default() };
    let huge = vec![proto::Call { tag: 0, kind: Some(call::Kind::Transfer(huge)) }];
    for (oversized, code) in [(reads(1_001), Code::InvalidArgument), (huge, Code::OutOfRange)] {
        let mut replies = exchange(&bank, stream::iter([reads(1), oversized])).await;
        assert_eq!(replies.message().await.unwrap().unwrap().replies.len(), 1);
        assert_eq!(replies.message().await.unwrap_err().code(), code);
    }
    assert_eq!(world.nodes[0].received(), 2);
}

#[tokio::test]
async fn a_client_that_stops_reading_is_held_back_and_harms_nobody() {
    let world = World::start();
    let deaf = Connection::open(&world, member(7)).await;
    let _unread = exchange(&deaf, stream::repeat(reads(1_000))).await;
    until(async || {
        let before = world.nodes[0].received();
        tokio::time::sleep(Duration::from_millis(300)).await;
        before > 0 && world.nodes[0].received() == before
    })
    .await;
    let other = Connection::open(&world, member(7)).await;
    assert_eq!(other.post("/v1/transfers", order(1, 1, 2, 5)).await.1["outcome"], "settled");
}

#[tokio::test]
async fn large_replies_that_are_ready_together_fit_the_default_limit_of_a_client() {
    let world = World::start();
    let node = &world.nodes[0];
    node.behave(Behaviour::Hold);
    let statement = |tag| {
        let query = proto::StatementQuery { account: 1, ..Default::default() };
        proto::Call { tag, kind: Some(call::Kind::Statement(query)) }
    };
    let operator = Connection::open(&world, Caller::Operator).await;
    let replies = exchange(&operator, stream::iter([(0..150).map(statement).collect()])).await;
    until(async || node.received() == 150).await;
    let pause = node.pause();
    node.behave(Behaviour::Serve);
    drop(pause);
    let messages: Vec<_> = replies.try_collect().await.unwrap();
    let replies = messages.into_iter().flat_map(|message| message.replies);
    let pages = replies.filter(|reply| matches!(reply.kind, Some(reply::Kind::Statement(_))));
    let mut tags: Vec<_> = pages.map(|page| page.tag).collect();
    tags.sort();
    assert!(tags.into_iter().eq(0..150));
}
