//! Waiting for every vote that a leader may have answered on.
//!
//! A leader tells a transfer's outcome from its two votes, before its own log has them (`foresight`).
//! Whatever could make that answer wrong waits here. The partition sends a mark down every channel, and
//! closes the fence when each has echoed it. A leader stops foreseeing at the first echo that it sees.
//! Invariant: all that was foreseen before a fence closed has met here by the time that it does.

use std::mem;

use serde::{Deserialize, Serialize};

use crate::{Amount, Balance, Change, OrderId, Request};

/// Only a credit up to this amount is foreseen, and only to a balance up to [`ROOMY`].
const SMALL: u64 = 1 << 36;
const ROOMY: i64 = 1 << 62;
/// Between these two, and again above this one, is room for 2^25 small credits: more than can be in flight.
const CROWDED: i64 = ROOMY + ROOMY / 2;

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Fence {
    closed: u64,
    /// Zero while no fence is open.
    acks_missing: usize,
    waiting: Vec<BarrierAction>,
}

/// What takes effect only as a fence closes.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub(crate) enum BarrierAction {
    /// It could leave no room for a foreseen credit.
    Credit(Request),
    Change(OrderId, Change),
}

impl Fence {
    /// How many fences have closed. They are numbered from 1.
    pub fn closed(&self) -> u64 {
        self.closed
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn holds_a_credit(&self) -> bool {
        self.waiting.iter().any(|action| matches!(action, BarrierAction::Credit(_)))
    }

    pub fn forget_credits(&mut self) {
        self.waiting.retain(|action| !matches!(action, BarrierAction::Credit(_)));
    }

    /// Returns the number of the mark to send to all partitions, unless one is out already. That one will
    /// do, since nobody foresees beyond its echoes until it has closed.
    pub fn open(&mut self, partitions: usize, action: Option<BarrierAction>) -> Option<u64> {
        self.waiting.extend(action);
        (self.acks_missing == 0).then(|| {
            self.acks_missing = partitions;
            self.closed + 1
        })
    }

    /// Returns what has waited, if this was the last echo.
    pub fn count_ack(&mut self) -> Vec<BarrierAction> {
        self.acks_missing -= 1;
        if self.acks_missing > 0 {
            return Vec::new();
        }
        self.closed += 1;
        // A foreseen credit can be among them after a change of leaders, and must find its room.
        self.waiting.sort_by_key(
            |action| !matches!(action, BarrierAction::Credit(it) if is_small(it.transfer.amount)),
        );
        mem::take(&mut self.waiting)
    }
}

/// Whether this credit will fit, whichever others come before it.
pub(crate) fn is_sure_to_fit(amount: Amount, balance: Balance) -> bool {
    is_small(amount) && balance.0 <= ROOMY
}

/// Whether this credit could take the room on which [`is_sure_to_fit`] counts.
pub(crate) fn crowds(amount: Amount, balance: Balance) -> bool {
    balance.credit(amount).is_some_and(|after| after.0 > if is_small(amount) { CROWDED } else { ROOMY })
}

fn is_small(amount: Amount) -> bool {
    amount.get() <= SMALL
}
