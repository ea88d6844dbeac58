//! Reads the copy of the policy that the nodes keep in the object stores. Unlike the [`crate::host_records`], it
//! shows what was done from any admin host, or over HTTP.

use std::collections::BTreeSet;

use config::{Cluster, Policy};
use uuid::Uuid;

use crate::Checked;

/// What the stores know. A cluster without stores has the default.
#[derive(Default)]
pub struct StoredPolicy {
    pub policy: Policy,
    /// What went wrong with each store that may know more.
    pub faults: BTreeSet<String>,
}

impl StoredPolicy {
    /// For a recovery of this cluster's ledger.
    pub fn of(cluster: &Cluster) -> Self {
        let mut found = Self::default();
        match cluster.history.as_ref().map(|_| cluster.placement()) {
            Some(Ok(placement)) => found.add(cluster, &placement.key, [cluster.id].into()),
            Some(Err(why)) => _ = found.faults.insert(why.to_string()),
            None => {}
        }
        found
    }

    fn add(&mut self, cluster: &Cluster, key: &[u8; 16], ledgers: BTreeSet<Uuid>) {
        let Some(history) = &cluster.history else { return };
        let copies = match server::open_stores_with_key(history, key, None) {
            Ok(stores) => ledgers.into_iter().flat_map(|it| stores.policies(it)).collect(),
            Err(why) => vec![Err(format!("{why:#}"))],
        };
        let unreadable = |why| format!("a store has another release's policy: {why}");
        for copy in copies {
            match copy.and_then(|it| serde_json::from_slice(&it).map_err(unreadable)) {
                Ok(policy) => self.policy.merge(policy),
                Err(fault) => _ = self.faults.insert(fault),
            }
        }
    }
}

impl Checked {
    /// What these clusters' stores know of the ledger that was backed up, and of the later ones in their files.
    pub fn stored_policy<'a>(
        &self,
        clusters: impl IntoIterator<Item = &'a Cluster>,
    ) -> StoredPolicy {
        let (mut found, backed_up) = (StoredPolicy::default(), self.manifest.cluster);
        for cluster in clusters {
            let mut ledgers = BTreeSet::from([backed_up]);
            if self.manifest.ensure_is_of(cluster).is_ok() {
                let known = cluster.recoveries.keys().copied().chain([cluster.id]);
                ledgers.extend(known.filter(|&it| it > backed_up));
            }
            found.add(cluster, &self.ledgers[0].placement().key, ledgers);
        }
        found
    }
}
