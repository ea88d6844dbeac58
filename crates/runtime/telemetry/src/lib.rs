//! What a node tells of itself: metrics for Prometheus, logs, and the last few minutes for the
//! console.
//!
//! It only watches. Nothing that decides an answer reads any of it, so it may use the wall clock,
//! chance, and state that is global to the process. Invariant: its memory is bounded, and a call
//! costs it one look at the clock and a few atomic additions. Everything else is done once a
//! second, or when somebody asks.

mod calls;
mod hottest;
mod log;
mod metrics;
mod recent;

pub use calls::Timer;
pub use log::{LOG_FILTER_VARIABLE, log_to_stderr};
pub use metrics::metrics;
pub use recent::{Recent, keep_watch, recent};

use std::time::{Duration, SystemTime};

pub fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
