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
fn one_operator_slows_no_more_members_by_asking_every_node_at_once() {
    let at_one_node = |member: u64| {
        let limits = json!({ "limits": { member.to_string(): { "reads_per_s": 1 } } });
        let mut policy = amended(&Policy::default(), 1, limits);
        policy.limits.values_mut().for_each(|it| it.lowered_from = Some(Default::default()));
        policy
    };
    let all = (1..=6).map(at_one_node).fold(Policy::default(), |all, one| merged(&all, &one));
    let is_slowed = |it: &u64| all.limit_of((*it).try_into().unwrap()).reads_per_s.is_some();
    assert_eq!((1..=6).filter(is_slowed).count(), 3);
}

/// Whatever the operator has done at other nodes, those who set the default need not know of it.
#[test]
fn no_default_changes_which_of_one_operators_limits_are_in_force() {
    let limits = json!({ "limits": { "1": {}, "2": {}, "3": {}, "4": { "reads_per_s": 5 } } });
    let mut policy = amended(&Policy::default(), 1, limits);
    let from = serde_json::from_value(json!({ "reads_per_s": 9 })).unwrap();
    policy.limits.values_mut().for_each(|it| it.lowered_from = Some(from));
    let default = json!({ "limits": { "default": { "reads_per_s": 1 } } });
    let both = merged(&policy, &amended(&Policy::default(), 2, default));
    for &member in policy.limits.keys() {
        assert_eq!(both.own_limit(member), policy.own_limit(member), "member {member}");
    }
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

#[test]
fn a_node_that_missed_a_change_has_its_note_before_that_of_its_undoing() {
    let drained = amended(&Policy::default(), 1, json!({ "drain": { "a1": true } }));
    let undone = amended(&drained, 2, json!({ "drain": { "a1": false } }));
    let directory = tempfile::tempdir().unwrap();
    PolicyFile::open(directory.path()).unwrap().change(|it| it.merge(undone)).unwrap();
    let saved = std::fs::read_to_string(directory.path().join("policy")).unwrap();
    let saved = saved.split_once("unrecorded").unwrap().1;
    assert_eq!(saved.matches("drain a1").count(), 2, "it can record the undoing first");
    assert!(saved.find("\"drain a1") < saved.find("undrain a1"));
}

#[test]
fn copies_agree_on_a_bounded_list_of_recent_acts_whatever_the_order_of_the_merges() {
    let change = |policy: Policy, at_ms| {
        amended(&policy, at_ms, json!({ "limits": { "7": { "reads_per_s": at_ms } } }))
    };
    let common = (1..20).fold(Policy::default(), change);
    let [a, b, c] = [100..150, 200..210, 300..340].map(|it| it.fold(common.clone(), change));
    let all = merged(&merged(&a, &b), &c);
    assert_eq!(all, merged(&a, &merged(&c, &b)));
    assert!([&a, &b, &c, &common].iter().all(|it| all.covers(it)));
    assert_eq!(json!(all)["recent_acts"].as_array().unwrap().len(), 32);
}

#[tokio::test]
async fn no_operators_request_waits_behind_anothers_flood() {
    let directory = tempfile::tempdir().unwrap();
    let (file, class) = (PolicyFile::open(directory.path()).unwrap(), service::NoteClass::Request);
    let notes = [(1, "alice"), (2, "alice"), (3, "bob")].map(|(at_ms, by)| {
        meridian_config::note("verify", at_ms, Stamp { at_ms, by: by.parse().unwrap() }, "".into())
    });
    notes.iter().for_each(|it| file.add_note(it.clone()));
    for due in [&notes[2..], &notes[..2]] {
        assert_eq!(file.unrecorded(class, 9).await, due);
        file.forget_notes(class, due);
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "it can record the later changes first")]
    fn a_node_that_missed_forty_changes_of_a_limit_has_the_note_of_the_first() {
        let changed = (1..=40).fold(Policy::default(), |policy, at_ms| {
            amended(&policy, at_ms, json!({ "limits": { "7": { "reads_per_s": at_ms } } }))
        });
        let directory = tempfile::tempdir().unwrap();
        PolicyFile::open(directory.path()).unwrap().change(|it| it.merge(changed)).unwrap();
        let saved = std::fs::read_to_string(directory.path().join("policy")).unwrap();
        assert!(saved.contains("reads 39\""));
        assert!(saved.contains("reads 1\""), "it can record the later changes first");
    }
}

#[test]
fn a_start_is_vouched_for_by_two_operators_whose_certificates_are_not_revoked() {
    let word = |operator: &str, certificate: &str, start: &str| {
        let (mut policy, by) =
            (Policy::default(), serde_json::from_value(json!(operator)).unwrap());
        let request = serde_json::from_value(json!({ "starts": { "a1": start } })).unwrap();
        policy.vouch(&request, Stamp { at_ms: 1, by }, certificate.repeat(32).parse().unwrap());
        policy
    };
    let alice = word("alice", "1", "7");
    assert!(alice.vouched_starts().is_empty());
    assert!(
        merged(&alice, &word("alice", "2", "7")).vouched_starts().is_empty(),
        "she has two keys"
    );
    assert!(merged(&alice, &word("bob", "3", "8")).vouched_starts().is_empty(), "he names another");

    let both = merged(&alice, &word("bob", "3", "7"));
    assert_eq!(both, merged(&word("bob", "3", "7"), &alice));
    assert_eq!(both.vouched_starts(), [("a1", "7")].into());
    assert!(amended(&both, 2, json!({ "revoke": ["3".repeat(32)] })).vouched_starts().is_empty());
    assert!(both.for_successor().vouches.is_empty());
}
