//! A secret that the data nodes share, and that the witness lacks.
//!
//! The witness stores some things on the data nodes' behalf, which a disaster recovery reads back.
//! Each has a message authentication code under this key, so the witness can withhold one, but cannot
//! make one up.

use std::fmt;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

#[derive(Clone, Copy, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct SitesKey(pub [u8; 16]);

impl SitesKey {
    /// The code of a value. One that was made for another `purpose` or another ledger does not match.
    pub fn code(self, purpose: &str, ledger: u128, value: &impl Serialize) -> u64 {
        SipHasher24::new_with_key(&self.0).hash(&crate::codec::encode(&(purpose, ledger, value)))
    }
}

impl fmt::Debug for SitesKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SitesKey(..)")
    }
}

/// The key, and the ID of the ledger in whose name it is used.
#[derive(Clone, Copy, Debug, Default)]
pub struct Signer {
    pub key: SitesKey,
    pub ledger: u128,
}
