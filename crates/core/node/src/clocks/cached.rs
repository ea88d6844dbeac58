//! Remembers what the clocks say at one instant, because each batch of steps and each of a node's leaders asks.
//!
//! Invariant: an answer is reused only for the same instant, and only while nothing could have changed the
//! clocks. So it is exactly what they would say again, and no jump or pause goes unnoticed for its sake.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};

use ledger::Timestamp;

use super::{Clocks, Doubt};
use crate::Time;

pub(crate) struct CachedClocks {
    clocks: Clocks,
    entry_time: Cell<Option<(Time, Option<Timestamp>)>>,
    doubt: Cell<Option<(Time, Option<Doubt>)>>,
}

impl CachedClocks {
    pub fn new(clocks: Clocks) -> Self {
        Self { clocks, entry_time: Cell::new(None), doubt: Cell::new(None) }
    }

    pub fn entry_time(&self, now: Time) -> Option<Timestamp> {
        cached(&self.entry_time, now, || self.clocks.entry_time(now))
    }

    pub fn doubt_for_steps(&self, now: Time) -> Option<Doubt> {
        cached(&self.doubt, now, || self.clocks.doubt_for_steps(now))
    }

    pub fn expiry_time(&self, now: Time) -> Option<Timestamp> {
        Some(Clocks::expiry_time_by(self.entry_time(now)?, self.doubt_for_steps(now)))
    }
}

fn cached<T: Copy>(cell: &Cell<Option<(Time, T)>>, now: Time, compute: impl FnOnce() -> T) -> T {
    let value = cell.get().filter(|&(at, _)| at == now).map_or_else(compute, |(_, value)| value);
    cell.set(Some((now, value)));
    value
}

impl Deref for CachedClocks {
    type Target = Clocks;

    fn deref(&self) -> &Clocks {
        &self.clocks
    }
}

impl DerefMut for CachedClocks {
    fn deref_mut(&mut self) -> &mut Clocks {
        self.entry_time.set(None);
        self.doubt.set(None);
        &mut self.clocks
    }
}
