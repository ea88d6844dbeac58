//! x

pub(crate) mod cut;
pub(crate) mod rebuild;
