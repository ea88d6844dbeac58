//! Whether the site without the grant has the log up to where the witness's entries begin. Only then are those
//! entries of any use.
//!
//! The witness stores the answer with its entries, as [`KeptEntries::shared`]. It changes the answer only on evidence,
//! which is what replicas of that site say now, to the witness or to the leader. A heartbeat that is merely old
//! changes nothing, because the replica may have gone on since.

use crate::cluster_view::ClusterView;
use crate::log_id::LogId;
use crate::replica_status::{KeptEntries, ReplicaStatus};
use crate::topology::{GroupId, NodeId, Site};

/// As a `shared` index, this says that the other site has no copy of the log to build on.
pub const NO_COPY: u64 = 0;
/// As a leader's `shared` index, this says nothing. It is the index at which even an empty log ends.
pub const NO_NEWS: u64 = LogId::ORIGIN.index;

/// What the witness's entries stand on.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Footing {
    /// The other site has all that comes before them.
    Joined,
    /// The witness has lost entries that the other site lacks, and the leader could not send them again. The lone site
    /// logs no request until the other site has caught up.
    Gap,
    /// The other site has lost its own disks. The lone site goes on, as it must after the destruction of the other,
    /// but it is not protected.
    NoCopy,
}

impl KeptEntries {
    pub fn footing(self) -> Footing {
        match self.shared {
            shared if shared >= self.after.position.index => Footing::Joined,
            NO_COPY => Footing::NoCopy,
            _ => Footing::Gap,
        }
    }

    /// Takes news of how far the other site has the log, in the form of a `shared` index.
    pub(crate) fn learn(&mut self, shared: u64) {
        if shared > NO_NEWS && shared >= self.after.position.index {
            self.shared = self.shared.max(self.after.position.index);
        } else if shared == NO_COPY && self.footing() == Footing::Joined {
            self.shared = NO_COPY;
        }
    }
}

/// What this node has heard about whether `site` has the log that these entries continue, as a `shared` index.
/// `is_new` says whether a machine has been replaced since that site was known to have it.
pub fn news_of(
    cluster: &ClusterView,
    (group, site): (GroupId, Site),
    kept: KeptEntries,
    is_new: impl Fn(NodeId) -> bool,
) -> u64 {
    let replicas = cluster.group_config(group).site(site);
    let reaches = |status: &ReplicaStatus| kept.continues(status.durable);
    // A protected site may be lost together with one machine of the other.
    if cluster.live_statuses(replicas, group).filter(|(_, status)| reaches(status)).count() >= 2 {
        return kept.after.position.index.max(NO_NEWS + 1);
    }
    let heard = |node, test: &dyn Fn(&ReplicaStatus) -> bool| {
        cluster.status(node, group).map_or_else(|| is_new(node), test)
    };
    let falls_short = replicas.those(|node| heard(node, &|it| !reaches(it)));
    // A replica that is back at its vote floor has all that it ever had, so it is only behind.
    let has_lost_data = falls_short.iter().any(|node| heard(node, &|it| !it.reaches_floor));
    let is_any_left = replicas.iter().any(|node| cluster.status(node, group).is_some_and(reaches));
    if has_lost_data && falls_short.len() >= 2 && !is_any_left { NO_COPY } else { NO_NEWS }
}
