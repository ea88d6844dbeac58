//! Calls that carry several transfers, or the first steps of several payments.

use std::collections::BTreeSet;

use model::{PaymentStep, Transfer};
use serde::Serialize;

/// Transfers that a client sends together. Each has its own outcome.
#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
pub struct Batch<T = Transfer> {
    pub transfers: Vec<T>,
    /// Whether the transfers take effect as if they had been sent one after another. Otherwise they
    /// are independent, as if each had been sent alone at the same moment.
    pub ordered: bool,
}

/// One or more transfers with distinct IDs, that take effect in their order. They are logged together,
/// so they take one round however many they are.
///
/// They may debit several accounts. The reply to such a chain may
/// cover only its start: it ends before the first further account that is not known to be the caller's.
/// The rest has then not been logged.
#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
pub struct Chain<T = Transfer>(Vec<T>);

impl<T: Copy + Into<PaymentStep>> Chain<T> {
    /// Returns `None` if the transfers do not form a chain.
    pub fn new(transfers: Vec<T>) -> Option<Self> {
        let ids = BTreeSet::from_iter(transfers.iter().map(|&it| it.into().payment.id));
        (!ids.is_empty() && ids.len() == transfers.len()).then_some(Self(transfers))
    }

    pub fn transfers(&self) -> &[T] {
        &self.0
    }

    /// Keeps only the first `len` transfers, and always at least one.
    pub fn truncate(&mut self, len: usize) {
        self.0.truncate(len.max(1));
    }
}
