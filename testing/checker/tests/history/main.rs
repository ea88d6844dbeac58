//! A checker must catch every kind of broken promise, and never accuse an honest ledger.

mod files;
#[rustfmt::skip]
mod office;
#[rustfmt::skip] // It would double the length of each story.
mod past;
mod planted;
mod reference;
mod story;
#[rustfmt::skip]
mod unusual;
