//! What a client of the load has to do, and when.

use std::time::Duration;

use model::{AccountId, Transfer};
use service::Call;

use crate::Step;

/// One request, which is retried until it has a final answer.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Job {
    /// When it should be sent, counted from the start of the stream. Its latency is measured from
    /// then.
    pub due: Duration,
    pub request: Request,
    /// Its ID has been submitted by an earlier job.
    pub is_repeat: bool,
    /// Which of the two sites it enters at.
    pub site: usize,
    /// Set if its first attempt is part of a batch. A retry is always sent alone.
    pub batch: Option<InBatch>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Request {
    Transfer(Transfer),
    Balance(AccountId),
    /// The payer's bank looks the transfer up.
    Lookup(Transfer),
    /// A step of the confirmed payment that makes this transfer.
    Step(Transfer, Step),
}

/// The jobs of one batch have the same client and are due together, so two batches never overlap.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct InBatch {
    pub ordered: bool,
    pub is_last: bool,
}

impl Job {
    /// Returns a job that is due at once, for a request that has been made before. The sites take
    /// turns by `place`.
    pub(crate) fn again((place, request): (usize, checker::Request)) -> Self {
        let request = match request {
            checker::Request::Transfer(transfer) => Request::Transfer(transfer),
            checker::Request::Balance(account) => Request::Balance(account),
        };
        Self { due: Duration::ZERO, request, is_repeat: true, site: place % 2, batch: None }
    }

    pub fn is_new_transfer(&self) -> bool {
        matches!(self.request, Request::Transfer(_) | Request::Step(_, Step::Hold(..)))
            && !self.is_repeat
    }

    pub(crate) fn is_follow_up(&self) -> bool {
        matches!(self.request, Request::Step(_, Step::FollowUp(_)))
    }

    /// Returns the account whose bank sends the request.
    pub(crate) fn owner(&self) -> AccountId {
        match self.request {
            Request::Transfer(transfer)
            | Request::Lookup(transfer)
            | Request::Step(transfer, Step::Hold(..)) => transfer.debit,
            Request::Step(transfer, _) => transfer.credit,
            Request::Balance(account) => account,
        }
    }
}

impl From<Request> for Call {
    fn from(request: Request) -> Self {
        match request {
            Request::Transfer(transfer) => Self::Transfer(transfer),
            Request::Balance(account) => Self::Balance(account),
            Request::Lookup(transfer) => Self::Lookup(transfer.id),
            Request::Step(transfer, step) => step.call(transfer).into(),
        }
    }
}
