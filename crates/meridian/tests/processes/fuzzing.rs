//! Fuzzes a real cluster with mutated requests, so that any input that a decoder accepts also
//! reaches the code behind it.
//!
//! Each request must get a well-formed answer. Afterwards every process must still be running, and
//! the books must balance.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use ledger::{
    AdminAction, AdminOp, Balance, Change, FollowUp, Leg, Opening, ReturnId, Transfer, TransferId,
};
use mutate::{Dice, kinds_in, spoil_bytes, spoil_json, spoil_protobuf, spoil_text};
use prost::Message;
use rand::Rng;
use rand::seq::IteratorRandom;
use rustls::{ClientConnection, StreamOwned};
use service::{Call, Caller, Cursor, FeedQuery, MemberCall, PaymentCall};
use wire::proto;

use crate::connection::Connection;
use crate::harness::{TIMEOUT, TestDir, member};
use crate::openapi::lab_with_examples;
use crate::openapi_client::{Document, Example};

/// Marks the position of an ID in an encoded call. Most inputs get a new ID, because a call with a
/// used ID is answered without acting on its other fields.
const ID_PREFIX: [u8; 4] = *b"fuzz";

#[test]
fn fuzz_a_running_cluster() {
    let (dir, document) = lab_with_examples();
    cursors(&dir);
    raw_connections(&dir, &document);
    json(&dir, &document);
    grpc(&dir);
    dir.lab().ensure_running(lab::Target::All).unwrap();
    assert_eq!(dir.succeed("cutoff take --cluster lab.json")["total"], "0");
}

