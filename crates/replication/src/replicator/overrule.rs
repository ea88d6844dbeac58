//! Making and hearing a declaration of loss. `loss` says why it works.

use super::Replicator;
use crate::loss::{Declaration, LossRefused};
use crate::replica::Replica;
use crate::topology::NodeId;
use crate::witness::Witness;

impl Replicator {
    /// Whether `declare_lost` would be accepted now, and if so what it puts at stake, in words for an
    /// operator to confirm. Changes nothing.
    pub fn assess_loss(&self, nodes: &[NodeId]) -> Result<String, LossRefused> {
        Ok(Declaration::next(&self.cluster, nodes)?.stakes(&self.cluster))
    }

    /// Stops waiting for `nodes`, which must be exactly those that are out of contact. The declaration
    /// is durable once `Overview::declared_lost` shows it, and spreads by itself. Every group then
    /// holds an election, and goes on from the longest log among the survivors.
    ///
    /// **Whatever only the lost nodes hold is lost, even if it was acknowledged.** That is nothing,
    /// unless one of these is so:
    /// - Two of a group's replicas in the site that holds the grant are lost. What that site committed
    ///   alone may be gone. If the other site was catching up, each group goes back to its own point,
    ///   and one group may remember a message that another has forgotten sending.
    /// - Three of a group's replicas are lost, and not all in one site.
    /// - A survivor has an old or emptied disk that has not caught up.
    ///
    /// The survivors never hear the lost disks again, and a lost node that hears a survivor stops for
    /// good. Until it does, it may go on serving whoever reaches it, so it must be off or cut off from
    /// the members. With an emptied disk it rejoins like any other node.
    pub fn declare_lost(&mut self, nodes: &[NodeId]) -> Result<(), LossRefused> {
        self.learn_declaration(Declaration::next(&self.cluster, nodes)?);
        Ok(())
    }

    /// Whether this node has heard that it was declared lost. What it has applied may then be no part of
    /// the cluster's history, so it must answer nothing from it.
    pub fn is_fenced(&self) -> bool {
        self.cluster.fenced
    }

    pub(super) fn learn_declaration(&mut self, declaration: Declaration) {
        let cluster = &mut self.cluster;
        if cluster.fenced {
            return;
        }
        let blank = self.replicas.iter().all(Replica::is_blank) && self.witness.iter().all(Witness::is_blank);
        if blank || declaration.spares(cluster.me, cluster.declaration) {
            tracing::warn!("an operator has declared {} lost", cluster.topology.names(declaration.lost));
            (cluster.declaration, cluster.grant) = (declaration, declaration.grant(&cluster.topology));
        } else {
            tracing::error!(
                "this node was declared lost, and takes no part until its data folder is emptied"
            );
            cluster.fenced = true;
        }
        cluster.forget_reports();
        self.replicas.iter_mut().for_each(|replica| replica.refound(cluster));
        self.witness.iter_mut().for_each(Witness::refound);
        self.should_steer = true;
    }
}
