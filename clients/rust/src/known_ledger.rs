//! Remembers which ledger a caller is using, and the newest one that any node has named.
//!
//! Invariant: an answer is taken only if it comes from the newest ledger that is known, and the
//! call was begun after the caller had accepted that ledger. The first half keeps out old machines
//! that come back after a recovery. The second keeps a call from being retried into a history that
//! the caller has not reconciled.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use config::{Cluster, LEDGER_HEADER, LOSS_HEADER, LedgerChanged, Loss, Predecessor};
use hyper::HeaderMap;
use uuid::Uuid;

use crate::Broken;

/// Clones share their knowledge, so clients and endpoints that have the same one change ledgers
/// together.
#[derive(Clone, Debug)]
pub struct KnownLedger(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    accepted: Uuid,
    newest: Uuid,
    /// Of `newest`, if a node or a cluster file has told us.
    predecessor: Option<Predecessor>,
}

impl KnownLedger {
    pub fn new(id: Uuid) -> Self {
        Self(Arc::new(Mutex::new(State { accepted: id, newest: id, predecessor: None })))
    }

    /// The ledger that calls name. Store it, and start from it after a restart.
    pub fn id(&self) -> Uuid {
        self.state().accepted
    }

    /// The change that is waiting to be accepted, if there is one.
    pub fn change(&self) -> Option<LedgerChanged> {
        self.check(self.id()).err()
    }

    /// Sends later calls to this ledger. Calls and feeds that were begun earlier still fail, and an
    /// ID that is older than the present one is ignored.
    pub fn accept(&self, id: Uuid) {
        self.learn(id, None);
        let mut state = self.state();
        state.accepted = state.accepted.max(id);
    }

    /// Fails if a ledger newer than `id` is known.
    pub(crate) fn check(&self, id: Uuid) -> Result<(), LedgerChanged> {
        let State { newest, predecessor, .. } = *self.state();
        if newest > id { Err(LedgerChanged::between(id, newest, predecessor)) } else { Ok(()) }
    }

    /// The cluster file's ID is a lower bound, so that whoever has the new file never uses old
    /// machines.
    pub(crate) fn learn_from_file(&self, cluster: &Cluster) {
        self.learn(cluster.id, cluster.predecessor);
    }

    /// Reads the head of the answer to a request that `named` a ledger, and fails unless the answer
    /// may be used.
    pub(crate) fn judge(&self, named: Uuid, head: &HeaderMap) -> Result<(), Broken> {
        let text = |name| head.get(name).and_then(|value| value.to_str().ok());
        let served = text(LEDGER_HEADER).and_then(|id| id.parse().ok());
        let served =
            served.ok_or_else(|| Broken("it does not say which ledger it serves".into()))?;
        let loss = text(LOSS_HEADER).map(Loss::from_header).filter(|&loss| loss != Loss::Unknown);
        self.learn(served, loss.map(|loss| Predecessor { ledger: named, loss }));
        if served < named {
            return Err(Broken(format!("it serves ledger {served}, which is older than {named}")));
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

impl From<LedgerChanged> for Broken {
    fn from(change: LedgerChanged) -> Self {
        Self(change.to_string())
    }
}
