//! The cluster file, the certificates that identify nodes and callers, and the policy: revocations,
//! rate limits, drains and evictions.
//!
//! One JSON file describes a cluster to its nodes, operators and members, both in production and in
//! a lab. It contains no secrets, only their paths, and each secret is read only when it is needed.
//! Every machine therefore gets the same file, and only its own keys.
//!
//! Creating a cluster and issuing certificates need the `authority` feature, which a bank's client
//! does not enable.

#[cfg(feature = "authority")]
mod authority;
mod cert_reload;
mod certificate;
#[cfg(feature = "authority")]
mod create;
mod credentials;
mod drain_check;
mod error;
mod exit;
mod explain;
mod file;
mod files;
mod follows;
mod generations;
mod history;
mod identity;
mod issued;
#[cfg(feature = "authority")]
mod issuing;
mod ledger_id;
mod lineage;
mod lone_limits;
mod machines;
mod mark;
mod node;
mod notary;
mod notes;
mod peer_clock;
mod policy;
mod policy_file;
mod presence;
mod relay;
#[cfg(feature = "authority")]
mod request;
#[cfg(feature = "authority")]
mod restore;
mod revocation_check;
mod roots;
mod serial;
mod sightings;
mod signature;
mod size;
mod standby;
#[cfg(feature = "authority")]
mod succession;
mod tls;
mod trust;
mod two_person;
mod vouches;

pub use certificate::Certificate;
pub use credentials::Credentials;
pub use error::Error;
pub use exit::exit;
pub use explain::explain;
pub use file::Cluster;
pub use files::{create_public, save_public, text_of};
pub use follows::{FollowedLedger, Follows};
pub use generations::Generations;
pub use history::{AccessKey, Bucket, History, ObjectStore, StorePlace};
pub use identity::Identity;
#[cfg(feature = "authority")]
pub use issuing::Arrival;
pub use ledger_id::{
    LEDGER_HEADER, LOSS_HEADER, LedgerChanged, Loss, Origin, Predecessor, new_ledger_id,
};
pub use lineage::Takeover;
pub use lone_limits::LONE_LIMITS_MAX;
pub use node::{Node, NodePlan, Site, check_address, check_name, server_name};
pub use notary::{Notary, Signed};
pub use notes::{RecentActs, note, note_of_confirmed_limit};
pub use peer_clock::PeerClock;
pub use policy::{
    Amendment, BackupMark, Eviction, EvictionThreshold, Limit, LimitSet, Limited, Policy,
    REVOCATION_SPREADS_WITHIN, Stamp, Versioned,
};
pub use policy_file::PolicyFile;
pub use presence::{Presence, presence_of};
pub use relay::relay_server_name;
pub use revocation_check::{
    ANSWERS_AWAITED_MAX, INTENT_LASTS, PeerView, answers_awaited, could_serve_after_evicting,
    could_serve_despite_cuts, could_serve_without,
};
pub use roots::{RootName, Roots, is_same_authority};
pub use serial::Serial;
pub use sightings::{Sighting, Sightings};
pub use signature::{DocumentSigner, DocumentVerifier};
pub use size::Size;
pub use standby::{Closure, Standby, Succession};
pub use tls::anonymous_api_tls;
pub use trust::Trust;
pub use two_person::{CONFIRM_WITHIN, Consent, TwoPersonRule};
pub use vouches::{VouchRequest, Vouched, Vouches};

/// How long before its expiry the warnings about a node's certificate begin. The alert
/// `MeridianCertificateExpiring` gives the same notice.
pub const EXPIRY_NOTICE: std::time::Duration = std::time::Duration::from_secs(60 * 24 * 3600);
