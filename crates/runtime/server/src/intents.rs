//! Keeps revocations at different nodes from stopping the ledger between them.
//!
//! Before a node revokes a node's certificate without `force`, it announces that to a set of nodes that
//! could serve, and each answers with the announcements that it has. Any two such sets share a node. So of
//! two revocations, at least one is checked with the other in view, and no leader is needed.
//!
//! The revocation of a caller goes on after a while, however few nodes have answered. An answer takes a new
//! connection, and so four round trips. So the announcement also goes out on every link, which takes half of one.
//!
//! An announcement is not stored, and lapses by itself, because its node may die. It can only make a
//! revocation need `force`, so the witness's word is taken too.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use config::{INTENT_LASTS, Serial};

/// Well above what an operator may revoke. It bounds what a false witness can make a node keep.
const INTENTS_MAX: usize = 16_384;
/// Telling the links costs as much as a change of the policy, and an operator can repeat a refused request at will.
const TELL_AT_MOST_EVERY: Duration = Duration::from_millis(250);

/// The certificates and ranges that some node is about to revoke, each with the time at which that lapses.
#[derive(Default)]
pub(crate) struct Intents {
    all: Mutex<BTreeMap<Serial, Instant>>,
    /// Whether this node has made an announcement that its links have yet to carry.
    is_untold: AtomicBool,
    told_at: Mutex<Option<Instant>>,
}

impl Intents {
    /// Adds this node's own.
    pub fn announce(&self, serials: &[Serial]) {
        self.add(serials.iter().map(|&it| (it, INTENT_LASTS)));
        self.is_untold.store(true, Ordering::SeqCst);
    }

    /// Whether the caller must now put the news on every link.
    pub fn take_turn_to_tell(&self) -> bool {
        if !self.is_untold.load(Ordering::SeqCst) {
            return false;
        }
        let mut told_at = self.told_at.lock().unwrap_or_else(PoisonError::into_inner);
        let is_due = told_at.is_none_or(|at| at.elapsed() >= TELL_AT_MOST_EVERY);
        if is_due {
            *told_at = Some(Instant::now());
            self.is_untold.store(false, Ordering::SeqCst);
        }
        is_due
    }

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
        let mut all = self.all.lock().unwrap_or_else(PoisonError::into_inner);
        let now = Instant::now();
        all.retain(|_, until| *until > now);
        (all, now)
    }
}
