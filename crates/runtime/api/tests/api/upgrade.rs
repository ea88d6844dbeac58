//! No ledger serves under rules below the newest yet, so only a fake one can show what holds a switch up.

use ledger::Rules;
use serde_json::json;
use service::{Caller, NodeStatus, StandbyMachine, StandbyStatus, Status};

use crate::Connection;
use crate::fake::World;

const NEWEST: u8 = Rules::NEWEST.get();

/// Asks a ledger with earlier rules for the newest, and returns the message of a refusal.
async fn refusal_beside_a_witness(up: bool, newest_rules: u8) -> Option<String> {
    let world = World::start();
    let operator = Connection::open(&world, Caller::Operator).await;
    let mut status: Status = serde_json::from_value(operator.get("/v1/status").await.1).unwrap();
    status.rules = Some(NEWEST - 1);
    status.nodes[0].newest_rules = Some(NEWEST);
    let (name, newest_rules) = ("witness".to_owned(), Some(newest_rules));
    status.nodes.push(NodeStatus { name, up, newest_rules, ..NodeStatus::default() });
    world.nodes[0].see(status);

    let (code, answer) = operator.post("/v1/upgrade", json!({ "rules": NEWEST })).await;
    // The fake never switches, so a request that is let through ends with an unknown outcome.
    assert!(code == 503 || code == 409 && answer["reason"] == "upgrade_refused", "{answer}");
    (code == 409).then(|| answer["message"].to_string())
}

#[tokio::test]
async fn a_standby_that_could_not_follow_is_an_obstacle_too() {
    let world = World::start();
    let operator = Connection::open(&world, Caller::Operator).await;
    let mut status: Status = serde_json::from_value(operator.get("/v1/status").await.1).unwrap();
    status.nodes[0].newest_rules = Some(NEWEST);
    let (name, (id, is_obsolete, lag_ms, stopped, expires)) = ("a2".into(), Default::default());
    let machine = StandbyMachine { name, lag_ms, stopped, expires, newest_rules: NEWEST - 1 };
    status.standby = Some(StandbyStatus { id, is_obsolete, machines: vec![machine] });
    assert!(status.obstacle_to_rules(NEWEST).is_some_and(|it| it.starts_with("a2 of the standby")));
    assert_eq!(status.obstacle_to_rules(NEWEST - 1), None);
}

#[tokio::test]
async fn an_upgrade_is_refused_while_a_machine_is_down_or_does_not_know_the_rules() {
    let down = refusal_beside_a_witness(false, NEWEST).await;
    assert!(down.is_some_and(|why| why.contains("witness is down")));
    let older = refusal_beside_a_witness(true, NEWEST - 1).await;
    assert!(older.is_some_and(|why| why.contains("witness runs a release that does not know")));
    assert_eq!(refusal_beside_a_witness(true, NEWEST).await, None);
}
