//! The figures for the payrolls of a benchmark, and their target.

use std::fmt;

use load::Latencies;
use serde::Serialize;

/// The median payroll may take this many times as long as the median transfer.
const WAIT_RATIO_MAX: f64 = 5.0;

#[derive(Debug, Serialize)]
pub struct PayrollFigures {
    pub payrolls: u64,
    pub payrolls_ordered: bool,
    pub payroll_p50_ms: f64,
    pub payroll_max_ms: f64,
    /// The median payroll's wait, divided by the median transfer's.
    pub payroll_wait_ratio: f64,
}

impl PayrollFigures {
    pub(crate) fn new(mut waits: Latencies, ordered: bool, transfer_p50_ms: f64) -> Option<Self> {
        let mut millis = |share| Some(waits.quantile(share)?.as_micros() as f64 / 1e3);
        let (payroll_p50_ms, payroll_max_ms) = (millis(0.5)?, millis(1.0)?);
        Some(Self {
            payrolls: waits.count(),
            payrolls_ordered: ordered,
            payroll_p50_ms,
            payroll_max_ms,
            payroll_wait_ratio: (100.0 * payroll_p50_ms / transfer_p50_ms).round() / 100.0,
        })
    }

    pub(crate) fn missed(&self) -> Option<String> {
        let ratio = self.payroll_wait_ratio;
        (ratio > WAIT_RATIO_MAX).then(|| {
            format!(
                "a payroll took {ratio} times one transfer's wait, not {WAIT_RATIO_MAX} or less"
            )
        })
    }
}

impl fmt::Display for PayrollFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} {} batches of 1,000: p50 {:.1} ms, which is {} times one transfer's; max {:.1} ms",
            self.payrolls,
            if self.payrolls_ordered { "ordered" } else { "independent" },
            self.payroll_p50_ms,
            self.payroll_wait_ratio,
            self.payroll_max_ms
        )
    }
}
