//! A node's telemetry: metrics for Prometheus, logs, and the last few minutes of activity for the
//! console.
//!
//! Nothing that decides a final answer reads any of this, so it may use the wall clock, randomness
//! and process-wide state.
//!
//! Invariant: its memory use is bounded, and its cost for each call is one clock read and a few
//! atomic additions. All other work is done once a second, or on request.

mod calls;
mod hottest;
mod log;
mod log_queue;
mod lookups;
mod members;
mod memory;
mod metrics;
mod recent;

pub use calls::Timer;
pub use log::{LOG_FILTER_VARIABLE, OPERATOR_TARGET, log_to_stderr};
pub use log_queue::{log_has_room, stuck_log};
pub use lookups::DiskLookup;
pub use members::MemberCounts;
pub use memory::note_memory;
pub use metrics::{Business, Expiries, metrics};
pub use recent::{Recent, recent, record_every_second};

use std::time::{Duration, SystemTime};

pub fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
