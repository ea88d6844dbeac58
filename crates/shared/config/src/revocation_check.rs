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
    let has_quorum =
        |it: &PartitionStatus, sites: &[Site]| 2 * left(&it.voters, sites) > it.voters.len();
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
