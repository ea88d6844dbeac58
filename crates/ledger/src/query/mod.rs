//! x

pub(crate) mod balance;
pub(crate) mod feed;
pub(crate) mod scan;
pub(crate) mod skip_links;
pub(crate) mod statement;
