//! Where a certificate and its private key are stored.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// The PEM files of a certificate and its private key.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    pub cert: PathBuf,
    pub key: PathBuf,
}

impl Credentials {
    pub(crate) fn named(directory: &Path, name: &str) -> Self {
        Self {
            cert: directory.join(format!("{name}.pem")),
            key: directory.join(format!("{name}.key")),
        }
    }
}
