//! Keeps a cluster file's list of machines up to date. With the `authority` feature, an operator
//! can also add, replace and remove machines.

#[cfg(feature = "authority")]
mod changes;

use config::Cluster;
use service::{Caller, Status};

#[cfg(feature = "authority")]
pub use self::changes::{add, remove, replace};
use crate::{LedgerChanged, NoAnswer, status};

#[derive(Debug, thiserror::Error)]
pub enum MachinesError {
    #[error("{0}")]
    Refused(Box<str>),
    #[error("{0}. The change may yet be made, and it is safe to ask again")]
    NoAnswer(#[from] NoAnswer),
    #[error("no node answers: {0}")]
    NobodyAnswers(String),
    #[error(transparent)]
    Files(#[from] config::Error),
}

impl From<LedgerChanged> for MachinesError {
    fn from(change: LedgerChanged) -> Self {
        Self::Files(change.into())
    }
}

/// Brings `cluster` up to date, without saving it. Any caller may.
pub async fn survey(cluster: &mut Cluster, caller: Caller) -> Result<Status, MachinesError> {
    let view = living_status(cluster, caller).await?;
    Ok(cluster.follow(&view).map(|()| view)?)
}

/// Like [`survey`], but if the ledger has been recovered or restored, it adopts the new one and
/// returns the change.
pub async fn refresh(
    cluster: &mut Cluster,
    caller: Caller,
) -> Result<Option<LedgerChanged>, MachinesError> {
    let change = match survey(cluster, caller).await {
        Err(MachinesError::Files(config::Error::LedgerChanged(change))) => change,
        surveyed => return surveyed.map(|_| None),
    };
    let view = living_status(&Cluster { id: change.new, ..cluster.clone() }, caller).await?;
    cluster.adopt(change, &view).map_err(|error| {
        let why = format!(
            "{change}. This file cannot describe its machines ({error}), so get the operator's"
        );
        MachinesError::Refused(why.into())
    })?;
    Ok(Some(change))
}

async fn living_status(cluster: &Cluster, caller: Caller) -> Result<Status, MachinesError> {
    let view = status(cluster, caller).await?;
    if view.seen_by.is_empty() {
        return Err(MachinesError::NobodyAnswers(view.waiting_for.join("; ")));
    }
    Ok(view)
}
