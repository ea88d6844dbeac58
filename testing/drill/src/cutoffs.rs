//! Measures how long a run's cut-offs took, and how they affected the transfers around them.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use load::{Latencies, Timeline};
use serde::Serialize;

use crate::figures::ms;

/// The longest that a cut-off may take while nothing fails.
const LIMIT_MS: f64 = 5_000.0;

#[derive(Debug, Serialize)]
pub struct CutoffFigures {
    pub cutoffs: u64,
    pub cutoff_p50_ms: f64,
    pub cutoff_max_ms: f64,
    /// The p99 of the transfers that were due in the same tenth of a second as any part of a
    /// cut-off.
    pub p99_ms_near_cutoffs: Option<f64>,
}

impl CutoffFigures {
    /// `None` if there was no cut-off.
    pub(crate) fn new(spans: &[Range<Duration>], timeline: &Timeline) -> Option<Self> {
        let mut times: Latencies = spans.iter().map(|span| span.end - span.start).collect();
        Some(Self {
            cutoffs: times.count(),
            cutoff_p50_ms: ms(times.quantile(0.5)?),
            cutoff_max_ms: ms(times.quantile(1.0)?),
            p99_ms_near_cutoffs: timeline.transfers_near(spans).quantile(0.99).map(ms),
        })
    }

    pub(crate) fn missed(&self) -> Option<String> {
        (self.cutoff_max_ms > LIMIT_MS).then(|| format!("a cut-off took more than {LIMIT_MS} ms"))
    }
}

impl fmt::Display for CutoffFigures {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cutoffs, cutoff_p50_ms: p50, cutoff_max_ms: max, p99_ms_near_cutoffs } = self;
        write!(out, "{cutoffs} taken, p50 {p50:.1} ms, max {max:.1} ms")?;
        p99_ms_near_cutoffs
            .map_or(Ok(()), |p99| write!(out, "; p99 of the transfers during them {p99:.1} ms"))
    }
}
