//! What the holder of the witness's key cannot do. The true witness runs, and its packets are
//! rewritten on their way.
//!
//! Everything happens in the first group, which node 1 leads.

use std::time::Duration;

use meridian_replication::simulation::{
    Answer, Body, EntryId, Grant, GroupMessage, Message, PacketKind, Relayed,
};
use meridian_replication::{GroupId, LogId, Mode, NodeId, Packet, Route};

use crate::world::{MS, SITE_A, SITE_B, WITNESS, World};
use crate::{SECOND, short_logs, world};

const GROUP: GroupId = GroupId(0);

/// Turns every other heartbeat of the witness into this message. The rest keep it alive.
fn say(world: &mut World, term: u64, message: Message) {
    let mut is_due = [false; 8];
    world.forge(move |from, to, packet| {
        if from == 7 && packet.kind() == PacketKind::Heartbeat {
            is_due[usize::from(to)] ^= true;
            if is_due[usize::from(to)] {
                let message = GroupMessage { group: GROUP, term, message: message.clone() };
                *packet.body_mut() = Body::Groups(vec![message]);
            }
        }
    });
}

/// Has node 1 log an entry that only site A gets, and that the witness is therefore not told of.
fn uncommitted_entry() -> (World, EntryId) {
    let mut world = world();
    world.proposing = false;
    world.run(100 * MS);
    world.lose(|from, to, packet: &Packet| {
        SITE_A.contains(&from) && SITE_B.contains(&to) && packet.group().is_some()
    });
    world.node(1).propose(GROUP, "entry".into());
    world.run(20 * MS);
    let last = world.node(1).last_entry(GROUP).unwrap();
    (world, last)
}

#[track_caller]
fn assert_commits_nothing(lie: fn(EntryId) -> Message) {
    let (mut world, entry) = uncommitted_entry();
    say(&mut world, entry.position.term, lie(entry));
    world.run(100 * MS);
    for &node in SITE_A {
        assert!(world.node(node).inspect(GROUP).unwrap().known_committed < entry.position.index);
    }
}

#[test]
fn the_witness_cannot_announce_a_commit() {
    assert_commits_nothing(Message::Commit);
}

#[test]
fn the_witness_cannot_acknowledge_what_the_gate_has_kept_from_it() {
    assert_commits_nothing(|EntryId { position, hash }| Message::AppendAck {
        index: position.index,
        hash,
        committed: 0,
    });
}

#[test]
fn the_witness_cannot_commit_through_its_vote() {
    let (mut world, entry) = uncommitted_entry();
    // Node 2 is to remain a candidate, which is who listens to votes.
    world.kill(&[1]);
    world.lose(|from, _, packet| from != 7 && packet.group().is_some());
    let vote =
        Message::Vote { pre_vote: true, granted: false, committed: entry, stands_for: Vec::new() };
    say(&mut world, entry.position.term, vote);
    for _ in 0..100 {
        world.node(2).campaign(GROUP);
        world.run(MS);
    }
    assert!(world.node(2).inspect(GROUP).unwrap().known_committed < entry.position.index);
}

#[test]
fn the_witness_cannot_append() {
    let (mut world, entry) = uncommitted_entry();
    let appends = std::rc::Rc::new(std::cell::Cell::new(None));
    let seen = appends.clone();
    world.forge(move |_, to, packet| {
        if let (2, Some(GroupMessage { message, .. })) = (to, packet.message().cloned())
            && packet.last_entry().is_some()
        {
            seen.set(Some(message));
        }
    });
    world.lose(|from, _, packet| from == 1 && packet.group().is_some());
    world.node(1).propose(GROUP, "forged".into());
    world.run(MS);
    say(&mut world, entry.position.term, appends.take().unwrap());
    world.run(100 * MS);
    assert_eq!(world.node(2).inspect(GROUP).unwrap().last, entry.position);
}

