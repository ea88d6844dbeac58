//! The ways in which traffic may differ from the contract workload, so that nothing is tuned to one
//! workload.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Shape {
    pub hot_debit_percent: u8,
    pub hot_credit_percent: u8,
    /// Sends transfers in bursts of this many at the same instant, together with the reads and
    /// resubmissions among them.
    pub burst: Option<NonZeroU32>,
    /// Makes every account thin and equally busy, with no hot account, and gives every bank equally
    /// many.
    pub near_limits: bool,
    /// IDs are a prefix and a counter, and account numbers are multiples of a round number.
    pub structured: bool,
}

impl Shape {
    pub const CONTRACT: Self = Self {
        hot_debit_percent: 15,
        hot_credit_percent: 25,
        burst: None,
        near_limits: false,
        structured: false,
    };
}
