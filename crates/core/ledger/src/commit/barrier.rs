//! A barrier, which waits for every vote on which a leader may have acknowledged a transfer early.
//!
//! A leader answers from a transfer's two votes before its own log has them (`early_ack`). Anything
//! that could make that answer wrong, such as blocking the account, waits here. The partition sends
//! a request down every channel, and the barrier closes when every partition has acknowledged it. A
//! leader stops acknowledging credits early when it sees the first such acknowledgement.
//!
//! Invariant: every transfer that was acknowledged early before a barrier closed has had its votes
//! matched here by the time that it closes.

use std::mem;

use serde::{Deserialize, Serialize};

use crate::{AdminOpId, Amount, Balance, Change, Request};

/// A credit is acknowledged early only up to this amount, and only to a balance up to [`ROOMY`].
const SMALL: u64 = 1 << 36;
const ROOMY: i64 = 1 << 62;
/// Between these two, and again above this one, is room for 2^25 small credits: more than can be in
/// flight.
const CROWDED: i64 = ROOMY + ROOMY / 2;

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Barrier {
    closed: u64,
    /// This is zero while no barrier is open.
    acks_missing: usize,
    waiting: Vec<BarrierAction>,
}

/// An action that takes effect only when a barrier closes.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub(crate) enum BarrierAction {
    /// A credit that could make one that was acknowledged early overflow.
    Credit(Request),
    Change(AdminOpId, Change),
}

impl Barrier {
    /// How many barriers have closed. They are numbered from 1.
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

    /// Returns the number of the request to send to all partitions, unless a barrier is open
    /// already. That one will do, since no leader acknowledges early past its acknowledgements
    /// until it has closed.
    pub fn open(&mut self, partitions: usize, action: Option<BarrierAction>) -> Option<u64> {
        self.waiting.extend(action);
        (self.acks_missing == 0).then(|| {
            self.acks_missing = partitions;
            self.closed + 1
        })
    }

    /// Returns the actions that have waited, if this was the last acknowledgement.
    pub fn count_ack(&mut self) -> Vec<BarrierAction> {
        self.acks_missing -= 1;
        if self.acks_missing > 0 {
            return Vec::new();
        }
        self.closed += 1;
        // After a change of leader, a credit that was acknowledged early can be among them. It goes
        // first, so that it is sure to fit.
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
    balance
        .credit(amount)
        .is_some_and(|after| after.0 > if is_small(amount) { CROWDED } else { ROOMY })
}

fn is_small(amount: Amount) -> bool {
    amount.get() <= SMALL
}
