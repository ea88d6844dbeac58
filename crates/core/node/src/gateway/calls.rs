//! A gateway's calls in their order of arrival, indexed by [`CallRef`].

use std::collections::VecDeque;

use ledger::CallRef;
use replication::NodeId;

use crate::message;

/// A finished call leaves an empty slot until all older calls have finished. Every call has a
/// deadline, so the number of slots is bounded.
pub(super) struct Calls<T> {
    oldest: CallRef,
    slots: VecDeque<Option<T>>,
}

impl<T> Calls<T> {
    pub fn new(me: NodeId, incarnation: u64) -> Self {
        Self { oldest: message::first_origin(me, incarnation), slots: VecDeque::new() }
    }

    pub fn oldest(&self) -> CallRef {
        self.oldest
    }

    pub fn push(&mut self, call: T) -> CallRef {
        self.slots.push_back(Some(call));
        CallRef(self.oldest.0 + self.slots.len() as u64 - 1)
    }

    pub fn get(&mut self, origin: CallRef) -> Option<&mut T> {
        self.slots.get_mut(origin.0.checked_sub(self.oldest.0)? as usize)?.as_mut()
    }

    /// Returns the first call at or after the cursor, and moves the cursor past it.
    pub fn next_from(&mut self, cursor: &mut CallRef) -> Option<(CallRef, &mut T)> {
        let from = cursor.0.saturating_sub(self.oldest.0) as usize;
        self.slots.range_mut(from..).zip(self.oldest.0 + from as u64..).find_map(
            |(slot, number)| {
                *cursor = CallRef(number + 1);
                Some((CallRef(number), slot.as_mut()?))
            },
        )
    }

    pub fn remove(&mut self, origin: CallRef) -> T {
        let call = self.slots[(origin.0 - self.oldest.0) as usize]
            .take()
            .expect("a call finishes only once");
        while self.slots.pop_front_if(|slot| slot.is_none()).is_some() {
            self.oldest.0 += 1;
        }
        call
    }
}
