//! Sends every route and gRPC call as an operator and as a member, and compares the answers with
//! `permissions.txt`.
//!
//! The node refuses every call but `Status` as `draining`, so that answer shows that the API let the
//! call through.

use std::collections::BTreeSet;
use std::fmt::Write;

use axum::body::Body;
use futures_util::stream;
use prost::Message;
use serde_json::{Value, json};
use service::{Call, Caller, RetryReason};
use wire::proto::{self, call, reply};

use crate::fake::{Behaviour, CALLS_MAX, World, member, opening};
use crate::grpc::exchange;
use crate::{Connection, order};

pub const OPENAPI: &str = include_str!("../../../../../proto/openapi.json");
const PROTO: &str = include_str!("../../../../../proto/meridian/v1/ledger.proto");
const ID: &str = "00000000-0000-0000-0000-000000000001";
/// A gRPC message follows one byte of flags and four of length.
const FRAME_HEAD_LEN: usize = 5;

#[tokio::test]
async fn every_route_and_call_gives_each_caller_its_recorded_answer() {
    let mut record = Record::start().await;
    let document: Value = serde_json::from_str(OPENAPI).unwrap();
    let paths: BTreeSet<_> = document["paths"].as_object().unwrap().keys().collect();
    for path in paths {
        let target = target(path);
        let methods: BTreeSet<_> = document["paths"][path].as_object().unwrap().keys().collect();
        for method in methods.into_iter().map(|it| it.to_uppercase()) {
            if method == "GET" {
                let spoilt = format!("{}?bad", target.split('?').next().unwrap());
                record.http("GET", &target, "").await;
                record.http("GET", &spoilt, "").await;
                record.http("HEAD", &target, "").await;
            } else {
                record.http(&method, &target, &body(path).to_string()).await;
                record.http(&method, &target, "bad").await;
            }
        }
        record.http("DELETE", &target, "").await;
    }
    for target in ["/console", "/console/", "/console/main.js", "/console/missing"] {
        record.http("GET", target, "").await;
        record.http("DELETE", target, "").await;
    }
    for (name, message, kind) in rpcs() {
        record.note(name, async |line| rpc(line, name, &message).await).await;
        if let Some(kind) = kind {
            let title = format!("{name}, through Exchange");
            record.note(&title, async |line| describe(first_reply(line, &kind, 1).await)).await;
        }
    }

    let actual = concat!(env!("CARGO_TARGET_TMPDIR"), "/permissions.txt");
    std::fs::write(actual, &record.text).unwrap();
    assert!(record.text == include_str!("permissions.txt"), "the answers differ: see {actual}");
}

#[test]
fn no_grpc_call_is_left_out() {
    let declared = PROTO.lines().filter_map(|it| it.trim().strip_prefix("rpc ")?.split('(').next());
    let sent = rpcs().into_iter().map(|it| it.0).chain(["Exchange"]);
    assert_eq!(declared.collect::<BTreeSet<_>>(), sent.collect());

    let call = PROTO.split_once("message Call {").unwrap().1;
    let kinds = call.split_once("oneof kind {").unwrap().1.split_once('}').unwrap().0;
    assert_eq!(kinds.matches(';').count(), rpcs().iter().filter(|it| it.2.is_some()).count());
}

/// A caller that is alone may fill half of the node with reads, so the number admitted shows the weight.
#[tokio::test]
async fn a_heavy_call_counts_as_many_light_ones() {
    for (name, _, kind) in rpcs() {
        let (room, weight) = match name {
            // These are made of other calls.
            "SubmitBatch" | "SubmitPaymentBatch" | "FollowFeed" => continue,
            "SubmitTransfer" | "SubmitPayment" | "PostHold" | "VoidHold" | "ReturnTransfer" => {
                ((CALLS_MAX * 4).div_ceil(5), 1)
            }
            "ChangeOwnAccount" | "ConfirmBlocks" => {
                ((CALLS_MAX * 4).div_ceil(5).next_multiple_of(4), 4)
            }
            "GetPosition" => (CALLS_MAX / 2, 4),
            "ListAccounts" | "ListDeclines" => (CALLS_MAX / 2, 16),
            "GetAccount" | "LookUpTransfer" => (CALLS_MAX / 2, 1),
            "GetFeed" | "GetStatement" | "GetStatus" | "GetCutoff" => (CALLS_MAX / 2, 16),
            _ => (CALLS_MAX / 2, 256),
        };
        let world = World::start();
        world.nodes[0].behave(Behaviour::Hold);
        let operator = Connection::open(&world, Caller::Operator).await;
        let admitted = room.min(wire::IN_FLIGHT_MAX) / weight;
        let refusal = first_reply(&operator, &kind.unwrap(), CALLS_MAX).await;
        assert!(matches!(refusal.kind, Some(reply::Kind::Retry(_))), "{name}: {refusal:?}");
        assert_eq!(world.nodes[0].received(), admitted, "{name}");
    }
}

