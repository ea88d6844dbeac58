//! Runs the checks of `meridian verify` while faults are happening. They must never report a
//! discrepancy in a cluster that is working correctly.

use std::collections::BTreeMap;

use ledger::{Evidence, Legs, PartitionId, Proof, VerifyId, VerifyImage};
use node::Input;
use replication::NodeId;

use crate::coverage::Seen;
use crate::failure::check;
use crate::world::World;

/// For each round of verification and each partition, the result from the first replica to report.
#[derive(Default)]
pub struct VerifyRounds(BTreeMap<u64, BTreeMap<PartitionId, Evidence>>);

impl World<'_> {
    pub fn ask_for_verify(&mut self) {
        self.ask_some_nodes("a verification", |tag| Input::Verify(VerifyId(tag)));
    }

    /// Verifies one replica's image against its archive, and compares the result with the other
    /// replicas'. Once every partition has reported, checks that the results add up.
    pub fn check_verify_image(&mut self, node: NodeId, image: VerifyImage) {
        self.check_image(node, "verifies", &image.image);
        let mut proof = Proof::begin(image.image, || {});
        let files = self.machine(node).disk.contents.partitions.get(&proof.partition());
        if files.is_some_and(|files| files.archive.missing() > 0) {
            return;
        }
        let archive = files.map_or(&[][..], |files| files.archive.confirmed());
        while let Some(wanted) = proof.wanted() {
            proof
                .read(&archive[wanted.start as usize..wanted.end as usize])
                .expect("the records are sound");
        }
        let (evidence, partitions) = (proof.finish(), self.invariants.references().len());
        let (id, number) = (evidence.partition.0, evidence.round);
        check!(
            evidence.discrepancies.is_empty(),
            "p{id}: verification {number} finds {:?}",
            evidence.discrepancies
        );
        let round = self.invariants.verify_rounds.0.entry(number).or_default();
        let first = round.entry(evidence.partition).or_insert_with(|| evidence.clone());
        check!(*first == evidence, "p{id}: verification {number} finds that replicas differ");
        if round.len() == partitions {
            let mut legs = Legs::default();
            round.values().for_each(|it| legs.merge(&it.legs));
            check!(
                legs.add_up(),
                "verification {number} finds half of a transfer, or wrong totals: {}, {:?}",
                legs.net,
                legs.uncounted
            );
            self.trace.coverage.note_if(round.values().any(|it| it.postings > 0), Seen::Verified);
        }
    }
}
