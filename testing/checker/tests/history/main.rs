//! A checker must catch every kind of broken promise, and never accuse an honest ledger.

mod files;
#[rustfmt::skip]
mod admin;
#[rustfmt::skip] // It would double the length of each story.
mod queries;
mod planted;
mod reference;
mod scenario;
#[rustfmt::skip]
mod unusual;
