//! What the API knows about operators' keys, as an operator's call carries it to the gateway.

use std::fmt;
use std::sync::Arc;

use model::{KeySerial, Voter};
use serde::Serialize;

/// The caller's key, and the revocations that its node knew when the call arrived.
#[derive(Clone, Serialize)]
pub struct Credential {
    pub key: KeySerial,
    #[serde(skip)]
    is_revoked: Arc<dyn Fn(&Voter) -> bool + Send + Sync>,
}

impl Credential {
    pub fn new(
        key: KeySerial,
        is_revoked: impl Fn(&Voter) -> bool + Send + Sync + 'static,
    ) -> Self {
        Self { key, is_revoked: Arc::new(is_revoked) }
    }

    pub fn has_revoked(&self, voter: &Voter) -> bool {
        (self.is_revoked)(voter)
    }
}

/// That of a cluster without certificates, such as the simulator's.
impl Default for Credential {
    fn default() -> Self {
        Self::new(KeySerial::default(), |_| false)
    }
}

impl PartialEq for Credential {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl Eq for Credential {}

impl fmt::Debug for Credential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Credential").field("key", &self.key).finish_non_exhaustive()
    }
}
