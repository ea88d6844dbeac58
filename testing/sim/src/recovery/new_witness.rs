//! The empty witness that an operator installs for a recovery in which the witness is lost.
//!
//! The world has one slot for a witness. The lost witness keeps that slot until the command starts
//! the new one, so it can keep serving the old ledger through any number of interrupted runs. Later
//! it may take the slot back, with its old disk and its old cluster file.

use std::mem;

use recovery::{Folder, Step};
use uuid::Uuid;

use super::command::{Failed, Stage};
use crate::coverage::Seen;
use crate::faults::BadDisk;
use crate::machine::Machine;
use crate::nodes::W;
use crate::trace::say;
use crate::world::World;

impl World<'_> {
    /// Does nothing if an earlier run of the command has left a new witness that is not started.
    pub(super) fn install_new_witness(&mut self, ledger: Uuid) {
        let listed = self.machine(W.id());
        if self.ledgers.new_witness.as_ref().is_none_or(|it| it.since() != listed.since()) {
            let machine = Machine::new(W.id(), &self.setup, listed.topology.clone(), false);
            self.set_new_witness_aside();
            self.ledgers.new_witness = Some(Machine { ledger, ..machine });
            say!(self, Events, "a new witness is installed, and not started");
        }
    }

    /// The operator stops using the new witness. Its machine stays switched off, with its disk.
    pub(super) fn set_new_witness_aside(&mut self) {
        self.ledgers.unused_witnesses.extend(self.ledgers.new_witness.take());
    }

    /// If only a new witness has stored the current ledger's plan, makes the next run of the command
    /// use that witness, and returns true. A run with any other witness knows nothing of the plan.
    pub(super) fn return_to_the_witness_with_the_plan(&mut self) -> bool {
        let current = self.ledgers.current;
        let has_plan = |machine: &Machine| {
            machine.disk.contents.metadata.plan.as_ref().is_some_and(|plan| plan.ledger == current)
        };
        if self.setup.nodes.iter().any(|node| has_plan(self.machine(node))) {
            return false;
        }
        self.set_new_witness_aside();
        let unused = &mut self.ledgers.unused_witnesses;
        self.ledgers.new_witness = unused.iter().position(has_plan).map(|at| unused.remove(at));
        self.ledgers.new_witness.is_some()
    }

    /// Like [`Self::perform_step`].
    pub(super) fn perform_step_on_new_witness(
        &mut self,
        step: &Step,
        goes_on: &mut dyn FnMut(Stage) -> bool,
    ) -> Result<Folder, Failed> {
        let mut new = self.ledgers.new_witness.take().expect("it has been installed");
        if let Step::Start = step {
            self.trace.coverage.note(Seen::RecoveryStartedANewWitness);
            self.ledgers.lost_witness = Some(self.switch_witness_to(new));
            return self.perform_step(W.id(), step, goes_on);
        }
        self.swap_witness_with(&mut new);
        let result = self.perform_step(W.id(), step, goes_on);
        self.swap_witness_with(&mut new);
        self.ledgers.new_witness = Some(new);
        result
    }

    /// The lost witness starts again in its old ledger. The new one stops, and loses its disk.
    pub fn bring_back_lost_witness(&mut self) {
        let Some(mut lost) = self.ledgers.lost_witness.take() else { return };
        if lost.since() == self.machine(W.id()).since() {
            say!(self, Events, "the lost witness returns");
            self.trace.coverage.note(Seen::LostWitnessReturned);
            lost.disk.contents.metadata.is_earlier_copy = true;
            self.switch_witness_to(lost);
            self.start(W);
        }
    }

    /// Returns the machine that was the witness, switched off.
    fn switch_witness_to(&mut self, mut other: Machine) -> Machine {
        self.swap_disk(W.id(), BadDisk::Empty);
        self.swap_witness_with(&mut other);
        other.disk.contents = other.volumes.last().expect("its disk has been kept").clone();
        other.disk.contents.reopen();
        other
    }

    /// Swaps the machine in the witness's slot. The record of lost disks stays with the slot.
    fn swap_witness_with(&mut self, other: &mut Machine) {
        let present = self.machine_mut(W.id());
        mem::swap(present, other);
        mem::swap(&mut present.lost, &mut other.lost);
    }
}
