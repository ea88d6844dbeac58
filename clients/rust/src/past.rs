//! Asking about the past: what became of an ID, a page of a feed, a page of a statement.

use ledger::{Decision, TransferId};
use service::{Call, FeedPage, FeedQuery, Reply, StatementPage, StatementQuery};

use crate::{CallError, Client, LedgerChanged, NoAnswer};

/// Why there is nothing to show.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ReadError {
    /// A final answer. Asking again in the same way is of no use, unless the ledger's contents
    /// change.
    #[error(transparent)]
    Refused(#[from] wire::Problem),
    #[error("no node could answer within {:?} ({})", .0.deadline, .0.last)]
    NoAnswer(#[from] NoAnswer),
    #[error(transparent)]
    LedgerChanged(#[from] LedgerChanged),
}

impl Client {
    /// Never executes anything. `None` means that no transfer held the ID at some instant during
    /// the call. One that is still on its way may yet take it, so only sending the transfer again
    /// settles the matter.
    pub async fn look_up(&self, id: TransferId) -> Result<Option<Decision>, ReadError> {
        let accept = |reply| match reply {
            Reply::Decision(decision) => Some(Ok(Some(*decision))),
            Reply::UnknownTransfer => Some(Ok(None)),
            other => refusal(&other).map(Err),
        };
        self.persist(Call::Lookup(id), accept).await.map_err(CallError::widen::<ReadError>)?
    }

    /// To follow a feed as it grows, see [`Self::follow`].
    pub async fn feed(&self, query: FeedQuery) -> Result<FeedPage, ReadError> {
        let accept = |reply| match reply {
            Reply::Feed(page) => Some(Ok(*page)),
            other => refusal(&other).map(Err),
        };
        self.persist(Call::Feed(query), accept).await.map_err(CallError::widen::<ReadError>)?
    }

    pub async fn statement(&self, query: StatementQuery) -> Result<StatementPage, ReadError> {
        let accept = |reply| match reply {
            Reply::Statement(page) => Some(Ok(*page)),
            other => refusal(&other).map(Err),
        };
        self.persist(Call::Statement(Box::new(query)), accept)
            .await
            .map_err(CallError::widen::<ReadError>)?
    }
}

pub(crate) fn refusal(reply: &Reply) -> Option<ReadError> {
    Some(ReadError::Refused(match *reply {
        Reply::Forbidden => wire::Problem::forbidden(),
        Reply::UnknownAccount => wire::Problem::unknown_account(),
        Reply::UnknownCutoff => wire::Problem::unknown_cutoff(),
        Reply::BadCursor(why) => why.into(),
        _ => return None,
    }))
}
