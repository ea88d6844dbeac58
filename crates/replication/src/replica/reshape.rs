//! Who should vote: promoting a spare, shrinking to one site, and the way back.
//!
//! ```text
//!   A1 A2 B1 B2 W  --grant, Open-->  A1 A2 A3 (or A1 A2 W)  --hold-down-->  A1 A2 B1 B2 W  --Close-->
//! ```
//! Each step follows from the committed facts and the newest reports, so a new leader simply goes on.
//! Invariant: a step is proposed only when the one before it has committed, and so has this term.

use super::Replica;
use super::leader::Leader;
use crate::cluster::Cluster;
use crate::facts::Control;
use crate::members::Members;
use crate::rules::Rule;
use crate::topology::Site;
use crate::voters::{NodeSet, Voters};

/// Whether `nodes` has what it takes for `site` to vote again.
fn is_back(nodes: NodeSet, members: &Members, site: Site) -> bool {
    (nodes & members.site(site)).len() >= 2 && nodes.has(members.witness)
}

impl Replica {
    /// Logs that this site holds the grant, if that is news. This need not wait for the term's first
    /// commit, which may be impossible without it.
    pub(super) fn open_epoch(&mut self, cluster: &mut Cluster) -> bool {
        let due = self.is_covered(cluster) && self.opening(cluster).is_none();
        if due {
            self.append(cluster, Control::Open { epoch: cluster.grant.epoch, site: self.site }.into_entry());
        }
        due
    }

    pub(super) fn reshape(&mut self, cluster: &mut Cluster) {
        let Some(leader) = &mut self.leader else { return };
        // A short lag does not start the hold-down again, or a busy cluster would never finish it.
        let lately = leader.listening & leader.level_within(cluster.tuning.replace_after, cluster.now);
        let back = is_back(lately, &self.members, self.site.other());
        leader.back_since = back.then(|| leader.back_since.unwrap_or(cluster.now));

        let busy = self.awaits_control();
        if let Some(step) = self.next_step(cluster).filter(|_| !busy && self.raft.apply_to_current_term()) {
            self.append(cluster, step.into_entry());
        }
    }

    pub(super) fn awaits_control(&self) -> bool {
        self.log().controls_after(self.committed_here()).next().is_some()
    }

    fn next_step(&self, cluster: &Cluster) -> Option<Control> {
        let (leader, voters) = (self.leader.as_ref()?, self.facts.voters.incoming);
        if self.facts.voters.is_joint() {
            return Some(Control::Voters(voters));
        }
        if self.facts.possible_voters != voters {
            return Some(Control::Settled);
        }
        if cluster.grant.excludes(self.site) {
            return None;
        }
        let hold_down = cluster.grant.hold_down(cluster.tuning.hold_down);
        let returned = leader.back_since.is_some_and(|since| cluster.now >= since + hold_down)
            && !cluster.is_evicted(self.site.other())
            && is_back(leader.level(), &self.members, self.site.other());
        let shrunk = (voters & self.members.site(self.site.other())).is_empty();
        let alone = if shrunk { !returned } else { self.may_shrink(cluster, leader) };

        let wanted = self.wanted_voters(cluster, leader, alone);
        if wanted != voters && Voters::simple(wanted).is_quorum(leader.level()) {
            return Some(Control::Voters(wanted));
        }
        (returned && !shrunk && self.is_covered(cluster) && cluster.tuning.keeps(Rule::Grant))
            .then_some(Control::Close { epoch: cluster.grant.epoch })
            .or_else(|| self.vacate(cluster))
    }

    /// The witness may have forgotten this grant. Its acknowledgement of `Open` shows that it has not.
    fn may_shrink(&self, cluster: &Cluster, leader: &Leader) -> bool {
        let tuning = &cluster.tuning;
        let recorded = |opening| opening <= leader.gate.acknowledged || !tuning.keeps(Rule::WaitForWitness);
        let away = self.members.site(self.site.other()) & self.facts.voters.all();
        let gone = (away & leader.listening & self.fit(cluster, leader)).is_empty()
            || cluster.is_evicted(self.site.other());
        gone && self.opening(cluster).is_some_and(recorded) && tuning.keeps(Rule::Grant)
    }

    /// The usual voters, unless one is unfit, is off duty, or has only just come back.
    fn wanted_voters(&self, cluster: &Cluster, leader: &Leader, alone: bool) -> NodeSet {
        let (fit, voters) = (self.fit(cluster, leader), self.facts.voters.all());
        let trusted = voters | leader.level_for(cluster.tuning.settle, cluster.now);
        // One that is down and is to move must give up its vote, if only to another that is down.
        let gone = self.leaver() - leader.listening - fit;
        let heirs = (gone & voters).iter().flat_map(|node| self.members.beside(node).iter()).collect();
        let drawback = |node| {
            (node != self.me, !fit.has(node), gone.has(node), self.duty(cluster, node), !trusted.has(node))
        };
        // Any other member that is down stays without a vote. After a power loss the group would wait for it.
        let among = (self.members.all() & (voters | fit | heirs)) - self.vacated();
        self.members.choose_voters(among, alone.then_some(self.site), fit, drawback)
    }

    /// Those who are level, and the voters who were a moment ago.
    fn fit(&self, cluster: &Cluster, leader: &Leader) -> NodeSet {
        leader.level()
            | (self.facts.voters.all() & leader.level_within(cluster.tuning.replace_after, cluster.now))
    }
}
