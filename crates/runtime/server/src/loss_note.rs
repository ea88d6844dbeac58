//! Tells the object stores once this node knows that the ledger has lost a history.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use objects::Stores;
use uuid::Uuid;

const RETRY_GAP: Duration = Duration::from_secs(10);

pub(crate) struct LossNote {
    pub stores: Arc<Stores>,
    pub ledger: Uuid,
}

impl LossNote {
    /// Tries on a thread of its own until every store has the note.
    pub fn send(self) -> io::Result<()> {
        let send = move || {
            while let Err(fault) = self.stores.note_loss(self.ledger) {
                tracing::warn!(%fault, "could not tell an object store of the lost transfers");
                thread::sleep(RETRY_GAP);
            }
        };
        thread::Builder::new().name("loss-note".into()).spawn(send).map(drop)
    }
}