#[test]
fn the_witness_is_never_asked_for_a_checkpoint() {
    let mut world = World::founded(short_logs());
    world.run(4 * SECOND);
    // With no source in its own site, a replica asks whoever has the newest checkpoint.
    world.forge(|from, _, packet| {
        if let (7, Body::Heartbeat(heartbeat)) = (from, packet.body_mut()) {
            let mut statuses = heartbeat.statuses.to_vec();
            statuses.iter_mut().flatten().for_each(|status| status.checkpoint = u64::MAX);
            heartbeat.statuses = statuses.into();
        }
    });
    world.kill(SITE_B);
    SITE_B.iter().for_each(|&node| world.machine(node).disk = Default::default());
    world.start(SITE_B);
    world.run(2 * SECOND);
    assert!(!world.fetches.is_empty());
    assert!(world.fetches.iter().all(|&(_, from)| from != NodeId(7)));
}

#[test]
fn the_witness_cannot_use_up_the_terms_or_the_grant_numbers() {
    let mut world = world();
    say(&mut world, u64::MAX, Message::AppendReject { index: 0, hint: LogId::default() });
    world.run(100 * MS);
    world.forge(|from, _, packet| {
        if let (7, Body::Heartbeat(heartbeat)) = (from, packet.body_mut()) {
            let mut statuses = heartbeat.statuses.to_vec();
            statuses.iter_mut().flatten().for_each(|status| status.term = u64::MAX);
            heartbeat.statuses = statuses.into();
        }
    });
    world.kill(&[3]);
    world.start(&[3]);
    world.run(500 * MS);
    world.forge(|from, _, packet| {
        if from == 7 {
            *packet.grant_mut() = Grant { number: u64::MAX, ..packet.grant() };
        }
    });
    world.run(100 * MS);
    world.kill(WITNESS);
    for &node in [SITE_A, SITE_B].concat().iter() {
        assert!(world.node(node).inspect(GROUP).unwrap().term < 100);
        assert!(world.node(node).grant().number < 100);
    }
    assert!(world.serves());
}

/// A fallback is deleted once an outage has begun after its grant.
#[test]
fn the_witness_cannot_use_up_the_numbers_of_the_outages() {
    let mut world = world();
    world.forge(|from, _, packet| {
        if from == 7 {
            *packet.grant_mut() = Grant { first: u64::MAX, ..packet.grant() };
        }
    });
    world.cut(SITE_A, SITE_B);
    world.run(500 * MS);
    for &node in [SITE_A, SITE_B].concat().iter() {
        assert!(world.node(node).fallbacks().outage < 100);
    }
}

/// A true witness says the same to a site that has resumed on old disks, once it hears of the `Close`.
#[test]
fn a_site_that_votes_alone_starts_no_call_after_the_release_of_its_grant() {
    let mut world = world();
    world.kill(SITE_B);
    world.run(SECOND);
    world.forge(|from, _, packet| {
        if from == 7 {
            *packet.grant_mut() = Grant { released: true, ..packet.grant() };
        }
    });
    world.run(100 * MS);
    world.kill(WITNESS);
    world.run(5 * SECOND);
    for &node in SITE_A {
        assert_eq!(world.node(node).route(GROUP), Route::NoQuorum);
        let overview = world.node(node).overview();
        assert_eq!(overview.mode, Mode::Unavailable);
        assert!(overview.waiting_for[0].contains("votes alone without the grant"), "{overview:?}");
    }
    world.forge(|_, _, _| {});
    world.machine(7).disk = Default::default();
    world.start(WITNESS);
    world.run(2 * SECOND);
    assert_eq!(world.node(1).overview().mode, Mode::Degraded);
}

#[test]
fn the_witness_cannot_use_up_the_claims() {
    let mut world = world();
    world.forge(|from, _, packet| {
        if from == 7 {
            packet.make_greatest_claim(NodeId(7));
        }
    });
    world.run(100 * MS);
    world.forge(|_, _, _| {});
    world.kill(WITNESS);
    world.start(WITNESS);
    world.run(SECOND);
    assert_eq!(world.node(7).displaced(), None);
    assert!(world.node(1).is_listening(NodeId(7), GROUP));
}

#[test]
fn no_time_in_a_heartbeat_stops_a_node() {
    let mut world = world();
    world.forge(|from, _, packet| {
        if let (7, Body::Heartbeat(heartbeat)) = (from, packet.body_mut()) {
            (heartbeat.echo.held, heartbeat.disk.sync_time) = (Duration::MAX, Duration::MAX);
        }
    });
    assert!(world.serves());
    assert!(world.node(1).overview().nodes[6].disk_sync < Some(3600 * SECOND));
}

