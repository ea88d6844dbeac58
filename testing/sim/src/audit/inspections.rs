//! `meridian verify` amid the faults: it must never find anything wrong with a sound cluster.

use std::collections::BTreeMap;

use ledger::{Evidence, Legs, PartitionId, Proof, VerifyId, VerifyImage};
use node::Input;
use replication::NodeId;

use crate::failure::check;
use crate::tally::Seen;
use crate::world::World;

/// By round and partition, what the first replica to yield a sample showed.
#[derive(Default)]
pub struct Inspections(BTreeMap<u64, BTreeMap<PartitionId, Evidence>>);

impl World<'_> {
    pub fn ask_for_inspection(&mut self) {
        self.ask_some_nodes("an inspection", |tag| Input::Verify(VerifyId(tag)));
    }

    pub fn audit_sample(&mut self, node: NodeId, sample: VerifyImage) {
        let mut proof = Proof::of_verify_image(sample, || {});
        let shelf = self.machine(node).disk.contents.shelves.get(&proof.partition());
        let archive = shelf.map_or(&[][..], |shelf| shelf.archive.confirmed());
        while let Some(wanted) = proof.wanted() {
            proof
                .read(&archive[wanted.start as usize..wanted.end as usize])
                .expect("the records are sound");
        }
        let (evidence, partitions) = (proof.finish(), self.audit.truths().len());
        let (id, number) = (evidence.partition.0, evidence.round);
        check!(
            evidence.discrepancies.is_empty(),
            "p{id}: inspection {number} finds {:?}",
            evidence.discrepancies
        );
        let round = self.audit.inspections.0.entry(number).or_default();
        let first = round.entry(evidence.partition).or_insert_with(|| evidence.clone());
        check!(*first == evidence, "p{id}: inspection {number} finds that replicas differ");
        if round.len() == partitions {
            let mut legs = Legs::default();
            round.values().for_each(|it| legs.merge(&it.legs));
            check!(
                legs == Legs::default(),
                "inspection {number} finds half of a transfer: {}",
                legs.net
            );
            self.trace.tally.note_if(round.values().any(|it| it.postings > 0), Seen::Inspected);
        }
    }
}
