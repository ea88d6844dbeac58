//! A replica's part in a handover: see `topology::heir` for the quorums, and `failover::arbitration` for the grant.
//!
//! The holder's leader names the other site its heir for as long as the witness hears that site. Meanwhile that site
//! follows the log through the witness, so it has little left to pull if the holder is destroyed.
//!
//! An heir has a price. A witness that restarts must hear from it, because it may have taken over, and the witness's
//! disk may have forgotten that. So a site that is down is no heir, and a lone site outlasts a restart of the witness.
//!
//! Invariant: while the log has a `Heir` entry that has not taken effect, a quorum must be one both with and without
//! an heir. The holder is therefore bound to the witness before the heir may act, and until it no longer may.
//!
//! See "Handover" in docs/design/replication.md.

use std::time::Duration;

use super::Replica;
use super::leader::Leader;
use crate::cluster_view::ClusterView;
use crate::log::config::Control;
use crate::replica_status::Backlog;
use crate::topology::NodeId;
use crate::topology::voters::Voters;

/// How long a site stays the heir after the witness has last found it fit, so that a hiccup does not end that.
const HEIR_OUTLASTS: Duration = Duration::from_millis(300);

impl Replica {
    /// The voters of whom this replica needs a majority.
    pub fn own_voters(&self) -> Voters {
        self.group_config.voters_for(self.site, self.log_config.voters)
    }

    /// The voters as they are, and as each control entry that has not taken effect would leave them.
    fn present_and_pending_voters(&self) -> impl Iterator<Item = Voters> {
        let mut config = self.log_config;
        let pending = self.log().controls_after(self.committed_here()).map(move |(at, control)| {
            config.note(at.index, &control);
            config.voters
        });
        [self.log_config.voters].into_iter().chain(pending)
    }

    /// Whether the other site holds the grant, and this one could serve with it. A change of voters that it has
    /// pulled would take effect after its election, and must not stop it then.
    pub(super) fn can_take_over(&self, cluster: &ClusterView) -> bool {
        let nearby = self.group_config.site(self.site).with(self.group_config.witness);
        let is_enough =
            |voters| cluster.is_quorum(self.group, voters, cluster.up(self.group) & nearby);
        cluster.is_excluded(self.me)
            && self.restart_recovery.allows_vote_for(self.storage.durable)
            && self.present_and_pending_voters().all(is_enough)
    }

    pub(super) fn may_lack_votes(&self) -> bool {
        let site = self.group_config.site(self.site);
        self.present_and_pending_voters().any(|voters| {
            (self.group_config.voters_for(self.site, voters).incoming & site).is_empty()
        })
    }

    pub(super) fn note_if_heir_is_fit(&mut self, cluster: &ClusterView) {
        let is_fit = cluster.witness_report(self.group).fit_heirs[self.site.other() as usize];
        // Only the witness can tell, and the heir may have taken over since it fell silent.
        let is_unknown = !cluster.listening(self.group).has(self.group_config.witness);
        if let Some(leader) = &mut self.leader {
            leader.is_heir_fit = is_fit && !is_unknown;
            if is_fit || is_unknown {
                leader.heir_kept_at = cluster.now();
            }
        }
    }

    /// The entry that names an heir or ends that, if one is due. `is_alone` says whether the voters are in this
    /// site, or are about to be. An heir is named before they shrink, so that the holder is never without one.
    pub(super) fn change_heir(
        &self,
        cluster: &ClusterView,
        leader: &Leader,
        is_alone: bool,
        is_shrink_due: bool,
    ) -> Option<Control> {
        let voters = self.log_config.voters;
        let is_kept = voters.has_heir && cluster.now() < leader.heir_kept_at + HEIR_OUTLASTS;
        let has_heir = is_alone && (is_kept || leader.is_heir_fit && self.is_covered(cluster));
        // An heir that has been elected needs its inheritance until the voters are its own.
        if has_heir != voters.has_heir && self.own_voters() == voters {
            let next = Voters { has_heir, ..voters };
            let can_commit = cluster.is_quorum(self.group, next, leader.peers.caught_up());
            // A learner that lags delays this entry no more than it would the shrink, which must not overtake it.
            return (can_commit || has_heir && is_shrink_due).then_some(Control::Heir(has_heir));
        }
        None
    }

    /// Whether this replica's site lacks the grant and hears no leader, so that only the witness has news of the log.
    ///
    /// A leader of an earlier term than the witness's entries has been deposed, although it may never hear of that.
    pub(super) fn follows_witness(&self, cluster: &ClusterView) -> bool {
        let Some(kept) = cluster.witness_report(self.group).kept else { return false };
        let mut statuses = cluster.data_statuses(self.group);
        cluster.is_excluded(self.me)
            && !statuses
                .any(|(node, it)| it.leads && it.term >= kept.term && cluster.is_holder(node))
    }

    /// Steps down if the holder has elected another leader. Nothing else would tell this one during a cut.
    pub(super) fn yield_to_holder(&mut self, cluster: &mut ClusterView) {
        let kept = cluster.witness_report(self.group).kept;
        if self.leader.is_some()
            && self.follows_witness(cluster)
            && kept.is_some_and(|kept| kept.term > self.raft.term)
        {
            self.step_down(cluster);
        }
    }

    /// Where a replica that follows the witness gets its next entries. One replica of the site pulls them from the
    /// witness, and the others from that one, so they cross the witness's link once.
    pub(super) fn source_for_heir(&self, cluster: &ClusterView) -> Option<NodeId> {
        if !self.follows_witness(cluster) || self.backlog(cluster) == Backlog::Full {
            return None;
        }
        let (witness, last) = (self.group_config.witness, self.log().last());
        let nearby = cluster.up(self.group) & self.group_config.site(self.site);
        let statuses = || cluster.live_statuses(nearby, self.group);

        let kept = cluster.witness_report(self.group).kept?;
        let able = statuses().filter(|(_, it)| it.up.has(witness) && kept.continues(it.last));
        let carrier = able.min_by_key(|&(node, status)| {
            (status.committed < kept.after.position, status.backlog == Backlog::Full, node)
        });
        if carrier.is_some_and(|(node, _)| node == self.me) && kept.end.position > last {
            return Some(witness);
        }
        let (longest, status) = statuses().max_by_key(|(_, status)| status.last)?;
        (longest != self.me && status.last > last).then_some(longest)
    }
}
