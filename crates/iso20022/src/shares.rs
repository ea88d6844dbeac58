//! Gives each certificate's holder its own share of something, so that one member cannot use it all up.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use config::Identity;
use tokio::sync::Semaphore;

pub struct Shares {
    places_each: usize,
    /// It has at most one entry for each holder to which the house has issued a certificate.
    of_holders: Mutex<BTreeMap<Identity, Arc<Semaphore>>>,
}

impl Shares {
    pub fn new(places_each: usize) -> Self {
        Self { places_each, of_holders: Mutex::default() }
    }

    pub fn of(&self, holder: &Identity) -> Arc<Semaphore> {
        let mut all = self.of_holders.lock().unwrap_or_else(PoisonError::into_inner);
        all.entry(holder.clone()).or_insert_with(|| Semaphore::new(self.places_each).into()).clone()
    }
}