fn json(dir: &TestDir, document: &Document) {
    let lines =
        [Caller::Operator, member(7)].map(|caller| Connection::open(&dir.cluster(), caller, "a1"));
    let spoil = |example: &mut Example, dice: &mut Dice| match &mut example.body {
        Some(body) => {
            if let Some(id) = body.get_mut("id").filter(|_| dice.random_bool(0.9)) {
                *id = wire::text::of_id(TransferId(dice.random())).into();
            }
            spoil_json(body, dice);
        }
        None => {
            let Some(name) = document.parameters(example).choose(dice) else { return };
            spoil_text(example.parameters.entry(name).or_default(), dice);
        }
    };
    let mut examples = document.examples();
    examples
        .retain(|example| example.body.is_some() || document.parameters(example).next().is_some());
    let send = |example: &Example| {
        let answers = lines.each_ref().map(|line| document.send(line, example));
        let reason = serde_json::from_slice::<serde_json::Value>(&answers[0].body)
            .unwrap_or_default()["reason"]
            .take();
        format!("{} {} {reason}", example.path, answers[0].status)
    };
    // There are so many operations that random mutation would rarely change only a transfer's
    // amount, so that case gets a run of its own.
    let spoil_amount = |example: &mut Example, dice: &mut Dice| {
        let body = example.body.as_mut().expect("a transfer has a body");
        body["id"] = wire::text::of_id(TransferId(dice.random())).into();
        spoil_json(&mut body["amount"], dice);
    };
    let transfers =
        examples.iter().filter(|example| example.path == "/v1/transfers").cloned().collect();
    let kinds = mutate::run(500, transfers, spoil_amount, send);
    assert!(
        kinds.contains(r#"/v1/transfers 200 "insufficient_funds""#),
        "no mutated transfer was declined for insufficient funds: {kinds:#?}"
    );
    let kinds = mutate::run(3_000, examples, spoil, send);
    assert!(
        kinds.iter().any(|it| it.starts_with(r#"/v1/transfers 200 ""#)),
        "no mutated transfer was declined: {kinds:#?}"
    );

    let mut bodies: Vec<_> = document.examples().into_iter().map(|it| (it.body(), it)).collect();
    bodies.retain(|(body, _)| !body.is_empty());
    mutate::run(
        2_000,
        bodies,
        |(body, _), dice| spoil_bytes(body, dice),
        |(body, example)| {
            let answer = document
                .judge(example, lines[0].send(&example.method, &example.url(), body.clone()));
            format!("{} {}", example.path, answer.json()["reason"])
        },
    );
}

/// Requires that any altered cursor is refused, so that a corrupt cursor can never skip a posting.
fn cursors(dir: &TestDir) {
    let bank = Connection::open(&dir.cluster(), member(7), "b1");
    for (path, parameter) in
        [("/v1/members/7/feed", "after"), ("/v1/accounts/12/statement", "cursor")]
    {
        let page = |cursor: &String| {
            let parameters =
                [(parameter.into(), cursor.clone()), ("limit".into(), "1".into())].into();
            bank.send(
                "get",
                &Example { method: "get".into(), path: path.into(), parameters, body: None }.url(),
                [],
            )
        };
        let good = page(&String::new()).json()["next"].as_str().unwrap().to_owned();
        mutate::run(1_000, vec![good.clone()], spoil_text, |cursor| {
            let status = page(cursor).status;
            assert!(
                status == 400 || status == 503 || *cursor == good || cursor.is_empty(),
                "{status}"
            );
            status.to_string()
        });
    }
}

fn grpc(dir: &TestDir) {
    let lines =
        [Caller::Operator, member(7)].map(|caller| Connection::open(&dir.cluster(), caller, "b2"));
    let corpus = calls()
        .iter()
        .map(|call| proto::Call { tag: 1, kind: Some(wire::encode_call(call)) }.encode_to_vec())
        .collect();
    let mut replies = Vec::new();
    let spoil = |call: &mut Vec<u8>, dice: &mut Dice| {
        if let Some(id) =
            call.windows(4).position(|it| it == ID_PREFIX).filter(|_| dice.random_bool(0.9))
        {
            call.iter_mut().skip(id + 4).take(4).for_each(|byte| *byte = dice.random());
        }
        spoil_protobuf(call, dice);
    };
    let kinds = mutate::run(4_000, corpus, spoil, |call| {
        let [reply, _] = lines.each_ref().map(|line| exchange(line, call));
        replies
            .extend(reply.as_ref().filter(|_| replies.len() < 4_000).map(Message::encode_to_vec));
        kinds_in(&reply)
    });
    assert!(
        ["Settled", "Feed", "Cutoff"]
            .iter()
            .all(|name| kinds.iter().any(|kind| kind.contains(name))),
        "{kinds:#?}"
    );

    // A client also decodes bytes from the network, so its decoder is fuzzed too.
    mutate::run(50_000, replies, spoil_protobuf, |reply| {
        kinds_in(&proto::Reply::decode(&reply[..]).map(|reply| wire::decode_reply(reply.kind)).ok())
    });
}

/// A call that can be decoded gets exactly one reply, and any other ends the stream with an error.
fn exchange(line: &Connection, call: &Vec<u8>) -> Option<proto::Reply> {
    let mut calls = Vec::new();
    prost::encoding::bytes::encode(1, call, &mut calls);
    let frame = [&[0][..], &(calls.len() as u32).to_be_bytes(), &calls].concat();
    let answer = line.send("post", "/meridian.v1.Ledger/Exchange", frame);
    let sent = proto::Calls::decode(&calls[..]);
    assert_eq!(answer.headers["grpc-status"] == "0", sent.is_ok(), "{answer:?}");
    let tag = sent.ok()?.calls[0].tag;
    let [reply] = proto::Replies::decode(&answer.body[5..]).unwrap().replies.try_into().unwrap();
    assert_eq!(reply.tag, tag);
    Some(reply)
}

fn calls() -> Vec<Call> {
    let [payer, payee, new] = [12, 34, 77].map(|number| number.try_into().unwrap());
    let (bank, amount) = (8.try_into().unwrap(), 5.try_into().unwrap());
    let id = |number: u128| TransferId(u128::from(u32::from_be_bytes(ID_PREFIX)) << 96 | number);
    let order = |number, action| Call::AdminOp(AdminOp::new(id(number), action).into());
    let terms = wire::Terms {
        reference: "INV 7".parse().unwrap(),
        deadline: ledger::Deadline::LATEST,
        hold: 9.try_into().ok(),
        linked: vec![(payer, Leg { credit: payee, amount })],
    };
    let hold = terms.first_step(Transfer::new(id(7), payer, payee, amount).unwrap()).unwrap();
    let follow_up = |step| PaymentCall::FollowUp(id(7), step).into();
    let (of_member, code) =
        (|call: MemberCall| Call::Member(bank, call.into()), "AC04".parse().unwrap());
    vec![
        Call::Transfer(Transfer::new(id(1), payer, payee, amount).unwrap()),
        Call::Balance(payer),
        Call::Lookup(id(1)),
        Call::Feed(FeedQuery { member: bank, after: Cursor(String::new()), limit: 5 }),
        Call::Statement(
            wire::statement_query(payer, [1, 2], Default::default(), String::new(), 5)
                .unwrap()
                .into(),
        ),
        Call::open_accounts(vec![
            Opening::new(new, bank, Balance(9), 3.try_into().unwrap()).unwrap(),
        ]),
        Call::Status,
        order(2, AdminAction::CutOff),
        order(3, AdminAction::Change(Change::Fund(payer, amount))),
        order(4, AdminAction::Change(Change::SetLimit(new, 4.try_into().unwrap()))),
        order(5, AdminAction::Change(Change::Close(new))),
        order(6, AdminAction::Change(Change::Suspend(9.try_into().unwrap()))),
        Call::Cutoff(Some(ledger::CutoffNumber(1))),
        Call::Audit { after: 1, limit: 5 },
        Call::Cutoffs { after: ledger::CutoffNumber(0), limit: 5 },
        PaymentCall::Begin(hold).into(),
        Call::PaymentBatch(service::Batch { transfers: vec![hold; 2], ordered: true }),
        follow_up(FollowUp::Post(None)),
        follow_up(FollowUp::Void(code)),
        follow_up(FollowUp::Return(ReturnId([1; 16]), amount, code)),
        of_member(MemberCall::Position),
        of_member(MemberCall::Accounts { after: Cursor::default(), limit: 5 }),
        of_member(MemberCall::Declines {
            span: Default::default(),
            after: Cursor::default(),
            limit: 5,
        }),
        of_member(MemberCall::Open(new)),
        of_member(MemberCall::Unblock(payer, 1)),
    ]
}

/// Fuzzes the layers below requests: TLS on both ports, HTTP/1.1's framing and HTTP/2's frames.
fn raw_connections(dir: &TestDir, document: &Document) {
    let cluster = dir.cluster();
    let (node, tls) = (cluster.node("a3").unwrap(), cluster.api_client_tls(member(7)).unwrap());
    let client = |protocol: &[u8]| {
        let mut config = (*tls).clone();
        config.alpn_protocols = vec![protocol.into()];
        ClientConnection::new(config.into(), node.server_name()).unwrap()
    };
    let send_over_tls = |protocol, bytes: &Vec<u8>| {
        let mut stream = StreamOwned::new(client(protocol), connect(&node.api));
        let _ = stream.write_all(bytes).and_then(|()| stream.flush());
        read_until_closed(&stream.sock.try_clone().unwrap(), stream)
    };

    let mut greeting = Vec::new();
    client(b"h2").write_tls(&mut greeting).unwrap();
    mutate::run(300, vec![greeting], spoil_bytes, |bytes| {
        let heard = [&node.api, &node.peer].map(|address| {
            let mut socket = connect(address);
            let _ = socket.write_all(bytes);
            read_until_closed(&socket, &socket).first().copied()
        });
        format!("{heard:?}")
    });

    let request = |it: &Example| {
        let (method, body) = (it.method.to_uppercase(), it.body());
        let head =
            format!("{method} {} HTTP/1.1\r\ncontent-length: {}\r\n\r\n", it.url(), body.len());
        [head.into_bytes(), body].concat()
    };
    let kinds = mutate::run(
        1_000,
        document.examples().iter().map(request).collect(),
        spoil_bytes,
        |bytes| {
            let heard = String::from_utf8_lossy(&send_over_tls(b"http/1.1", bytes)).into_owned();
            let is_error =
                heard.get(9..10).is_some_and(|class| class >= "4") && !bytes.starts_with(b"HEAD");
            assert!(
                !is_error || (heard.contains(r#""reason":"#) && heard.contains(r#""message":"#)),
                "{heard}"
            );
            heard.chars().take(12).collect()
        },
    );
    assert!(kinds.contains("HTTP/1.1 400"), "{kinds:?}");

    // These are HTTP/2's preface, an empty SETTINGS frame, and the headers of `GET
    // https://a/livez`.
    let frames = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0\0\0\x0d\x01\x05\0\0\0\x01\x82\x87\x04\x06/livez\x01\x01a";
    mutate::run(500, vec![frames.to_vec()], spoil_bytes, |bytes| {
        send_over_tls(b"h2", bytes).len().to_string()
    });
}

fn connect(address: &str) -> TcpStream {
    let socket = TcpStream::connect(address).unwrap();
    socket.set_nodelay(true).and_then(|()| socket.set_read_timeout(Some(TIMEOUT))).unwrap();
    socket
}

/// Closes our side of the connection, and returns all that the node sends. The node must then close
/// its side too.
fn read_until_closed(socket: &TcpStream, mut stream: impl Read) -> Vec<u8> {
    let _ = socket.shutdown(Shutdown::Write);
    let mut heard = Vec::new();
    let ended = stream.read_to_end(&mut heard);
    assert!(
        !ended.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock),
        "the node did not close the connection"
    );
    heard
}
