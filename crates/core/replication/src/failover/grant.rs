//! The grant: the witness's decision, for all groups at once, of which site may commit alone. This
//! is the arbitration that prevents split brain.
//!
//! If each group decided for itself, a cut link would leave some groups running in each site, and
//! neither site could settle a transfer that spans them. Only the witness issues grants. Every
//! packet carries one, and every node stores the greatest that it has seen.
//!
//! Invariant: a grant is held until every group has committed the `Close` of its epoch. It never
//! expires and is never revoked, because its holder may have acknowledged transfers that the other
//! site lacks.
//!
//! See "The grant" in docs/design/replication.md.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::cluster_view::ClusterView;
use crate::liveness::replica_status::ReplicaStatus;
use crate::topology::{GroupId, Site};

/// How many times flapping can double the hold-down.
const DOUBLINGS_MAX: u8 = 4;

/// The order of the fields matters, because the derived `Ord` decides which of two grants is the
/// greater.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Grant {
    pub epoch: u64,
    pub released: bool,
    pub site: Site,
    /// How many grants came shortly before this one. Each of them doubles the hold-down.
    pub flaps: u8,
    /// Whether the witness has recorded it. Only a recovery in which the witness was lost makes one
    /// that it has not.
    pub witnessed: bool,
}

impl Default for Grant {
    fn default() -> Self {
        Self { epoch: 0, released: true, site: Site::A, flaps: 0, witnessed: true }
    }
}

impl Grant {
    /// The site that may commit alone, if the grant has not been released.
    pub fn holder(self) -> Option<Site> {
        (!self.released).then_some(self.site)
    }

    /// Whether the site other than `site` holds the grant.
    pub(crate) fn excludes(self, site: Site) -> bool {
        self.holder() == Some(site.other())
    }

    /// Whether `site` may commit alone in a group whose newest `Close` entry is for the epoch
    /// `closing`.
    ///
    /// A group must not use an epoch after it has logged the `Close`. The witness may release the
    /// grant as soon as that entry commits, and the other site could then take over without the
    /// entries that were committed alone.
    pub(crate) fn covers(self, site: Site, closing: u64) -> bool {
        self.holder() == Some(site) && closing < self.epoch
    }

    /// How long the other site must stay caught up before it votes again.
    pub(crate) fn hold_down(self, first: Duration) -> Duration {
        first * (1 << self.flaps.min(DOUBLINGS_MAX))
    }
}

/// A site that has opened an epoch in one group's log, and has not closed it.
#[derive(Clone, Copy)]
pub struct Use {
    site: Site,
    /// Whether all the voters, apart from the witness, are in that site. That proves that a witness
    /// acknowledged the grant. An `Open` entry does not, because a leader appends one for any grant
    /// that it hears of, even one that the witness has forgotten.
    votes_alone: bool,
}

/// Which site, if any, is using a grant according to the newest log that has been reported. At the
/// end of restart recovery, that log has every committed entry.
pub fn use_in(cluster: &ClusterView, group: GroupId) -> Option<Use> {
    let group_config = cluster.topology.group_config(group);
    let statuses = group_config.data().iter().filter_map(|node| cluster.status(node, group));
    let newest = statuses.max_by_key(|status| (status.durable, status.committed))?;
    let votes_alone = |&site: &Site| {
        group_config.site(site).with(group_config.witness).covers(newest.voters.incoming)
    };
    let alone = Site::BOTH.into_iter().find(votes_alone);
    alone.or(newest.opened).map(|site| Use { site, votes_alone: alone.is_some() })
}

/// The grant that a witness must hold after restart recovery, given the greatest that it has found
/// or heard.
///
/// That one may have been issued from a disk that was then out of use for a while, during which the
/// other site got a grant and committed alone. The logs show which site that is, and it gets a new
/// epoch above both.
pub fn reconcile(grant: Grant, uses: impl Iterator<Item = Use>) -> Grant {
    let is_holder = |it: &Use| grant.holder() == Some(it.site);
    match uses.max_by_key(|it| (it.votes_alone, is_holder(it))) {
        Some(it) if !is_holder(&it) => Grant {
            epoch: grant.epoch + 1,
            released: false,
            site: it.site,
            witnessed: true,
            ..grant
        },
        _ => grant,
    }
}

