//! Online backup: `cut` takes a consistent cut of all partitions, and `rebuild` turns a cut and the
//! archives into a ledger again.

pub(crate) mod cut;
pub(crate) mod rebuild;
mod version_13;
