//! The cluster file, and the certificates that say who is who.
//!
//! One JSON file describes a cluster to its nodes, its operators and its members, in production and in
//! a lab alike. It holds no secret, only the paths of secrets, and each is read only when it is needed.
//! So every machine gets the same file and just the keys that are its own.

mod authority;
mod create;
mod error;
mod file;
mod identity;
mod node;
mod tls;

pub use create::NodePlan;
pub use error::Error;
pub use file::{Cluster, Credentials};
pub use identity::Identity;
pub use node::{Node, Site};
