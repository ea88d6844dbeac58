//! The Rust client.
//!
//! [`Client`] is what a bank uses: it sends a call until it has a final answer, at whichever node
//! and site can give one. [`Endpoint`] is the layer below, for those who must see every attempt.
//!
//! ```no_run
//! # async fn pay() -> Result<(), Box<dyn std::error::Error>> {
//! # use meridian_client as client;
//! use client::{Client, Options, TransferAnswer};
//! use ledger::{Transfer, TransferId};
//! use service::Caller;
//!
//! let cluster = config::Cluster::load("cluster.json".as_ref())?;
//! let client = Client::new(&cluster, Caller::Member(7.try_into()?), Options::default())?;
//! // Store the ID before sending. After a crash or an error, send the same transfer again.
//! let id = TransferId(rand::random());
//! let transfer = Transfer::new(id, 12.try_into()?, 34.try_into()?, 500.try_into()?)?;
//! match client.transfer(transfer).await? {
//!     TransferAnswer::Settled { .. } => println!("paid"),
//!     refused => println!("not paid: {refused:?}"),
//! }
//! # Ok(())
//! # }
//! ```
//!
//! After a recovery or a restore, every call fails with [`CallError::LedgerChanged`] until the
//! caller has passed the new ID to [`KnownLedger::accept`] on [`Client::ledger`].
//! `docs/integration.md` says what to send again then.

mod accounts_file;
mod answer;
mod backup;
mod broken;
mod client;
mod follower;
mod import;
mod json;
mod known_ledger;
mod link;
pub mod machines;
mod office;
mod past;
mod policy;
mod routes;
mod status;
mod stream;
mod verification;

pub use accounts_file::AccountsFile;
pub use answer::{BalanceAnswer, CallError, NoAnswer, TransferAnswer};
pub use backup::BackupLine;
pub use broken::Broken;
pub use client::{Client, Options};
pub use config::{LedgerChanged, Loss};
pub use follower::Follower;
pub use import::{BadFile, ImportError, Tally, import};
pub use known_ledger::KnownLedger;
pub use office::{AdminError, ChangeAnswer};
pub use past::ReadError;
pub use policy::{NodePolicy, policies};
pub use status::{status, views};
pub use stream::{Calls, Endpoint, NotSent, Replies};
pub use verification::{VerifyError, VerifyOptions, verify};
