//! The object `v1/LEDGER/loss`, which says that the ledger has lost a history. It outlasts the nodes, so that a
//! restore of an earlier backup can announce the loss. Only its presence counts.

use object_store::PutMode;
use object_store::path::Path;
use uuid::Uuid;

use crate::{Fault, Stores};

const TEXT: &str = "This ledger has lost acknowledged transfers.\n";

fn path(ledger: Uuid) -> Path {
    format!("v1/{ledger}/loss").into()
}

impl Stores {
    /// Gives the note to each store that answers, and fails unless all have it.
    pub fn note_loss(&self, ledger: Uuid) -> Result<(), Fault> {
        let deadline = self.deadlines.bulk;
        let answers = self.ask_all(async |backend| {
            // A bucket that locks its objects may refuse to create one that it has.
            if backend.get(path(ledger), TEXT.len() as u64, deadline).await.is_err() {
                backend.claim(&self.key.fingerprint(), deadline).await?;
                backend.put(path(ledger), TEXT.into(), PutMode::Create, deadline).await?;
            }
            Ok(())
        });
        answers.into_iter().collect()
    }

    /// Whether a store that answers has the note.
    pub fn tell_of_a_loss(&self, ledger: Uuid) -> bool {
        let notes = self.ask_all(async |backend| {
            let note = backend.get(path(ledger), TEXT.len() as u64, self.deadlines.bulk);
            self.unless_dead(backend, note).await
        });
        notes.iter().any(|note| matches!(note, Ok(_) | Err(Fault::Damaged)))
    }
}
