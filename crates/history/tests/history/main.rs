//! A checker must catch every kind of broken promise, and never accuse an honest ledger.

mod files;
mod planted;
mod reference;
mod story;
mod unusual;
