//! What an operator can ask for, and what the audit log says of it.

pub mod admin_op;
pub(crate) mod audit_entry;
pub mod change;
pub mod confirmation;
pub mod cutoff;
pub mod operator;
pub mod proposal;
pub mod totals;
