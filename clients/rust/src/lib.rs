//! The Rust client.
//!
//! [`Client`] is what a bank uses: it retries a call until the call has a final answer, and fails
//! over between nodes and sites. [`Endpoint`] is the layer below it, for programs that need to see
//! every attempt.
//!
//! ```no_run
//! # async fn pay() -> Result<(), Box<dyn std::error::Error>> {
//! # use meridian_client as client;
//! # let (stored_ledger_id, store_ledger_id) = (|| None, drop);
//! use client::{Client, KnownLedger, Options, TransferAnswer};
//! use model::Transfer;
//! use service::Caller;
//!
//! let cluster = config::Cluster::load("cluster.json".as_ref())?;
//! let (caller, options) = (Caller::Member(7.try_into()?), Options::default());
//! let client = match stored_ledger_id() {
//!     Some(id) => Client::with_ledger(&cluster, caller, options, KnownLedger::new(id))?,
//!     None => Client::first_contact(&cluster, caller, options)?,
//! };
//! store_ledger_id(client.ledger().id());
//! // Store the ID before sending. After a crash or an error, send the same transfer again.
//! let id = client::new_id();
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
//! `docs/ledger-change.md` explains which transfers to resend after that.

mod accounts_file;
mod admin;
mod answer;
mod attempt_error;
mod backup;
mod batch;
mod certificates;
mod client;
mod copies;
mod csv_file;
mod dial;
mod discovery;
mod doubts;
mod follower;
mod import;
mod json;
mod known_ledger;
mod link;
pub mod machines;
mod members;
mod payments;
mod policy;
mod probes;
mod proposals;
mod queries;
mod routes;
mod series;
mod status;
mod stream;
mod upgrade;
mod verdicts;
mod verification;

pub use accounts_file::AccountsFile;
pub use admin::{AdminError, ChangeAnswer};
pub use answer::{BalanceAnswer, CallError, NoAnswer, TransferAnswer};
pub use attempt_error::AttemptError;
pub use backup::{BackupClient, ReportAnswer};
pub use certificates::CertificateSurvey;
pub use client::{Client, Options};
pub use config::{LedgerChanged, Loss};
pub use csv_file::{BadFile, Cell, CsvFile, Holds, Repeats};
pub use discovery::{DiscoveryError, discover};
pub use follower::Follower;
pub use import::{ImportError, ImportSummary, import};
pub use known_ledger::KnownLedger;
pub use members::OwnChangeAnswer;
pub use payments::PaymentAnswer;
pub use policy::{NoPolicy, NodePolicy, policies, vouch};
pub use proposals::{Proposal, ProposalError, ProposalList, Proposals};
pub use queries::ReadError;
pub use series::call_each;
pub use service::Batch;
pub use status::{status, views};
pub use stream::{Calls, Endpoint, NotSent, Replies};
pub use upgrade::{UpgradeError, Upgraded, upgrade};
pub use verdicts::{Subject, report_verdict};
pub use verification::{VerifyError, VerifyOptions, verify};
pub use wire::Terms;

/// Makes a time-ordered ID (UUIDv7), which costs a node the same however long the ledger's history is.
pub fn new_id() -> model::TransferId {
    // Without a counter, all the other 74 bits are random, so no payee can guess the next ID.
    model::TransferId(uuid::Uuid::new_v7(uuid::Timestamp::now(uuid::NoContext)).as_u128())
}
