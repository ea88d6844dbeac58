//! Which survivors have run on until a recovery stopped them. Only their disks are sure not to be earlier copies.
//!
//! A run that is interrupted has stopped and sealed some of them, so the next run could no longer ask them. It would warn
//! of a loss where the first did not. So each run leaves their names in a file on this host.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use config::Cluster;
use recovery::Folders;
use uuid::Uuid;

use super::views::Views;

/// The survivors that say that they have rejoined, and the sealed ones that said so to the last run.
pub fn find(cluster: &Cluster, folders: &Folders) -> Result<Vec<String>> {
    let views = Views::of(cluster)?;
    let stored = fs::read(file(cluster)).ok().and_then(|it| serde_json::from_slice(&it).ok());
    let (ledger, earlier): (Uuid, Vec<String>) = stored.unwrap_or_default();
    let ran_on = folders.iter().filter(|&(name, folder)| {
        views.has_rejoined(name) || folder.sealed && ledger == cluster.id && earlier.contains(name)
    });
    Ok(ran_on.map(|(name, _)| name.clone()).collect())
}

pub fn save(cluster: &Cluster, names: &[String]) -> Result<()> {
    Ok(config::save_public(&file(cluster), &serde_json::to_string(&(cluster.id, names))?)?)
}

fn file(cluster: &Cluster) -> PathBuf {
    cluster.file.with_extension("recovery.ran-on")
}
