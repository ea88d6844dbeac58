//! The empty witness that an operator installs for a recovery in which the witness is lost.
//!
//! The world has one slot for a witness. The lost witness keeps that slot until the command starts
//! the new one, so it can keep serving the old ledger through any number of interrupted runs. Later
//! it may take the slot back, with its old disk and its old cluster file.

use std::mem;

use recovery::{Folder, Plan, Roster, Step};
use replication::Location;

use super::command::{Failed, Stage};
use crate::coverage::Seen;
use crate::failure::check;
use crate::faults::BadDisk;
use crate::machine::Machine;
use crate::nodes::W;
use crate::trace::say;
use crate::world::World;

impl World<'_> {
    /// Installs a new witness, unless an earlier run of the command has left one that is not
    /// started. If the witness has an identity of its own, `file` lists it afterwards.
    pub(super) fn install_new_witness(&mut self, file: &mut Roster, replaces_in_file: bool) {
        let (lost, place) = (self.machine(W.id()), place_of_witness(file));
        let (lost_since, mut topology) = (lost.since(), lost.topology.clone());
        if self.ledgers.new_witness.as_ref().is_none_or(|it| it.since() < lost_since) {
            if replaces_in_file {
                let is_old = Some(file.machines[place].since) != lost_since;
                self.trace.coverage.note_if(is_old, Seen::WitnessReplacedInAnOldFile);
                let since = file.since_of_new_witness(self.now, self.rng.nonce());
                let address = Some(self.new_address());
                let entry = replication::Machine { since, address, ..file.machines[place].clone() };
                topology = topology.with_replacement(W.id(), entry);
            }
            let machine = Machine::new(W.id(), &self.setup, topology, false);
            say!(self, Events, "a new witness is installed since {:?}", machine.since());
            self.ledgers.new_witness = Some(Machine { ledger: file.ledger, ..machine });
        }
        let new = self.ledgers.new_witness.as_ref().expect("it has been installed");
        if replaces_in_file || new.since() != lost_since {
            file.machines[place] = new.topology.machine(W.id()).expect("it lists itself").clone();
        }
    }

    /// Returns the newest cluster file from before the present witness was installed.
    pub(super) fn file_with_an_earlier_witness(&self) -> Option<Roster> {
        let present = self.machine(W.id()).since();
        let is_earlier =
            |file: &&Roster| Some(file.machines[place_of_witness(file)].since) < present;
        self.ledgers.files.iter().rfind(is_earlier).cloned()
    }

    /// A plan that took the new witness for the lost one would keep the lost one's address, and
    /// its ledger would accept both.
    pub(super) fn check_lists_the_new_witness(&self, plan: &Plan) {
        let new = self.ledgers.new_witness.as_ref().expect("it has been installed");
        let [planned, installed] =
            [&*plan.start.topology, &new.topology].map(|it| it.machine(W.id()));
        check!(
            planned == installed,
            "the plan lists {planned:?}, and the witness is {installed:?}"
        );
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
            self.note_second_witness(lost.ledger);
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

fn place_of_witness(file: &Roster) -> usize {
    let place = file.machines.iter().position(|machine| machine.location == Location::Witness);
    place.expect("every cluster file lists a witness")
}
