//! The logs that this node still has of replicas that have moved away, and which nodes have withdrawn.
//!
//! The topology cannot show that a replica moved in the ledger's history, or that its log is of that
//! history. So the node names each such log's last commit in its heartbeats, and the group's leader
//! answers whether it has that commit, and has committed the move.
//!
//! Invariant: the node deletes no former log that has yet to be confirmed.
//!
//! See "Two histories" in docs/design/replication.md.

use super::ClusterView;
use crate::log::marks::Marks;
use crate::log_id::LogId;
use crate::packet::Verdict;
use crate::replica_status::ReplicaStatus;
use crate::topology::{GroupId, NodeId};

impl ClusterView {
    pub fn note_former_log(&mut self, group: GroupId, marks: Marks) {
        self.former_logs.insert(group, marks);
    }

    /// Drops the former logs that need no more comparing. Those are the ones that a leader has confirmed,
    /// that have no commit, or that a disaster recovery has since kept or given up.
    pub fn confirm_former_logs(&mut self) {
        let mut logs = std::mem::take(&mut self.former_logs);
        logs.retain(|&group, &mut marks| {
            marks.committed() > LogId::RESTORED
                && !marks.predate(self.topology.recovered_in())
                && self.verdict(group, marks) != Some(Verdict::Confirmed)
        });
        self.former_logs = logs;
    }

    /// Whether a group serves from another history than this node's former log of it.
    pub fn is_former_log_contradicted(&self) -> bool {
        self.has_verdict(Verdict::Contradicted) || self.has_verdict(Verdict::TooOld)
    }

    pub fn has_verdict(&self, verdict: Verdict) -> bool {
        self.former_logs.iter().any(|(&group, &marks)| self.verdict(group, marks) == Some(verdict))
    }

    /// Only a leader that can commit is believed. Another replica may be of the lost history too.
    fn verdict(&self, group: GroupId, marks: Marks) -> Option<Verdict> {
        let (leader, _) = self.serving_leader(group)?;
        let mut verdicts = self.peers.get(leader).heartbeat.as_ref()?.verdicts.iter();
        verdicts.find(|&&(of, on, _)| (of, on) == (group, marks)).map(|&(.., verdict)| verdict)
    }

    /// Whether `node` last said that it has a former log which no leader has confirmed.
    pub fn has_unconfirmed_logs(&self, node: NodeId) -> bool {
        let reported = self.peers.get(node).heartbeat.as_ref();
        if node == self.me {
            !self.former_logs.is_empty()
        } else {
            reported.is_some_and(|it| !it.former_logs.is_empty())
        }
    }

    /// Whether this node may delete what it has of the group, or start a new replica of it. Both wait until
    /// all former logs are confirmed, because an empty replica would pass for proof of this node's history.
    ///
    /// A voter of a group without a leader cannot wait. That group must poll it, and the others elect no
    /// leader until then.
    pub fn may_use_place_of(&self, group: GroupId) -> bool {
        let is_polled = || {
            let newest = self.newest_status(group);
            self.group_config(group).data().has(self.me)
                && self.newest_leader(group).is_none()
                && newest.is_some_and(|status| status.possible_voters.has(self.me))
        };
        self.former_logs.is_empty() || !self.former_logs.contains_key(&group) && is_polled()
    }

    /// Whether the group has this node as a replica again, and no leader will let it delete the former log that is
    /// in the way. The group's log then counts it as a voter, or has never let any replica go.
    pub fn needs_former_log(&self, group: GroupId) -> bool {
        let relies_on_it = |it: &ReplicaStatus| it.possible_voters.has(self.me) || it.vacated == 0;
        self.former_logs.contains_key(&group)
            && self.group_config(group).data().has(self.me)
            && !self.has_withdrawn
            && self.newest_status(group).is_some_and(relies_on_it)
    }

    pub fn note_withdrawal(&mut self) {
        self.has_withdrawn = true;
    }

    /// Whether `node` last said that it holds lost commits. That outlasts its process.
    pub fn has_withdrawn(&self, node: NodeId) -> bool {
        let reported = self.peers.get(node).heartbeat.as_ref();
        if node == self.me {
            self.has_withdrawn
        } else {
            reported.is_some_and(|it| it.has_withdrawn)
        }
    }
}
