//! Keeps `forbidden` from passing for final while an earlier attempt can still settle.
//!
//! A node also answers `forbidden` if the debit account does not exist *yet*. An earlier attempt
//! that waits in a frozen node would settle once it does, and a bank that had been told "not paid"
//! would pay twice. Only another member's account is forbidden for good.

use std::collections::HashSet;
use std::sync::{Mutex, MutexGuard, PoisonError};

use ledger::{Transfer, TransferId};

use crate::{BalanceAnswer, CallError, Client, NoAnswer, TransferAnswer};

const IN_DOUBT: &str = "the transfer was forbidden, but an earlier attempt has no answer, and can \
    settle if the debit account is opened; if the account is wrong, correct it and keep the ID";

/// The IDs of undecided transfers that have an attempt which may still be waiting in a node.
#[derive(Default)]
pub(crate) struct Doubts(Mutex<HashSet<TransferId>>);

/// An attempt that a node has been sent. Dropping it leaves its transfers in doubt, which covers a
/// caller that drops the call's future too.
pub(crate) struct OpenAttempt<'a> {
    doubts: &'a Doubts,
    transfers: &'a [Transfer],
}

impl Doubts {
    pub fn open<'a>(&'a self, transfers: &'a [Transfer]) -> OpenAttempt<'a> {
        OpenAttempt { doubts: self, transfers }
    }

    pub fn add(&self, transfers: &[Transfer]) {
        self.ids().extend(transfers.iter().map(|transfer| transfer.id));
    }

    fn ids(&self) -> MutexGuard<'_, HashSet<TransferId>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl OpenAttempt<'_> {
    /// The call has its answer, or the node has said that it does no more with this attempt.
    pub fn close(self) {
        std::mem::forget(self);
    }
}

impl Drop for OpenAttempt<'_> {
    fn drop(&mut self) {
        self.doubts.add(self.transfers);
    }
}

impl Client {
    /// Returns a node's answer if it is final, and otherwise says that the outcome is unknown.
    pub(crate) async fn confirm(
        &self,
        transfer: Transfer,
        answer: TransferAnswer,
    ) -> Result<TransferAnswer, CallError> {
        if answer != TransferAnswer::Forbidden {
            self.doubts.ids().remove(&transfer.id);
            return Ok(answer);
        }
        let is_in_doubt = self.doubts.ids().contains(&transfer.id);
        if is_in_doubt && self.balance(transfer.debit).await? != BalanceAnswer::Forbidden {
            return Err(NoAnswer { deadline: self.deadline, last: IN_DOUBT.into() }.into());
        }
        Ok(answer)
    }
}
