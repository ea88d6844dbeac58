//! Leadership transfer: when a leader should step down, and for whom.
//!
//! Proposals stop until the transferee has the whole log. The leader then sends it `TimeoutNow`,
//! and it campaigns at once. The pause lasts a few round trips between the sites.

use raft::eraftpb::{self, MessageType};

use super::Replica;
use super::leader::Leader;
use crate::cluster::Cluster;
use crate::duty::Duty;
use crate::overview::is_ready;
use crate::report::Backlog;
use crate::topology::NodeId;
use crate::voters::NodeSet;

impl Replica {
    /// Whether a transfer is in progress. It aborts one that has taken too long.
    pub(super) fn is_handing_over(&mut self, cluster: &Cluster) -> bool {
        let Some(heir) = self.raft.lead_transferee else { return false };
        let began = self.leader.as_ref().and_then(|leader| leader.last_handover).unwrap_or_default();
        let in_time = cluster.now < began + 2 * cluster.answer_time(NodeId(heir as u8));
        if !in_time {
            self.raft.abort_leader_transfer();
        }
        in_time
    }

    /// Begins a leadership transfer if another replica should lead. Returns whether it did.
    pub(super) fn hand_over(&mut self, cluster: &mut Cluster) -> bool {
        let Some((heir, reason)) = self.leader.as_ref().and_then(|leader| self.choose_heir(cluster, leader))
        else {
            return false;
        };
        tracing::info!(group = self.group.0, "handing over to {}: {reason}", cluster.topology.name(heir));
        self.leader.iter_mut().for_each(|leader| leader.last_handover = Some(cluster.now));
        let msg_type = MessageType::MsgTransferLeader;
        self.step(cluster, eraftpb::Message { msg_type, from: heir.0.into(), ..Default::default() });
        true
    }

    /// The replica that should lead in place of this one, if any, and the reason to log.
    fn choose_heir(&self, cluster: &Cluster, leader: &Leader) -> Option<(NodeId, &'static str)> {
        let (tuning, voters) = (&cluster.tuning, self.facts.voters);
        let can_wait = cluster.duty(self.me) < Duty::Stopping;
        if can_wait && leader.last_handover.is_some_and(|at| cluster.now < at + tuning.settle) {
            return None;
        }
        let proper = (voters.incoming & self.members.data()).those(|node| !cluster.is_excluded(node));
        // A transferee would ignore `TimeoutNow` if it had yet to learn that it is a voter, or of
        // the newest topology.
        let is_able = |node| {
            cluster.peer(node).version >= cluster.topology.version()
                && cluster.report(node, self.group).is_some_and(|report| {
                    report.voters.incoming.has(node)
                        && report.backlog == Backlog::Small
                        && cluster.could_commit(self.group, node, report)
                })
        };
        let heirs = (proper & leader.level() & cluster.fresh).without(self.me).those(is_able);
        let duty = |node| self.duty(cluster, node);
        let first = |among: NodeSet| {
            self.members.succession().filter(|&node| among.has(node)).min_by_key(|&node| duty(node))
        };
        let sync_time = |node| cluster.disk_of(node).sync_time;

        if !proper.has(self.me) {
            return Some((first(heirs)?, "this replica does not vote, or its site lacks the grant"));
        }
        if let Some(heir) = first(heirs).filter(|&heir| duty(heir) < duty(self.me)) {
            return Some((heir, "this replica is drained, stopping or about to move"));
        }
        let heirs = heirs.those(|node| duty(node) == duty(self.me));
        if sync_time(self.me) > tuning.slow_disk {
            return Some((
                first(heirs.those(|node| 4 * sync_time(node) < sync_time(self.me)))?,
                "this disk is slow",
            ));
        }
        let home = cluster.grant.holder().unwrap_or(self.members.leading_site);
        let usual = [home, home.other()].map(|site| self.members.ranked(site)).concat();
        let usual = usual.into_iter().min_by_key(|&node| duty(node))?;
        let steady = leader.level_for(tuning.settle, cluster.now);
        let ready = (heirs & steady).has(usual) && sync_time(usual) <= tuning.slow_disk / 2;
        let calm = self.facts.possible_voters == voters.incoming && !self.awaits_control();
        // A node that is still catching up in other groups is too busy to lead well.
        (ready && calm && is_ready(cluster, usual)).then_some((usual, "it is the usual leader"))
    }
}
