//! P1, held against the disks themselves: at every commit, and again at every acknowledgement.

use ledger::{AccountId, Decision, Outcome, PartitionId, Transfer};
use replication::Site;

use super::logs::group;
use crate::failure::{check, fail};
use crate::nodes::{DATA, Nodes, W};
use crate::tally::Seen;
use crate::world::World;

impl World<'_> {
    /// The credit partition rules on a transfer. Its votes came from entries that had committed before.
    pub fn audit_outcome(&mut self, transfer: Transfer, outcome: Outcome) {
        let partition = self.setup.placement.of_account(transfer.credit);
        match self.audit.truth(partition).ruling(transfer.id) {
            Some((index, ruled)) if ruled == (Decision { transfer, outcome }) => {
                let in_both_sites = self.audit_durable(partition, index);
                self.trace.tally.note_if(!in_both_sites, Seen::AcknowledgedByOneSite);
            }
            ruled => fail!(Unsafe, "P1: {transfer:?} is answered {outcome:?}, and the log says {ruled:?}"),
        }
    }

    pub fn audit_opening(&self, account: AccountId) {
        let partition = self.setup.placement.of_account(account);
        match self.audit.truth(partition).opening(account) {
            Some(index) => _ = self.audit_durable(partition, index),
            None => fail!(Unsafe, "P1: account {account} is called open, and is not in the log"),
        }
    }

    /// An entry must be on three disks in both sites, or on two in a site whose grant is on the witness's.
    /// Returns whether it is the former.
    pub(super) fn audit_durable(&self, partition: PartitionId, index: u64) -> bool {
        let term = self.audit.truth(partition).entry(index).expect("it is committed").term;
        let holds = |node| self.machine(node).disks().any(|disk| disk.holds(group(partition), index, term));
        let holders = (self.setup.nodes & DATA).those(holds);
        let within = |site| (holders & Nodes::of_site(site)).count();
        let sites = [Site::A, Site::B];
        let in_both_sites = holders.count() >= 3 && sites.iter().all(|&site| within(site) > 0);
        check!(
            in_both_sites || sites.iter().any(|&site| within(site) >= 2 && self.is_granted(site, holders)),
            "P1: entry {index} of p{} is committed, but only on {holders}, and the witness has stored {:?}",
            partition.0,
            self.machine(W.id()).disk.contents.grant(),
        );
        in_both_sites
    }

    /// An operator who declares the witness lost decides in its place, and the survivors keep the record.
    fn is_granted(&self, site: Site, holders: Nodes) -> bool {
        let recorders = if self.audit.declared_lost.has(W.id()) { holders | W } else { W };
        let mut records = recorders.iter().flat_map(|node| self.machine(node).disks());
        records.any(|disk| disk.grant().holder() == Some(site))
    }
}
