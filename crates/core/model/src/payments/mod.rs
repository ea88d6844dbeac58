//! A payment is a series of *steps* under one ID: see the ledger's `passes::steps`.
//!
//! | Module | Subject |
//! |---|---|
//! | `terms`, `step` | What a member may ask for, and how that can end |
//! | `follow_up` | What it may ask for after the first step |
//! | `notice`, `decline` | What a step leaves in the members' feeds and lists |
//! | `codec` | Fast forms of the derived encodings |

pub mod codec;
pub mod decline;
pub mod follow_up;
pub mod notice;
pub(crate) mod open_hold;
pub mod step;
pub mod terms;
