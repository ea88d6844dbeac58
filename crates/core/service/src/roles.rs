//! The roles in an operator's certificate, and the permissions that each gives.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Permission;

/// Every role includes what a viewer may do.
#[derive(Clone, Copy, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Viewer,
    Backup,
    Cluster,
    Treasury,
}

impl Role {
    pub const ALL: [Self; 4] = [Self::Viewer, Self::Backup, Self::Cluster, Self::Treasury];

    pub fn name(self) -> &'static str {
        match self {
            Self::Viewer => "viewer",
            Self::Backup => "backup",
            Self::Cluster => "cluster",
            Self::Treasury => "treasury",
        }
    }

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|role| role.name() == name)
    }
}

impl Permission {
    /// The role that an operator needs for it.
    pub fn role(self) -> Role {
        match self {
            Self::Monitor | Self::ReadAccounts | Self::Inspect => Role::Viewer,
            Self::BackUp => Role::Backup,
            Self::RunCluster => Role::Cluster,
            Self::Pay | Self::RunTreasury => Role::Treasury,
        }
    }
}

/// A set of roles. It has no default, so that no missing record can pass for every role.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(from = "Vec<Role>", into = "Vec<Role>")]
pub struct Roles(u8);

impl Roles {
    /// Every role, which is what a certificate that names none has.
    pub fn all() -> Self {
        Role::ALL.into_iter().collect()
    }

    pub fn are_all(&self) -> bool {
        *self == Self::all()
    }

    pub fn include(self, role: Role) -> bool {
        self.iter().any(|held| held == role || role == Role::Viewer)
    }

    fn iter(self) -> impl Iterator<Item = Role> {
        Role::ALL.into_iter().filter(move |&role| self.0 >> role as u8 & 1 == 1)
    }
}

impl FromIterator<Role> for Roles {
    fn from_iter<I: IntoIterator<Item = Role>>(roles: I) -> Self {
        Self(roles.into_iter().fold(0, |bits, role| bits | 1 << role as u8))
    }
}

impl From<Vec<Role>> for Roles {
    fn from(roles: Vec<Role>) -> Self {
        roles.into_iter().collect()
    }
}

impl From<Roles> for Vec<Role> {
    fn from(roles: Roles) -> Self {
        roles.iter().collect()
    }
}

impl fmt::Display for Roles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&Vec::from_iter(self.iter().map(Role::name)).join(" "))
    }
}
