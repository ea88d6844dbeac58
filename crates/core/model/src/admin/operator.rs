//! The name under which an operator appears in the audit log.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const LENGTH_MAX: usize = 32;

/// An operator's name. It comes from the certificate, never from a request. Few characters are
/// allowed, so that a name cannot imitate another in a log, or escape from a directory when it is
/// used as a file name.
#[derive(Clone, Copy, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(into = "String", try_from = "String")]
pub struct OperatorName([u8; LENGTH_MAX]);

#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
#[error(
    "an operator's name must start with a letter, and have at most {LENGTH_MAX} lowercase letters, \
     digits, hyphens and underscores"
)]
pub struct BadOperatorName;

/// The operator that every cluster is created with.
impl Default for OperatorName {
    fn default() -> Self {
        "operator".parse().expect("it is a name")
    }
}

impl FromStr for OperatorName {
    type Err = BadOperatorName;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let is_plain =
            name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_'));
        if !is_plain || !name.starts_with(char::is_lowercase) || name.len() > LENGTH_MAX {
            return Err(BadOperatorName);
        }
        let mut padded = [0; LENGTH_MAX];
        padded[..name.len()].copy_from_slice(name.as_bytes());
        Ok(Self(padded))
    }
}

impl TryFrom<String> for OperatorName {
    type Error = BadOperatorName;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        name.parse()
    }
}

impl From<OperatorName> for String {
    fn from(name: OperatorName) -> Self {
        name.to_string()
    }
}

impl fmt::Display for OperatorName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(String::from_utf8_lossy(&self.0).trim_end_matches('\0'))
    }
}

impl fmt::Debug for OperatorName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
