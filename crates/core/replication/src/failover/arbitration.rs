//! Arbitration: when the witness issues, renews and releases the grant. `crate::grant` says what a
//! grant means, and why it is never revoked.
//!
//! See "The grant" in docs/design/replication.md.

use crate::cluster_view::ClusterView;
use crate::grant::Grant;
use crate::replica_status::ReplicaStatus;
use crate::topology::{GroupId, Site};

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
    let group_config = cluster.group_config(group);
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
        Some(it) if !is_holder(&it) => {
            Grant { epoch: grant.epoch + 1, released: false, site: it.site, ..grant }
        }
        _ => grant,
    }
}

/// The grant that the replicas' statuses call for. Nobody asks for a grant. The witness issues one
/// when some group cannot commit, and every group could under the new grant.
pub fn decide(cluster: &ClusterView, flapping: bool) -> Grant {
    let groups = || cluster.topology().groups();
    let mut grant = cluster.grant();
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
    let next = |site| Grant { epoch: grant.epoch + 1, released: false, site, flaps };
    cluster.sites_by_preference().map(next).into_iter().find(helps).unwrap_or(grant)
}

/// The grant that an operator's eviction of one site calls for, once the other site could serve
/// alone under it.
///
/// It never takes the grant from its holder. If the evicted site holds it, the eviction waits until
/// it is released.
fn evict(cluster: &ClusterView, grant: Grant) -> Option<Grant> {
    let site = cluster.site_to_evict()?.other();
    let groups = || cluster.topology().groups();
    let is_closing =
        |group| cluster.data_statuses(group).any(|(_, status)| status.closing == grant.epoch);
    let next = Grant { epoch: grant.epoch + 1, released: false, site, flaps: 0 };
    let works_alone = |group| {
        let evicted = cluster.group_config(group).site(site.other());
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
    let is_new = grant.epoch > cluster.grant().epoch;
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
