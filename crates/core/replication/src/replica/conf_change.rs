//! Configuration changes by joint consensus: promoting a learner, shrinking the voters to one site
//! in a failover, and growing them again in a failback.
//!
//! ```text
//! a1 a2 b1 b2 w  --grant, Open-->  a1 a2 a3 (or a1 a2 w)  --hold-down-->  a1 a2 b1 b2 w, Close
//! ```
//!
//! Each step follows from the committed configuration and the newest heartbeats, so a new leader
//! continues where the old one stopped.
//!
//! Invariant: a leader proposes a step only when the previous step has committed, and so has an
//! entry of its own term. Otherwise two configurations whose quorums do not overlap could both be
//! in use.
//!
//! See "Failover" and "Failback" in docs/design/replication.md.

use std::time::Duration;

use super::Replica;
use super::leader::Leader;
use crate::cluster_view::ClusterView;
use crate::liveness::clock::Time;
use crate::log::config::Control;
use crate::rules::Rule;
use crate::topology::Site;
use crate::topology::group_config::GroupConfig;
use crate::topology::voters::{NodeSet, Voters};

/// Whether `nodes` includes what `site` needs to vote again: two of its replicas, and the witness.
pub fn is_back(nodes: NodeSet, group_config: &GroupConfig, site: Site) -> bool {
    (nodes & group_config.site(site)).len() >= 2 && nodes.has(group_config.witness)
}

/// Adds up the time for which the other site has been fit to vote again.
///
/// A short lag only pauses it. Otherwise a busy cluster would never finish the hold-down, and would stay
/// in one site. It begins again after a long lag, and if the whole site falls silent.
#[derive(Default)]
pub struct HoldDown {
    served: Duration,
    is_back: bool,
    /// When the site was last seen to be fit.
    back_at: Time,
}

impl HoldDown {
    pub fn note(&mut self, is_back: bool, is_in_contact: bool, cluster: &ClusterView) {
        let (was_back, since) = (self.is_back, cluster.now() - self.back_at);
        if is_back {
            self.served += since * u32::from(was_back);
            self.back_at = cluster.now();
        } else if !is_in_contact || since >= cluster.tuning().hold_down {
            self.served = Duration::ZERO;
        }
        self.is_back = is_back;
    }

    fn has_lasted(&self, time: Duration) -> bool {
        self.is_back && self.served >= time
    }
}

impl Replica {
    /// Appends an `Open` entry if this site holds the grant and the log has none for it, and
    /// returns whether it did. It does not wait for the term's first commit, which may be
    /// impossible without it.
    pub(super) fn open_grant(&mut self, cluster: &mut ClusterView) -> bool {
        let due = self.is_covered(cluster) && self.opening(cluster).is_none();
        if due {
            self.append(
                cluster,
                Control::Open { number: cluster.grant().number, site: self.site }.into_entry(),
            );
        }
        due
    }

    pub(super) fn propose_conf_change(&mut self, cluster: &mut ClusterView) {
        let busy = self.awaits_control();
        if let Some(step) =
            self.next_step(cluster).filter(|_| !busy && self.raft.apply_to_current_term())
        {
            let has_heir = self.log_config.voters.has_heir;
            self.leader.iter_mut().for_each(|leader| leader.has_told_heir = has_heir);
            self.append(cluster, step.into_entry());
        }
    }

    /// Whether the log has a control entry that is not yet committed here.
    pub(super) fn awaits_control(&self) -> bool {
        self.log().controls_after(self.committed_here()).next().is_some()
    }

