//! Keeps `forbidden` from passing for final while an earlier attempt can still settle.
//!
//! A node also answers `forbidden` if the debit account does not exist *yet*. An earlier attempt
//! that waits in a frozen node would settle once it does, and a bank that had been told "not paid"
//! would pay twice. Only another member's account is forbidden for good.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use ledger::{AccountId, Transfer, TransferId};
use service::Reply;

use crate::{BalanceAnswer, CallError, Client, NoAnswer};

const IN_DOUBT: &str = "the transfer was forbidden, but an earlier attempt has no answer, and can \
    settle if the debit account is opened; if the account is wrong, correct it and keep the ID";

/// For each undecided ID, the debit accounts of its attempts that may still be waiting in a node.
/// An attempt counts from when it is sent, because another call with the same ID may be answered
/// meanwhile. It stays if the caller drops the call's future.
#[derive(Default)]
pub(crate) struct Doubts(Mutex<HashMap<TransferId, Vec<Attempts>>>);

struct Attempts {
    debit: AccountId,
    count: u64,
}

impl Doubts {
    pub fn open(&self, transfers: &[Transfer]) {
        let mut ids = self.ids();
        for &Transfer { id, debit, .. } in transfers {
            let all = ids.entry(id).or_default();
            match all.iter_mut().find(|it| it.debit == debit) {
                Some(attempts) => attempts.count += 1,
                None => all.push(Attempts { debit, count: 1 }),
            }
        }
    }

    /// The call has its answer, or the node has said that it does no more with this attempt.
    pub fn close(&self, transfers: &[Transfer]) {
        let mut ids = self.ids();
        for Transfer { id, debit, .. } in transfers {
            let Some(all) = ids.get_mut(id) else { continue };
            all.retain_mut(|it| {
                it.count -= u64::from(it.debit == *debit);
                it.count > 0
            });
            if all.is_empty() {
                ids.remove(id);
            }
        }
    }

    fn debits(&self, id: TransferId) -> Vec<AccountId> {
        self.ids().get(&id).into_iter().flatten().map(|it| it.debit).collect()
    }

    fn ids(&self) -> MutexGuard<'_, HashMap<TransferId, Vec<Attempts>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Client {
    /// Returns a node's answer if it is final, and otherwise says that the outcome is unknown.
    pub(crate) async fn confirm<Answer: Copy + Into<Reply>>(
        &self,
        id: TransferId,
        answer: Answer,
    ) -> Result<Answer, CallError> {
        if !matches!(answer.into(), Reply::Forbidden | Reply::BatchStopped) {
            self.doubts.ids().remove(&id);
            return Ok(answer);
        }
        for debit in self.doubts.debits(id) {
            if self.balance(debit).await? != BalanceAnswer::Forbidden {
                return Err(NoAnswer { deadline: self.deadline, last: IN_DOUBT.into() }.into());
            }
        }
        Ok(answer)
    }
}
