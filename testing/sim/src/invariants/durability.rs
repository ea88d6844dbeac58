//! Checks P1 by looking at the simulated disks, at every commit and again whenever a client is
//! given a final answer.

use ledger::{AccountId, Decision, Epoch, Outcome, PartitionId, Timestamp, Transfer, TransferId};
use replication::simulation::{Rule, stored_ballot};
use replication::{LogId, Site};

use super::logs::group;
use crate::coverage::Seen;
use crate::disk::Contents;
use crate::failure::{check, fail};
use crate::nodes::{DATA, Nodes, W};
use crate::triggers::Event;
use crate::world::World;

impl World<'_> {
    /// The reference's decision on an ID, and the epoch in which it was made.
    pub fn decision(&self, id: TransferId) -> Option<(Epoch, Decision)> {
        self.invariants.reference(self.setup.placement.of_id(id)).decision(id)
    }

    /// Checks that an outcome is true and durable as it is given to a client.
    pub fn check_outcome(&mut self, transfer: Transfer, outcome: Outcome, time: Timestamp) {
        let decided = self.decision(transfer.id);
        let Some((epoch, _)) = decided.filter(|it| it.1 == Decision { transfer, outcome, time })
        else {
            fail!(
                Unsafe,
                "P1: {transfer:?} is answered {outcome:?} at {time:?}, and the logs say {decided:?}"
            )
        };
        self.check_time(time);
        let in_both_sites = self.check_epoch_is_durable(epoch);
        self.trace.coverage.note_if(!in_both_sites, Seen::AcknowledgedByOneSite);
        if epoch > self.invariants.stable() {
            self.trace.coverage.note(Seen::AcknowledgedBeforeStable);
            let credit = self.setup.placement.of_account(transfer.credit);
            if let Some(leader) = self.leader(credit) {
                self.note_event(Event::UnstableAnswer, leader, leader, Some(credit));
            }
        }
    }

    /// Checks that an account's opening is durable as it is acknowledged.
    pub fn check_opening(&self, account: AccountId) {
        let partition = self.setup.placement.of_account(account);
        match self.invariants.reference(partition).opening(account) {
            Some(epoch) => _ = self.check_epoch_is_durable(epoch),
            None => fail!(
                Unsafe,
                "P1: account {account} is acknowledged as open, but is not in the log"
            ),
        }
    }

    /// Checks that an epoch is durable in every log, since any log's entry can change an outcome.
    /// Returns true if it is so in both sites.
    pub(super) fn check_epoch_is_durable(&self, epoch: Epoch) -> bool {
        let in_both_sites = |partition| {
            let Some(index) = self.invariants.reference(partition).index_closing(epoch) else {
                fail!(Unsafe, "P1: epoch {epoch} is answered, and p{} lacks it", partition.0)
            };
            let in_both_sites = self.check_durable(partition, index);
            let tuning = &self.setup.tuning.replication;
            if !in_both_sites
                && !tuning.unwitnessed_commits
                && tuning.removed != Some(Rule::WitnessFirst)
            {
                self.check_witnessed(partition, index);
            }
            in_both_sites
        };
        self.partitions().map(in_both_sites).fold(true, |all, one| all & one)
    }

    /// Checks that the witness has stored the position of an entry that a lone site has answered from. Unless
    /// protection has been waived, the entry itself must be there too, or in the other site.
    fn check_witnessed(&self, partition: PartitionId, index: u64) {
        let reference = self.invariants.reference(partition);
        let position = LogId { term: reference.entry(index).expect("it is committed").term, index };
        let reaches = |disk: &Contents| {
            let state = disk.logs.get(&group(partition)).map(|log| &log.state[..]);
            stored_ballot(state, true).2 >= position
        };
        // The entry that replaces a witness commits without one, and so do those before it.
        let is_replaced = self.machine(W.id()).since() > Some(0);
        check!(
            is_replaced || self.disks_of(W.id()).any(reaches),
            "P1: entry {index} of p{} is answered, and the witness has not stored it",
            partition.0
        );

        let holds = |node| {
            self.disks_of(node).any(|disk| disk.holds(group(partition), index, position.term))
        };
        let is_in = |site| (self.setup.possible_nodes & Nodes::of_site(site)).iter().any(holds);
        // The log that a recovery has kept may be in one site, and the other then has nothing for the witness to continue.
        let is_inherited = reference.log_cuts.last().is_some_and(|cut| position.term <= cut.term);
        let is_promised = !self.invariants.protection.was_waived
            && self.has_witness_kept_its_disk()
            && !is_inherited;
        check!(
            !is_promised || holds(W.id()) || Site::BOTH.into_iter().all(is_in),
            "P1: entry {index} of p{} is answered, but only one site has it",
            partition.0
        );
    }

    /// Checks that a committed entry is on three disks that span both sites, or else on two disks
    /// in a site whose grant the witness has stored. Returns true in the first case. An entry that
    /// committed before that grant must also still be in the other site.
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
        let before_any_grant = self.invariants.committed_without_grant.get(&partition);
        check!(
            before_any_grant < Some(&index) || sites.iter().all(|&site| within(site) > 0),
            "P1: entry {index} of p{} was committed in both sites, and is now only on {holders}",
            partition.0,
        );
        in_both_sites
    }

    /// Call this as an entry is first committed.
    pub(super) fn note_if_committed_without_grant(&mut self, partition: PartitionId, index: u64) {
        if !Site::BOTH.into_iter().any(|site| self.is_granted(site)) {
            self.invariants.committed_without_grant.insert(partition, index);
        }
    }

    /// Checks, as a replica's files are deleted, that both sites still have what both had committed.
    pub fn check_after_deletion(&self, partition: PartitionId) {
        if let Some(&index) = self.invariants.committed_without_grant.get(&partition) {
            self.check_durable(partition, index);
        }
    }

    /// Whether a grant for the site is on the witness's disk.
    fn is_granted(&self, site: Site) -> bool {
        self.disks_of(W.id()).any(|disk| disk.grant().holder() == Some(site))
    }
}
