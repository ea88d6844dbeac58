//! An operator who switches the ledger to the newest rules, and the check that all partitions follow.

use ledger::{Attribution, AuditLog, Epoch, Rules, Upgrade};
use node::Input;

use crate::clock::ms;
use crate::failure::{check, fail};
use crate::nodes::Nodes;
use crate::trace::say;
use crate::world::World;

/// A request may be dropped, so it is repeated as `meridian upgrade` would.
const REQUESTS_MAX: usize = 20;

pub fn to_the_newest() -> Box<Upgrade> {
    Box::new(Upgrade { rules: Rules::NEWEST, attribution: Some(Attribution::default()) })
}

impl World<'_> {
    /// The rules that the committed logs have put in force.
    pub fn rules(&self) -> Rules {
        self.invariants.reference(AuditLog::ADMIN_PARTITION).ledger().rules()
    }

    pub fn ask_for_upgrade(&mut self, nodes: Nodes) {
        say!(self, Events, "an operator ASKS {nodes} for the newest rules");
        self.clients.upgrade_asked_at = self.clients.upgrade_asked_at.min(self.now);
        nodes.iter().for_each(|node| self.give(node, Input::Upgrade(to_the_newest())));
    }

    pub fn upgrade(&mut self) {
        for _ in 0..REQUESTS_MAX {
            if self.rules() >= Rules::NEWEST {
                return;
            }
            self.ask_for_upgrade(self.running());
            self.run_until(ms(500), |world| world.rules() == Rules::NEWEST);
        }
        fail!(Stuck, "the ledger does not switch to the newest rules");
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
