//! Every answer names the ledger, and a request that names another does nothing.

use axum::body::Body;
use hyper::HeaderMap;
use prost::Message;
use serde_json::{Value, json};
use service::{Call, Caller, RetryReason};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use uuid::Uuid;
use wire::{checksum, proto};

use crate::fake::{Behaviour, LOSS, World, member, transfer};
use crate::{Connection, order, request};

const SUBMIT: &str = "/meridian.v1.Ledger/SubmitTransfer";
const EXCHANGE: &str = "/meridian.v1.Ledger/Exchange";

/// Site A serves the ledger that has replaced the one in the cluster file.
async fn recovered() -> (World, Connection) {
    let world = World::with_successor_at(config::Site::A);
    let connection = Connection::open(&world, member(7)).await;
    (world, connection)
}

/// Sends a transfer of 5 from account 1 to account 2, in the form that `path` takes.
async fn pay(connection: &Connection, path: &str, ledgers: &[&str]) -> (u16, HeaderMap, Value) {
    let call = wire::encode_call(&Call::Transfer(transfer(1, 1, 2, 5)));
    let framed = |bytes: Vec<u8>| [&[0][..], &(bytes.len() as u32).to_be_bytes(), &bytes].concat();
    let (media_type, body) = match (path, call) {
        (SUBMIT, proto::call::Kind::Transfer(transfer)) => {
            ("application/grpc", framed(transfer.encode_to_vec()))
        }
        (EXCHANGE, call) => {
            let calls = proto::Calls { calls: vec![proto::Call { tag: 1, kind: Some(call) }] };
            ("application/grpc", framed(calls.encode_to_vec()))
        }
        _ if path.starts_with("/meridian.") => ("application/grpc", Vec::new()),
        _ => ("application/json", order(1, 1, 2, 5).to_string().into()),
    };
    let request = request("POST", path).header("content-type", media_type);
    let request =
        ledgers.iter().fold(request, |request, &id| request.header("Meridian-Ledger", id));
    let answer = connection.0.clone().send_request(request.body(body.into()).unwrap()).await;
    let (head, body) = answer.unwrap().into_parts();
    let body = axum::body::to_bytes(Body::new(body), usize::MAX).await.unwrap_or_default();
    (head.status.as_u16(), head.headers, serde_json::from_slice(&body).unwrap_or_default())
}

#[tokio::test]
async fn every_answer_names_the_ledger_whatever_the_path_and_the_outcome() {
    let (world, bank) = recovered().await;
    let id = world.successor.id.to_string();
    let grpc =
        [SUBMIT, EXCHANGE, "/meridian.v1.Ledger/FollowFeed", "/meridian.v1.Ledger/NoSuchCall"];
    for path in
        ["/v1/transfers", "/v1/transfers/batch", "/livez", "/nowhere"].into_iter().chain(grpc)
    {
        assert_eq!(pay(&bank, path, &[]).await.1["meridian-ledger"], id, "{path}");
    }
    for path in
        ["/v1/accounts/1", "/v1/accounts/2", "/livez", "/metrics", "/openapi.json", "/console/"]
    {
        let answer =
            bank.0.clone().send_request(request("GET", path).body(Body::empty()).unwrap()).await;
        assert_eq!(answer.unwrap().headers()["meridian-ledger"], id, "{path}");
    }
}

#[tokio::test]
async fn the_news_of_another_ledger_has_a_checksum_if_the_request_has_one() {
    let ((world, bank), path) = (recovered().await, "/v1/accounts/1");
    let request = request("GET", path)
        .header("meridian-ledger", world.cluster.id.to_string())
        .header(checksum::HEADER, checksum::of_http(path.as_bytes(), b""));
    let answer = bank.0.clone().send_request(request.body(Body::empty()).unwrap()).await;
    let (head, body) = answer.unwrap().into_parts();
    let body = axum::body::to_bytes(Body::new(body), usize::MAX).await.unwrap();
    assert_eq!(head.status, 412);
    assert_eq!(head.headers[checksum::HEADER], checksum::of_http(b"412", &body));
}

