//! Reads. None of them is logged or changes a partition.
//!
//! A balance is read from memory. `scan` reads postings from the archive, for a member's `feed` or an
//! account's `statement`, and a member's `declines`.

pub(crate) mod audit;
pub(crate) mod declines;
pub(crate) mod feed;
mod old_records;
mod runs_by_account;
pub(crate) mod scan;
pub(crate) mod skip_links;
pub(crate) mod statement;
