//! The object `v1/LEDGER/mark`, which says how far the ledger has committed. The nodes overwrite it every second. It
//! is sealed, so a store can withhold it or keep an earlier one, but cannot invent one.

use object_store::PutMode;
use object_store::path::Path;
use uuid::Uuid;

use crate::{Fault, Stores};

/// Each of up to 256 partitions takes about a hundred bytes.
const LEN_MAX: u64 = 1 << 20;

/// What has happened to the mark in one store.
pub struct MarkCopy {
    pub store: String,
    /// What the store had before. It is `None` if that is missing or damaged, or could not be read.
    pub found: Option<Vec<u8>>,
    /// Why the store could not be read or written.
    pub fault: Option<Fault>,
}

impl Stores {
    /// Reads each store's mark, and replaces it if `raise` makes another of it.
    ///
    /// A ledger that resumes waits for this, so every request has the short deadline of a read.
    pub fn raise_mark(
        &self,
        ledger: Uuid,
        raise: impl Fn(Option<&[u8]>) -> Option<Vec<u8>>,
    ) -> Vec<MarkCopy> {
        let path = Path::from(format!("v1/{ledger}/mark"));
        let (cipher, deadline) = (self.key.cipher(&path), self.deadlines.read);
        self.ask_all(async |backend| {
            let (store, sealed) =
                (backend.name.clone(), backend.get(path.clone(), LEN_MAX, deadline));
            let found = match sealed.await.and_then(|sealed| cipher.open_whole(&sealed)) {
                Ok(found) => Some(found),
                Err(Fault::Missing | Fault::Damaged) => None,
                Err(fault) => return MarkCopy { store, found: None, fault: Some(fault) },
            };
            let fault = match raise(found.as_deref()).filter(|it| Some(it) != found.as_ref()) {
                Some(mark) => {
                    let sealed = cipher.seal_whole(mark);
                    backend.put(path.clone(), sealed, PutMode::Overwrite, deadline).await.err()
                }
                None => None,
            };
            MarkCopy { store, found, fault }
        })
    }
}
