//! The identity of a certificate's holder.

use std::fmt;

use model::{MemberId, OperatorName};
use serde::{Deserialize, Serialize};
use service::Caller;

/// A certificate's holder. It is stored in the common name, as `member 7`, `operator alice` or
/// `node a1`.
#[derive(Clone, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(into = "String", try_from = "String")]
pub enum Identity {
    Member(MemberId),
    Operator(OperatorName),
    Node(String),
}

impl Identity {
    pub(crate) fn parse(name: &str) -> Option<Self> {
        match name.split_once(' ') {
            Some(("member", number)) => {
                number.parse::<u64>().ok()?.try_into().ok().map(Self::Member)
            }
            Some(("node", name)) => Some(Self::Node(name.to_owned())),
            Some(("operator", name)) => name.parse().ok().map(Self::Operator),
            _ => None,
        }
    }

    /// Returns the caller that this identity acts as on the API port. A node may not use that port.
    pub fn caller(&self) -> Option<Caller> {
        match *self {
            Self::Member(member) => Some(Caller::Member(member)),
            Self::Operator(_) => Some(Caller::Operator),
            Self::Node(_) => None,
        }
    }
}

impl TryFrom<String> for Identity {
    type Error = &'static str;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        Self::parse(&name).ok_or("expected a member, an operator or a node")
    }
}

impl From<Identity> for String {
    fn from(identity: Identity) -> Self {
        identity.to_string()
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Member(member) => write!(formatter, "member {member}"),
            Self::Operator(name) => write!(formatter, "operator {name}"),
            Self::Node(name) => write!(formatter, "node {name}"),
        }
    }
}
