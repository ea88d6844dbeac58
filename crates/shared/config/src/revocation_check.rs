//! Checks whether revoking nodes' certificates would stop the ledger.
//!
//! A revocation cannot be undone, and a new certificate needs the authority's key, which is kept
//! offline. The check for drains does not fit, because a drained node still votes until another has
//! taken its place, and a revoked one is gone at once.

use std::time::Duration;

use service::{PartitionStatus, Status};

use crate::Site;

/// How long nodes remember that one of them is about to revoke a node's certificate.
pub const INTENT_LASTS: Duration = Duration::from_secs(10);

/// An answer to an announcement takes a new connection, and so four or five round trips.
const ROUND_TRIPS_AWAITED: u32 = 6;
const ANSWERS_AWAITED_MIN: Duration = Duration::from_millis(1500);
/// This is enough at any round trip with which nodes stay in touch, and leaves the announcement time to last.
pub const ANSWERS_AWAITED_MAX: Duration = Duration::from_secs(4);

/// A node's answer to the announcement of a revocation.
#[derive(Clone, Debug, Default)]
pub struct PeerView {
    pub name: String,
    /// The nodes with which it has no working link.
    pub unreached: Vec<String>,
}

/// How long the node with this status waits for all the answers to an announcement. A silent node uses it up.
pub fn answers_awaited(status: Option<&Status>) -> Duration {
    let slowest =
        status.iter().flat_map(|it| &it.nodes).filter_map(|it| it.round_trip_us).max().unwrap_or(0);
    let time = Duration::from_micros(slowest).saturating_mul(ROUND_TRIPS_AWAITED);
    time.clamp(ANSWERS_AWAITED_MIN, ANSWERS_AWAITED_MAX)
}

/// Whether some of the nodes that are not `gone` all reach each other, by these views, and `could_serve_without`
/// the rest. One node's status shows no cut between two others.
pub fn could_serve_despite_cuts(
    views: &[PeerView],
    gone: &[String],
    could_serve_without: &impl Fn(&[String]) -> bool,
) -> bool {
    if !could_serve_without(gone) {
        return false;
    }
    let cut = views.iter().filter(|it| !gone.contains(&it.name)).find_map(|view| {
        let far = Vec::from_iter(view.unreached.iter().filter(|it| !gone.contains(it)).cloned());
        (!far.is_empty()).then(|| [vec![view.name.clone()], far])
    });
    let serves =
        |end: &Vec<_>| could_serve_despite_cuts(views, &[gone, end].concat(), could_serve_without);
    cut.is_none_or(|ends| ends.iter().any(serves))
}

/// Whether the ledger would serve if the nodes called `shut_out` were to vanish now.
pub fn could_serve_without(status: &Status, shut_out: &[String]) -> bool {
    let left = |names: &[String], sites: &[Site]| {
        let stays = |name: &&String| {
            let node = status.nodes.iter().find(|node| node.name == **name && node.up);
            // A node that is still copying a partition cannot take anybody's place in it.
            let node = node.filter(|node| node.catch_up.is_none());
            // One that has restarted does not vote yet, and may need the others in order to rejoin.
            let node = node.filter(|node| node.ready || node.rejoined);
            node.is_some_and(|node| sites.iter().any(|site| site.name() == node.site))
                && !shut_out.contains(name)
        };
        names.iter().filter(stays).count()
    };
    // A majority must be a wide quorum too. The status does not show who is excused, so nobody counts as that.
    let has_quorum = |it: &PartitionStatus, sites: &[Site]| {
        let votes = |site: Site| {
            status
                .nodes
                .iter()
                .any(|node| node.site == site.name() && it.voters.contains(&node.name))
        };
        let [a, b] = [Site::A, Site::B].map(|site| left(&it.replicas, &[site]));
        let is_wide = !(votes(Site::A) && votes(Site::B))
            || a.min(b) >= 2
            || a.max(b) >= 3 && left(&it.voters, &[Site::Witness]) > 0;
        is_wide && 2 * left(&it.voters, sites) > it.voters.len()
    };
    let both_serve = status.partitions.iter().all(|it| {
        has_quorum(it, &[Site::A, Site::B, Site::Witness])
            && left(&it.replicas, &[Site::A, Site::B]) >= 3
            && [Site::A, Site::B].iter().all(|&site| left(&it.voters, &[site]) > 0)
    });
    // A site needs the witness to get the grant, and again after any restart.
    let everyone: Vec<_> = status.nodes.iter().map(|node| node.name.clone()).collect();
    let serves_alone = |site: Site| {
        let works = |it| has_quorum(it, &[site, Site::Witness]) && left(&it.replicas, &[site]) >= 2;
        left(&everyone, &[Site::Witness]) > 0
            && status.grant.as_deref().is_none_or(|holder| holder == site.name())
            && status.partitions.iter().all(works)
    };
    status.grant.is_none() && both_serve || [Site::A, Site::B].into_iter().any(serves_alone)
}

/// The same, once the eviction of this site has taken effect.
pub fn could_serve_after_evicting(site: Site, status: &Status, shut_out: &[String]) -> bool {
    let other = if site == Site::A { Site::B } else { Site::A };
    could_serve_without(&Status { grant: Some(other.name().into()), ..status.clone() }, shut_out)
}
