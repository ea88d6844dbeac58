use std::process::Command;
use std::time::Duration;

use axum::body::Body;
use hyper::client::conn::http1;
use serde_json::{Value, json};
use service::{Caller, RetryReason};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fake::{Behaviour, World, member};
use crate::{Connection, order, request, secure};

#[tokio::test]
async fn each_outcome_has_its_status_and_its_shape() {
    let world = World::start();
    let bank = Connection::open(&world, member(7)).await;
    let id = "00000000-0000-0000-0000-000000000001";
    let time = "2026-01-01T00:00:00.042Z";
    let settled = |replayed| {
        (
            200,
            json!({ "id": id, "outcome": "settled", "reason": null, "time": time, "replayed": replayed }),
        )
    };
    assert_eq!(bank.post("/v1/transfers", order(1, 1, 2, 600)).await, settled(false));
    assert_eq!(bank.post("/v1/transfers", order(1, 1, 2, 600)).await, settled(true));

    let gist = async |order| {
        let (status, result) = bank.post("/v1/transfers", order).await;
        format!("{status} {} {}", result["outcome"], result["reason"]).replace('"', "")
    };
    assert_eq!(gist(order(2, 1, 2, 600)).await, "200 declined insufficient_funds");
    assert_eq!(gist(order(1, 1, 2, 601)).await, "409 conflict id_already_used");
    assert_eq!(gist(order(3, 2, 1, 1)).await, "403 forbidden forbidden");
    world.nodes[0].behave(Behaviour::Refuse(RetryReason::OtherSiteServes));
    assert_eq!(gist(order(3, 1, 2, 1)).await, "503 retry other_site_serves");
    world.nodes[0].behave(Behaviour::LoseReplies);
    assert_eq!(gist(order(3, 1, 2, 1)).await, "503 retry outcome_unknown");
}

