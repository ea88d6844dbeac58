//! The cluster file, the certificates that say who is who, and the policy that revokes and limits
//! them.
//!
//! One JSON file describes a cluster to its nodes, its operators and its members, in production and
//! in a lab alike. It holds no secret, only the paths of secrets, and each is read only when it is
//! needed. So every machine gets the same file and just the keys that are its own.
//!
//! Creating a cluster and issuing certificates need the `authority` feature, which a bank's client
//! leaves off.

#[cfg(feature = "authority")]
mod authority;
mod certificate;
#[cfg(feature = "authority")]
mod create;
mod credentials;
mod error;
mod exit;
mod explain;
mod file;
mod files;
mod identity;
#[cfg(feature = "authority")]
mod issuing;
mod ledger_id;
mod machines;
mod node;
mod objection;
mod own;
mod policy;
mod policy_file;
#[cfg(feature = "authority")]
mod succession;
mod tls;

#[cfg(feature = "authority")]
pub use authority::CERTIFICATE_DAYS;
pub use certificate::{Certificate, Serial};
pub use credentials::Credentials;
pub use error::Error;
pub use exit::exit;
pub use explain::explain;
pub use file::Cluster;
pub use identity::Identity;
pub use ledger_id::{LEDGER_HEADER, LOSS_HEADER, LedgerChanged, Loss, Predecessor, new_ledger_id};
pub use node::{Node, NodePlan, Site, check_address, check_name, server_name};
pub use policy::{Amendment, Eviction, Limit, LimitSet, Limited, Policy, Stamp, Versioned};
pub use policy_file::PolicyFile;
