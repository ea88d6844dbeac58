//! The history of what clients sent and received, and the checker that judges it against the
//! promises in `docs/promises.md`.
//!
//! A recorder turns a run into [`Event`]s, and gives them to a [`Checker`], to a [`Writer`], or to
//! both. The checker treats the cluster as a black box, so the same checker serves the simulator, a
//! lab and real machines.
//!
//! Events may be recorded in any order. The verdict is sound if the recorder follows four rules:
//! - Record the opening of each existing account that an attempt names, as it was before the first
//!   attempt. An account without an opening is assumed not to exist.
//! - Record every attempt, including those that were never answered. No other client may use those
//!   accounts or IDs, or suspend their members.
//! - Use one clock. The time of sending may be too early and the time of an answer too late, but
//!   never the reverse.
//! - Record a cut only for the time in which nothing could cross the link in either direction.
//!
//! The check is strictest if the recorder finishes by retrying each transfer until its outcome is
//! known, and then reads every account that was used.

mod admin;
mod admin_lines;
mod check;
mod event;
mod file;
mod lines;
mod queries;
mod query_lines;
mod step_lines;
mod steps;
mod verdict;

pub use admin::{AdminAnswer, AdminAttempt, AdminRequest};
pub use check::Checker;
pub use event::{Answer, Attempt, Event, Fault, Request, Site, Time};
pub use file::{ReadError, Reader, Writer};
pub use lines::{read_lines, write_line};
pub use queries::{Found, Lookup, Page};
pub use steps::{StepAnswer, StepAttempt, StepLookup, StepPage};
pub use verdict::{Coverage, Promise, Verdict, Violations};
