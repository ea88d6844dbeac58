//! A ledger that an earlier release began, its upgrade, and the check that all partitions switch together.

use ledger::{AuditLog, Epoch, Rules};

use crate::failure::check;
use crate::trace::say;
use crate::world::World;

impl World<'_> {
    /// The rules that the committed logs have put in force.
    pub fn rules(&self) -> Rules {
        self.invariants.reference(AuditLog::ADMIN_PARTITION).ledger().rules()
    }

    /// It must be called before any node starts.
    pub fn run_an_earlier_release(&mut self, rules: Rules) {
        (self.setup.first_rules, self.setup.tuning.earlier_rules) = (rules, Some(rules));
    }

    /// If the nodes run an earlier release, kills them amid their work, and starts this one on the same
    /// disks. Returns whether it did.
    pub fn upgrade(&mut self) -> bool {
        let nodes = self.running();
        let is_earlier = self.stop_the_earlier_release();
        if is_earlier {
            self.start(nodes);
        }
        is_earlier
    }

    pub fn upgrade_until_normal(&mut self) {
        if self.upgrade() {
            self.await_that("the new release is normal", Self::is_normal);
        }
    }

    /// The first half of an upgrade. Every node that starts from now on runs this release.
    pub fn stop_the_earlier_release(&mut self) -> bool {
        let is_earlier = self.setup.tuning.earlier_rules.take().is_some();
        if is_earlier {
            say!(self, Events, "an operator INSTALLS this release");
            self.kill(self.running());
            self.clients.upgraded_at = self.now;
        }
        is_earlier
    }

    /// Checks that all partitions had the same rules after each epoch, and that those never went back.
    pub fn check_rules(&self) {
        let (references, mut reached) = (self.invariants.references(), Rules::V1);
        let after = |epoch| {
            let rules = references.iter().map(|it| Some(it.state_at(Epoch(epoch))?.1.rules()));
            Some((epoch, rules.collect::<Option<Vec<_>>>()?))
        };
        for (epoch, rules) in (0..).map_while(after) {
            reached = reached.max(rules[0]);
            check!(rules.iter().all(|&it| it == reached), "epoch {epoch} ends with {rules:?}");
        }
    }
}