#[track_caller]
fn assert_no_data_node_has_stopped(world: &mut World) {
    assert!([SITE_A, SITE_B].concat().iter().all(|&node| world.node(node).displaced().is_none()));
}

/// It says that every node has been outbid, and has given answers that it cannot remember. The data
/// nodes pass those answers on to each other.
#[test]
fn the_witness_cannot_stop_a_node_by_calling_it_a_clone_or_reverted() {
    let mut world = world();
    world.forge(|from, _, packet| {
        if from == 7 {
            (1..=6).for_each(|node| packet.make_greatest_claim(NodeId(node)));
        }
    });
    world.run(200 * MS);
    assert!(world.serves());
    world.forge(|from, _, packet| {
        if let (7, Body::Heartbeat(heartbeat)) = (from, packet.body_mut()) {
            heartbeat.answered = [Duration::MAX; 7].into();
            heartbeat.answers.iter_mut().for_each(|answer| answer.stamp = Duration::MAX);
        }
    });
    world.run(200 * MS);
    assert!(world.serves());
    world.kill(&[3]);
    world.start(&[3]);
    world.run(SECOND);
    assert!(world.node(1).is_listening(NodeId(3), GROUP));
    assert_no_data_node_has_stopped(&mut world);
}

/// It relays answers that no node has given, as if a data node had reported them. Each data node passes
/// them on, and nothing of them may outlast that witness.
#[test]
fn the_witness_cannot_stop_a_node_by_relaying_false_answers() {
    let mut world = world();
    world.forge(|from, _, packet| {
        if let (7, Body::Heartbeat(heartbeat)) = (from, packet.body_mut()) {
            let claims = heartbeat.claims.clone();
            let answer = |to| {
                let claim = claims.of(NodeId(2));
                Answer { to: NodeId(to), claim, stamp: Duration::MAX, by_witness: None }
            };
            let relayed = |of| Relayed {
                of: NodeId(of),
                incarnation: claims.of(NodeId(3)).incarnation(),
                answers: [0, 2, 3, 7, 200].map(answer).into(),
            };
            heartbeat.relayed = [0, 3, 200].map(relayed).into();
        }
    });
    world.run(200 * MS);
    assert_no_data_node_has_stopped(&mut world);
    assert!(!world.node(1).is_alive(NodeId(7)), "node 3 has not been told of the answers");
    world.forge(|_, _, _| {});
    world.kill(WITNESS);
    world.start(WITNESS);
    // Node 1 now relays what it knows of node 3, and the new witness reaches both.
    world.cut(&[1], &[3]);
    world.run(SECOND);
    assert_no_data_node_has_stopped(&mut world);
    assert!(world.node(2).is_listening(NodeId(7), GROUP));
}

/// Every packet of its reminds the nodes of answers that none has given, as if a data node had reported them.
#[test]
fn the_witness_cannot_stop_a_node_with_false_reminders() {
    let mut world = world();
    let mut reminders = Vec::new();
    world.forge(move |from, _, packet| {
        if let (2, Body::Heartbeat(heartbeat)) = (from, packet.body_mut()) {
            let claim = heartbeat.claims.of(NodeId(2));
            let answer =
                |to| Answer { to: NodeId(to), claim, stamp: Duration::MAX, by_witness: None };
            let reminder = |of: u8| Relayed {
                of: NodeId(of),
                incarnation: heartbeat.claims.of(NodeId(of.clamp(1, 7))).incarnation(),
                answers: [0, 2, 7, 200].map(answer).into(),
            };
            reminders = [0, 1, 3, 4, 5, 6, 200].map(reminder).into();
        }
        if from == 7 {
            packet.reminders_mut().clone_from(&reminders);
        }
    });
    world.run(200 * MS);
    assert_no_data_node_has_stopped(&mut world);
    assert!(!world.node(3).is_alive(NodeId(7)), "node 3 has not been reminded");
    world.kill(&[1]);
    world.run(SECOND);
    assert!(world.serves());
    world.start(&[1]);
    world.run(SECOND);
    assert_no_data_node_has_stopped(&mut world);
}

