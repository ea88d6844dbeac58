//! Copies of the policy agree, and survive a restart.

use std::num::NonZeroU32;

use meridian_config::{Amendment, Policy, PolicyFile, Stamp};
use serde_json::{Value, json};

fn amended(policy: &Policy, at_ms: u64, amendment: Value) -> Policy {
    let (mut policy, amendment) =
        (policy.clone(), serde_json::from_value::<Amendment>(amendment).unwrap());
    policy.amend(amendment, Stamp { at_ms, by: Default::default() });
    policy
}

fn merged(one: &Policy, other: &Policy) -> Policy {
    let mut merged = one.clone();
    merged.merge(other.clone());
    merged
}

#[test]
fn both_sides_of_a_cut_keep_their_revocations_and_a_slow_clock_still_replaces_a_limit() {
    let limits =
        json!({ "limits": { "7": { "reads_per_s": 5 }, "default": { "transfers_per_s": 9 } } });
    let before = amended(&Policy::default(), 1_000, limits);
    let here = amended(&before, 2_000, json!({ "revoke": ["A".repeat(32), "B".repeat(32)] }));
    let there = amended(
        &before,
        3,
        json!({ "revoke": ["b".repeat(32)], "limits": { "7": { "reads_per_s": 2 } } }),
    );
    let healed = merged(&here, &there);
    assert_eq!(healed, merged(&there, &here));
    assert_eq!(healed, merged(&healed, &before));
    assert_eq!(healed.revoked.len(), 2);
    let limit = healed.limit_of(7.try_into().unwrap());
    assert_eq!(
        (limit.reads_per_s, limit.transfers_per_s),
        (NonZeroU32::new(2), NonZeroU32::new(9))
    );
}

#[test]
fn the_file_survives_a_restart_and_a_damaged_one_is_not_believed() {
    let directory = tempfile::TempDir::new().unwrap();
    let open = || PolicyFile::open(directory.path()).unwrap();
    let policy = amended(&Policy::default(), 1, json!({ "revoke": ["A".repeat(32)] }));
    open().change(|ours| ours.merge(policy.clone())).unwrap();
    assert_eq!(*open().current(), policy);

    let path = directory.path().join("policy");
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("AA", "AB")).unwrap();
    assert_eq!(*open().current(), Policy::default());
}

#[test]
fn the_later_threshold_for_evicting_a_site_wins_and_an_absurd_one_is_refused() {
    let raised = amended(&Policy::default(), 1_000, json!({ "evict_over_ms": 300 }));
    let never = amended(&Policy::default(), 2_000, json!({ "evict_over_ms": 0 }));
    let time =
        |policy: &Policy| policy.evict_over_ms.unwrap().value.time().map(|it| it.as_millis());
    assert_eq!(
        [&raised, &merged(&raised, &never), &merged(&never, &raised)].map(time),
        [Some(300), None, None]
    );
    for absurd in [json!(49), json!(5001), json!(-1), json!("100")] {
        assert!(serde_json::from_value::<Amendment>(json!({ "evict_over_ms": absurd })).is_err());
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "it can record the undoing first")]
    fn a_node_that_missed_a_change_has_its_note_before_that_of_its_undoing() {
        let drained = amended(&Policy::default(), 1, json!({ "drain": { "a1": true } }));
        let undone = amended(&drained, 2, json!({ "drain": { "a1": false } }));
        let directory = tempfile::tempdir().unwrap();
        PolicyFile::open(directory.path()).unwrap().change(|it| it.merge(undone)).unwrap();
        let saved = std::fs::read_to_string(directory.path().join("policy")).unwrap();
        assert_eq!(saved.matches("drain a1").count(), 2, "it can record the undoing first");
    }
}
