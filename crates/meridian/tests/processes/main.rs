//! Tests that drive the real program from outside, as seven processes with sockets, TLS and fsyncs.
//!
//! They check the answers and that service resumes, but never the speed, so they also pass on a
//! small machine.

mod backups;
mod certificates;
mod document;
mod drills;
mod fuzzing;
mod harness;
mod kills;
mod line;
mod machines;
mod mistakes;
mod monitoring;
mod office;
mod openapi;
mod payments;
mod reading;
mod recovery;
mod recovery_by_shell;
mod scale;
mod shapes;
mod strangers;
mod tidiness;
mod upkeep;
mod verifying;
