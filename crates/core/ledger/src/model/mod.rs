//! The ledger's data: money, accounts, transfers, and the records that are kept of them.

pub(crate) mod account;
mod account_index;
pub(crate) mod account_table;
pub(crate) mod booking;
pub(crate) mod by_member;
pub(crate) mod money;
pub(crate) mod new_records;
pub(crate) mod placement;
pub(crate) mod record;
pub(crate) mod timestamp;
pub(crate) mod transfer;
