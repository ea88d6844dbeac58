//! What a data node believes of the witness.
//!
//! The witness runs at the least guarded location, so its packets are cut down to what a true
//! witness could have sent. It can still vote falsely, grant falsely and hold up service, because
//! nobody can check a voter's memory. The caller checks the topology that it passes on.
//!
//! Invariant: the witness can put no entry into a log that a leader has not sealed. It moves no commit index except by
//! one acknowledgement or by what a leader has sealed, and does no harm that outlasts its replacement.
//!
//! See "A false witness" in docs/security.md.

use std::sync::Arc;
use std::time::Duration;

use super::Replicator;
use crate::answer::Answer;
use crate::claim::Claims;
use crate::disk::UNKNOWN_END;
use crate::health::report::Report;
use crate::log::entry_id::EntryId;
use crate::packet::{Append, Body, GroupMessage, Hop, Message, Packet, WireEntry};
use crate::replica_status::ReplicaStatus;
use crate::sealed_entry::SealedEntry;
use crate::topology::GroupId;

/// How far the witness's terms, grant numbers and claims may be ahead of the data nodes'. They are
/// stored and never fall, so one at the end of its range would prevent every later election or failover.
const LEAD_MAX: u64 = 1 << 20;
/// Keeps the arithmetic on the witness's fsync time from overflowing.
const SYNC_TIME_MAX: Duration = Duration::from_secs(60);

impl Replicator {
    /// Returns as much of the witness's packet as may be believed.
    pub(super) fn believe_witness(&self, mut packet: Packet) -> Option<Packet> {
        let is_plausible = |group, term: u64| {
            let known = self.cluster.data_statuses(group).map(|(_, status)| status.term).max();
            term.saturating_sub(known.unwrap_or(0)) <= LEAD_MAX
        };
        if packet.grant.number.saturating_sub(self.cluster.grant().number) > LEAD_MAX
            // An outage that began after its own grant would have each new fallback deleted at once.
            || packet.grant.first > packet.grant.number
        {
            return None;
        }
        // Its answers could stop a data node if they passed for another data node's word.
        let mark = |answer: &mut Answer| answer.by_witness = Some(packet.from_incarnation);
        packet.reminders.iter_mut().flat_map(|it| &mut it.answers).for_each(mark);
        packet.hop = Hop::Direct;
        match &mut packet.body {
            // A witness that reported a checkpoint could be asked for it, and supply any balances.
            Body::Heartbeat(heartbeat) => {
                let number = |claims: &Claims| claims.of(self.cluster.witness()).number;
                let lead =
                    number(&heartbeat.claims).saturating_sub(number(self.cluster.peers.claims()));
                if lead > LEAD_MAX {
                    return None;
                }
                let believed = |(group, status): (GroupId, &Option<Box<ReplicaStatus>>)| {
                    let ReplicaStatus {
                        rejoined,
                        term,
                        term_known_outside,
                        durable,
                        durable_hash,
                        lost_end,
                        heard_commit,
                        closing,
                        witness,
                        ..
                    } = *status.as_deref()?;
                    let believed = ReplicaStatus {
                        rejoined,
                        term,
                        term_known_outside,
                        durable,
                        durable_hash,
                        // These can only hold up service, as the claim of an empty disk can.
                        lost_end: lost_end.map(|_| UNKNOWN_END),
                        heard_commit,
                        closing,
                        witness,
                        ..ReplicaStatus::default()
                    };
                    is_plausible(group, term).then(|| believed.into())
                };
                let statuses = self.cluster.topology().groups().zip(heartbeat.statuses.iter());
                heartbeat.statuses = statuses.map(believed).collect();
                (heartbeat.has_withdrawn, heartbeat.former_logs, heartbeat.loss) =
                    Default::default();
                heartbeat.disk.sync_time = heartbeat.disk.sync_time.min(SYNC_TIME_MAX);
                // It judges the sites, and has no part in the commit's path to report on.
                heartbeat.health = Report::verdict(heartbeat.health.slow_site);
                let relayed = Arc::make_mut(&mut heartbeat.relayed).iter_mut();
                relayed.flat_map(|it| &mut it.answers).chain(&mut heartbeat.answers).for_each(mark);
            }
            // A pong proves only that the witness is in contact.
            Body::Pong(_) => {}
            Body::Ping(_) | Body::FormerMachines(_) => return None,
            Body::Groups(messages) => {
                messages.retain_mut(|GroupMessage { group, term, message }| {
                    match message {
                        // raft-rs would commit whatever the vote says is committed.
                        Message::Vote { committed, .. } => *committed = EntryId::default(),
                        Message::AppendAck { .. } | Message::AppendReject { .. } => {}
                        Message::PulledSealed { last, entries } => {
                            let Some(append) = self.open_entries(*group, entries) else {
                                return false;
                            };
                            *message = Message::Pulled { last: *last, append };
                        }
                        // The witness only ever answers. An append could put any command into the log.
                        Message::Append(_)
                        | Message::WitnessAppend { .. }
                        | Message::WitnessEntries { .. }
                        | Message::Commit(_)
                        | Message::RequestVote { .. }
                        | Message::Pull { .. }
                        | Message::Pulled { .. }
                        | Message::Remnants(_)
                        | Message::TimeoutNow => return false,
                    }
                    self.replicas.get(*group).is_some() && is_plausible(*group, *term)
                })
            }
        }
        Some(packet)
    }

    /// The append that a leader has sealed in these entries, if they are genuine and follow each other.
    fn open_entries(&self, group: GroupId, sealed: &[SealedEntry]) -> Option<Append> {
        let opened = sealed.iter().map(|entry| entry.open(&self.cluster.sealer, group));
        let opened: Vec<_> = opened.collect::<Option<_>>()?;
        let are_linked =
            sealed.iter().zip(opened.get(1..)?).all(|(before, next)| before.id == next.previous);
        are_linked.then_some(Append {
            previous: opened.first()?.previous,
            oldest: false,
            committed: opened.iter().map(|opened| opened.committed).max()?,
            entries: opened.iter().map(|opened| WireEntry::of(&opened.entry)).collect(),
        })
    }
}
