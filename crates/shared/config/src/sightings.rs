//! The certificates that one node has seen since it started, as `GET /v1/certificates` shows them.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Certificate, RootName, Serial};

#[derive(Clone, Debug, Deserialize, JsonSchema, Serialize)]
pub struct Sightings {
    /// The certificate in the node's own files.
    pub own: Option<Certificate>,
    pub callers: Vec<Sighting>,
    /// The revocations by name, which an issuer must know of.
    #[schemars(with = "Vec<String>")]
    pub ranges: Vec<Serial>,
    /// Whether the node is in touch with a leader, and so has the policy of the nodes that serve.
    /// If not, it may have missed a revocation.
    pub in_touch: bool,
    /// The roots of the certificate authority that the node trusts.
    #[serde(default)]
    #[schemars(with = "Vec<String>")]
    pub roots: Vec<RootName>,
}

/// A member's or an operator's certificate that a node has admitted.
#[derive(Clone, Debug, Deserialize, JsonSchema, Serialize)]
pub struct Sighting {
    pub certificate: Certificate,
    /// How many connections that use it are open.
    pub connections: usize,
}
