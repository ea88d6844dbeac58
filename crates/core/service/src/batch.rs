//! Calls that carry several transfers.

use std::collections::BTreeSet;

use ledger::Transfer;

/// Transfers that a client sends together. Each has its own outcome.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Batch {
    pub transfers: Vec<Transfer>,
    /// Whether the transfers take effect as if they had been sent one after another. Otherwise they
    /// are independent, as if each had been sent alone at the same moment.
    pub ordered: bool,
}

/// One or more debits of one account, with distinct IDs, that take effect in their order. They are
/// logged together, so they take one round however many they are.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Chain(Vec<Transfer>);

impl Chain {
    /// Returns `None` if the transfers do not form a chain.
    pub fn new(transfers: Vec<Transfer>) -> Option<Self> {
        let debit = transfers.first()?.debit;
        let mut ids = BTreeSet::new();
        transfers.iter().all(|it| it.debit == debit && ids.insert(it.id)).then_some(Self(transfers))
    }

    pub fn transfers(&self) -> &[Transfer] {
        &self.0
    }

    /// Keeps only the first `len` transfers, and always at least one.
    pub fn truncate(&mut self, len: usize) {
        self.0.truncate(len.max(1));
    }
}
