//! Disks that fill up or rot while their nodes run, above all the witness's while a site serves alone.

use std::rc::Rc;

use ledger::PartitionId;
use node::Input;
use service::DiskSpace;

use crate::clock::ms;
use crate::coverage::Seen;
use crate::invariants::group;
use crate::nodes::{A, B, DATA, Nodes, W};
use crate::rng::{Purpose, SimRng};
use crate::trace::say;
use crate::world::World;

/// The space of a witness that a lone site fills within a second or so.
pub const SMALL_WITNESS_BYTES: u64 = 30_000;

impl World<'_> {
    pub fn is_small_witness_full(&self) -> bool {
        let asks = |node: &node::Node| {
            node.status().waiting_for.iter().any(|it| it.starts_with("room at the witness"))
        };
        self.setup.tuning.replication.witness_bytes_max == SMALL_WITNESS_BYTES
            && self.node(W.id()).is_some_and(asks)
    }

    /// Follows the runbook.
    pub fn enlarge_the_witness_or_waive(&mut self) {
        let bytes = self.troubles().pick(&[0, replication::Tuning::default().witness_bytes_max]);
        say!(self, Events, "an operator gives the witness {bytes} bytes");
        self.setup.tuning.replication.witness_bytes_max = bytes;
        self.restart(W);
    }

    /// Lets half a second pass, in which the `short` nodes report that they are within their reserve, and all others
    /// that they have room.
    pub fn report_space(&mut self, short: Nodes) {
        for _ in 0..2 {
            for node in self.running().iter() {
                let free_bytes = if short.has(node) { 1 } else { 9 };
                let space =
                    DiskSpace { size_bytes: 10, free_bytes, reserve_bytes: 2, seconds_left: None };
                self.give(node, Input::DiskSpace(space));
            }
            self.run(ms(250));
        }
    }

    pub fn set_witness_disk_full(&mut self, is_full: bool) {
        say!(self, Events, "DISK of the witness {}", if is_full { "is full" } else { "has room" });
        self.machine_mut(W.id()).disk.is_full = is_full;
    }

    /// Makes the witness's oldest entry of the partition unreadable, if that is committed. Returns whether it was.
    pub fn rot_witness_entry(&mut self, partition: PartitionId) -> bool {
        let committed = self.invariants.reference(partition).last_index();
        let contents = &mut self.machine_mut(W.id()).disk.contents;
        let log = contents.logs.get_mut(&group(partition));
        let Some(entry) = log.and_then(|log| log.entries.pop_front_if(|it| it.index < committed))
        else {
            return false;
        };
        contents.last_write = Rc::default();
        self.invariants.protection.has_rotted = true;
        self.trace.coverage.note(Seen::WitnessEntryRotted);
        say!(self, Events, "p{}: entry {} ROTS at the witness", partition.0, entry.index);
        true
    }

    /// Fills the witness's disk, frees it, or damages one of its entries.
    pub fn trouble_the_witness(&mut self) {
        let partitions = Vec::from_iter(self.partitions());
        match self.troubles().within(0..3) {
            0 => self.set_witness_disk_full(true),
            1 => self.set_witness_disk_full(false),
            _ => {
                let partition = self.troubles().pick(&partitions);
                self.rot_witness_entry(partition);
            }
        }
    }

    /// Leaves one site alone, and gives the witness and both sites full, damaged, old and empty disks, with handovers
    /// in between. The checks of every run do the judging. The cluster must be normal.
    pub fn trouble_the_disks_of_an_outage(&mut self) {
        self.back_up();
        let absent = self.troubles().pick(&[A, B]);
        if self.troubles().percent(50) {
            self.cut(A, B)
        } else {
            self.kill(absent)
        }
        self.await_that("a site holds the grant", |world| {
            world.view(W.id()).grant.holder().is_some()
        });
        for _ in 0..4 {
            let pause = self.troubles().pick(&[ms(20), ms(200), ms(600)]);
            self.run(pause);
            let Some(holder) = self.view(W.id()).grant.holder().map(Nodes::of_site) else { break };
            let some = Nodes(self.troubles().nonce());
            match self.troubles().within(0..8) {
                0 | 1 => self.trouble_the_witness(),
                2 => self.restart_on_any_disk(W),
                3 => self.restart_on_any_disk(DATA - holder),
                4 => self.restart_on_any_disk(DATA & some),
                5 => self.report_space(some),
                _ => {
                    self.cut(holder, W);
                    self.run(self.setup.tuning.replication.hand_over_after + ms(400));
                    self.reconnect(holder, W);
                }
            }
        }
        // Damage must be noticed within a few seconds, so some runs stay that long.
        let stay = self.troubles().pick(&[ms(100), ms(100), ms(4500)]);
        self.run(stay);
        self.heal();
        self.finish_recoveries();
        self.await_that("every node is back", |world| world.running() == world.setup.nodes);
        (0..2).for_each(|_| self.report_space(Nodes::default()));
    }

    pub fn troubles(&mut self) -> &mut SimRng {
        self.streams.of(Purpose::DiskTroubles)
    }
}
