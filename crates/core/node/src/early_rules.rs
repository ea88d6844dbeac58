//! Tells the witness that the ledger has yet to switch to rules 6, so that a majority is still a quorum.
//!
//! The witness executes nothing. Unless it is told, it gives the grant only to a site that has a wide quorum, and before
//! those rules no dead learner can be excused.
//!
//! The word is repeated and soon expires, because a node that replays its log has early rules too, and may then die.
//! A wrong belief can only choose the wrong site for a grant. It changes no commit and no election.

use std::collections::BTreeMap;

use ledger::{CallRef, Rules};
use replication::{GroupId, NodeId};

use crate::Time;
use crate::message::{QueryMessage, Response};
use crate::outbox::Outbox;
use crate::proxy::ReplicatorProxy;
use crate::replica::Replicas;

pub(crate) const WIDE_QUORUMS_FROM: Rules = Rules::V6;
const TELL_EVERY: Time = Time::from_millis(100);
const BELIEVED_FOR: Time = Time::from_millis(400);

#[derive(Default)]
pub(crate) struct EarlyRules {
    /// On a data node, when it last told of early rules.
    told_at: Option<Time>,
    /// On the witness, when each data node last did.
    heard_at: BTreeMap<NodeId, Time>,
}

impl EarlyRules {
    /// A data node's tick. The switch itself is told at once.
    pub fn tell(&mut self, replicas: &Replicas, witness: NodeId, outbox: &mut Outbox) {
        let Some(rules) = replicas.values().filter_map(|it| it.known_rules()).max() else { return };
        let is_early = rules < WIDE_QUORUMS_FROM;
        if self.told_at.map_or(is_early, |at| !is_early || outbox.now >= at + TELL_EVERY) {
            self.told_at = is_early.then_some(outbox.now);
            outbox.send(witness, QueryMessage::response(CallRef(0), Response::Rules(rules)).into());
        }
    }

    pub fn hear(&mut self, from: NodeId, rules: Rules, now: Time) {
        match rules < WIDE_QUORUMS_FROM {
            true => self.heard_at.insert(from, now),
            false => self.heard_at.remove(&from),
        };
    }

    /// The witness's tick. Every live replica of partition 0 must agree.
    pub fn review(&mut self, replicator: &mut ReplicatorProxy, now: Time) {
        self.heard_at.retain(|_, at| now < *at + BELIEVED_FOR);
        let replicas = replicator.topology().group_config(GroupId(0)).data();
        let live = replicas.those(|node| replicator.is_alive(node));
        let is_early = !live.is_empty() && live.iter().all(|it| self.heard_at.contains_key(&it));
        replicator.set_switched(!is_early);
    }
}
