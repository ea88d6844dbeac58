//! The versions of the peer protocol that one release writes and reads.
//!
//! Pairs of nodes do not negotiate a version, because a log entry is replicated and applied exactly
//! as its leader wrote it. Two releases can therefore run side by side only if each reads what the
//! other writes.

use std::fmt;

use model::Rules;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The release number of this program. Its first part is the newest version that it knows.
pub const RELEASE: &str = "10.0.0";

#[derive(Clone, Copy, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct Versions {
    pub writes: u8,
    pub reads_from: u8,
    pub reads_to: u8,
}

impl Versions {
    /// Those of this release, on a disk that has reached this version.
    pub const fn at(version: Rules) -> Self {
        let (reads_from, reads_to) = (Rules::OLDEST_SERVED.protocol(), Rules::NEWEST.protocol());
        Self { writes: version.protocol(), reads_from, reads_to }
    }

    pub const fn only(version: u8) -> Self {
        Self { writes: version, reads_from: version, reads_to: version }
    }

    pub fn reads(self, version: u8) -> bool {
        (self.reads_from..=self.reads_to).contains(&version)
    }

    /// Whether each of the two releases can read what the other writes.
    pub fn works_with(self, other: Self) -> bool {
        self.reads(other.writes) && other.reads(self.writes)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { writes, reads_from, reads_to } = self;
        if reads_from == reads_to {
            write!(formatter, "writes and reads version {writes}")
        } else {
            write!(formatter, "writes version {writes} and reads {reads_from} to {reads_to}")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_release_is_numbered_by_its_newest_version_and_serves_under_two_at_most() {
        assert!(RELEASE.starts_with(&format!("{}.", Rules::NEWEST)), "{RELEASE}");
        assert!(Rules::served().count() <= 2);
    }

    #[test]
    fn a_change_of_format_can_be_rolled_out_only_through_the_release_that_learnt_to_read_it() {
        let (learner, writer) = (
            Versions { reads_to: 4, ..Versions::only(3) },
            Versions { reads_from: 3, ..Versions::only(4) },
        );
        let releases = [Versions::only(3), learner, writer, Versions::only(4)];
        for (place, one) in releases.iter().enumerate() {
            for (other_place, &other) in releases.iter().enumerate() {
                assert_eq!(
                    one.works_with(other),
                    place.abs_diff(other_place) <= 1,
                    "{one}, and {other}"
                );
            }
        }
    }
}
