//! Making and hearing a declaration of loss. `loss` and `pledge` say why it works.

use super::Replicator;
use crate::causes::Cause;
use crate::facts::Position;
use crate::loss::{Declaration, LossRefused};
use crate::pledge::{self, Attempt};
use crate::replica::Replica;
use crate::rules::Rule;
use crate::topology::{GroupId, NodeId};
use crate::witness::Witness;

impl Replicator {
    /// How many declarations of loss this node knows of.
    pub fn declarations(&self) -> u64 {
        self.cluster.declaration.number
    }

    /// To be sent with every message by which this group's applied state is to change another group.
    pub fn cause(&self, group: GroupId) -> Cause {
        let position =
            self.replicas.get(group).map_or(Position::ORIGIN, |replica| replica.log().applied().position());
        Cause { node: self.cluster.me, declaration: self.cluster.declaration.number, group, position }
    }

    /// Call this before proposing such a message. If it returns false, drop the message: its sender may
    /// be about to be declared lost.
    pub fn rely_on(&mut self, cause: Cause) -> bool {
        let cluster = &mut self.cluster;
        let sound = cause.declaration == cluster.declaration.number && cluster.alive.has(cause.node);
        if sound {
            cluster.causes.note(cause.group, cause.position);
        }
        sound
    }

    /// Whether `declare_lost` would be accepted now, and if so what it puts at stake, in words for an
    /// operator to confirm. Changes nothing.
    pub fn assess_loss(&self, nodes: &[NodeId]) -> Result<String, LossRefused> {
        Ok(Declaration::next(&self.cluster, nodes)?.stakes(&self.cluster))
    }

    /// Stops waiting for `nodes`, which must be exactly those that are out of contact. This begins an attempt,
    /// which is abandoned unless every survivor agrees within seconds. The declaration is durable once
    /// `Overview::declared_lost` shows it, and spreads by itself. Every group then holds an election, and
    /// goes on from the longest log among the survivors.
    ///
    /// **Whatever only the lost nodes hold is lost, even if it was acknowledged.** That is nothing,
    /// unless one of these is so:
    /// - Two of a group's replicas in the site that holds the grant are lost, and it committed alone.
    /// - Three of a group's replicas are lost, and not all in one site.
    /// - A survivor has an old or emptied disk that has not caught up.
    ///
    /// What remains is always a state that the groups could have been in together. If some survivor
    /// holds the effect of a commit that is lost, the declaration is refused.
    ///
    /// The survivors never hear the lost disks again, and a lost node that hears a survivor stops for
    /// good. Until it does, it may go on serving whoever reaches it, so it must be off or cut off from
    /// the members. With an emptied disk it rejoins like any other node.
    pub fn declare_lost(&mut self, nodes: &[NodeId]) -> Result<(), LossRefused> {
        let declaration = Declaration::next(&self.cluster, nodes)?;
        if self.cluster.tuning.keeps(Rule::Pledge) {
            (self.cluster.attempt, self.should_ping) =
                (Some(Attempt::begin(&self.cluster, declaration)), true);
        } else {
            self.learn_declaration(declaration);
        }
        Ok(())
    }

    pub(super) fn follow_attempts(&mut self) {
        pledge::review(&mut self.cluster);
        if let Some(declaration) = pledge::conclude(&mut self.cluster) {
            self.learn_declaration(declaration);
        }
    }

    /// Whether this node has heard that it was declared lost. What it has applied may then be no part of
    /// the cluster's history, so it must answer nothing from it.
    pub fn is_fenced(&self) -> bool {
        self.cluster.fenced
    }

    pub(crate) fn learn_declaration(&mut self, declaration: Declaration) {
        let cluster = &mut self.cluster;
        if cluster.fenced {
            return;
        }
        let blank = self.replicas.iter().all(Replica::is_blank) && self.witness.iter().all(Witness::is_blank);
        if blank || declaration.spares(cluster.me, cluster.declaration) {
            tracing::warn!(
                event = "declared_lost",
                "an operator has declared {} lost",
                cluster.topology.names(declaration.lost)
            );
            (cluster.declaration, cluster.grant) = (declaration, declaration.grant());
        } else {
            tracing::error!(
                event = "fenced",
                "this node was declared lost, and takes no part until its data folder is emptied"
            );
            cluster.fenced = true;
        }
        cluster.attempt = None;
        cluster.pledges.clear();
        cluster.forget_reports();
        self.replicas.iter_mut().for_each(|replica| replica.refound(cluster));
        self.witness.iter_mut().for_each(Witness::refound);
        self.should_steer = true;
    }
}
