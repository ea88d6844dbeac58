//! Keeps whole archive segments, encrypted, in several independent object stores.
//!
//! [`Stores`] uploads a segment to every store, reads any part of it from whichever answers, and
//! refills one store from another. Its calls block, and each request in them has a deadline.
//! The caller decides what to upload, and when a local copy may go.
//! See journal/decisions/163-old-history-in-object-storage.md.
//!
//! Invariant: a store is believed about nothing. A read returns bytes that were sealed under this key,
//! for this name and this offset, or it fails.
//!
//! Invariant: no object is deleted, and a segment is replaced only if it fails authentication or has rotted.
//!
//! | Module | Subject |
//! |---|---|
//! | `name`, `seal` | What an object is called, and its encrypted format |
//! | `location`, `folder`, `http`, `access_key`, `trust` | Where a store is, and how it is reached |
//! | `backend` | One store: its requests, their deadlines, and its label |
//! | `stores` | All of them together: reads, uploads, inspections and repairs |

mod access;
mod access_key;
mod backend;
mod error;
mod folder;
mod http;
mod location;
mod name;
mod seal;
mod stores;
mod trust;

pub use access_key::{AccessKey, KeySource};
pub use backend::Backend;
pub use error::{Error, Fault};
pub use location::{Location, S3};
pub use name::{GROUP_LEN, Name, Series};
pub use seal::{CONTENT_LEN, Key, OBJECT_LEN, SEGMENT_LEN, TABLE_LEN, digest};
pub use stores::{Deadlines, Inspection, MarkCopy, Stores};