/// The grant that the replicas' statuses call for. Nobody asks for a grant. The witness issues one
/// when some group cannot commit, and every group could under the new grant.
pub fn decide(cluster: &ClusterView, flapping: bool) -> Grant {
    let groups = || cluster.topology.groups();
    let mut grant = Grant { witnessed: true, ..cluster.grant };
    let closed =
        |group| cluster.data_statuses(group).any(|(_, status)| status.closed == grant.epoch);
    grant.released = grant.released || groups().all(closed);

    if let Some(evicting) = evict(cluster, grant) {
        return evicting;
    }

    let working = |grant| groups().filter(|&group| would_work(cluster, group, grant)).count();
    let (working_now, all) = (working(grant), groups().count());
    if working_now == all {
        return grant;
    }
    let helps = |next: &Grant| match grant.holder() {
        // A group that has logged its closing needs a new epoch to commit alone again.
        Some(holder) => holder == next.site && working(*next) > working_now,
        None => working(*next) == all,
    };
    let flaps = if flapping { grant.flaps.saturating_add(1) } else { 0 };
    let next =
        |site| Grant { epoch: grant.epoch + 1, released: false, site, flaps, witnessed: true };
    cluster.sites_by_preference().map(next).into_iter().find(helps).unwrap_or(grant)
}

/// The grant that an operator's eviction of one site calls for, once the other site could serve
/// alone under it.
///
/// It never takes the grant from its holder. If the evicted site holds it, the eviction waits until
/// it is released.
fn evict(cluster: &ClusterView, grant: Grant) -> Option<Grant> {
    let site = cluster.maintenance.evicted?.other();
    let groups = || cluster.topology.groups();
    let is_closing =
        |group| cluster.data_statuses(group).any(|(_, status)| status.closing == grant.epoch);
    let next = Grant { epoch: grant.epoch + 1, released: false, site, flaps: 0, witnessed: true };
    let works_alone = |group| {
        let evicted = cluster.topology.group_config(group).site(site.other());
        cluster.data_statuses(group).any(|(node, status)| {
            let status = ReplicaStatus { up: status.without_stragglers().up - evicted, ..*status };
            cluster.could_commit_under(next, group, node, &status)
        })
    };
    let is_due = grant.holder().is_none_or(|holder| holder == site && groups().any(is_closing));
    (is_due && groups().all(works_alone)).then_some(next)
}

/// Whether some live replica could lead the group and commit under `grant`.
fn would_work(cluster: &ClusterView, group: GroupId, grant: Grant) -> bool {
    let Some((_, newest)) = cluster.data_statuses(group).max_by_key(|(_, status)| status.committed)
    else {
        return false;
    };
    let is_new = grant.epoch > cluster.grant.epoch;
    cluster.data_statuses(group).any(|(node, status)| {
        let status = if is_new { status.without_stragglers() } else { *status };
        cluster.could_commit_under(
            grant,
            group,
            node,
            &ReplicaStatus { voters: newest.voters, ..status },
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn held(site: Site, epoch: u64) -> Grant {
        Grant { epoch, released: false, site, ..Grant::default() }
    }

    #[test]
    fn only_the_holder_commits_alone_and_only_until_the_group_closes_the_epoch() {
        let released = Grant { released: true, ..held(Site::A, 3) };
        let cases = [
            ("the holder", held(Site::A, 3), 2, true),
            ("the other site holds it", held(Site::B, 3), 2, false),
            ("the group has closed the epoch", held(Site::A, 3), 3, false),
            ("the grant is released", released, 2, false),
        ];
        for (case, grant, closing, covered) in cases {
            assert_eq!(grant.covers(Site::A, closing), covered, "{case}");
        }
    }

    #[test]
    fn a_restarted_witness_gives_the_grant_to_the_site_that_is_using_one() {
        let opened = |site| Use { site, votes_alone: false };
        let alone = |site| Use { site, votes_alone: true };
        let (stored, reissued) = (held(Site::A, 3), held(Site::B, 4));
        let cases = [
            ("no log shows a grant", vec![], stored),
            ("the holder uses it", vec![alone(Site::A)], stored),
            ("only the other site has opened an epoch", vec![opened(Site::B)], reissued),
            ("both have opened one", vec![opened(Site::A), opened(Site::B)], stored),
            ("the other site votes alone", vec![alone(Site::B), opened(Site::A)], reissued),
        ];
        for (case, uses, expected) in cases {
            assert_eq!(reconcile(stored, uses.into_iter()), expected, "{case}");
        }
    }
}
