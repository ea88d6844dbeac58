//! Leader election: when a replica campaigns.
//!
//! Raft's random election timeouts are not used. A replica campaigns when it reaches no leader that
//! could commit, and it could commit itself. The candidates all work out the same order from the
//! heartbeats, and each backs off for the ones ahead of it, so the first attempt nearly always
//! wins.
//!
//! See "Heartbeats and leader election" in docs/design/replication.md.

use std::cmp::Reverse;

use raft::StateRole;
use raft::eraftpb::{self, MessageType};

use super::Replica;
use crate::clock::Time;
use crate::cluster::Cluster;
use crate::report::{Backlog, Report};
use crate::topology::NodeId;

/// Each term that ends without a leader lengthens the backoff, up to this multiple.
const PATIENCE_MAX: u64 = 8;

#[derive(Default)]
pub struct Election {
    /// The time and the term since which this replica has had reason to campaign.
    leaderless: Option<(Time, u64)>,
    quiet_until: Time,
    newest_term: u64,
}

impl Election {
    pub fn has_cause(&self) -> bool {
        self.leaderless.is_some()
    }

    pub fn wait(&mut self, until: Time) {
        self.quiet_until = until;
    }
}

impl Replica {
    pub(super) fn consider_campaign(&mut self, cluster: &mut Cluster) {
        let own = self.report(cluster).without_stragglers();
        let term = cluster.data_reports(self.group).map(|(_, report)| report.term).fold(own.term, u64::max);
        let failed_terms = self.election.leaderless.map_or(0, |(_, first)| term.saturating_sub(first));
        let turn = cluster.election_time(self.group) * failed_terms.clamp(1, PATIENCE_MAX) as u32;
        if term > self.election.newest_term {
            // Each new term restarts the backoff. Otherwise the candidates would keep splitting the
            // vote in lockstep.
            self.election.newest_term = term;
            self.election.wait(cluster.now + turn);
        }
        let Some(ahead) = self.place_in_line(cluster, &own) else {
            if self.election.leaderless.take().is_some() && self.raft.state == StateRole::PreCandidate {
                self.raft.become_follower(self.raft.term, raft::INVALID_ID);
            }
            return;
        };
        let (since, _) = *self.election.leaderless.get_or_insert((cluster.now, term));
        if cluster.now >= since.max(self.election.quiet_until) + turn * ahead {
            self.election.wait(cluster.now + turn);
            self.campaign(cluster);
        }
    }

    pub fn campaign(&mut self, cluster: &mut Cluster) {
        assert!(self.admission.is_admitted(), "a replica must not campaign during restart recovery");
        assert!(self.storage.durable >= self.admission.floor(), "a candidate must reach its own vote floor");
        tracing::debug!(group = self.group.0, term = self.raft.term, "campaigning");
        self.step(cluster, eraftpb::Message { msg_type: MessageType::MsgHup, ..Default::default() });
    }

    /// How many replicas should campaign before this one, or `None` if it should not campaign.
    fn place_in_line(&self, cluster: &Cluster, own: &Report) -> Option<u32> {
        let able = || {
            let reports = cluster.data_reports(self.group);
            let reports = reports.map(|(node, report)| (node, if node == self.me { own } else { report }));
            reports.filter(|&(node, report)| cluster.could_commit(self.group, node, report))
        };
        let leads = |(node, report): (NodeId, &Report)| {
            // A new leader's first append can arrive before the heartbeat that says that it leads.
            let followed = self.raft.leader_id == u64::from(node.0);
            if report.term < own.term { followed } else { report.leads }
        };
        if able().any(leads) || own.durable < self.admission.floor() {
            return None;
        }
        // Learners and replicas in the site without the grant come last. They are not left out,
        // because one of them may hold the only complete log.
        let claims = || {
            able().filter(|(_, report)| report.backlog == Backlog::Small).map(|(node, report)| {
                let proper = report.voters.all().has(node) && !cluster.is_excluded(node);
                let rank = self.members.succession().position(|other| other == node);
                (node, (proper, report.durable, Reverse((cluster.duty(node), rank))))
            })
        };
        let (_, mine) = claims().find(|&(node, _)| node == self.me)?;
        Some(claims().filter(|(_, claim)| *claim > mine).count() as u32)
    }
}
