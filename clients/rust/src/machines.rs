//! Keeps a cluster file's list of machines up to date. With the `authority` feature, an operator
//! can also add, replace and remove machines.

#[cfg(feature = "authority")]
mod changes;

use config::Cluster;
use service::{Caller, Status};

#[cfg(feature = "authority")]
pub use self::changes::{Changed, add, remove, replace};
use crate::{LedgerChanged, NoAnswer, status};

/// The reason why a request about the machines failed.
#[derive(Debug, thiserror::Error)]
pub enum MachinesError {
    #[error("{0}")]
    Refused(Box<str>),
    #[error("{0}. The change may still take effect, and it is safe to request it again")]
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

/// Updates `cluster` with the cluster's current machines, without saving the file, and returns the
/// status. Members may call this too.
pub async fn survey(cluster: &mut Cluster, caller: Caller) -> Result<Status, MachinesError> {
    let view = require_status(cluster, caller).await?;
    Ok(cluster.follow(&view).map(|()| view)?)
}

/// Updates `cluster` as [`survey`] does. If the ledger has been recovered or restored, it also
/// adopts the new ledger and returns the change.
pub async fn refresh(
    cluster: &mut Cluster,
    caller: Caller,
) -> Result<Option<LedgerChanged>, MachinesError> {
    let change = match survey(cluster, caller).await {
        Err(MachinesError::Files(config::Error::LedgerChanged(change))) => change,
        surveyed => return surveyed.map(|_| None),
    };
    let view = require_status(&Cluster { id: change.new, ..cluster.clone() }, caller).await?;
    cluster.adopt(change, &view).map_err(|error| {
        let why = format!(
            "{change}. This file cannot be updated with the new ledger's machines ({error}), so \
             get a new file from the operator"
        );
        MachinesError::Refused(why.into())
    })?;
    Ok(Some(change))
}

async fn require_status(cluster: &Cluster, caller: Caller) -> Result<Status, MachinesError> {
    let view = status(cluster, caller).await?;
    if view.seen_by.is_empty() {
        return Err(MachinesError::NobodyAnswers(view.waiting_for.join("; ")));
    }
    Ok(view)
}
