//! What an admin host remembers of each ledger, in files beside its cluster file.
//!
//! A recovery's survivors cannot show that all their disks are earlier copies, nor a backup directory that its
//! newest backups were deleted, nor a backup that a loss was found after it. These records can.

use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result};
use config::{Cluster, Loss};
use ledger::Epoch;
use service::Status;
use uuid::Uuid;

use crate::Manifest;

const BACKUP: [&str; 2] = ["last-backup-", ".epoch"];
const LOSS: [&str; 2] = ["loss-", ".since"];

fn file(cluster: &Cluster, [start, end]: [&str; 2], ledger: Uuid) -> PathBuf {
    cluster.directory().join(format!("{start}{ledger}{end}"))
}

/// The ledgers that have a record of this kind.
fn ledgers(cluster: &Cluster, [start, end]: [&str; 2]) -> Result<Vec<Uuid>> {
    let files = fs_err::read_dir(cluster.directory())?.collect::<Result<Vec<_>, _>>()?;
    let names = Vec::from_iter(files.iter().map(|it| it.file_name()));
    let ids = names.iter().filter_map(|it| it.to_str()?.strip_prefix(start)?.strip_suffix(end));
    Ok(ids.flat_map(str::parse).collect())
}

/// Backups may overlap, and the one that ends last may have the earlier cut.
pub fn record_backup(cluster: &Cluster, cut: Epoch) -> Result<()> {
    let directory = std::fs::File::open(cluster.directory())?;
    // A mount that has no locks must still get its record.
    let _ = directory.lock();
    let cut = last_cut(cluster, cluster.id).map_or(cut, |last| last.max(cut));
    Ok(config::save_public(&file(cluster, BACKUP, cluster.id), &format!("{}\n", cut.0))?)
}

/// The latest backup that this host had taken at some moment, of any ledger.
#[derive(Clone, Copy, Default, Eq, Ord, PartialEq, PartialOrd)]
pub struct LatestBackup(Uuid, Epoch);

impl LatestBackup {
    pub fn of(cluster: &Cluster) -> Result<Self> {
        let ledger = ledgers(cluster, BACKUP)?.into_iter().max().unwrap_or_default();
        Ok(Self(ledger, last_cut(cluster, ledger)?))
    }

    /// The later of this and the last backup that the ledger knows of, which any host may have taken.
    pub fn or_that_of(self, policy: &config::Policy) -> Self {
        let known = policy.last_backup.map(|mark| Self(mark.ledger, Epoch(mark.epoch)));
        self.max(known.unwrap_or_default())
    }

    pub fn is_later_than(self, backup: &Manifest, cut: Epoch) -> bool {
        (backup.cluster, cut) < (self.0, self.1)
    }
}

/// The epoch of the last backup that this host took of the ledger, or 0.
pub fn last_cut(cluster: &Cluster, ledger: Uuid) -> Result<Epoch> {
    let file = file(cluster, BACKUP, ledger);
    let read = || match std::fs::read_to_string(&file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Epoch::default()),
        text => anyhow::Ok(Epoch(text?.trim().parse()?)),
    };
    read().with_context(|| format!("cannot read {}; delete it if it is damaged", file.display()))
}

/// Records that the ledger has lost a history, if the status says so.
pub fn note_status(cluster: &Cluster, status: &Status) -> Result<()> {
    if status.tells_of_a_loss() { record_loss(cluster, cluster.id, Loss::Unknown) } else { Ok(()) }
}

/// Records that the ledger, and so its backups, may lack acknowledged transfers.
pub fn record_loss(cluster: &Cluster, ledger: Uuid, loss: Loss) -> Result<()> {
    let known = known_loss(cluster, ledger)?;
    if known.and(loss) != known {
        config::save_public(&file(cluster, LOSS, ledger), &(loss.to_header() + "\n"))?;
    }
    Ok(())
}

pub(crate) fn known_loss(cluster: &Cluster, ledger: Uuid) -> Result<Loss> {
    match fs_err::read(file(cluster, LOSS, ledger)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Loss::Nothing),
        bytes => Ok(Loss::from_header(String::from_utf8_lossy(&bytes?).trim())),
    }
}

/// Copies the records to a restored cluster's directory.
pub(crate) fn inherit(cluster: &Cluster, predecessor: &Cluster) -> Result<()> {
    for kind in [BACKUP, LOSS] {
        for ledger in ledgers(predecessor, kind)? {
            let bytes = fs_err::read(file(predecessor, kind, ledger))?;
            config::save_public(&file(cluster, kind, ledger), &String::from_utf8_lossy(&bytes))?;
        }
    }
    Ok(())
}
