//! The store that keeps each ledger's mark. It answers at once, because a slow one only delays a poll.

use std::collections::BTreeMap;

use replication::{Mark, MarkFound, NodeId};
use uuid::Uuid;

use crate::nodes;
use crate::world::World;

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum MarkService {
    /// It keeps nothing, and the nodes take that for a current mark, as if it had gone back together with their disks.
    /// A true mark would hide the absence of most other defences against old disks, so scripts begin with this.
    #[default]
    Forgets,
    Works,
    /// It works, but keeps the attempts to write waiting.
    Hangs,
    Down,
}

#[derive(Default)]
pub struct MarkStore {
    pub service: MarkService,
    marks: BTreeMap<Uuid, Mark>,
}

impl World<'_> {
    /// Has the store keep what it is given from now on.
    pub fn keep_a_true_mark(&mut self) {
        self.mark_store.service = MarkService::Works;
        self.mark_store.marks.entry(self.ledgers.current).or_default();
    }

    /// Makes the attempt that the node's runtime would make now, if there is one.
    pub fn keep_mark(&mut self, node: NodeId) {
        let (machine, store) = (&mut self.machines[nodes::index(node)], &mut self.mark_store);
        let process = machine.process.as_mut().expect("it is running");
        let stage = &mut process.node.replication;
        let Some(own) = process.mark_attempt.take().or_else(|| stage.mark_to_raise()) else {
            return;
        };
        let found = match store.service {
            MarkService::Forgets => MarkFound::of_nothing(),
            MarkService::Down => {
                MarkFound { fault: Some("it is down".into()), ..Default::default() }
            }
            MarkService::Hangs if own.is_some() => return process.mark_attempt = Some(own),
            MarkService::Works | MarkService::Hangs => {
                let mark = store.marks.get(&machine.ledger).cloned();
                if let Some(own) = own {
                    store.marks.entry(machine.ledger).or_default().raise_to(&own);
                }
                MarkFound { is_current: mark.is_some(), mark, fault: None }
            }
        };
        stage.mark_raised(found);
    }
}
