//! An operator cannot hide an act behind a flood of others.

use serde_json::{Map, json};
use service::Caller;

use crate::Connection;
use crate::fake::{Behaviour, World};

/// The fake ledger records no note, so they all wait.
#[tokio::test]
async fn while_too_many_notes_wait_only_a_revocation_is_made_and_it_is_noted() {
    let world = World::start();
    let operator = Connection::open(&world, Caller::Operator).await;
    let limits = Map::from_iter((1..=1_000).map(|member: u32| (member.to_string(), json!({}))));
    for _ in 0..100 {
        assert_eq!(operator.post("/v1/policy", json!({ "limits": limits })).await.0, 200);
    }
    let serial = format!("{:032}", 4711);
    for (path, body) in [
        ("/v1/policy", json!({ "limits": { "7": { "transfers_per_s": 1 } } })),
        ("/v1/policy", json!({ "evict_over_ms": 0, "revoke": [serial] })),
        ("/v1/backup/cuts", json!({ "tag": "1" })),
        ("/v1/verification", json!({ "id": 1, "begin": true, "mb_per_s": 64 })),
        ("/v1/machines", json!({ "action": "remove", "name": "a3", "since": 0 })),
    ] {
        let (status, answer) = operator.post(path, &body).await;
        assert_eq!((status, &answer["reason"]), (503, &json!("overloaded")), "{path} {body}");
    }
    assert_eq!(operator.get("/v1/backup/partitions/0/snapshot?tag=1").await.0, 503);

    assert_eq!(operator.post("/v1/policy", json!({ "revoke": [serial] })).await.0, 200);
    let saved = std::fs::read_to_string(world.cluster.nodes[0].data.join("policy")).unwrap();
    assert!(saved.contains(&format!("revoke certificate {serial}")));
}

/// The note could otherwise be lost with the node, which the operator can remove.
#[tokio::test]
async fn no_cut_is_made_and_no_record_is_copied_before_the_audit_log_has_the_note() {
    let world = World::start();
    let operator = Connection::open(&world, Caller::Operator).await;
    for _ in ["the request that makes the note", "a later one"] {
        let read = operator.get("/v1/backup/partitions/999/records?from=0&to=1").await;
        let cut = operator.post("/v1/backup/cuts", json!({ "tag": "1" })).await;
        for (status, answer) in [read, cut] {
            assert_eq!((status, &answer["reason"]), (503, &json!("not_audited")));
        }
    }
}

/// The fake ledger records no note.
#[tokio::test]
async fn a_change_of_machines_waits_for_its_audit_entry() {
    let world = World::start();
    world.nodes[0].behave(Behaviour::BelieveInLeader);
    let removal = json!({ "action": "remove", "name": "a3", "since": 0 });
    let operator = Connection::open(&world, Caller::Operator).await;
    let (_, answer) = operator.post("/v1/machines", removal).await;
    assert_eq!(answer["reason"], "overloaded", "the change was begun with its note on one disk");
}

/// On a slow ledger, each attempt would otherwise give up before its own copy is recorded.
#[tokio::test]
async fn the_repeats_of_a_change_of_machines_add_no_copy_of_its_note() {
    let world = World::start();
    world.nodes[0].behave(Behaviour::BelieveInLeader);
    let removal = json!({ "action": "remove", "name": "a3", "since": 0 });
    let operator = Connection::open(&world, Caller::Operator).await;
    for _ in 0..3 {
        operator.post("/v1/machines", &removal).await;
    }
    assert_eq!(operator.post("/v1/policy", json!({})).await.0, 200);
    let saved = std::fs::read_to_string(world.cluster.nodes[0].data.join("policy")).unwrap();
    let saved: serde_json::Value = serde_json::from_str(saved.split_once('\n').unwrap().1).unwrap();
    let notes = saved["unrecorded"].as_array().unwrap();
    // A new minute has a note of its own.
    assert!(notes.windows(2).all(|it| it[0]["id"] != it[1]["id"]), "{notes:?}");
}