struct Record {
    /// Each caller's connections to a node that is in touch with the others, and to one that is not.
    callers: Vec<(&'static str, Connection, Connection)>,
    text: String,
    _worlds: [World; 2],
}

impl Record {
    async fn start() -> Self {
        let worlds = [World::start(), World::start()];
        for world in &worlds {
            world.nodes[0].behave(Behaviour::Refuse(RetryReason::Draining));
            world.nodes[0].record_notes();
        }
        worlds[1].nodes[0].lose_touch();
        let mut callers = Vec::new();
        for (name, caller) in [("operator", Caller::Operator), ("member", member(7))] {
            let open = |world| Connection::open(world, caller);
            callers.push((name, open(&worlds[0]).await, open(&worlds[1]).await));
        }
        Self { callers, text: String::new(), _worlds: worlds }
    }

    async fn note(&mut self, title: &str, ask: impl AsyncFn(&Connection) -> String) {
        writeln!(self.text, "{title}").unwrap();
        for (name, in_touch, out_of_touch) in &self.callers {
            let (usual, other) = (ask(in_touch).await, ask(out_of_touch).await);
            writeln!(self.text, "    {name}: {usual}").unwrap();
            if other != usual {
                writeln!(self.text, "    {name}, out of touch: {other}").unwrap();
            }
        }
    }

