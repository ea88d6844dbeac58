//! Adopts a new topology, and starts or deletes this node's replicas to match it.
//!
//! These rules fence a replaced machine, which may still be running somewhere. Every packet carries
//! its sender's topology version, and a node with an older version ignores it. So a node that
//! counts an answer from a peer that knows of the replacement also knows of it, and ignores the old
//! machine. The new machine finishes restart recovery only with the help of a quorum that excludes
//! the old one, and after that the old one can be in no quorum.
//!
//! Invariant: a node listens to a new machine, and starts or deletes a replica, only once the
//! topology that calls for it is on its disk. Otherwise a crash could take it back to a topology
//! that its own actions contradict.

use std::sync::Arc;

use super::{Displaced, Replicator};
use crate::disk::GroupWrite;
use crate::effect::Effect;
use crate::loss::Loss;
use crate::membership::machines::{Change, ChangeRefused};
use crate::replica::{self, Replica};
use crate::rules::Rule;
use crate::topology::{GroupId, NodeId, Topology};

/// What is on the disk, or being done there, for a group of which this node runs no replica.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) enum Remains {
    Log,
    LogBeingCleared,
    Files,
    FilesBeingDeleted,
    FilesBeingMade,
}

impl Replicator {
    /// The newest topology that this node has heard of.
    pub fn topology(&self) -> &Arc<Topology> {
        self.cluster.topology()
    }

    /// Whether this machine has heard that it was replaced or removed. It then takes no part.
    pub fn is_retired(&self) -> bool {
        self.cluster.is_retired()
    }

    /// Proposes the change if this node leads the first group and no other control entry is
    /// pending. The caller should repeat the call, on any node, until `Change::is_made`. Only that
    /// leader ever refuses, because another node's view may be out of date.
    pub fn change_machines(&mut self, change: &Change) -> Result<(), ChangeRefused> {
        let cluster = &mut self.cluster;
        if let Some(replica) =
            self.replicas.get_mut(GroupId::FIRST).filter(|it| it.may_decide(cluster))
        {
            let next = change.apply(cluster)?;
            replica.decide(cluster, next);
        }
        Ok(())
    }

    pub fn holds_group(&self, group: GroupId) -> bool {
        self.replicas.get(group).is_some()
    }

    /// Answers `Effect::Hold`. Returns whether a replica has started, which it does if the stored
    /// topology still gives this node one.
    pub fn held(&mut self, group: GroupId) -> bool {
        let cluster = &mut self.cluster;
        self.remains.insert(group, Remains::Files);
        let is_in_group = cluster.group_config(group).data().has(cluster.me());
        if is_in_group && self.writer.has_stored(cluster.topology().version()) {
            self.remains.remove(&group);
            self.replicas.0[usize::from(group.0)] =
                Some(Replica::start(cluster, group, false, None, None));
        }
        self.should_reconcile = true;
        self.holds_group(group)
    }

    /// Answers `Effect::Release`.
    pub fn released(&mut self, group: GroupId) {
        self.remains.remove(&group);
        self.should_reconcile = true;
    }

    /// Reports the topology that a data node showed as it connected. The node may pass it over for
    /// now, and will hear of it again in the heartbeats.
    pub fn learn_topology(&mut self, next: Arc<Topology>) {
        self.hear_of_topology(None, next);
    }

    /// A peer's later topology may have been committed only in a history that is lost. Adopting it would
    /// delete replicas that never moved. So while the first group has a leader that can commit, a node
    /// waits to hear it from that leader, whose log has every version of this history.
    ///
    /// A leader that lacks the version proposes the present topology under a still later one. If it has
    /// been deposed, that never commits. Otherwise the peer adopts it, and the histories are compared.
    pub(super) fn hear_of_topology(&mut self, from: Option<NodeId>, next: Arc<Topology>) {
        if !self.cluster.topology().may_become(&next) {
            return self.compare_earlier_topology(&next);
        }
        let (cluster, first) = (&mut self.cluster, self.replicas.get_mut(GroupId::FIRST));
        let leader = cluster.serving_leader(GroupId::FIRST).map(|(node, _)| node);
        if leader.is_none() || leader == from || first.as_ref().is_some_and(|it| it.awaits(&next)) {
            self.adopt_topology(next);
        } else if let Some(replica) = first.filter(|it| it.may_decide(cluster)) {
            let version = next.version();
            tracing::warn!(version, "a peer has a topology that this leader's log lacks");
            let present = Topology { version: version + 1, ..Topology::clone(cluster.topology()) };
            let loss = loss_of(&next, &present);
            self.outbidding = replica.leading().map(|term| (term, version + 1, loss));
            replica.decide(cluster, present);
        }
    }

    /// A machine that only a lost history has added looks like one that was removed, once the ledger has made as many
    /// changes. But its topology lacks those changes, and if it has had a replica, it names a commit of that history. A
    /// disaster recovery may rightly have given such a commit up. Version 0 is from a cluster file, and proves nothing.
    fn compare_earlier_topology(&mut self, earlier: &Topology) {
        let present = self.cluster.topology();
        let is_comparable = (1..=present.version()).contains(&earlier.version())
            && self.witness.is_none()
            && earlier.groups.len() == present.groups.len()
            && earlier.log_cuts == present.log_cuts;
        if is_comparable
            && (present.rules_out_machines_of(earlier)
                || self.cluster.former_machines().rule_out(earlier)
                || self.replicas.iter().any(|it| it.rules_out_earlier(earlier)))
        {
            let loss = loss_of(earlier, present);
            self.cluster.note_loss(&loss);
        }
    }

