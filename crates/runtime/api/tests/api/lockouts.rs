//! No caller can keep an operator from revoking it, or get round its rate limit.

use config::{Certificate, Identity, Serial};
use futures_util::stream;
use serde_json::{Value, json};
use service::{Caller, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::fake::{Behaviour, CALLS_MAX, World, member, until};
use crate::grpc::{exchange, reads};
use crate::{Connection, allow_many_files};

/// Issues a certificate, which the operator's later connections use.
fn act_as(world: &mut World, name: &str, role: Role) -> Serial {
    let name = name.parse().unwrap();
    let files = world.cluster.issue_to_operator(name, vec![role].into(), None).unwrap();
    world.cluster = world.cluster.clone().acting_as(name);
    Certificate::load(&files.cert).unwrap().serial
}

fn revoking(serials: impl IntoIterator<Item = impl ToString>) -> Value {
    json!({ "revoke": Vec::from_iter(serials.into_iter().map(|it| it.to_string())) })
}

#[tokio::test]
async fn a_key_that_holds_all_its_connections_is_revoked_even_by_its_own_successor() {
    allow_many_files();
    let mut world = World::start();
    let (stolen, mut held) = (act_as(&mut world, "alice", Role::Viewer), Vec::new());
    for _ in 0..1_024 {
        held.push(Connection::open(&world, Caller::Operator).await);
        assert_eq!(held[held.len() - 1].get("/livez").await.0, 200);
    }
    let refusal = Connection::open(&world, Caller::Operator).await.get("/livez").await;
    assert_eq!(refusal.1["reason"], "too_many_connections");

    act_as(&mut world, "alice", Role::Cluster);
    let alice = Connection::open(&world, Caller::Operator).await;
    assert_eq!(alice.post("/v1/policy", revoking([stolen])).await.0, 200);
}

#[tokio::test]
async fn one_operators_flood_of_reads_leaves_another_its_own_share() {
    let mut world = World::start();
    world.nodes[0].behave(Behaviour::Hold);
    act_as(&mut world, "monitor", Role::Viewer);
    let flood = Connection::open(&world, Caller::Operator).await;
    let mut replies = exchange(&flood, stream::iter(vec![reads(1_000); 9])).await;
    replies.message().await.unwrap().unwrap();
    assert_eq!(world.nodes[0].received(), CALLS_MAX / 2);

    act_as(&mut world, "bob", Role::Cluster);
    let bob = Connection::open(&world, Caller::Operator).await;
    let (read, ()) = tokio::join!(bob.get("/v1/accounts/1"), async {
        until(async || world.nodes[0].received() > CALLS_MAX / 2).await;
        world.nodes[0].behave(Behaviour::Serve);
    });
    assert_eq!(read.0, 200);
}

#[tokio::test]
async fn an_operator_that_fills_its_list_of_revocations_can_still_be_revoked() {
    let mut world = World::start();
    let stolen = act_as(&mut world, "mallory", Role::Cluster);
    let thief = Connection::open(&world, Caller::Operator).await;
    let made_up = |numbers: std::ops::Range<u32>| revoking(numbers.map(|it| format!("1{it:031}")));
    assert_eq!(thief.post("/v1/policy", made_up(0..2_000)).await.0, 200);
    let refusal = thief.post("/v1/policy", made_up(2_000..2_001)).await;
    assert_eq!(refusal.1["reason"], "too_many_revocations");

    act_as(&mut world, "mallory", Role::Cluster);
    let owner = Connection::open(&world, Caller::Operator).await;
    assert_eq!(owner.post("/v1/policy", revoking([stolen])).await.0, 200);

    act_as(&mut world, "bob", Role::Cluster);
    let unseen = Identity::Member(8.try_into().unwrap());
    let range = world.cluster.generations([]).unwrap().all_of(&unseen);
    let bob = Connection::open(&world, Caller::Operator).await;
    assert_eq!(bob.post("/v1/policy", revoking([range])).await.0, 200);
}

#[tokio::test]
async fn an_operator_cannot_make_the_policy_long_with_rate_limits() {
    let world = World::start();
    let operator = Connection::open(&world, Caller::Operator).await;
    let set = async |members: std::ops::RangeInclusive<u16>| {
        let limits = serde_json::Map::from_iter(members.map(|it| (it.to_string(), json!({}))));
        operator.post("/v1/policy", json!({ "limits": limits })).await
    };
    assert_eq!(set(1..=1_000).await.0, 200);
    assert_eq!(set(1_001..=1_001).await.1["reason"], "too_many_limits");
    assert_eq!(set(7..=7).await.0, 200);
}

#[tokio::test]
async fn a_members_limit_on_reads_covers_the_metrics_and_the_description_of_the_api() {
    let world = World::start();
    let limit = json!({ "limits": { "7": { "reads_per_s": 1 } } });
    let operator = Connection::open(&world, Caller::Operator).await;
    assert_eq!(operator.post("/v1/policy", limit).await.0, 200);
    let bank = Connection::open(&world, member(7)).await;
    for path in ["/metrics", "/openapi.json"] {
        until(async || bank.get(path).await.0 == 429).await;
        assert_eq!(operator.get(path).await.0, 200);
    }
}

/// The commands ask for the status before they pay.
#[tokio::test]
async fn a_member_whose_reads_are_used_up_gets_the_status_but_not_without_end() {
    let world = World::start();
    let limit = json!({ "limits": { "7": { "reads_per_s": 1 } } });
    let operator = Connection::open(&world, Caller::Operator).await;
    assert_eq!(operator.post("/v1/policy", limit).await.0, 200);
    let bank = Connection::open(&world, member(7)).await;
    until(async || bank.get("/metrics").await.0 == 429).await;
    for _ in 0..5 {
        assert_eq!(bank.get("/v1/status").await.0, 200);
    }
    let flood = || futures_util::future::join_all((0..50).map(|_| bank.get("/v1/status")));
    until(async || flood().await.iter().any(|it| it.0 == 429)).await;
}

#[tokio::test]
async fn a_grpc_call_whose_body_never_comes_over_http1_is_ended() {
    let world = World::start();
    let mut stream = crate::secure(&world, member(7), b"http/1.1").await.into_inner();
    let head = "POST /meridian.v1.Ledger/GetAccount HTTP/1.1\r\nhost: a1\r\n\
        content-type: application/grpc\r\ncontent-length: 9\r\n\r\n";
    stream.write_all(head.as_bytes()).await.and(stream.flush().await).unwrap();
    let mut response = [0; 4096];
    let read =
        tokio::time::timeout(std::time::Duration::from_secs(100), stream.read(&mut response));
    let len = read.await.expect("the node waits for ever").unwrap();
    assert!(String::from_utf8_lossy(&response[..len]).contains("grpc-status: 14"));
}

#[tokio::test]
async fn one_operators_changes_to_a_long_policy_are_paced() {
    let world = World::start();
    let operator = Connection::open(&world, Caller::Operator).await;
    let began = std::time::Instant::now();
    for members in [1_000, 1, 2, 3, 4, 5] {
        let limit = |member: u16| (member.to_string(), json!({ "reads_per_s": members }));
        let limits = serde_json::Map::from_iter((1..=members).map(limit));
        let body = json!({ "limits": limits }).to_string().into();
        let request = operator.naming_ledger("POST", "/v1/policy").body(body).unwrap();
        assert_eq!(operator.send(request).await.0, 200);
    }
    assert!(began.elapsed().as_secs() >= 2, "each change goes to every node at once");
}
