//! x

pub(crate) mod account;
pub(crate) mod account_table;
pub(crate) mod booking;
pub(crate) mod money;
pub(crate) mod placement;
pub(crate) mod record;
pub(crate) mod transfer;