    /// Adopts `next` if it is a later version. It must be one that the first group has committed.
    fn adopt_topology(&mut self, next: Arc<Topology>) {
        let Some(before) = self.cluster.adopt_topology(next.clone()) else { return };
        log_changes(&before, &next);
        (self.should_reconcile, self.should_heartbeat) = (true, true);
        if self.cluster.is_retired() {
            return self.cluster.peers.forget_heartbeats();
        }
        for (&node, _) in
            before.machines.iter().filter(|&(&node, machine)| !next.has(node, machine.since))
        {
            self.forget_machine(node);
        }
        let has_withdrawn = self.holds_lost_commits();
        for (group, place) in next.groups().zip(&mut self.replicas.0) {
            let has_moved = !next.group_config(group).data().has(self.cluster.me());
            if let Some(replica) = place.take_if(|_| has_moved) {
                self.cluster.note_former_log(group, replica.marks());
                self.remains.insert(group, Remains::Log);
                self.remains_hold_lost_commits |= has_withdrawn;
            }
            place.iter_mut().for_each(|replica| replica.adopt_group_config(&mut self.cluster));
        }
    }

    /// Forgets a machine that has been replaced or removed, with its votes and acknowledgements.
    fn forget_machine(&mut self, node: NodeId) {
        if self.cluster.tuning().keeps(Rule::Retire) {
            self.cluster.peers.forget(node);
            self.forget_answers(node);
        }
    }

    pub(super) fn follow_topology(&mut self) {
        if let Some(decided) = self.replicas.get_mut(GroupId::FIRST).and_then(Replica::take_decided)
        {
            // A deposed leader may merely have missed the version that it tried to outbid.
            if let Some((term, version, loss)) = self.outbidding.take()
                && (self.leading(GroupId::FIRST), decided.version()) == (Some(term), version)
            {
                self.cluster.note_loss(&loss);
            }
            self.adopt_topology(decided);
        }
        let cluster = &mut self.cluster;
        if cluster.is_retired() || !self.writer.has_stored(cluster.topology().version()) {
            return;
        }
        for (group, place) in cluster.topology().groups().zip(&self.replicas.0) {
            if let Some(remains @ Remains::Files) = self.remains.get_mut(&group) {
                *remains = Remains::FilesBeingDeleted;
                cluster.emit(Effect::Release(group));
            }
            let is_in_group = cluster.group_config(group).data().has(cluster.me());
            let is_missing = is_in_group && place.is_none() && !self.remains.contains_key(&group);
            if is_missing && cluster.may_use_place_of(group) {
                cluster.emit(Effect::Hold(group));
                self.remains.insert(group, Remains::FilesBeingMade);
            }
            if cluster.needs_former_log(group) {
                self.displaced.get_or_insert(Displaced::ForItsFormerLog);
            }
        }
    }

    /// A log that has moved away may hold commits that the others have lost. So it waits until the
    /// leaders have confirmed them all: see `cluster_view::former_logs`. A log that is still in use may hold
    /// such commits too, so the node must also be caught up in one, unless the place is needed again.
    /// A node that has withdrawn keeps them all, even if it is being removed.
    pub(super) fn clear_logs(&mut self) -> Vec<GroupWrite> {
        if self.holds_lost_commits() {
            return Vec::new();
        }
        let (cluster, replicas) = (&self.cluster, &self.replicas);
        let is_caught_up = |replica: &Replica| cluster.is_caught_up(cluster.me(), replica.group);
        let may_go = |group| {
            cluster.may_use_place_of(group)
                && (replicas.iter().any(is_caught_up)
                    || replicas.iter().next().is_none()
                    || cluster.group_config(group).data().has(cluster.me()))
        };
        let logs = self.remains.iter_mut().filter(|(at, it)| **it == Remains::Log && may_go(**at));
        let clear = |(&group, remains): (&GroupId, &mut Remains)| {
            *remains = Remains::LogBeingCleared;
            replica::clearing(group)
        };
        logs.map(clear).collect()
    }

    pub(super) fn logs_cleared(&mut self) {
        let cleared =
            self.remains.values_mut().filter(|remains| **remains == Remains::LogBeingCleared);
        cleared.for_each(|remains| *remains = Remains::Files);
    }
}

fn loss_of(lost: &Topology, present: &Topology) -> Loss {
    let names = lost.machines.values().map(|it| it.name.clone());
    Loss { strangers: names.filter(|it| present.find(it).is_none()).collect(), proof: None }
}

/// Logs the differences between two topologies.
fn log_changes(before: &Topology, after: &Topology) {
    let version = after.version();
    for machine in after.machines.values().filter(|machine| machine.since > before.version()) {
        let (name, address) = (&machine.name, machine.address.as_ref().map_or("", |it| &it.api));
        tracing::info!(event = "machine_joined", version, "{name} is a new machine, at {address}");
    }
    for machine in before.machines.values().filter(|machine| after.find(&machine.name).is_none()) {
        tracing::info!(event = "machine_removed", version, "{} is removed", machine.name);
    }
    for group in after.groups() {
        let (was, is) = (before.group_config(group).data(), after.group_config(group).data());
        if was != is {
            let (from, to) = (before.names(was - is), after.names(is - was));
            tracing::info!(
                event = "moved",
                version,
                group = group.0,
                "a replica has moved from {from} to {to}"
            );
        }
    }
}
