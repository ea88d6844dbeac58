//! Arbitration: when the witness issues, renews, hands over and releases the grant. `crate::grant`
//! says what a grant means.
//!
//! See "The grant" in docs/design/replication.md.

use crate::cluster_view::ClusterView;
use crate::grant::Grant;
use crate::replica_status::ReplicaStatus;
use crate::topology::{GroupId, Site};

/// A site that has opened a grant in one group's log, and has not closed it.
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
    // Voters that have an heir prove nothing, because the heir may be about to take their place.
    let alone = Site::BOTH.into_iter().find(votes_alone).filter(|_| !newest.voters.has_heir);
    alone.or(newest.opened).map(|site| Use { site, votes_alone: alone.is_some() })
}

/// The grant that a witness must hold after restart recovery, given the greatest that it has found
/// or heard.
///
/// That one may have been issued from a disk that was then out of use for a while, during which the
/// other site got a grant and committed alone. The logs show which site that is, and it gets a new
/// number above both.
pub fn reconcile(grant: Grant, uses: impl Iterator<Item = Use>) -> Grant {
    let is_holder = |it: &Use| grant.holder() == Some(it.site);
    match uses.max_by_key(|it| (it.votes_alone, is_holder(it))) {
        Some(it) if !is_holder(&it) => {
            Grant { number: grant.number + 1, released: false, site: it.site, ..grant }
        }
        _ => grant,
    }
}

/// A site whose log still uses a grant although that has been released. Its disks have then gone back to a
/// time before the `Close`, and another grant would let it serve from a history that lacks later commits.
///
/// A release is believed if a replica has committed its `Close`. One that this witness found on its disk is
/// believed too, until every replica has reported without it. So a restart of the witness does not undo a true
/// release, and an empty witness undoes a false one.
pub fn outdated_site(cluster: &ClusterView, grant_at_start: Grant) -> Option<Site> {
    let grant = Some(cluster.grant()).filter(|grant| grant.released)?;
    let is_closed = |&group: &GroupId| {
        let mut statuses =
            cluster.group_config(group).data().iter().map(|it| cluster.status(it, group));
        statuses.any(|it| it.map_or(grant == grant_at_start, |it| it.closed >= grant.number))
    };
    let mut uses =
        cluster.topology().groups().filter(is_closed).filter_map(|it| use_in(cluster, it));
    uses.find(|it| it.votes_alone).map(|it| it.site)
}

/// Whether every group could commit under the present grant.
pub fn do_all_groups_work(cluster: &ClusterView) -> bool {
    cluster.topology().groups().all(|group| would_work(cluster, group, cluster.grant()))
}

/// Whether the site has no leader in some group, and has there an uncommitted entry that ends its inheritance.
///
/// The former holder may have sent it that entry just as the grant was handed over. Only the former holder can then
/// be elected, so the grant must go back.
pub fn is_disinherited(cluster: &ClusterView, site: Site) -> bool {
    cluster.topology().groups().any(|group| {
        let statuses = || cluster.live_statuses(cluster.group_config(group).site(site), group);
        statuses().any(|(_, it)| it.may_lack_votes) && !statuses().any(|(_, it)| it.leads)
    })
}

/// The grant that the replicas' statuses call for. `heir` is the site to which a handover is due, if any.
pub fn decide(cluster: &ClusterView, flapping: bool, heir: Option<Site>) -> Grant {
    let (grant, groups) = (cluster.grant(), || cluster.topology().groups());
    let statuses = |group| cluster.data_statuses(group).map(|(_, status)| status);
    let closed = |group| statuses(group).any(|status| status.closed == grant.number);
    // A lone site refuses new work while the witness's disk is in its reserve, so an eviction would stop payments.
    let has_room = !cluster.is_short_of_space || cluster.tuning().witness_bytes_max == 0;
    let evidence = Evidence {
        groups: groups().count(),
        closed: groups().filter(|&group| closed(group)).count(),
        is_closing: groups().flat_map(statuses).any(|status| status.closing == grant.number),
        working: &|grant| groups().filter(|&group| would_work(cluster, group, grant)).count(),
        works_alone: &|grant| groups().all(|group| would_work_alone(cluster, group, grant)),
        to_evict: cluster.site_to_evict().filter(|_| has_room),
        heir,
        sites: cluster.sites_by_preference(),
        flapping,
        shared_stall: cluster.is_stall_shared(),
    };
    next_grant(grant, &evidence)
}

/// Everything that the next grant depends on, apart from the current one.
struct Evidence<'a> {
    groups: usize,
    /// How many groups have committed the `Close` of the current grant.
    closed: usize,
    /// Whether any replica has logged that `Close`.
    is_closing: bool,
    /// How many groups could commit under a given grant.
    working: &'a dyn Fn(Grant) -> usize,
    /// Whether they all could without any replica of the site that the grant excludes.
    works_alone: &'a dyn Fn(Grant) -> bool,
    to_evict: Option<Site>,
    heir: Option<Site>,
    /// Both sites, in order of preference.
    sites: [Site; 2],
    flapping: bool,
    /// Whether both sites' disks seem to be in one stall, which no grant would shorten.
    shared_stall: bool,
}

