//! Tracks which ledger the caller is using, and the newest ledger that any node has reported.
//!
//! Invariant: an answer is used only if it comes from the newest known ledger, and only if the call
//! began after the caller accepted that ledger. The first condition rejects old machines that come
//! back after a recovery. The second stops a call from being retried in a new ledger before the
//! caller has reconciled with it.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use config::{Cluster, LEDGER_HEADER, LOSS_HEADER, LedgerChanged, Loss, Predecessor};
use hyper::HeaderMap;
use uuid::Uuid;

use crate::AttemptError;

/// The ledger ID that the caller has accepted, and any newer one that a node has reported.
///
/// Clones share their state, so all clients and endpoints that use clones of one `KnownLedger`
/// change ledgers together.
#[derive(Clone, Debug)]
pub struct KnownLedger(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    accepted: Uuid,
    newest: Uuid,
    /// The predecessor of `newest`, if a node or a cluster file has reported it.
    predecessor: Option<Predecessor>,
    has_met_another: bool,
}

impl KnownLedger {
    /// Starts with `id` as the accepted ledger.
    pub fn new(id: Uuid) -> Self {
        Self(Arc::new(Mutex::new(State {
            accepted: id,
            newest: id,
            predecessor: None,
            has_met_another: false,
        })))
    }

    /// Returns the ledger ID that calls are sent with. Store it, and start from it after a restart.
    pub fn id(&self) -> Uuid {
        self.state().accepted
    }

    /// Returns the change of ledger that has not been accepted yet, if there is one.
    pub fn change(&self) -> Option<LedgerChanged> {
        self.check(self.id()).err()
    }

    /// Whether any answer has come from an older or a newer ledger than its request named.
    pub fn has_met_another(&self) -> bool {
        self.state().has_met_another
    }

    /// Accepts a new ledger, so that later calls are sent to it. Calls and feeds that began earlier
    /// still fail. An ID that is older than the accepted one is ignored.
    ///
    /// After a loss, repeat your lost blocks next, and then call [`crate::Client::confirm_blocks`]. Your
    /// payments are paused until you have.
    pub fn accept(&self, id: Uuid) {
        self.learn(id, None);
        let mut state = self.state();
        state.accepted = state.accepted.max(id);
    }

    /// Fails if a ledger newer than `id` is known.
    pub fn check(&self, id: Uuid) -> Result<(), LedgerChanged> {
        let State { newest, predecessor, .. } = *self.state();
        if newest > id { Err(LedgerChanged::between(id, newest, predecessor)) } else { Ok(()) }
    }

    /// Treats the cluster file's ledger ID as a lower bound, so that a caller who has the new file
    /// never uses machines of the old ledger.
    pub(crate) fn learn_from_file(&self, cluster: &Cluster) {
        self.learn(cluster.id, cluster.predecessor);
    }

    /// Checks the response headers for a request that was sent with the ledger ID `named`. Fails if
    /// the response must not be used.
    pub fn check_response(&self, named: Uuid, headers: &HeaderMap) -> Result<(), AttemptError> {
        let text = |name| headers.get(name).and_then(|value| value.to_str().ok());
        let served = text(LEDGER_HEADER).and_then(|id| id.parse().ok());
        let served =
            served.ok_or_else(|| AttemptError("it does not say which ledger it serves".into()))?;
        let loss = text(LOSS_HEADER).map(Loss::from_header).filter(|&loss| loss != Loss::Unknown);
        self.learn(served, loss.map(|loss| Predecessor { ledger: named, loss }));
        if served != named {
            self.state().has_met_another = true;
        }
        if served < named {
            return Err(AttemptError(format!(
                "it serves ledger {served}, which is older than {named}"
            )));
        }
        Ok(self.check(named)?)
    }

    fn learn(&self, id: Uuid, predecessor: Option<Predecessor>) {
        let mut state = self.state();
        if id > state.newest {
            (state.newest, state.predecessor) = (id, predecessor);
        } else if id == state.newest {
            state.predecessor = predecessor.or(state.predecessor);
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl From<LedgerChanged> for AttemptError {
    fn from(change: LedgerChanged) -> Self {
        Self(change.to_string())
    }
}
