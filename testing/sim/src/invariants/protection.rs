//! Checks that whenever the witness calls a lone site protected, the other site's disks and its own have every
//! committed entry between them. Every node's status repeats the witness's word.
//!
//! Damage that no node can know of yet is excused, but only for [`NOTICED_WITHIN`]. That a recovery loses nothing in
//! silence even then is checked by `recovery::dry_runs`, and by every real recovery.

use std::time::Duration;

use ledger::PartitionId;
use node::Time;
use replication::{NodeId, Site};

use super::logs::group;
use crate::clock::ms;
use crate::disk::Contents;
use crate::failure::check;
use crate::nodes::{Nodes, W};
use crate::world::World;

const CHECK_EVERY: Duration = ms(20);
/// The scrub rests for a second between its passes, and tries a damaged entry for another.
const NOTICED_WITHIN: Duration = ms(4000);

#[derive(Default)]
pub struct ProtectionChecks {
    /// Whether the witness has ever run with no space for entries.
    pub was_waived: bool,
    /// Whether an entry on its disk has ever become unreadable while it ran.
    pub has_rotted: bool,
    /// The time of the last check, on the witness's clock.
    checked_at: Time,
    /// For how long the witness has been at work, and wrong.
    wrong_for: Duration,
}

impl World<'_> {
    /// Call this after each iteration of a node.
    pub fn check_protection(&mut self, node: NodeId) {
        if !W.has(node) {
            return;
        }
        let (machine, tuning) = (self.machine(node), &self.setup.tuning.replication);
        let (now, is_at_work) = (machine.clock.read(self.now), machine.disk.hung_until <= self.now);
        let (is_waived, keeps_rules) = (tuning.witness_bytes_max == 0, tuning.keeps_every_rule());
        let checks = &mut self.invariants.protection;
        checks.was_waived |= is_waived;
        if now.abs_diff(checks.checked_at) < CHECK_EVERY {
            return;
        }
        checks.checked_at = now;
        let holder =
            self.view(node).grant.holder().filter(|_| keeps_rules && self.zombie.is_none());
        let is_promised =
            |it| self.replica(node, it).is_some_and(|it| it.is_protected && it.admitted);
        let at_risk = holder
            .filter(|_| self.partitions().all(is_promised))
            .and_then(|holder| self.partitions().find(|&it| !self.outlasts(it, holder)));
        let (Some(holder), Some(partition)) = (holder, at_risk) else {
            self.invariants.protection.wrong_for = Duration::ZERO;
            return;
        };
        let is_excused = !self.has_witness_kept_its_disk()
            || (Nodes::of_site(holder.other()) & self.setup.nodes).iter().any(|it| {
                !self.machine(it).swapped_out.is_empty() || self.machine(it).since() > Some(0)
            });
        let checks = &mut self.invariants.protection;
        checks.wrong_for += CHECK_EVERY * u32::from(is_at_work);
        check!(
            is_excused && checks.wrong_for < NOTICED_WITHIN,
            "P1: site {holder} is called protected, but only that site has some entry of p{}",
            partition.0
        );
    }

    /// Whether the witness has had one machine and one intact disk throughout. A clone is a second machine, which
    /// lacks whatever the original stores.
    pub(super) fn has_witness_kept_its_disk(&self) -> bool {
        let machine = self.machine(W.id());
        machine.swapped_out.is_empty()
            && machine.since() <= Some(0)
            && !self.duplicated.has(W.id())
            && !self.invariants.protection.has_rotted
    }

    /// Whether the partition's committed log would outlast the destruction of this site.
    fn outlasts(&self, partition: PartitionId, holder: Site) -> bool {
        let (reference, group) = (self.invariants.reference(partition), group(partition));
        let holds = |disk: &Contents, index| {
            reference.entry(index).is_none_or(|entry| disk.holds(group, index, entry.term))
        };
        // Nobody can know what has become of the disk of a machine that is out of contact.
        let has = |node, index| match self.replicator(W.id()).is_alive(node) {
            true => holds(&self.machine(node).disk.contents, index),
            false => self.disks_of(node).any(|disk| holds(disk, index)),
        };
        let other_site = self.setup.possible_nodes & Nodes::of_site(holder.other());
        let is_in_other_site = |index| other_site.iter().any(|node| has(node, index));
        let (last, witness) = (reference.last_index(), &self.machine(W.id()).disk.contents);
        let first = witness.logs.get(&group).and_then(|log| log.entries.front());
        last <= reference.inherited_commits
            || is_in_other_site(last)
            || holds(witness, last) && first.is_some_and(|first| is_in_other_site(first.index - 1))
    }
}