/// The grant's transitions. Nobody asks for a grant. The witness issues one when some group cannot
/// commit and every group could under the new grant, or when the other site is evicted, by an
/// operator or for being slow.
///
/// Only a handover takes the grant from its holder, which may have acknowledged transfers that the
/// other site lacks. An eviction waits until it is released.
fn next_grant(mut grant: Grant, evidence: &Evidence) -> Grant {
    let &Evidence { groups, closed, is_closing, working, works_alone, .. } = evidence;
    grant.released = grant.released || closed == groups;
    let number = grant.number + 1;
    let first = if grant.released { number } else { grant.first };
    let next = |site, flaps| Grant { number, released: false, site, flaps, first };
    let flaps = if evidence.flapping { grant.flaps.saturating_add(1) } else { 0 };

    if let Some(site) = evidence.to_evict.map(Site::other)
        && grant.holder().is_none_or(|holder| holder == site && is_closing)
        && works_alone(next(site, 0))
    {
        return next(site, 0);
    }

    let working_now = working(grant);
    if working_now == groups && evidence.heir.is_none() {
        return grant;
    }
    let helps = |next: &Grant| match grant.holder() {
        // A group that has logged its closing needs a new grant to commit alone again.
        Some(holder) => holder == next.site && working(*next) > working_now,
        None => working(*next) == groups && !evidence.shared_stall,
    };
    // The heir has caught up, so this is the start of the other site's outage.
    let handover = evidence.heir.map(|site| Grant { first: number, ..next(site, flaps) });
    evidence
        .sites
        .map(|site| next(site, flaps))
        .into_iter()
        .find(helps)
        .or(handover)
        .unwrap_or(grant)
}

/// Whether some live replica could commit under `grant` without the site that it excludes.
fn would_work_alone(cluster: &ClusterView, group: GroupId, grant: Grant) -> bool {
    let evicted = cluster.group_config(group).site(grant.site.other());
    cluster.data_statuses(group).any(|(node, status)| {
        let status = ReplicaStatus { up: status.without_stragglers().up - evicted, ..*status };
        cluster.could_commit_under(grant, group, node, &status)
    })
}

/// Whether some live replica could lead the group and commit under `grant`.
fn would_work(cluster: &ClusterView, group: GroupId, grant: Grant) -> bool {
    let Some((_, newest)) = cluster.data_statuses(group).max_by_key(|(_, status)| status.committed)
    else {
        return false;
    };
    let is_new = grant.number > cluster.grant().number;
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

    fn held(site: Site, number: u64) -> Grant {
        Grant { number, released: false, site, ..Grant::default() }
    }

    #[test]
    fn a_restarted_witness_gives_the_grant_to_the_site_that_is_using_one() {
        let opened = |site| Use { site, votes_alone: false };
        let alone = |site| Use { site, votes_alone: true };
        let (stored, reissued) = (held(Site::A, 3), held(Site::B, 4));
        let cases = [
            ("no log shows a grant", vec![], stored),
            ("the holder uses it", vec![alone(Site::A)], stored),
            ("only the other site has opened a grant", vec![opened(Site::B)], reissued),
            ("both have opened one", vec![opened(Site::A), opened(Site::B)], stored),
            ("the other site votes alone", vec![alone(Site::B), opened(Site::A)], reissued),
        ];
        for (case, uses, expected) in cases {
            assert_eq!(reconcile(stored, uses.into_iter()), expected, "{case}");
        }
    }

    #[test]
    fn the_grant_passes_to_the_other_site_only_after_every_group_has_closed_it() {
        use Site::{A, B};
        let (a_holds, free) = (held(A, 3), Grant { released: true, ..held(A, 3) });
        let fresh = |site| Grant { first: 4, ..held(site, 4) };
        // There are two groups. The array says how many of them would work under the current grant,
        // under a new one for site A, and under a new one for site B.
        let cases = [
            ("every group works", free, 2, [2, 2, 2], None, free),
            ("site A is down", free, 2, [0, 0, 2], None, fresh(B)),
            ("the link is cut", free, 2, [0, 2, 2], None, fresh(A)),
            ("neither site could run every group", free, 2, [0, 1, 1], None, free),
            ("the holder is down", a_holds, 0, [0, 0, 2], None, a_holds),
            ("it is down after one group closed", a_holds, 1, [0, 0, 2], None, a_holds),
            ("it is down after both closed", a_holds, 2, [0, 0, 2], None, fresh(B)),
            ("both have closed", a_holds, 2, [2, 2, 2], None, free),
            ("site B fails after one closed", a_holds, 1, [1, 2, 0], None, held(A, 4)),
            ("site A is evicted", free, 2, [2, 2, 2], Some(A), fresh(B)),
            ("site B could not serve alone", free, 2, [2, 2, 1], Some(A), free),
            ("the holder is evicted", a_holds, 1, [2, 2, 2], Some(A), a_holds),
            ("the eviction is in effect", a_holds, 0, [2, 2, 2], Some(B), a_holds),
            ("site B is evicted as it returns", a_holds, 1, [2, 2, 2], Some(B), held(A, 4)),
        ];
        for (case, grant, closed, works, to_evict, expected) in cases {
            let working = |it: Grant| works[if it.number == 3 { 0 } else { 1 + it.site as usize }];
            let evidence = Evidence {
                heir: None,
                groups: 2,
                closed,
                is_closing: closed > 0,
                working: &working,
                works_alone: &|it| working(it) == 2,
                to_evict,
                sites: Site::BOTH,
                flapping: false,
                shared_stall: false,
            };
            assert_eq!(next_grant(grant, &evidence), expected, "{case}");
        }
    }
}
