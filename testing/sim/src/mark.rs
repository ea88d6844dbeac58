//! The store that keeps each ledger's mark. It answers at once, because a slow one only delays a poll.

use std::collections::BTreeMap;

use replication::{Mark, MarkFound, NodeId};
use uuid::Uuid;

use crate::nodes::{self, Nodes};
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
    /// The nodes have been given no store.
    Absent,
}

#[derive(Default)]
pub struct MarkStore {
    pub service: MarkService,
    /// The nodes whose disks have a note that the store was behind, and those with one that the witness was.
    pub noted_by: Nodes,
    pub witness_noted_by: Nodes,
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
            MarkService::Absent => MarkFound::default(),
            MarkService::Down => MarkFound {
                fault: Some("it is down".into()),
                has_places: true,
                ..Default::default()
            },
            MarkService::Hangs if own.is_some() => return process.mark_attempt = Some(own),
            MarkService::Works | MarkService::Hangs => {
                let mark = store.marks.get(&machine.ledger).cloned();
                if let Some(own) = own {
                    store.marks.entry(machine.ledger).or_default().raise_to(&own);
                }
                let is_current = mark.is_some() && !store.noted_by.has(node);
                MarkFound { is_current, mark, has_places: true, ..Default::default() }
            }
        };
        let was_witness_behind = store.witness_noted_by.has(node);
        stage.mark_raised(MarkFound { was_witness_behind, ..found });
    }
}