#[tokio::test]
async fn a_malformed_transfer_is_invalid_and_never_reaches_the_ledger() {
    let world = World::start();
    let bank = Connection::open(&world, member(7)).await;
    let good = order(1, 1, 2, 5);
    let with = |field: &str, value: Value| {
        let mut order = good.clone();
        order[field] = value;
        order.to_string()
    };
    let amounts = ["0", "-5", "+5", "5.0", "1e3", " 5", "", "0x5", "٥", "9223372036854775808"];
    let others = [
        (with("amount", json!(5)), "not_a_string"),
        (with("amount", json!(5.5)), "not_a_string"),
        (with("amount", json!(null)), "missing_field"),
        (with("debit", json!("0")), "invalid_account"),
        (with("credit", json!("18446744073709551616")), "invalid_account"),
        (with("credit", json!("1")), "same_account"),
        (with("id", json!("42")), "invalid_id"),
        (with("currency", json!("EUR")), "malformed_json"),
        (good.to_string().replace('}', r#","amount":"6"}"#), "malformed_json"),
        (json!([good["id"], "1", "2", "5"]).to_string(), "malformed_json"),
        (format!("{good}{good}"), "malformed_json"),
        (format!(r#"{{"id":{}"#, "[".repeat(10_000)), "malformed_json"),
        (String::new(), "malformed_json"),
        (good.to_string() + &" ".repeat(5_000_000), "body_too_large"),
    ];
    for (body, reason) in amounts
        .map(|text| (with("amount", json!(text)), "invalid_amount"))
        .into_iter()
        .chain(others)
    {
        let (status, result) = bank.post("/v1/transfers", &body).await;
        assert_eq!(
            (status, &result["outcome"], &result["reason"]),
            (400, &json!("invalid"), &json!(reason)),
            "{body:.200}"
        );
    }
    assert_eq!(world.nodes[0].received(), 0);
}

#[tokio::test]
async fn the_largest_numbers_keep_every_digit() {
    let world = World::start();
    let operator = Connection::open(&world, Caller::Operator).await;
    let (number, most) = (u64::MAX.to_string(), i64::MAX.to_string());
    let opening = json!({ "account": number, "member": 65535, "opening_balance": "0", "overdraft_limit": most });
    let body = json!({ "accounts": [opening, opening], "new_members": true });
    let opened = operator.post("/v1/accounts", body).await;
    assert_eq!(opened, (200, json!({ "results": ["opened", "already_open"] })));
    operator.post("/v1/transfers", order(u128::MAX, u64::MAX, 2, i64::MAX as u64)).await;

    let expected = json!({
        "account": number, "member": 65535, "balance": format!("-{most}"), "overdraft_limit": most, "status": "open",
        "held": "0", "available": "0", "block_revision": 0,
    });
    assert_eq!(operator.get(&format!("/v1/accounts/{number}")).await, (200, expected));
}

#[tokio::test]
async fn a_member_reads_its_own_accounts_and_does_nothing_that_is_for_operators() {
    let world = World::start();
    let bank = Connection::open(&world, member(7)).await;
    assert_eq!(bank.get("/v1/accounts/1").await.0, 200);
    assert_eq!(bank.get("/v1/accounts/2").await.0, 403);
    let opening =
        json!({ "account": "50", "member": 7, "opening_balance": "999", "overdraft_limit": "0" });
    assert_eq!(bank.post("/v1/accounts", json!({ "accounts": [opening] })).await.0, 403);
}

#[tokio::test]
async fn every_error_is_json() {
    let world = World::start();
    let operator = Connection::open(&world, Caller::Operator).await;
    for (method, path, status) in [
        ("GET", "/", 404),
        ("GET", "/v1/accounts/", 404),
        ("GET", "/v1/accounts/404", 404),
        ("GET", "/v1/accounts/0", 400),
        ("GET", "/v1/accounts/+1", 400),
        ("GET", "/v1/accounts/%ff", 400),
        ("GET", "/v1/transfers", 405),
        ("DELETE", "/v1/accounts/1", 405),
        ("POST", "/v1/accounts", 400),
        ("POST", "/v1/transfers/batch", 400),
        ("POST", "/meridian.v1.Ledger/Exchange", 404),
    ] {
        let answer = operator.send(request(method, path).body(Body::empty()).unwrap()).await;
        assert_eq!(answer.0, status, "{method} {path}");
    }
}

#[tokio::test]
async fn a_web_page_cannot_post_a_transfer_as_a_form() {
    let world = World::start();
    let browser = Connection::open(&world, member(7)).await;
    let form = request("POST", "/v1/transfers")
        .header("origin", "https://evil.test")
        .header("content-type", "text/plain");
    assert_eq!(browser.send(form.body(order(1, 1, 2, 5).to_string().into()).unwrap()).await.0, 400);
}

#[tokio::test]
async fn a_node_that_cannot_serve_is_live_but_not_ready() {
    let world = World::start();
    let probe = Connection::open(&world, Caller::Operator).await;
    assert_eq!(probe.get("/readyz").await.0, 200);
    world.nodes[0].behave(Behaviour::Refuse(RetryReason::NoQuorum));
    assert_eq!(probe.get("/readyz").await.0, 503);
    assert_eq!(probe.get("/v1/accounts/1").await.0, 503);
    assert_eq!(probe.get("/livez").await.0, 200);
}

#[tokio::test]
async fn a_node_that_is_stuck_behind_its_front_is_not_live() {
    let world = World::start();
    world.nodes[0].behave(Behaviour::Hold);
    assert_eq!(Connection::open(&world, Caller::Operator).await.get("/livez").await.0, 503);
}

#[tokio::test]
async fn strangers_who_stall_or_babble_keep_nobody_out() {
    let world = World::start();
    let mut strangers = Vec::new();
    for words in [&b""[..], b"\x16\x03\x01", b"GET / HTTP/1.1\r\n\r\n"].repeat(20) {
        let mut stranger = TcpStream::connect(&world.cluster.nodes[0].api).await.unwrap();
        stranger.write_all(words).await.unwrap();
        strangers.push(stranger);
    }
    assert_eq!(Connection::open(&world, member(7)).await.get("/livez").await.0, 200);
}

/// Waiting for the stalled handshakes to time out would not be enough, because an attacker could
/// simply reconnect.
#[tokio::test]
async fn a_stranger_who_stalls_gives_way_when_the_port_is_crowded() {
    let world = World::start();
    let address = &world.cluster.nodes[0].api;
    let mut first = TcpStream::connect(address).await.unwrap();
    for _ in 0..1_024 {
        drop(TcpStream::connect(address).await.unwrap());
    }
    assert_eq!(Connection::open(&world, member(7)).await.get("/livez").await.0, 200);

    // If this handshake had not been aborted, it would be told to use TLS.
    let mut answer = Vec::new();
    let _ = first.write_all(b"GET / HTTP/1.1\r\n\r\n").await;
    let _ = first.read_to_end(&mut answer).await;
    assert_eq!(answer, b"");
}

#[tokio::test]
async fn plain_http_is_told_to_use_tls() {
    let world = World::start();
    let mut socket = TcpStream::connect(&world.cluster.nodes[0].api).await.unwrap();
    socket.write_all(b"GET /livez HTTP/1.1\r\n\r\n").await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    assert!(
        response.starts_with("HTTP/1.1 400") && response.contains("tls_required"),
        "{response}"
    );
}

#[tokio::test]
async fn what_is_not_even_http_gets_its_error_in_json() {
    let world = World::start();
    let head_of = |bytes: usize, path| {
        let start = format!("GET {path} HTTP/1.1\r\nconnection: close\r\nx: ");
        format!("{start}{}\r\n\r\n", "x".repeat(bytes - start.len() - 4))
    };
    for (words, status, reason) in [
        ("HELLO\r\n\r\n".to_owned(), 400, "malformed_request"),
        (
            "POST /v1/transfers HTTP/1.1\r\ncontent-length: many\r\n\r\n".into(),
            400,
            "malformed_request",
        ),
        (format!("GET /{} HTTP/1.1\r\n\r\n", "a".repeat(1 << 20)), 431, "head_too_large"),
        (format!("GET /{} HTTP/1.1\r\n\r\n", "a".repeat(64 << 10)), 431, "head_too_large"),
        (head_of((64 << 10) + 1, "/livez"), 431, "head_too_large"),
        (head_of(64 << 10, "/nowhere"), 404, "not_found"),
        (format!("GET / HTTP/1.1\r\n{}\r\n", "a: b\r\n".repeat(1_000)), 431, "head_too_large"),
    ] {
        let mut stream = crate::secure(&world, member(7), b"http/1.1").await.into_inner();
        stream.write_all(words.as_bytes()).await.and(stream.flush().await).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with(&format!("HTTP/1.1 {status}")), "{response}");
        let problem: Value =
            serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
        assert_eq!(problem["reason"], reason);
    }
}

#[tokio::test]
async fn a_body_that_stalls_is_given_up_with_an_answer_that_is_not_final() {
    let world = World::start();
    let stalled = Body::from_stream(futures_util::stream::pending::<std::io::Result<String>>());
    let bank = Connection::open(&world, member(7)).await;
    let (status, result) = bank.send(request("POST", "/v1/transfers").body(stalled).unwrap()).await;
    assert_eq!(
        (status, &result["outcome"], &result["reason"]),
        (503, &json!("retry"), &json!("body_too_slow"))
    );
}

#[tokio::test]
async fn an_http1_connection_outlives_a_refused_body() {
    let world = World::start();
    let (mut requests, connection) =
        http1::handshake(crate::secure(&world, member(7), b"http/1.1").await).await.unwrap();
    tokio::spawn(connection);
    for (path, status) in
        [("/nowhere", 404), ("/livez", 405), ("/v1/transfers", 400), ("/nowhere", 404)]
    {
        requests.ready().await.unwrap();
        let response = requests
            .send_request(request("POST", path).body(Body::from(vec![0; 3_000_000])).unwrap());
        let response = response.await.unwrap();
        assert_eq!(response.status(), status);
        axum::body::to_bytes(Body::new(response.into_body()), usize::MAX).await.unwrap();
    }
}

#[test]
fn plain_curl_settles_a_transfer() {
    if Command::new("curl").arg("--version").output().is_err() {
        return eprintln!("skipped: curl is not installed");
    }
    let world = World::start();
    let credentials = world.cluster.credentials(member(7)).unwrap();
    for (id, flags) in [(1, "-sS"), (2, "--http1.1")] {
        let mut curl = Command::new("curl");
        curl.args([flags, "--noproxy", "*", "-d", &order(id, 1, 2, 5).to_string()]);
        curl.arg("--cacert").arg(&world.cluster.ca);
        curl.arg("--cert").arg(&credentials.cert).arg("--key").arg(&credentials.key);
        let output = curl
            .arg(format!("https://{}/v1/transfers", world.cluster.nodes[0].api))
            .output()
            .unwrap();
        assert!(
            String::from_utf8_lossy(&output.stdout).contains(r#""outcome":"settled""#),
            "{output:?}"
        );
    }
    assert_eq!(world.balance(2), 10);
}

#[tokio::test]
async fn a_query_parameter_is_refused_by_a_route_that_would_ignore_it() {
    let world = World::start();
    let operator = Connection::open(&world, Caller::Operator).await;
    let batch = json!({ "transfers": [order(1, 1, 2, 5)] });
    for (status, body) in [
        operator.post("/v1/transfers/batch?ordered=true", batch).await,
        operator.post("/v1/transfers?dry_run=true", order(1, 1, 2, 5)).await,
        operator.post("/v1/cutoffs?id=00000000-0000-0000-0000-000000000001", "").await,
        operator.get("/v1/accounts/1?cutoff=3").await,
        operator.get("/v1/transfers/00000000-0000-0000-0000-000000000001?wait=1").await,
        operator.get("/v1/cutoffs/1?member=7").await,
    ] {
        assert_eq!((status, &body["reason"]), (400, &json!("invalid_parameter")));
    }
    assert_eq!(world.nodes[0].received(), 0);
    assert_eq!(operator.get("/v1/accounts/1?").await.0, 200);
}

#[tokio::test]
async fn an_empty_last_event_id_does_not_override_the_cursor() {
    let world = World::start();
    let bank = Connection::open(&world, member(7)).await;
    // This cursor is too long, so the request is refused unless the header has replaced it.
    let live = request("GET", &format!("/v1/members/7/feed?after={}", "x".repeat(10_001)))
        .header("accept", "text/event-stream")
        .header("last-event-id", "");
    let (status, body) = bank.send(live.body(Body::empty()).unwrap()).await;
    assert_eq!((status, &body["reason"]), (400, &json!("invalid_cursor")));
}

#[tokio::test]
async fn a_client_that_never_begins_http2_is_disconnected() {
    let world = World::start();
    let begun = Connection::open(&world, member(7)).await;
    assert_eq!(begun.get("/livez").await.0, 200);
    let mut silent = Vec::new();
    for sent in ["", "PRI * HTTP/2.0"] {
        let mut stream = secure(&world, member(7), b"h2").await.into_inner();
        stream.write_all(sent.as_bytes()).await.unwrap();
        // The node's settings show that it has begun to serve the connection.
        stream.read_u8().await.unwrap();
        silent.push(stream);
    }
    let skip = world.nodes[0].runtime().spawn(async {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(121)).await;
        tokio::time::resume();
    });
    skip.await.unwrap();
    for mut stream in silent {
        let (patience, mut rest) = (Duration::from_secs(60), Vec::new());
        let end = tokio::time::timeout(patience, stream.read_to_end(&mut rest)).await;
        assert!(end.is_ok(), "the connection is still open");
    }
    assert_eq!(begun.get("/livez").await.0, 200);
}
