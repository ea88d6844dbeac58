//! A node's knowledge that a recovery or a restore has replaced its ledger.
//!
//! A site that was given up may still have a quorum of its own, and would settle transfers with money
//! that the new ledger spends too. A node that meets the new ledger therefore stores that, drops its
//! links, and answers nothing but its status. Its peers dial it again at once, and each handshake
//! passes the news on.
//!
//! Invariant: the news counts only while it rests on data nodes' certificates that are not revoked.
//! The witness's key could otherwise stop the cluster. So could a revoked key, by way of a node that
//! had missed the revocation.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::{Context, Result};
use config::{Certificate, Cluster, Identity, PolicyFile, Serial, Site};
use serde::{Deserialize, Serialize};
use service::{Mode, Status};
use uuid::Uuid;

/// The news that another ledger has replaced this node's.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Superseded {
    pub by: Uuid,
    /// The certificates through which the news has come, in order.
    pub told_by: Vec<Serial>,
}

impl Superseded {
    pub fn load(data: &Path) -> Result<Option<Self>> {
        let stored = store::offline::superseded(data).context(
            "this node was told that its ledger had been replaced; see docs/recovery.md",
        )?;
        let parsed = stored.map(|json| serde_json::from_slice(&json)).transpose();
        parsed.context("the file `superseded` in the data directory is damaged")
    }

    pub fn add_to(&self, status: &mut Status) {
        status.mode = Mode::Unavailable;
        status.waiting_for = vec![format!("an operator, because {}", self.explain())];
    }

    fn explain(&self) -> String {
        let serials: Vec<_> = self.told_by.iter().map(Serial::to_string).collect();
        format!(
            "ledger {} has replaced this one, as told by the holders of the certificates {}",
            self.by,
            serials.join(", ")
        )
    }
}

pub(crate) struct Supersession {
    ledger: Uuid,
    witness: Vec<String>,
    data: PathBuf,
    policy: Arc<PolicyFile>,
    known: Mutex<Option<Superseded>>,
}

impl Supersession {
    pub fn open(cluster: &Cluster, data: &Path, policy: Arc<PolicyFile>) -> Result<Self> {
        let witness = cluster.nodes.iter().filter(|node| node.site == Site::Witness);
        // A recovery may have converted the directory to a later ledger since the news was stored.
        let known = Superseded::load(data)?.filter(|it| it.by > cluster.id);
        known.iter().for_each(announce);
        Ok(Self {
            ledger: cluster.id,
            witness: witness.map(|node| node.name.clone()).collect(),
            data: data.to_owned(),
            policy,
            known: known.into(),
        })
    }

    pub fn known(&self) -> Option<Superseded> {
        self.lock().clone()
    }

    /// Takes the news from the holder of this certificate, if it is to be believed.
    pub fn hear(&self, mut news: Superseded, Certificate { identity, serial, .. }: Certificate) {
        news.told_by.push(serial);
        let is_data_node =
            matches!(identity, Identity::Node(name) if !self.witness.contains(&name));
        let mut known = self.lock();
        if known.is_none() && is_data_node && news.by > self.ledger && !self.is_void(&news) {
            self.store(Some(&news));
            announce(&news);
            *known = Some(news);
        }
    }

    /// Forgets the news first, if one of its certificates has been revoked.
    fn lock(&self) -> MutexGuard<'_, Option<Superseded>> {
        let mut known = self.known.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(void) = known.take_if(|it| self.is_void(it)) {
            self.store(None);
            tracing::warn!("after a revocation, no longer believing that {}", void.explain());
        }
        known
    }

    fn is_void(&self, news: &Superseded) -> bool {
        let policy = self.policy.current();
        news.told_by.iter().any(|&serial| policy.is_revoked(serial))
    }

    /// The news is in force even if it cannot be stored.
    fn store(&self, news: Option<&Superseded>) {
        let store = || -> io::Result<()> {
            let json = news.map(serde_json::to_vec).transpose()?;
            store::offline::set_superseded(&self.data, json.as_deref())
        };
        store().unwrap_or_else(|error| tracing::warn!("{error}"));
    }
}

fn announce(news: &Superseded) {
    let why = news.explain();
    tracing::error!(event = "superseded", "serving no more, because {why}; see docs/recovery.md");
}
