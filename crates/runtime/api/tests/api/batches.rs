use std::time::{Duration, Instant};

use serde_json::{Value, json};
use service::{Caller, RetryReason};

use crate::fake::{Behaviour, World, member, opening, until};
use crate::{Connection, order, request};

/// Sends an ordered batch, and returns each result's reason, or else its outcome.
async fn submit(world: &World, transfers: &[Value]) -> Vec<String> {
    let operator = Connection::open(world, Caller::Operator).await;
    let (status, body) = operator
        .post("/v1/transfers/batch", json!({ "transfers": transfers, "ordered": true }))
        .await;
    let results = body["results"].as_array().unwrap();
    let is_refused = !results.is_empty() && results.iter().all(|it| it["outcome"] == "retry");
    assert_eq!(status, if is_refused { 503 } else { 200 });
    let gist = |result: &Value| {
        result["reason"].as_str().or(result["outcome"].as_str()).unwrap().to_owned()
    };
    results.iter().map(gist).collect()
}

#[tokio::test]
async fn each_transfer_sees_those_before_it_and_none_after() {
    let world = World::start();
    let (transfers, expected): (Vec<_>, Vec<_>) = [
        (order(1, 2, 9, 5), "insufficient_funds"), // The next would have paid for it.
        (order(2, 1, 2, 600), "settled"),
        (order(3, 1, 3, 600), "insufficient_funds"),
        (order(4, 2, 4, 600), "settled"),
        (order(4, 5, 6, 1), "id_already_used"),
        (json!("nonsense"), "malformed_json"),
        (order(5, 4, 4, 1), "same_account"),
        (order(5, 4, 7, 600), "settled"),
    ]
    .into_iter()
    .unzip();
    assert_eq!(submit(&world, &transfers).await, expected);
}

#[tokio::test]
async fn a_transfer_waits_even_for_an_earlier_one_with_which_it_shares_nothing() {
    let world = World::start();
    world.nodes[0].behave(Behaviour::Hold);
    let transfers = [order(1, 1, 2, 5), order(2, 3, 4, 5), order(3, 5, 2, 5), order(4, 6, 7, 5)];
    tokio::join!(submit(&world, &transfers), async {
        until(async || world.nodes[0].received() > 0).await;
        assert_eq!(world.nodes[0].received(), 1);
        world.nodes[0].behave(Behaviour::Serve);
    });
    assert_eq!(world.nodes[0].rounds(), 4);
}

/// A batch may start transfers only for a limited time. If its decided part took a round for each
/// transfer, resending it whole might never reach the rest.
#[tokio::test]
async fn a_resent_batch_passes_over_its_decided_part_in_a_few_rounds() {
    let world = World::start();
    let back_and_forth = |id: u128| order(id, 1 + id as u64 % 2, 2 - id as u64 % 2, 1_000);
    let transfers: Vec<_> = (0..210).map(back_and_forth).collect();
    assert_eq!(submit(&world, &transfers[..200]).await, ["settled"; 200]);
    let before = world.nodes[0].rounds();
    assert_eq!(submit(&world, &transfers).await, ["settled"; 210]);
    // The first transfer, the lookups, the other replays, and then the ten new ones.
    assert_eq!(world.nodes[0].rounds() - before, 3 + 10);
}

#[tokio::test]
async fn the_new_transfers_between_decided_ones_keep_their_order() {
    let world = World::start();
    let decided = |id: u128| order(1_000 + id, 3 + id as u64 % 2, 9, 1);
    submit(&world, &Vec::from_iter((0..50).map(decided))).await;
    let new = |id: u128| order(id, 1 + id as u64 % 2, 2 - id as u64 % 2, 1_000);
    let transfers: Vec<_> = (0..50).flat_map(|id| [decided(id), new(id)]).collect();
    assert_eq!(submit(&world, &transfers).await, ["insufficient_funds", "settled"].repeat(50));
}

