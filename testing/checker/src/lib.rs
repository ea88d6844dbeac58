//! The record of what clients saw, and its checker.
//!
//! A recorder turns a run into [`Event`]s, and hands them to a [`Checker`], to a [`Writer`], or to
//! both. Nothing here knows the inside of a node, so one checker serves the simulator, the local
//! cluster and real machines, and shares no mistake with the code that it judges.
//!
//! A verdict is sound if the recorder keeps four rules. Events may come in any order.
//! 1. Record the terms of each existing account that an attempt names, as they stood before the
//!    first attempt. An account without terms is taken not to exist.
//! 2. Record every attempt, the unanswered ones too. Nobody else may use those accounts or IDs, or
//!    suspend their members.
//! 3. Use one clock. `sent` may be early and an answer's time late, never the reverse.
//! 4. Note a cut only for the time in which nothing could cross the link, in either direction.
//!
//! It is strictest if the recorder ends by sending each transfer whose outcome is unknown until it
//! is known, and then reading the accounts that were touched.

mod admin;
mod admin_lines;
mod check;
mod event;
mod file;
mod lines;
mod queries;
mod query_lines;
mod verdict;

pub use admin::{AdminAnswer, AdminAttempt, AdminRequest};
pub use check::Checker;
pub use event::{Answer, Attempt, Event, Fault, Request, Site, Time};
pub use file::{ReadError, Reader, Writer};
pub use lines::{read_lines, write_line};
pub use queries::{Found, Lookup, Page};
pub use verdict::{Coverage, Promise, Verdict, Violations};
