//! Tests that the checker detects every kind of broken promise, and reports nothing for a correct
//! ledger.

#[rustfmt::skip]
mod caps;
mod files;
#[rustfmt::skip]
mod admin;
#[rustfmt::skip] // It would double the length of each scenario.
mod queries;
mod payments;
mod planted;
mod reference;
mod scenario;
#[rustfmt::skip]
mod times;
#[rustfmt::skip]
mod unusual;