#[tokio::test]
async fn an_independent_payroll_runs_all_at_once_but_for_a_repeated_id() {
    let world = World::start();
    world.nodes[0].behave(Behaviour::Hold);
    let transfers: Vec<_> =
        (1..1_000).map(|id| order(id, 1, 2, 1)).chain([order(1, 1, 2, 7)]).collect();
    let operator = Connection::open(&world, Caller::Operator).await;
    let batch = operator.post("/v1/transfers/batch", json!({ "transfers": transfers }));
    let ((_, body), ()) = tokio::join!(batch, async {
        until(async || world.nodes[0].received() >= 999).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert_eq!(world.nodes[0].received(), 999);
        world.nodes[0].behave(Behaviour::Serve);
    });
    assert_eq!((&body["results"][999]["outcome"], world.balance(2)), (&json!("conflict"), 999));
}

#[tokio::test]
async fn a_batch_that_is_refused_for_a_flaw_at_its_end_starts_no_transfer() {
    let world = World::start();
    let operator = Connection::open(&world, Caller::Operator).await;
    let items = Vec::from_iter((1..1_000).map(|id| order(id, 1, 2, 1).to_string()));
    let start = format!(r#"{{"transfers":[{}"#, items.join(","));
    let status = async |end: &[u8]| {
        let body = [start.as_bytes(), end].concat().into();
        operator.send(request("POST", "/v1/transfers/batch").body(body).unwrap()).await.0
    };
    let flawed: [&[u8]; _] =
        [b"]", b"]}}", b",{]}", b",\"\xff\"]}", b",{},{}]}", br#"],"ordered":1}"#, br#"],"x":1}"#];
    for end in flawed {
        assert_eq!((status(end).await / 100, world.nodes[0].received()), (4, 0), "{end:?}");
    }
    assert_eq!((status(b",{}]}").await, world.balance(2)), (200, 999));
}

#[tokio::test]
async fn an_unrelated_item_splits_an_ordered_payroll_and_changes_no_outcome() {
    let world = World::start();
    let mut transfers: Vec<_> = (0..1_000).map(|id| order(id, 1, 2 + id as u64 % 2, 2)).collect();
    transfers[200] = order(200, 5, 6, 1);
    let results = submit(&world, &transfers).await;
    assert_eq!(results[201..501], ["settled"; 300]);
    assert_eq!(results[501..], ["insufficient_funds"; 499]);
    assert_eq!(world.nodes[0].rounds(), 3);
}

#[tokio::test]
async fn an_ordered_payroll_is_one_call_whatever_malformed_items_it_contains() {
    let world = World::start();
    world.nodes[0].behave(Behaviour::Hold);
    let mut transfers: Vec<_> = (0..1_000).map(|id| order(id, 1, 2 + id as u64 % 2, 2)).collect();
    transfers[100] = json!("nonsense");
    transfers[200] = order(200, 5, 5, 1);
    let (results, ()) = tokio::join!(submit(&world, &transfers), async {
        until(async || world.nodes[0].received() > 0).await;
        world.nodes[0].behave(Behaviour::Serve);
    });
    assert_eq!(world.nodes[0].received(), 1);
    assert_eq!(results[100], "malformed_json");
    assert_eq!(results[201..502], ["settled"; 301]);
    assert_eq!(results[502..], ["insufficient_funds"; 498]);
}

#[tokio::test]
async fn a_debit_does_not_join_a_chain_past_a_transfer_that_it_must_follow() {
    let world = World::start();
    let (transfers, expected): (Vec<_>, Vec<_>) = [
        (order(1, 1, 2, 500), "settled"),
        (order(2, 2, 3, 500), "settled"),
        (order(3, 2, 4, 100), "insufficient_funds"),
        (order(4, 1, 2, 100), "settled"), // In the first chain, it would pay for the one before it.
        (order(4, 1, 5, 100), "id_already_used"),
        (order(5, 1, 5, 400), "settled"),
    ]
    .into_iter()
    .unzip();
    assert_eq!(submit(&world, &transfers).await, expected);
}

#[tokio::test]
async fn a_rate_limit_lets_in_the_start_of_an_ordered_payroll_and_nothing_after_a_gap() {
    let world = World::start();
    let limit = json!({ "limits": { "7": { "transfers_per_s": 5 } } });
    Connection::open(&world, Caller::Operator).await.post("/v1/policy", &limit).await;
    let bank = Connection::open(&world, member(7)).await;
    until(async || bank.post("/v1/transfers", order(0, 1, 3, 1)).await.0 == 429).await;
    let transfers: Vec<_> = (1..=900).map(|id| order(id, 1, 2, 1)).collect();
    let batch = json!({ "transfers": transfers, "ordered": true });
    let mut body = Value::Null;
    until(async || {
        body = bank.post("/v1/transfers/batch", &batch).await.1;
        body["results"].is_array()
    })
    .await;
    let results = body["results"].as_array().unwrap();
    let (paid, rest) = results.split_at(world.balance(2) as usize);
    assert!(!paid.is_empty() && paid.iter().all(|result| result["outcome"] == "settled"));
    assert!(!rest.is_empty() && rest.iter().all(|result| result["reason"] == "rate_limited"));
}

#[tokio::test]
async fn what_depends_on_a_retry_is_not_started() {
    let world = World::start();
    world.nodes[0].behave(Behaviour::Refuse(RetryReason::NoQuorum));
    // A repeated ID cannot join the first chain.
    let transfers = [order(1, 1, 2, 5), order(1, 2, 3, 5), order(3, 3, 4, 5), order(4, 5, 6, 5)];
    assert_eq!(
        submit(&world, &transfers).await,
        ["no_quorum", "not_started", "not_started", "not_started"]
    );
    assert_eq!(world.nodes[0].received(), 1);
}

#[tokio::test]
async fn a_batch_that_achieves_nothing_gets_503_so_that_its_sender_tries_another_node() {
    let world = World::start();
    world.nodes[0].behave(Behaviour::Refuse(RetryReason::NoQuorum));
    let bank = Connection::open(&world, member(7)).await;
    let batch = json!({ "transfers": ["nonsense", order(1, 1, 2, 5), order(2, 1, 3, 5)] });
    let (status, body) = bank.post("/v1/transfers/batch", &batch).await;
    assert_eq!(
        (status, &body["outcome"], &body["reason"]),
        (503, &json!("retry"), &json!("no_quorum"))
    );
    assert_eq!(body["results"][0]["outcome"], "invalid");
}

#[tokio::test]
async fn a_batch_holds_from_none_to_a_thousand() {
    let world = World::start();
    let transfers: Vec<_> = (0..=1_000).map(|id| order(id, 1, 2, 1)).collect();
    let operator = Connection::open(&world, Caller::Operator).await;
    let (status, refusal) =
        operator.post("/v1/transfers/batch", json!({ "transfers": transfers })).await;
    assert_eq!((status, &refusal["reason"], world.balance(2)), (400, &json!("batch_too_large"), 0));
    assert_eq!(submit(&world, &transfers[1..]).await, ["settled"; 1_000]);
    assert!(submit(&world, &[]).await.is_empty());
}

/// The caller sends the batch again because it did not get the first answer.
#[tokio::test]
async fn a_resent_batch_keeps_its_order_although_a_debit_account_was_opened_in_between() {
    let world = World::start();
    let bank = Connection::open(&world, member(7)).await;
    let transfers = [order(1, 50, 2, 5), order(2, 1, 2, 7)];
    let batch = json!({ "transfers": transfers, "ordered": true });
    bank.post("/v1/transfers/batch", batch.clone()).await;
    let paid_before = world.balance(2);
    world.book.lock().unwrap().open(opening(50, 7, 100));
    bank.post("/v1/transfers/batch", batch).await;
    assert!(
        (paid_before, world.balance(2)) != (7, 12),
        "the first transfer settled after the second"
    );
}

#[tokio::test]
async fn an_unopened_debit_account_stops_an_ordered_batch_and_a_foreign_one_does_not() {
    for (ordered, later, paid) in [(true, ["batch_stopped"; 2], 1), (false, ["", "forbidden"], 2)] {
        let world = World::start();
        world.book.lock().unwrap().open(opening(60, 8, 100));
        let bank = Connection::open(&world, member(7)).await;
        let debits = (1..).zip([60, 1, 50, 50, 1, 60]);
        let transfers: Vec<_> = debits.map(|(id, debit)| order(id, debit, 2, 1)).collect();
        let batch = json!({ "transfers": transfers, "ordered": ordered });
        let (status, body) = bank.post("/v1/transfers/batch", batch).await;
        let results = body["results"].as_array().unwrap();
        let reasons = Vec::from_iter(results.iter().map(|it| it["reason"].as_str().unwrap_or("")));
        assert_eq!(
            reasons,
            [&["forbidden", "", "debit_not_open", "debit_not_open"], &later[..]].concat()
        );
        assert!(results.iter().all(|it| it["outcome"] != "retry"));
        assert_eq!((status, world.balance(2)), (200, paid));
    }
}

#[tokio::test]
async fn a_stopped_batch_gives_the_stored_answers_of_used_ids() {
    let world = World::start();
    let bank = Connection::open(&world, member(7)).await;
    let earlier = json!({ "transfers": [order(2, 1, 2, 7), order(4, 1, 2, 1)] });
    bank.post("/v1/transfers/batch", earlier).await;
    let transfers = [order(1, 50, 2, 5), order(2, 1, 2, 7), order(3, 1, 2, 9), order(4, 1, 2, 2)];
    let batch = json!({ "transfers": transfers, "ordered": true });
    let (_, body) = bank.post("/v1/transfers/batch", batch).await;
    let results = body["results"].as_array().unwrap();
    let reasons = Vec::from_iter(results.iter().map(|it| it["reason"].as_str().unwrap_or("")));
    assert_eq!(reasons, ["debit_not_open", "", "batch_stopped", "id_already_used"]);
    assert_eq!((&results[1]["replayed"], world.balance(2)), (&json!(true), 8));
}

/// The batch is long enough for a resend to pass over its used IDs.
#[tokio::test]
async fn a_used_id_with_an_unopened_debit_account_stops_a_resent_batch_too() {
    let world = World::start();
    world.book.lock().unwrap().open(opening(60, 7, 100));
    submit(&world, &[order(2, 1, 3, 1)]).await;
    let mut transfers = vec![order(1, 1, 3, 1), order(2, 50, 3, 1)];
    transfers.extend((3..43).zip([1, 60].repeat(20)).map(|(id, debit)| order(id, debit, 2, 1)));
    let first = submit(&world, &transfers).await;
    assert_eq!(first[..3], ["settled", "debit_not_open", "batch_stopped"]);
    assert_eq!((submit(&world, &transfers).await, world.balance(2)), (first, 0));
}

/// The limit allows a fraction of the lookups in the time that a batch has.
#[tokio::test]
async fn a_stopped_batch_gets_its_answers_under_a_limit_on_reads_and_is_charged_for_them() {
    let world = World::start();
    let limit = json!({ "limits": { "7": { "reads_per_s": 1 } } });
    Connection::open(&world, Caller::Operator).await.post("/v1/policy", &limit).await;
    let bank = Connection::open(&world, member(7)).await;
    let read = async || bank.get("/v1/accounts/1").await.0;
    until(async || read().await == 429).await;
    let transfers =
        Vec::from_iter((0..1_000).map(|id| order(id, if id == 0 { 50 } else { 1 }, 2, 1)));
    let batch = json!({ "transfers": transfers, "ordered": true });
    let sent_at = Instant::now();
    let (_, body) = bank.post("/v1/transfers/batch", batch).await;
    let results = body["results"].as_array().unwrap();
    assert_eq!(results[0]["reason"], "debit_not_open");
    assert!(results[1..].iter().all(|it| it["reason"] == "batch_stopped"));
    tokio::time::sleep(Duration::from_millis(1_100)).await;
    // The debt is paid after five seconds.
    assert!(read().await == 429 || sent_at.elapsed() > Duration::from_secs(5));
    assert_eq!(world.balance(2), 0);
}

#[tokio::test]
async fn the_part_after_a_stopped_batch_is_looked_up_in_time_under_a_low_limit_on_reads() {
    let world = World::start();
    let limit = json!({ "limits": { "7": { "reads_per_s": 1 } } });
    Connection::open(&world, Caller::Operator).await.post("/v1/policy", &limit).await;
    let bank = Connection::open(&world, member(7)).await;
    let look_up = async || bank.get(&format!("/v1/transfers/{}", uuid::Uuid::max())).await.0;
    until(async || look_up().await == 429).await;
    let transfers = Vec::from_iter((0..1_000).map(|id| order(id, 50 + id as u64, 2, 1)));
    let batch = json!({ "transfers": transfers, "ordered": true });
    until(async || bank.post("/v1/transfers/batch", &batch).await.0 == 200).await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert_ne!(look_up().await, 429, "the client's time is up");
}

/// Each attempt has at least 90 seconds' worth of replays ahead of the transfers that are left.
#[tokio::test]
async fn a_batch_that_is_resent_whole_ends_under_a_rate_limit() {
    for (ordered, rate) in [(false, 10_u16), (true, 10), (false, 1), (true, 1)] {
        let (world, len) = (World::start(), 900 + 3 * rate);
        let bank = Connection::open(&world, member(7)).await;
        let transfers = Vec::from_iter((1..=len.into()).map(|id| order(id, 1, 2, 1)));
        bank.post("/v1/transfers/batch", json!({ "transfers": transfers[..900] })).await;
        let limit = json!({ "limits": { "7": { "transfers_per_s": rate } } });
        Connection::open(&world, Caller::Operator).await.post("/v1/policy", &limit).await;
        let foreign =
            json!({ "transfers": Vec::from_iter((2_000..2_100).map(|id| order(id, 2, 3, 1))) });
        let is_limited = |answer: Value| answer.to_string().contains("rate_limited");
        until(async || is_limited(bank.post("/v1/transfers/batch", &foreign).await.1)).await;

        let (whole, began) =
            (json!({ "transfers": transfers, "ordered": ordered }), Instant::now());
        for attempt in 1.. {
            assert!(attempt <= 3, "the replays used up the limit");
            tokio::time::sleep(Duration::from_secs(1)).await;
            let answer = bank.post("/v1/transfers/batch", &whole).await.1;
            let allowed = f64::from(rate) * (1.0 + began.elapsed().as_secs_f64());
            assert!((world.balance(2) - 900) as f64 <= allowed, "new transfers passed the limit");
            if answer["results"].as_array().unwrap().iter().all(|it| it["outcome"] == "settled") {
                break;
            }
        }
        assert_eq!(world.balance(2), i64::from(len));
    }
}

/// Account 2 is another member's, and account 50 is not open.
#[tokio::test]
async fn a_batch_with_a_seconds_worth_of_forbidden_rows_ends_if_it_is_resent_whole() {
    for (ordered, debit) in [(false, 2), (true, 2), (false, 50)] {
        let world = World::start();
        let bank = Connection::open(&world, member(7)).await;
        let refusal = bank.post("/v1/transfers", order(1, debit, 3, 1)).await.1;
        let limit = json!({ "limits": { "7": { "transfers_per_s": 1 } } });
        Connection::open(&world, Caller::Operator).await.post("/v1/policy", &limit).await;
        until(async || bank.post("/v1/transfers", order(0, 2, 3, 1)).await.0 == 429).await;
        let rows = (1..4).map(|id| order(id, debit, 3, 1)).chain([order(4, 1, 2, 1)]);
        let whole = json!({ "transfers": Vec::from_iter(rows), "ordered": ordered });
        tokio::time::sleep(Duration::from_secs(1)).await;
        let answer = bank.post("/v1/transfers/batch", &whole).await.1;
        assert_eq!(world.balance(2), 1, "the forbidden rows used up the limit");
        for result in &answer["results"].as_array().unwrap()[..3] {
            assert_eq!(
                [&result["outcome"], &result["reason"]],
                [&json!("forbidden"), &refusal["reason"]]
            );
        }
    }
}
