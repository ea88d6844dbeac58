//! Gathers the evidence from outside the cluster, and decides from it which calls this node serves.

use ledger::{Epoch, Rules};
use replication::{Proof, Route};
use service::StandbyReport;

use super::ExecutionStage;
use crate::handover::Order;
use crate::message::Resumed;
use crate::replica::Replica;
use crate::resumption::{Facts, Service};

impl ExecutionStage {
    /// Says whether the ledger has a standby. Call it before the first poll, and after each change.
    pub fn expect_standby(&mut self, has_standby: bool) {
        self.resumption.expect_standby(has_standby);
    }

    pub(super) fn hear_standby(&mut self, report: &StandbyReport) {
        let ledgers = self.replicas.values().map(Replica::ledger);
        let own = ledgers.map(|ledger| (ledger.id(), ledger.epoch(), ledger.archive_end()));
        if self.resumption.hear_standby(report, own, self.outbox.now) {
            self.prove_loss(Proof::Standby);
        }
    }

    pub(super) fn is_led(&self) -> bool {
        self.outbox.routes.iter().all(|route| matches!(route, Route::Leader { .. }))
    }

    pub(super) fn review_resumption(&mut self) {
        if !self.resumption.has_resumed() {
            let has_replayed = |replica: &&Replica| {
                replica.last_proposed().is_some_and(|last| replica.ledger().epoch() >= last)
            };
            let leader = self.replicas.values().find(has_replayed).filter(|_| self.is_led());
            // A ledger that has logged nothing has no money that could be spent again.
            let is_new = leader.is_some_and(|leader| leader.ledger().epoch() == Epoch::default());
            let ends =
                self.replicas.values().map(|replica| (replica.id, replica.ledger().archive_end()));
            self.exchange.resumed =
                if is_new { Resumed::Yes } else { self.resumption.not_yet(ends.collect()) };
            self.resumption.hear(self.config.me, &self.exchange.resumed, self.outbox.now);
            // Cursors name their ledger from rules 9 on, and a migrated ledger switches to those in its next epoch.
            let is_just_migrated = |replica: &Replica| {
                let ledger = replica.ledger();
                ledger.rules() < Rules::V9
                    && replica.last_proposed().is_some_and(|last| ledger.epoch().next() >= last)
            };
            let topology = self.replicator.topology();
            let hosts = topology.groups().flat_map(|group| topology.replicas(group));
            let facts = Facts {
                is_led: self.is_led(),
                is_ready: leader.is_some(),
                running: hosts.filter(|&node| self.replicator.is_alive(node)).collect(),
                is_vouched_for: self.replicator.are_all_disks_vouched_for(),
                has_given_no_cursor: self.replicator.is_first_start()
                    || self.replicas.values().any(is_just_migrated),
            };
            self.resumption.review(facts, self.outbox.now);
        }
        if self.resumption.has_resumed() {
            self.exchange.resumed = Resumed::Yes;
        }
    }

    pub(super) fn service(&self) -> Service {
        if self.has_proved_a_loss || self.replicator.is_loss_proved() {
            Service::Stopped
        } else {
            self.resumption.service(self.outbox.now)
        }
    }

    pub(super) fn prove_loss(&mut self, proof: Proof) {
        self.has_proved_a_loss = true;
        self.replicator.order(Order::ProveLoss(proof));
    }
}
