//! Backups of the whole ledger: `take` one from a running cluster, `check` it offline, and
//! `restore` it.
//!
//! A backup is one consistent cut ([`ledger::BackupCut`]) and each partition's archive up to it.
//! Archives only grow, so a backup adds just the records since the one before. They are the same
//! bytes on every replica, so any node can take over from one that fails.
//!
//! ```text
//! N/manifest.json         what backup N consists of, and the cluster's policy
//! N/PARTITION.snapshot    what was in flight, the members' sums and feeds, the audit log and the cut-offs
//! N/PARTITION.records     the archive since the backup before
//! partial/                the backup that is being taken, or was interrupted
//! ```
//! Invariant: a numbered directory is complete and durable before it has its number, and never
//! changes.

mod archive;
mod check;
mod crew;
mod directory;
mod manifest;
mod restore;
mod source;
mod take;

pub use check::{Checked, Contents};
pub use directory::{BackupDirectory, Defect};
pub use manifest::Manifest;
pub use restore::Destination;
pub use take::{BYTES_PER_SECOND, Options, Taken, take};

/// Hears a line about what is going on, many times a second.
pub type Progress<'a> = &'a dyn Fn(&str);
