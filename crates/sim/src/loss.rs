//! An operator's override, as verbs for scripts and for the random schedule.

use std::time::Duration;

use replication::{LossRefused, NodeId, Replicator};

use crate::failure::{check, fail};
use crate::nodes::{Nodes, name};
use crate::tally::Seen;
use crate::trace::say;
use crate::world::World;

/// A grant, or a node that is still starting, may overtake an attempt. The operator then asks again.
const ATTEMPTS_MAX: u32 = 3;
const ATTEMPT_ENDS_WITHIN: Duration = Duration::from_secs(5);

type Order = fn(&mut Replicator, &[NodeId]) -> Result<(), LossRefused>;

impl World<'_> {
    /// Tells one of the nodes that run that the others will not return.
    pub fn declare_lost(&mut self, lost: Nodes) -> Result<(), LossRefused> {
        let asked = self.dice.pick(&(self.running() - lost).iter().collect::<Vec<_>>());
        self.declare_lost_at(asked, lost)
    }

    /// Returns as the node makes the declaration, before it has stored it.
    pub fn declare_lost_at(&mut self, asked: NodeId, lost: Nodes) -> Result<(), LossRefused> {
        let earlier = self.replicator(asked).declarations();
        for _ in 0..ATTEMPTS_MAX {
            self.attempt_declaration(asked, lost)?;
            let ended = self.run_until(ATTEMPT_ENDS_WITHIN, |world| !world.replicator(asked).is_declaring());
            check!(ended, "{}'s attempt at a declaration never ends", name(asked));
            if self.replicator(asked).declarations() > earlier {
                self.note_declaration(asked, lost);
                return Ok(());
            }
        }
        fail!(Stuck, "the survivors never agree that {lost} are lost");
    }

    /// Gives up nothing, so it is for attempts that are to fail.
    pub fn attempt_declaration(&mut self, asked: NodeId, lost: Nodes) -> Result<(), LossRefused> {
        self.order_loss(asked, lost, Replicator::declare_lost)
    }

    pub fn declare_unpledged(&mut self, asked: NodeId, lost: Nodes) -> Result<(), LossRefused> {
        self.order_loss(asked, lost, Replicator::declare_unpledged)?;
        self.note_declaration(asked, lost);
        Ok(())
    }

    fn order_loss(&mut self, asked: NodeId, lost: Nodes, order: Order) -> Result<(), LossRefused> {
        let (lost, now) = (lost & self.setup.nodes, self.now);
        let process = self.machine_mut(asked).process.as_mut().expect("it runs");
        order(process.node.replicator_mut(), &lost.iter().collect::<Vec<_>>())?;
        process.turn_at = now;
        say!(self, Story, "an operator at {} DECLARES {lost} lost", name(asked));
        Ok(())
    }

    fn note_declaration(&mut self, asked: NodeId, lost: Nodes) {
        say!(self, Story, "{} makes the declaration", name(asked));
        self.trace.tally.note(Seen::Override);
        self.audit_override(lost & self.setup.nodes);
    }
}