/// A data node ignores a peer's Raft messages until it has seen the claims that the peer knew.
#[test]
fn the_witness_cannot_stop_the_ledger_with_ever_new_claims() {
    let mut world = world();
    let captured = std::rc::Rc::new(std::cell::Cell::new(None));
    let seen = captured.clone();
    world.forge(move |from, _, packet| {
        if from == 7 && packet.kind() == PacketKind::Heartbeat {
            seen.set(Some(packet.clone()));
        }
    });
    world.run(100 * MS);
    world.kill(WITNESS);
    world.run(500 * MS);
    let (mut packet, before) = (captured.take().unwrap(), world.history_lengths());
    for incarnation in 1000..1800 {
        if let Body::Heartbeat(it) = packet.body_mut() {
            it.claims.set(NodeId(7), it.claims.of(NodeId(7)).outbid_by(incarnation));
        }
        let now = world.now;
        (1..=6).for_each(|node| world.node(node).receive(now, NodeId(7), packet.clone()));
        world.run(MS / 4);
    }
    let commits = world.history_lengths().into_iter().zip(before).map(|(now, then)| now - then);
    let commits: Vec<_> = commits.collect();
    assert!(commits.iter().all(|&count| count >= 25), "of 50 entries each: {commits:?}");
    assert_no_data_node_has_stopped(&mut world);
}

/// The other voters have restarted since node 1 was elected. When it dies, the witness names another entry in the
/// place of their last one, and then falls silent. Three data voters need no witness.
#[test]
fn the_witness_cannot_prevent_an_election_with_a_false_hash() {
    let mut world = world();
    // Each must rejoin by a poll, and not by a recovery entry.
    for node in [2, 4, 5] {
        world.kill(&[node]);
        world.forge(|_, _, packet| {
            if let Body::Heartbeat(heartbeat) = packet.body_mut() {
                heartbeat.recovery_entries = Default::default();
            }
        });
        world.start(&[node]);
        world.run(SECOND);
    }
    world.proposing = false;
    world.run(100 * MS);
    world.node(1).propose(GROUP, "entry".into());
    world.lose(|_, to, packet| to == 1 && packet.group().is_some());
    world.run(5 * MS);
    let entry = world.node(2).last_entry(GROUP).unwrap();
    world.forge(move |from, _, packet| {
        if let (7, Body::Heartbeat(heartbeat)) = (from, packet.body_mut()) {
            let mut statuses = heartbeat.statuses.to_vec();
            let status = statuses[0].as_mut().unwrap();
            (status.durable, status.durable_hash) = (entry.position, Some(EntryId::default().hash));
            heartbeat.statuses = statuses.into();
        }
    });
    world.kill(&[1]);
    world.run(50 * MS);
    world.kill(WITNESS);
    world.proposing = true;
    world.run(5 * SECOND);
    assert!(world.serves(), "{:?}", world.node(2).overview().waiting_for);
}

/// A follower that believed those answers would take every append for that of a reverted leader.
#[test]
fn the_witness_cannot_keep_followers_from_learning_of_commits() {
    let mut world = world();
    world.proposing = false;
    world.forge(|from, _, packet| {
        if let (7, Body::Heartbeat(heartbeat)) = (from, packet.body_mut()) {
            heartbeat.answered = [Duration::MAX; 7].into();
        }
    });
    world.run(200 * MS);
    world.lose(|_, to, packet| to == 1 && packet.group().is_some());
    world.node(1).propose(GROUP, "entry".into());
    world.run(10 * MS);
    let last = world.node(1).last_entry(GROUP).unwrap().position.index;
    assert!(world.node(1).inspect(GROUP).unwrap().learnt < last);
    assert_eq!(world.node(6).inspect(GROUP).unwrap().learnt, last);
}

mod known_issues {
    use meridian_replication::Site;

    use super::*;

    /// See journal/bugs/security-2-the-witnesss-key-creates-money.md.
    #[test]
    #[should_panic(expected = "each site holds the grant")]
    fn the_witness_cannot_give_the_grant_to_both_sites() {
        let mut world = world();
        world.forge(|from, to, packet| {
            if from == 7 {
                packet.grant_mut().site = if SITE_A.contains(&to) { Site::A } else { Site::B };
            }
        });
        world.cut(SITE_A, SITE_B);
        world.run(SECOND);
        let holders = [SITE_A[0], SITE_B[0]].map(|node| world.node(node).grant().holder());
        assert!(holders != [Some(Site::A), Some(Site::B)], "each site holds the grant");
    }
}
