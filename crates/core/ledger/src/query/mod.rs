//! Reads. None of them is logged or changes a partition.
//!
//! A balance is read from memory. `scan` reads postings from the archive, for a member's `feed` or an
//! account's `statement`, and a member's `declines`. A live feed is read from the `feed_tail`.

pub(crate) mod audit;
pub(crate) mod declines;
pub(crate) mod feed;
pub(crate) mod feed_tail;
pub(crate) mod old_records;
pub(crate) mod scan;
pub(crate) mod statement;
