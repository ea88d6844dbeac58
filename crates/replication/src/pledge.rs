//! Agreeing on a declaration of loss before it is made: two-phase commit, with abort presumed.
//!
//! A declaration gives up whatever the named nodes know, whenever it is heard. If the node that stored it
//! died with it, they could come back and serve meanwhile. So the node that was asked, the coordinator, first
//! makes an attempt, in memory only. Each survivor stores a pledge, and from then on does not hear the named
//! nodes. The declaration is made when all have pledged.
//!
//! Invariant: while a declaration exists anywhere, none of its survivors hears the nodes that it names. So a
//! pledge ends only with a declaration, or on its coordinator's word. If that node is dead, the survivors wait.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::clock::Time;
use crate::cluster::Cluster;
use crate::grant::Grant;
use crate::loss::Declaration;
use crate::packet::Stamp;
use crate::topology::NodeId;
use crate::voters::NodeSet;

const ATTEMPT_LASTS: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Attempt {
    /// With the last ping before it began, so that no pledge to an earlier attempt counts for this one.
    boot: u64,
    after: Stamp,
    ends_at: Time,
    declaration: Declaration,
    /// The one under which the operator was told what is at stake.
    grant: Grant,
}

/// By coordinator. One that names an earlier coordinator stands beside that pledge, since it may fail too.
pub type Pledges = BTreeMap<NodeId, Attempt>;

impl Attempt {
    pub fn begin(cluster: &Cluster, declaration: Declaration) -> Self {
        let Cluster { boot, stamp: after, grant, now, .. } = *cluster;
        Self { boot, after, ends_at: now + ATTEMPT_LASTS, declaration, grant }
    }

    fn stands(self, cluster: &Cluster) -> bool {
        let lost: Vec<_> = self.declaration.lost.iter().collect();
        cluster.now < self.ends_at
            && cluster.grant == self.grant
            && Declaration::next(cluster, &lost) == Ok(self.declaration)
    }

    fn unpledged(self, cluster: &Cluster) -> NodeSet {
        let has_pledged = |node| cluster.peer(node).ping.as_ref().is_some_and(|it| it.pledge == Some(self));
        let survivors = cluster.topology.nodes().collect::<NodeSet>() - self.declaration.lost;
        survivors.without(cluster.me).those(|node| !has_pledged(node))
    }
}

/// The nodes that this one does not hear.
pub fn shunned(cluster: &Cluster) -> NodeSet {
    let attempts = cluster.pledges.values().chain(&cluster.attempt);
    attempts.fold(NodeSet::EMPTY, |named, attempt| named | attempt.declaration.lost)
}

/// The machines must then stay as they are: a coordinator's successor could not say what it had declared.
pub fn is_undecided(cluster: &Cluster) -> bool {
    !shunned(cluster).is_empty()
}

/// The coordinators to whom this node is pledged, and whom a declaration of `lost` would spare.
pub fn rivals(cluster: &Cluster, lost: NodeSet) -> NodeSet {
    cluster.pledges.keys().copied().collect::<NodeSet>() - lost
}

/// The coordinator's part. Returns the declaration once it is to be made.
pub fn conclude(cluster: &mut Cluster) -> Option<Declaration> {
    let attempt = cluster.attempt?;
    if !attempt.stands(cluster) {
        let nodes = cluster.topology.names(attempt.declaration.lost);
        tracing::warn!(event = "declaration_abandoned", "the survivors did not agree that {nodes} are lost");
        cluster.attempt = None;
        return None;
    }
    attempt.unpledged(cluster).is_empty().then_some(attempt.declaration)
}

/// A survivor's part.
///
/// A peer's ping only ever gives way to a later one, and was sent to this boot, so it is never older than
/// a pledge. Its sender has not made the declaration either, or it would not have been heard.
pub fn review(cluster: &mut Cluster) {
    let mut pledges = std::mem::take(&mut cluster.pledges);
    pledges.retain(|&node, pledge| {
        let is_over = || cluster.peer(node).ping.as_ref().is_some_and(|ping| ping.attempt != Some(*pledge));
        // A machine that has been removed is never heard again.
        cluster.topology.machine(node).is_some() && !is_over()
    });
    cluster.pledges = pledges;
    for node in cluster.alive.iter() {
        if let Some(attempt) = cluster.peer(node).ping.as_ref().and_then(|ping| ping.attempt)
            && !shunned(cluster).has(node)
            && agrees(cluster, attempt)
        {
            cluster.pledges.insert(node, attempt);
        }
    }
}

fn agrees(cluster: &Cluster, Attempt { declaration, grant, .. }: Attempt) -> bool {
    declaration.spares(cluster.me, cluster.declaration)
        && grant == cluster.grant
        && cluster.attempt.is_none()
        && rivals(cluster, declaration.lost).is_empty()
}

/// Each completes the sentence "The cluster is waiting for ...".
pub fn errands(cluster: &Cluster) -> impl Iterator<Item = String> {
    let names = |nodes| cluster.topology.names(nodes);
    let own = cluster.attempt.map(|attempt| {
        format!(
            "{} to agree to the loss of {}",
            names(attempt.unpledged(cluster)),
            names(attempt.declaration.lost)
        )
    });
    own.into_iter().chain(cluster.pledges.iter().map(move |(&node, pledge)| {
        let (asked, lost) = (names(NodeSet::EMPTY.with(node)), names(pledge.declaration.lost));
        format!(
            "{asked} to say whether it has declared {lost} lost, who cannot rejoin until then: \
             bring {asked} back, or declare it lost with them"
        )
    }))
}
