//! The grant: the witness's decision, for all groups at once, of which site may commit alone. This
//! is the arbitration that prevents split brain.
//!
//! If each group decided for itself, a cut link would leave some groups running in each site, and
//! neither site could settle a transfer that spans them. Only the witness issues grants. Every
//! packet carries one, and every node stores the greatest that it has seen.
//!
//! Invariant: a grant is held until every group has committed its `Close`, or the other site has
//! every entry that the witness has acknowledged, and is handed the next one. It never expires.
//!
//! `failover::arbitration` decides when a grant is issued and released.
//!
//! See "The grant" in docs/design/replication.md.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::topology::Site;

/// How many times flapping can double the hold-down.
const DOUBLINGS_MAX: u8 = 4;

/// The order of the fields matters, because the derived `Ord` decides which of two grants is the
/// greater.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Grant {
    pub number: u64,
    pub released: bool,
    pub site: Site,
    /// How many grants came shortly before this one. Each of them doubles the hold-down.
    pub flaps: u8,
    /// The number of the first grant since the last release. A renewal keeps it, so a node that was
    /// away can tell whether its site has caught up in between.
    pub first: u64,
}

impl Default for Grant {
    fn default() -> Self {
        Self { number: 0, released: true, site: Site::A, flaps: 0, first: 0 }
    }
}

impl Grant {
    /// The site that may commit alone, if the grant has not been released.
    pub fn holder(self) -> Option<Site> {
        (!self.released).then_some(self.site)
    }

    /// Whether the site other than `site` holds the grant.
    pub(crate) fn excludes(self, site: Site) -> bool {
        self.holder() == Some(site.other())
    }

    /// Whether `site` may commit alone in a group whose newest `Close` entry is for the grant
    /// `closing`.
    ///
    /// A group must not use a grant after it has logged the `Close`. The witness may release the
    /// grant as soon as that entry commits, and the other site could then take over without the
    /// entries that were committed alone.
    pub(crate) fn covers(self, site: Site, closing: u64) -> bool {
        self.holder() == Some(site) && closing < self.number
    }

    /// How long the other site must stay caught up before it votes again.
    pub(crate) fn hold_down(self, first: Duration) -> Duration {
        first * (1 << self.flaps.min(DOUBLINGS_MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn held(site: Site, number: u64) -> Grant {
        Grant { number, released: false, site, ..Grant::default() }
    }

    #[test]
    fn only_the_holder_commits_alone_and_only_until_the_group_closes_the_grant() {
        let released = Grant { released: true, ..held(Site::A, 3) };
        let cases = [
            ("the holder", held(Site::A, 3), 2, true),
            ("the other site holds it", held(Site::B, 3), 2, false),
            ("the group has closed the grant", held(Site::A, 3), 3, false),
            ("the grant is released", released, 2, false),
        ];
        for (case, grant, closing, covered) in cases {
            assert_eq!(grant.covers(Site::A, closing), covered, "{case}");
        }
    }
}
