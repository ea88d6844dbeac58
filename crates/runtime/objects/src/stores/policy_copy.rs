//! The object `v1/LEDGER/policy`, which outlasts the nodes and the admin hosts. It tells a restore or a recovery
//! what the operators did after the disks or the backup that it starts from. It is sealed, so a store can
//! withhold it or keep an earlier one, but can neither read nor invent one.

use object_store::PutMode;
use object_store::path::Path;
use uuid::Uuid;

use crate::{Backend, Fault, Stores};

/// No node takes a longer policy from a peer.
const LEN_MAX: u64 = 32 << 20;

fn path(ledger: Uuid) -> Path {
    format!("v1/{ledger}/policy").into()
}

impl Stores {
    /// Replaces each store's copy with what `merge` makes of it, which is given `None` for one that is missing or
    /// damaged. It fails unless every store has the result.
    pub fn update_policy(
        &self,
        ledger: Uuid,
        merge: impl Fn(Option<&[u8]>) -> Vec<u8>,
    ) -> Result<(), Fault> {
        let deadline = self.deadlines.bulk;
        let answers = self.ask_all(async |backend| {
            let found = match self.policy_in(backend, ledger).await {
                Err(Fault::Missing | Fault::Damaged) => None,
                found => Some(found?),
            };
            let merged = merge(found.as_deref());
            if found.as_ref() == Some(&merged) {
                return Ok(());
            }
            backend.claim(&self.key.fingerprint(), deadline).await?;
            let sealed = self.key.cipher(path(ledger)).seal_whole(merged);
            backend.put(path(ledger), sealed, PutMode::Overwrite, deadline).await.map(drop)
        });
        answers.into_iter().collect()
    }

    /// The copy of each store that may have one, or else that store's name and its fault.
    pub fn policies(&self, ledger: Uuid) -> Vec<Result<Vec<u8>, String>> {
        let answers = self.ask_all(async |backend| match self.policy_in(backend, ledger).await {
            Err(Fault::Missing) => None,
            found => Some(found.map_err(|fault| format!("store {} {fault}", backend.name))),
        });
        answers.into_iter().flatten().collect()
    }

    async fn policy_in(&self, backend: &Backend, ledger: Uuid) -> Result<Vec<u8>, Fault> {
        let sealed = backend.get(path(ledger), LEN_MAX, self.deadlines.bulk);
        self.key.cipher(path(ledger)).open_whole(&self.unless_dead(backend, sealed).await?)
    }
}
