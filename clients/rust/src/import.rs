//! Opens accounts in bulk.
//!
//! An opening is safe to repeat, so an import keeps no notes: after an interruption, run it again.

use std::path::PathBuf;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use ledger::{AccountId, Opening, OpeningResult};
use service::{Call, OPENINGS_MAX, Reply};

use crate::{CallError, Client, LedgerChanged, NoAnswer};

const BATCHES_IN_FLIGHT: usize = 12;
/// A long import should outlast a failover, whatever deadline suits the client's transfers.
const BATCH_DEADLINE_MIN: Duration = Duration::from_secs(60);
const CONFLICTS_NAMED_MAX: usize = 100;

#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Tally {
    pub opened: u64,
    /// Opened earlier on the same terms, perhaps by an attempt of this import whose reply was lost.
    pub already_open: u64,
    /// Opened earlier on other terms, and unchanged.
    pub conflicts: u64,
    /// The first hundred of the conflicts.
    pub conflicting: Vec<AccountId>,
}

#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    #[error("only an operator may open accounts")]
    Forbidden,
    #[error("the import stopped part of the way; run it again to finish ({})", .0.last)]
    Interrupted(#[from] NoAnswer),
    #[error(transparent)]
    LedgerChanged(#[from] LedgerChanged),
    #[error(transparent)]
    BadFile(#[from] BadFile),
}

/// What is wrong with a file of accounts, and where.
#[derive(Debug, thiserror::Error)]
#[error("{}{}: {problem}", path.display(), line.map(|line| format!(", line {line}")).unwrap_or_default())]
pub struct BadFile {
    pub path: PathBuf,
    /// Counted from 1, which is the header.
    pub line: Option<u64>,
    pub problem: String,
}

/// Opens the accounts through all nodes at once, and calls `progress` after each batch.
pub async fn import(
    client: &Client,
    openings: impl IntoIterator<Item = Opening>,
    mut progress: impl FnMut(&Tally),
) -> Result<Tally, ImportError> {
    let client = client.pinned();
    let mut openings = openings.into_iter().fuse();
    let batches = std::iter::from_fn(|| {
        Some(openings.by_ref().take(OPENINGS_MAX).collect::<Vec<_>>())
            .filter(|batch| !batch.is_empty())
    });
    let calls = batches.enumerate().map(|(number, batch)| open(client.rotated(number), batch));
    let mut finished = stream::iter(calls).buffer_unordered(BATCHES_IN_FLIGHT);
    let mut tally = Tally::default();
    while let Some(results) = finished.next().await {
        results?.into_iter().for_each(|(account, result)| tally.count(account, result));
        progress(&tally);
    }
    Ok(tally)
}

async fn open(
    mut client: Client,
    batch: Vec<Opening>,
) -> Result<Vec<(AccountId, OpeningResult)>, ImportError> {
    client.deadline = client.deadline.max(BATCH_DEADLINE_MIN);
    let accounts: Vec<_> = batch.iter().map(|opening| opening.account).collect();
    let accept = |reply| match reply {
        Reply::Opened(results) if results.len() == accounts.len() => Some(Ok(results)),
        Reply::Forbidden => Some(Err(ImportError::Forbidden)),
        _ => None,
    };
    let results = client
        .persist(Call::open_accounts(batch), accept)
        .await
        .map_err(CallError::widen::<ImportError>)??;
    Ok(accounts.into_iter().zip(results).collect())
}

impl Tally {
    /// How many accounts have had their answer.
    pub fn done(&self) -> u64 {
        self.opened + self.already_open + self.conflicts
    }

    fn count(&mut self, account: AccountId, result: OpeningResult) {
        match result {
            OpeningResult::Opened => self.opened += 1,
            OpeningResult::AlreadyOpen => self.already_open += 1,
            OpeningResult::Conflict => {
                self.conflicts += 1;
                if self.conflicting.len() < CONFLICTS_NAMED_MAX {
                    self.conflicting.push(account);
                }
            }
        }
    }
}