#[tokio::test]
async fn what_never_became_a_request_is_told_the_ledger_too() {
    async fn answer(mut stream: impl AsyncReadExt + AsyncWriteExt + Unpin) -> String {
        stream.write_all(b"HELLO\r\n\r\n").await.and(stream.flush().await).unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).await.map(|_| answer).unwrap()
    }
    let world = World::start();
    let header = format!("\r\nmeridian-ledger: {}\r\n", world.cluster.id);
    assert!(
        answer(TcpStream::connect(&world.cluster.nodes[0].api).await.unwrap())
            .await
            .contains(&header)
    );
    assert!(
        answer(crate::secure(&world, member(7), b"http/1.1").await.into_inner())
            .await
            .contains(&header)
    );
}

#[tokio::test]
async fn a_request_that_names_another_ledger_does_nothing_and_only_the_predecessor_is_told_the_loss()
 {
    let (world, bank) = recovered().await;
    let (own, since) = (world.successor.id.to_string(), LOSS.resend_since());
    for (named, loss, header, resend_since) in [
        (world.cluster.id, json!("since"), since.as_deref(), json!(since)),
        (Uuid::nil(), json!("unknown"), Some("unknown"), Value::Null),
        (Uuid::max(), Value::Null, None, Value::Null),
    ] {
        let named = named.to_string();
        let (status, _, body) = pay(&bank, "/v1/transfers", &[&named]).await;
        assert_eq!(
            (status, &body["reason"], &body["ledger"]),
            (412, &json!("ledger_changed"), &json!(own))
        );
        assert_eq!((&body["loss"], &body["resend_since"]), (&loss, &resend_since));
        for path in [SUBMIT, EXCHANGE] {
            let (_, headers, _) = pay(&bank, path, &[&named]).await;
            let text = |name| headers.get(name).map(|value| value.to_str().unwrap());
            assert_eq!((text("grpc-status"), text("meridian-ledger")), (Some("9"), Some(&*own)));
            assert_eq!(text("meridian-loss"), header);
            assert!(text("grpc-message").unwrap().starts_with("ledger_changed"));
        }
        assert_eq!(pay(&bank, "/v1/transfers", &[&own, &named]).await.0, 412);
    }
    assert_eq!(world.nodes[0].received(), 0);
    for path in ["/v1/transfers", SUBMIT, EXCHANGE] {
        assert_eq!(pay(&bank, path, &[&own.to_uppercase()]).await.0, 200);
    }
    assert_eq!(world.nodes[0].received(), 3);
}

#[tokio::test]
async fn a_malformed_ledger_header_is_invalid_and_does_nothing() {
    let (world, bank) = recovered().await;
    for named in ["", "7", "latest"] {
        let (status, _, body) = pay(&bank, "/v1/transfers", &[named]).await;
        assert_eq!(
            (status, &body["outcome"], &body["reason"]),
            (400, &json!("invalid"), &json!("invalid_ledger"))
        );
        assert_eq!(pay(&bank, EXCHANGE, &[named]).await.1["grpc-status"], "3");
    }
    assert_eq!(world.nodes[0].received(), 0);
}

/// Sends the request as an operator, and returns whether it is refused for naming no ledger.
async fn needs_ledger(line: &Connection, path: &str, body: Vec<u8>, names_it: bool) -> bool {
    let media_type =
        if path.starts_with("/meridian.") { "application/grpc" } else { "application/json" };
    let request = if names_it { line.naming_ledger("POST", path) } else { request("POST", path) };
    let request = request.header("content-type", media_type).body(body.into()).unwrap();
    let answer = line.0.clone().send_request(request).await.unwrap().into_body();
    let answer = axum::body::to_bytes(Body::new(answer), usize::MAX).await.unwrap();
    String::from_utf8_lossy(&answer).contains("ledger_required")
}

