//! What a verification finds on one replica. The ledger's `verify` computes it.

pub mod evidence;
pub(crate) mod sketch;