    async fn http(&mut self, method: &str, target: &str, body: &str) {
        let ask = async |line: &Connection| {
            let request = line.naming_ledger(method, target).body(body.to_owned().into()).unwrap();
            let (head, body) = line.0.clone().send_request(request).await.unwrap().into_parts();
            let status = head.status.as_u16();
            if status < 400 || method == "HEAD" {
                return status.to_string();
            }
            let body = axum::body::to_bytes(Body::new(body), usize::MAX).await.unwrap();
            let problem: Value = serde_json::from_slice(&body).unwrap();
            let reason = problem["reason"].as_str().unwrap();
            match head.headers.get("allow") {
                Some(methods) => format!("{status} {reason} {methods:?}"),
                None => format!("{status} {reason} {}", problem["message"]),
            }
        };
        let remark = if body == "bad" { ", malformed" } else { "" };
        self.note(&format!("{method} {target}{remark}"), ask).await;
    }
}

pub fn target(path: &str) -> String {
    let values = [
        ("{account}", "1"),
        ("{id}", ID),
        ("{member}", "7"),
        ("{proposal}", "1"),
        ("{cutoff}", "latest"),
        ("{partition}", "999"),
        ("/records", "/records?from=0&to=1"),
        ("standby/partitions/999/snapshot", "standby/partitions/999/snapshot?epoch=1"),
    ];
    values.into_iter().fold(path.to_owned(), |path, (name, value)| path.replace(name, value))
}

pub fn body(path: &str) -> Value {
    match path {
        "/v1/transfers" => order(1, 1, 2, 5),
        "/v1/transfers/batch" => json!({ "transfers": [order(1, 1, 2, 5), order(2, 1, 2, 5)] }),
        "/v1/accounts" => json!({ "accounts": [
            { "account": "50", "member": 7, "opening_balance": "9", "overdraft_limit": "0" },
        ] }),
        "/v1/transfers/{id}/returns" => json!({ "return_id": ID, "amount": "5" }),
        "/v1/transfers/{id}/post" | "/v1/transfers/{id}/void" => json!({}),
        "/v1/members/{member}/accounts" => json!({ "account": "50" }),
        _ if path.ends_with("block") => json!({ "block_revision": 1 }),
        "/v1/blocks/confirm" => json!({ "of": "all" }),
        "/v1/members/{member}/blocks/confirm" => json!({}),
        "/v1/proposals" => json!({ "acts": ["an act"] }),
        _ if path.starts_with("/v1/proposals/") => json!({}),
        "/v1/cutoffs" => json!({ "id": ID }),
        "/v1/changes" => json!({ "id": ID, "action": "fund", "account": "1", "amount": "5" }),
        "/v1/verification" => json!({ "id": 1, "begin": false, "mb_per_s": 1 }),
        _ if path.ends_with("/verdict") => json!({ "run": 1, "sound": true }),
        "/v1/vouch" => json!({ "starts": { "a9": "1" } }),
        "/v1/upgrade" => json!({ "rules": 255 }),
        "/v1/backup/cuts" | "/v1/backup/finished" => json!({ "tag": "1" }),
        "/v1/standby/cuts" | "/v1/standby/succession" => json!({}),
        "/v1/standby/reports" => {
            json!({ "standby": ID, "machine": "a1", "neighbours": [], "newest_rules": 9 })
        }
        "/v1/machines" => json!({ "action": "remove", "name": "a3", "since": 0 }),
        "/v1/policy" => json!({ "limits": { "8": { "reads_per_s": 1 } } }),
        _ => panic!("{path} needs an example"),
    }
}

/// Each method's name, a request for it, and the same as a call on a stream, if it can be one.
pub fn rpcs() -> Vec<(&'static str, Vec<u8>, Option<call::Kind>)> {
    use call::Kind;
    fn both<M: Message>(
        name: &str,
        kind: fn(M) -> Kind,
        message: M,
    ) -> (&str, Vec<u8>, Option<Kind>) {
        (name, message.encode_to_vec(), Some(kind(message)))
    }
    let id = || bytes::Bytes::from_static(&[1; 16]);
    let transfer = proto::Transfer { id: id(), debit: 1, credit: 2, amount: 5 };
    let feed = proto::FeedQuery { member: 7, ..Default::default() };
    let statement = proto::StatementQuery { account: 1, ..Default::default() };
    let Kind::Openings(openings) = wire::encode_call(&Call::open_accounts(vec![opening(50, 7, 9)]))
    else {
        unreachable!()
    };
    let machines = proto::MachineChange { json: body("/v1/machines").to_string() };
    let change = proto::Change { id: id(), action: Some(proto::change::Action::Block(1)) };
    let payment = proto::Payment {
        id: id(),
        debit: 1,
        credit: 2,
        amount: 5,
        hold_seconds: Some(9),
        ..Default::default()
    };
    let payments = proto::PaymentBatch { payments: vec![payment.clone()], ordered: true };
    let give_back = proto::Return { id: id(), return_id: id(), amount: 5, code: String::new() };
    let action = Some(proto::own_change::Action::Block(1));
    let own_change = proto::OwnChange { member: 7, action, block_revision: None };
    vec![
        both("SubmitTransfer", Kind::Transfer, transfer.clone()),
        both("SubmitBatch", Kind::Batch, proto::Batch { transfers: vec![transfer], ordered: true }),
        both("GetAccount", Kind::Account, proto::AccountQuery { account: 1 }),
        both("LookUpTransfer", Kind::Lookup, proto::TransferQuery { id: id() }),
        ("FollowFeed", feed.encode_to_vec(), None),
        both("GetFeed", Kind::Feed, feed),
        both("GetStatement", Kind::Statement, statement),
        both("OpenAccounts", Kind::Openings, openings),
        both("GetStatus", Kind::Status, proto::StatusQuery {}),
        both("ChangeMachines", Kind::MachineChange, machines),
        both("TakeCutoff", Kind::TakeCutoff, proto::CutoffRequest { id: id() }),
        both("GetCutoff", Kind::Cutoff, proto::CutoffQuery { cutoff: 1 }),
        both("MakeChange", Kind::Change, change),
        both("ReadAuditLog", Kind::Audit, proto::AuditQuery::default()),
        both("SubmitPayment", |it| Kind::Payment(Box::new(it)), payment),
        both("SubmitPaymentBatch", Kind::PaymentBatch, payments),
        both("PostHold", Kind::Post, proto::Post { id: id(), amount: None }),
        both("VoidHold", Kind::VoidHold, proto::Void { id: id(), code: String::new() }),
        both("ReturnTransfer", Kind::ReturnTransfer, give_back),
        both("GetPosition", Kind::Position, proto::PositionQuery { member: 7 }),
        both("ListMembers", Kind::Members, proto::MembersQuery {}),
        both(
            "ListAccounts",
            Kind::Accounts,
            proto::AccountsQuery { member: 7, ..Default::default() },
        ),
        both(
            "ListDeclines",
            Kind::Declines,
            proto::DeclinesQuery { member: 7, ..Default::default() },
        ),
        both("ListHolds", Kind::Holds, proto::HoldsQuery { member: 7, ..Default::default() }),
        both("ChangeOwnAccount", Kind::OwnChange, own_change),
        both(
            "ConfirmBlocks",
            Kind::ConfirmBlocks,
            proto::BlockConfirmation { of: Some(proto::block_confirmation::Of::Member(7)) },
        ),
        both("ListCutoffs", Kind::Cutoffs, proto::CutoffsQuery::default()),
    ]
}

pub async fn rpc(line: &Connection, name: &str, message: &[u8]) -> String {
    let frame = [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat();
    let request = line
        .naming_ledger("POST", &format!("/meridian.v1.Ledger/{name}"))
        .header("content-type", "application/grpc");
    let response = line.0.clone().send_request(request.body(frame.into()).unwrap()).await.unwrap();
    let frame = axum::body::to_bytes(Body::new(response.into_body()), usize::MAX).await.unwrap();
    describe(proto::Reply::decode(&frame[FRAME_HEAD_LEN..]).unwrap())
}

/// Sends the call `count` times on one stream.
async fn first_reply(line: &Connection, kind: &call::Kind, count: usize) -> proto::Reply {
    let calls = vec![proto::Call { tag: 0, kind: Some(kind.clone()) }; count];
    let batches: Vec<_> = calls.chunks(wire::BATCH_MAX).map(<[_]>::to_vec).collect();
    let mut replies = exchange(line, stream::iter(batches)).await;
    replies.message().await.unwrap().unwrap().replies.remove(0)
}

fn describe(reply: proto::Reply) -> String {
    match reply.kind.unwrap() {
        reply::Kind::StatusJson(_) => "status".to_owned(),
        reply::Kind::Retry(retry) => format!("retry {:?}", retry.reason()),
        reply::Kind::Forbidden(problem) => format!("{} {:?}", problem.reason, problem.message),
        other => format!("{other:?}"),
    }
}
