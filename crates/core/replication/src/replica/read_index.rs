//! Linearizable reads, by Raft's ReadIndex check.
//!
//! A leader that is paused or cut off may have been replaced without knowing it, and would serve
//! stale balances. So each round notes the commit index, and then asks the voters whether they know
//! of a later term. There are no leases, so a pause can only delay a read. Rounds overlap, and all
//! the reads that arrive before a round begins share it.
//!
//! Invariant: round numbers only increase within an incarnation, so a delayed answer cannot confirm
//! a round that began after it was sent.
//!
//! See "Linearizable reads" in docs/design/replication.md, and section 6.4 of Ongaro's thesis.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::Replica;
use crate::cluster_view::ClusterView;
use crate::effect::Effect;
use crate::liveness::clock::{TICK, Time};
use crate::packet::Message;
use crate::rules::Rule;
use crate::topology::NodeId;
use crate::topology::voters::NodeSet;

/// The least time between two rounds.
const ROUND_GAP: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Reads {
    /// Whether a read waits for the next round to begin.
    wanted: bool,
    rounds: VecDeque<Round>,
    /// The newest round that each peer has answered.
    answered: BTreeMap<NodeId, u64>,
    began_at: Time,
}

struct Round {
    number: u64,
    committed: u64,
    began_at: Time,
}

impl Replica {
    /// Returns the number of the next round. A round that has already begun will not do, because
    /// its commit index may be older than a write that was acknowledged before this read arrived.
    pub fn confirm_read(&mut self, cluster: &ClusterView) -> Option<u64> {
        self.leading().filter(|_| !cluster.grant().excludes(self.site))?;
        self.leader.as_mut()?.reads.wanted = true;
        Some(cluster.next_read_round())
    }

    /// When a round should begin, if a read waits for one.
    pub fn round_due(&self) -> Option<Time> {
        let reads = &self.leader.as_ref()?.reads;
        reads.wanted.then(|| reads.began_at + ROUND_GAP)
    }

    pub(super) fn note_confirmed(&mut self, from: NodeId, round: u64) {
        if let Some(leader) = &mut self.leader {
            let answered = leader.reads.answered.entry(from).or_default();
            *answered = round.max(*answered);
            self.dirty = true;
        }
    }

    /// Finishes the rounds that a quorum has confirmed and whose commit index has been applied.
    pub(super) fn serve_reads(&mut self, cluster: &mut ClusterView) {
        let Some(reads) = self.leader.as_mut().map(|leader| &mut leader.reads) else { return };
        let applied = self.raft.store().applied().index;
        let is_done = |round: &mut Round| {
            let answered = reads.answered.iter().filter(|&(_, &newest)| newest >= round.number);
            let confirmers = answered.map(|(&node, _)| node).collect::<NodeSet>().with(self.me);
            let confirmed = self.log_config.voters.is_quorum(confirmers)
                || !cluster.tuning().keeps(Rule::ReadQuorum);
            confirmed && round.committed <= applied
        };
        if let Some(newest) = std::iter::from_fn(|| reads.rounds.pop_front_if(is_done)).last() {
            cluster.emit(Effect::ReadsConfirmed { group: self.group, through: newest.number });
        }
        // Lost messages are not resent. A later round confirms the earlier ones too.
        reads.wanted |= !reads.rounds.is_empty() && cluster.now() >= reads.began_at + 2 * TICK;
    }

    pub fn begin_round(&mut self, cluster: &mut ClusterView) {
        let Some(leader) = &mut self.leader else { return };
        let reads = &mut leader.reads;
        let overdue =
            reads.rounds.front().is_some_and(|oldest| cluster.now() >= oldest.began_at + TICK);
        let round = cluster.begin_read_round();
        (reads.wanted, reads.began_at) = (false, cluster.now());
        reads.rounds.truncate(cluster.tuning().read_rounds_max - 1);
        reads.rounds.push_back(Round {
            number: round,
            committed: self.raft.raft_log.committed,
            began_at: cluster.now(),
        });
        // The witness may confirm a term regardless of the gate, but it is far away, so it is asked
        // only when it may be needed.
        let asked = if leader.hurried || overdue {
            self.group_config.all()
        } else {
            self.group_config.data()
        };
        for voter in
            (asked & self.log_config.voters.all() & leader.listening).without(self.me).iter()
        {
            cluster.send(voter, self.group, self.raft.term, Message::ReadIndex { round });
        }
    }
}
