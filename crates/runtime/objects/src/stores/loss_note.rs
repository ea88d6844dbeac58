//! The object `v1/LEDGER/loss`, which says that the ledger has lost a history. It outlasts the nodes, so that a
//! restore of an earlier backup can announce the loss. It holds a value that only the cluster's key gives,
//! because a store is not believed.

use object_store::PutMode;
use object_store::path::Path;
use uuid::Uuid;

use crate::{Fault, Stores};

fn path(ledger: Uuid) -> Path {
    format!("v1/{ledger}/loss").into()
}

impl Stores {
    /// Gives the note to each store that answers, and fails unless all have it.
    pub fn note_loss(&self, ledger: Uuid) -> Result<(), Fault> {
        let (proof, deadline) = (self.key.proof_of_loss(ledger), self.deadlines.bulk);
        let answers = self.ask_all(async |backend| {
            let mode = match backend.get(path(ledger), proof.len() as u64, deadline).await {
                Ok(found) if found == proof => return Ok(()),
                Ok(_) | Err(Fault::Damaged) => PutMode::Overwrite,
                Err(_) => PutMode::Create,
            };
            backend.claim(&self.key.fingerprint(), deadline).await?;
            backend.put(path(ledger), proof.clone(), mode, deadline).await.map(drop)
        });
        answers.into_iter().collect()
    }

    /// Whether some store has the note. It is `false` only if every store says that it has none. The error
    /// names the stores that may have it.
    pub fn tell_of_a_loss(&self, ledger: Uuid) -> Result<bool, Vec<String>> {
        let proof = self.key.proof_of_loss(ledger);
        let notes = self.ask_all(async |backend| {
            let note = backend.get(path(ledger), proof.len() as u64, self.deadlines.bulk);
            self.unless_dead(backend, note).await
        });
        if notes.contains(&Ok(proof)) {
            return Ok(true);
        }
        let faults = notes.into_iter().map(|note| note.err().unwrap_or(Fault::Damaged));
        let in_doubt = self.backends.iter().zip(faults).filter(|(_, it)| *it != Fault::Missing);
        let in_doubt =
            Vec::from_iter(in_doubt.map(|(it, fault)| format!("store {} {fault}", it.name)));
        if in_doubt.is_empty() { Ok(false) } else { Err(in_doubt) }
    }
}
