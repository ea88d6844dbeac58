//! This host's record of the last backup that it took, which shows how far the ledger had come.
//!
//! A recovery's survivors cannot show that all their disks are earlier copies, nor a backup directory that its
//! newest backups were deleted. This record can.

use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result};
use config::Cluster;
use ledger::Epoch;

fn file(cluster: &Cluster) -> PathBuf {
    cluster.directory().join(format!("last-backup-{}.epoch", cluster.id))
}

pub fn record(cluster: &Cluster, cut: Epoch) -> Result<()> {
    Ok(config::save_public(&file(cluster), &format!("{}\n", cut.0))?)
}

/// Whether this host has taken a later backup than this one.
pub fn is_after(cluster: &Cluster, backup: &backup::Checked) -> Result<bool> {
    let last = epoch(cluster)?;
    Ok(last > Epoch::default() && (backup.manifest.cluster, backup.cut()) < (cluster.id, last))
}

/// The epoch of that backup's cut, or 0 if this host has taken none of this ledger.
pub fn epoch(cluster: &Cluster) -> Result<Epoch> {
    let read = || match std::fs::read_to_string(file(cluster)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Epoch::default()),
        text => anyhow::Ok(Epoch(text?.trim().parse()?)),
    };
    read().with_context(|| {
        format!("cannot read {}; delete it if it is damaged", file(cluster).display())
    })
}