    fn next_step(&self, cluster: &ClusterView) -> Option<Control> {
        let (leader, voters) = (self.leader.as_ref()?, self.log_config.voters.incoming);
        if self.log_config.voters.is_joint() {
            return Some(Control::Voters(voters));
        }
        if self.log_config.possible_voters != voters {
            return Some(Control::ConfChangeDone);
        }
        if cluster.grant().excludes(self.site) {
            return None;
        }
        let returned = leader.hold_down.has_lasted(cluster.hold_down())
            && !cluster.is_evicted(self.site.other())
            && is_back(leader.peers.caught_up(), &self.group_config, self.site.other());
        // An heir that has been elected makes the voters its own, which it may do only with the grant.
        if self.counted.incoming != voters && !self.is_covered(cluster) {
            return None;
        }
        let shrunk = (self.counted.incoming & self.group_config.site(self.site.other())).is_empty();
        let alone = if shrunk { !returned } else { self.may_shrink(cluster, leader) };

        let wanted = self.wanted_voters(cluster, leader, alone);
        let next = Voters { incoming: wanted, outgoing: wanted, ..self.log_config.voters };
        let is_due =
            wanted != voters && cluster.is_quorum(self.group, next, leader.peers.caught_up());
        if let Some(step) = self
            .change_heir(cluster, leader, alone || shrunk, is_due && alone && !shrunk)
            .or_else(|| self.end_excuses(cluster, leader))
        {
            return Some(step);
        }
        if is_due {
            return Some(Control::Voters(wanted));
        }
        if let Some(step) = self.excuse(cluster, leader) {
            return Some(step);
        }
        if self.log_config.voters.has_heir && !leader.has_told_heir {
            return Some(Control::ConfChangeDone);
        }
        let is_over = returned && self.is_covered(cluster) || self.has_unused_grant(cluster);
        (is_over && !shrunk && cluster.tuning().keeps(Rule::Grant))
            .then_some(Control::Close { number: cluster.grant().number })
            .or_else(|| self.vacate(cluster))
    }

    /// Whether the grant was released from the start, as a recovery's may be, and this log has yet to close it. A
    /// witness with a damaged log could not otherwise tell that no site has used it: see `full_stop`.
    ///
    /// A log that has opened a released grant is from an old disk, and must not pass for a later one.
    fn has_unused_grant(&self, cluster: &ClusterView) -> bool {
        let grant = cluster.grant();
        grant.released
            && self.log_config.closed < grant.number
            && self.log_config.opener(grant).is_none()
    }

    /// Whether the other site's voters may be removed.
    ///
    /// The witness must first have acknowledged the `Open` entry, which proves that it still knows
    /// of this grant. Three local voters commit without the witness, so under a forgotten grant
    /// they could carry on while the witness gave a new grant to the other site.
    fn may_shrink(&self, cluster: &ClusterView, leader: &Leader) -> bool {
        let tuning = &cluster.tuning();
        let recorded =
            |opening| opening <= leader.gate.acknowledged || !tuning.keeps(Rule::WaitForWitness);
        let away = self.group_config.site(self.site.other()) & self.log_config.voters.all();
        let gone = (away & leader.listening & self.fit(cluster, leader)).is_empty()
            || cluster.is_evicted(self.site.other());
        gone && self.opening(cluster).is_some_and(recorded) && tuning.keeps(Rule::Grant)
    }

    /// The usual voters, except that a learner replaces one that is unfit, is cut from its neighbours, is
    /// drained, or has only just come back.
    fn wanted_voters(&self, cluster: &ClusterView, leader: &Leader, alone: bool) -> NodeSet {
        let (fit, voters) = (self.fit(cluster, leader), self.log_config.voters.all());
        let trusted =
            voters | leader.peers.caught_up_for(cluster.tuning().stable_after, cluster.now());
        // A voter that is down and is about to move must give up its vote, even to a replica that
        // is down too.
        let gone = self.leaver() - leader.listening - fit;
        let successors =
            (gone & voters).iter().flat_map(|node| self.group_config.beside(node).iter()).collect();
        // Its site could not use such a replica's vote to take over.
        let apart = self.apart(cluster, leader);
        let drawback = |node| {
            (
                node != self.me,
                !fit.has(node),
                gone.has(node),
                apart.has(node),
                self.drain_state(cluster, node),
                !trusted.has(node),
            )
        };
        // No other replica that is down is given a vote, because after a power loss restart
        // recovery would wait for it.
        let among = (self.group_config.all() & (voters | fit | successors)) - self.vacated();
        self.group_config.choose_voters(among, alone.then_some(self.site), fit, drawback)
    }
}
