//! Learns from the nodes whether their ledger follows a loss.
//!
//! A cluster file that shows none proves nothing, because an earlier release may have written it. The
//! answer never changes for a ledger ID, so it is stored, and later payments need not ask.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use client::{CallError, Client};
use config::Cluster;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{create_directory_of, state_directory};

#[derive(Deserialize, Serialize)]
pub struct Lineage {
    /// The latest ledger whose answers this one may lack.
    pub lost: Option<Uuid>,
    /// This ledger, and those that it descends from.
    ancestors: BTreeSet<Uuid>,
}

impl Lineage {
    /// The error is a [`CallError`] if no node of this ledger answers.
    pub async fn learn(client: &Client, cluster: &Cluster) -> anyhow::Result<Self> {
        let state = state_directory(cluster)?;
        let file = state.map(|it| it.join(format!("lineage-{}.json", cluster.id)));
        let stored = file.as_ref().and_then(|it| serde_json::from_slice(&fs::read(it).ok()?).ok());
        let mut lineage = match stored {
            Some(stored) => stored,
            None => Self::ask(client, file.as_deref()).await?,
        };
        lineage.lost = lineage.lost.max(cluster.lost_ledger());
        lineage.ancestors.extend(cluster.recoveries.keys().chain([&cluster.id]));
        Ok(lineage)
    }

    /// Whether `ledger` is this one, or has become it without a loss.
    pub fn has_all_of(&self, ledger: Uuid) -> bool {
        Some(ledger) > self.lost && self.ancestors.contains(&ledger)
    }

    async fn ask(client: &Client, file: Option<&Path>) -> Result<Self, CallError> {
        let status = client.status().await?;
        let lineage =
            Self { lost: status.lost_ledger, ancestors: status.recoveries.into_keys().collect() };
        if let Some(file) = file {
            // If the file is missing or torn, the next command only asks again.
            let _ = create_directory_of(file)
                .and_then(|()| fs::write(file, serde_json::to_vec(&lineage)?));
        }
        Ok(lineage)
    }
}
