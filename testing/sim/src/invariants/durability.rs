//! Checks P1 by looking at the simulated disks, at every commit and again whenever a client is
//! given a final answer.

use ledger::{AccountId, Decision, Outcome, PartitionId, Transfer};
use replication::Site;

use super::logs::group;
use crate::coverage::Seen;
use crate::failure::{check, fail};
use crate::nodes::{DATA, Nodes, W};
use crate::triggers::Event;
use crate::world::World;

impl World<'_> {
    /// Checks that an outcome is durable as it is given to a client.
    ///
    /// Either the credit's partition has logged the decision, or this is an early acknowledgement.
    /// In the second case the claim and the reservation must both be durable, and the reference
    /// remembers that the credit's partition has to log the same decision later.
    pub fn check_outcome(&mut self, transfer: Transfer, outcome: Outcome) {
        let (placement, decision) = (self.setup.placement, Decision { transfer, outcome });
        let id_partition = placement.of_id(transfer.id);
        let [debit, credit] =
            [transfer.debit, transfer.credit].map(|account| placement.of_account(account));
        let votes = self
            .invariants
            .reference(id_partition)
            .claim(transfer)
            .zip(self.invariants.reference(debit).reserve(transfer));
        let in_both_sites = match (self.invariants.reference(credit).decision(transfer.id), votes) {
            (Some((index, decided)), _) if decided == decision => self.check_durable(credit, index),
            (None, Some((claim, reserve))) => {
                self.trace.coverage.note(Seen::AcknowledgedAfterOneRound);
                self.invariants.references[credit.index()].note_early_ack(decision);
                if let Some(leader) = self.leader(credit) {
                    self.note_event(Event::EarlyAnswer, leader, leader, Some(credit));
                }
                self.check_durable(id_partition, claim) & self.check_durable(debit, reserve)
            }
            (decided, _) => {
                fail!(
                    Unsafe,
                    "P1: {transfer:?} is answered {outcome:?}, and the log says {decided:?}"
                )
            }
        };
        self.trace.coverage.note_if(!in_both_sites, Seen::AcknowledgedByOneSite);
    }

    /// Checks that an account's opening is durable as it is acknowledged.
    pub fn check_opening(&self, account: AccountId) {
        let partition = self.setup.placement.of_account(account);
        match self.invariants.reference(partition).opening(account) {
            Some(index) => _ = self.check_durable(partition, index),
            None => fail!(
                Unsafe,
                "P1: account {account} is acknowledged as open, but is not in the log"
            ),
        }
    }

    /// Checks that a committed entry is on three disks that span both sites, or else on two disks
    /// in a site whose grant the witness has stored. Returns true in the first case.
    pub fn check_durable(&self, partition: PartitionId, index: u64) -> bool {
        if index <= self.invariants.reference(partition).inherited_commits {
            return true;
        }
        let term = self.invariants.reference(partition).entry(index).expect("it is committed").term;
        let holds =
            |node| self.disks_of(node).any(|disk| disk.holds(group(partition), index, term));
        let holders = (self.setup.possible_nodes & DATA).those(holds);
        let within = |site| (holders & Nodes::of_site(site)).count();
        let sites = [Site::A, Site::B];
        let in_both_sites = holders.count() >= 3 && sites.iter().all(|&site| within(site) > 0);
        check!(
            in_both_sites || sites.iter().any(|&site| within(site) >= 2 && self.is_granted(site)),
            "P1: entry {index} of p{} is committed, but only on {holders}, and the witness has stored {:?}",
            partition.0,
            self.machine(W.id()).disk.contents.grant(),
        );
        in_both_sites
    }

    /// Whether a grant for the site is on the witness's disk.
    fn is_granted(&self, site: Site) -> bool {
        self.disks_of(W.id()).any(|disk| disk.grant().holder() == Some(site))
    }
}
