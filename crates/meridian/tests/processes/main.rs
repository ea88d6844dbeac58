//! The real program: seven processes, with sockets, TLS and synced disks, driven from outside.
//!
//! These tests judge answers and the return of service, never speed, so they hold on a small
//! machine.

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