#[tokio::test]
async fn a_request_must_name_its_ledger_if_and_only_if_it_may_lift_a_restriction() {
    let world = World::start();
    world.nodes[0].behave(Behaviour::Refuse(RetryReason::Draining));
    let operator = Connection::open(&world, Caller::Operator).await;
    let change = |mut fields: Value| {
        fields["id"] = Uuid::max().to_string().into();
        ("/v1/changes".to_owned(), fields)
    };
    let on_account = |action: &str| change(json!({ "action": action, "account": "1" }));
    let on_member = |action: &str| change(json!({ "action": action, "member": 7 }));
    let limit =
        |to: &str| change(json!({ "action": "set_limit", "account": "1", "overdraft_limit": to }));
    let quota = |to: u32| change(json!({ "action": "set_quota", "member": 7, "quota": to }));
    let cap = |to: &str| change(json!({ "action": "set_cap", "member": 7, "cap": to }));
    let own = |act| (format!("/v1/members/7/accounts/1/{act}"), json!({ "block_revision": 1 }));
    let proposal = |step| (format!("/v1/proposals/1/{step}"), json!({}));
    let rate = |to: Value| ("/v1/policy".to_owned(), json!({ "limits": { "8": to } }));
    let pairs = [
        (on_account("block"), on_account("unblock")),
        (on_member("suspend"), on_member("reinstate")),
        (on_member("stop_debits"), on_member("resume_debits")),
        (cap("0"), cap("1")),
        (cap("0"), on_member("clear_cap")),
        (limit("0"), limit("1")),
        (quota(0), quota(1)),
        (
            change(json!({ "action": "two_person_on" })),
            change(json!({ "action": "two_person_off" })),
        ),
        (own("block"), own("unblock")),
        (proposal("cancel"), proposal("approve")),
        (rate(json!({ "reads_per_s": 5 })), rate(json!({ "reads_per_s": 6 }))),
        (rate(json!({ "reads_per_s": 5 })), rate(json!({}))),
    ];
    for (restriction, lift) in pairs {
        let ask = async |(path, body): &(String, Value), names_it| {
            needs_ledger(&operator, path, body.to_string().into(), names_it).await
        };
        assert!(!ask(&restriction, false).await, "{restriction:?}");
        let received = world.nodes[0].received();
        assert!(ask(&lift, false).await, "{lift:?}");
        assert_eq!(world.nodes[0].received(), received, "{lift:?}");
        assert!(!ask(&lift, true).await, "{lift:?}");
    }
}

#[tokio::test]
async fn a_grpc_call_that_may_lift_a_restriction_must_name_its_ledger_alone_and_on_a_stream() {
    let world = World::start();
    world.nodes[0].behave(Behaviour::Refuse(RetryReason::Draining));
    let operator = Connection::open(&world, Caller::Operator).await;
    let change =
        proto::Change { id: vec![1; 16].into(), action: Some(proto::change::Action::Unblock(1)) };
    let action = Some(proto::own_change::Action::Unblock(1));
    let own = proto::OwnChange { member: 7, action, block_revision: Some(1) };
    let on_stream = |kind| {
        ::framing::grpc::encode(&proto::Calls {
            calls: vec![proto::Call { tag: 1, kind: Some(kind) }],
        })
    };
    let requests = [
        ("/meridian.v1.Ledger/MakeChange", ::framing::grpc::encode(&change)),
        ("/meridian.v1.Ledger/ChangeOwnAccount", ::framing::grpc::encode(&own)),
        (EXCHANGE, on_stream(proto::call::Kind::Change(change))),
        (EXCHANGE, on_stream(proto::call::Kind::OwnChange(own))),
    ];
    for (passed, (path, body)) in requests.into_iter().enumerate() {
        assert!(needs_ledger(&operator, path, body.clone(), false).await, "{path}");
        assert!(!needs_ledger(&operator, path, body, true).await, "{path}");
        assert_eq!(world.nodes[0].received(), passed + 1);
    }
}
