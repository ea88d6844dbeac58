//! Keeps revocations at different nodes from stopping the ledger between them.
//!
//! Before a node revokes a node's certificate without `force`, it announces that to a set of nodes that
//! could serve, and each answers with the announcements that it has. Any two such sets share a node. So of
//! two revocations, at least one is checked with the other in view, and no leader is needed.
//!
//! An announcement is not stored, and lapses by itself, because its node may die. It can only make a
//! revocation need `force`, so the witness's word is taken too.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use config::{INTENT_LASTS, Serial};

/// Well above what an operator may revoke. It bounds what a false witness can make a node keep.
const INTENTS_MAX: usize = 16_384;

/// The certificates and ranges that some node is about to revoke, each with the time at which that lapses.
#[derive(Default)]
pub(crate) struct Intents(Mutex<BTreeMap<Serial, Instant>>);

impl Intents {
    pub fn add(&self, intents: impl IntoIterator<Item = (Serial, Duration)>) {
        let (mut all, now) = self.unexpired();
        let room = INTENTS_MAX - all.len();
        for (serial, left) in intents.into_iter().take(room) {
            let until = all.entry(serial).or_insert(now);
            *until = (now + left.min(INTENT_LASTS)).max(*until);
        }
    }

    /// Each one with the time that it has left, so that passing it on does not prolong it.
    pub fn current(&self) -> Vec<(Serial, Duration)> {
        let (all, now) = self.unexpired();
        all.iter().map(|(&serial, &until)| (serial, until - now)).collect()
    }

    fn unexpired(&self) -> (MutexGuard<'_, BTreeMap<Serial, Instant>>, Instant) {
        let mut all = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let now = Instant::now();
        all.retain(|_, until| *until > now);
        (all, now)
    }
}
