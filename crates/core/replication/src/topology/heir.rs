//! The heir: the site that has no votes, and may yet take over from the one that has them all.
//!
//! While a lone site's log names an heir, a quorum is **the witness and a majority of either site**. The other site
//! can then be elected like any candidate, once it has the witness's log. All six replicas are a quorum too, but only
//! for the entry that replaces the witness.
//!
//! Invariant: any two of these quorums share the witness, or two data replicas.
//!
//! See "Handover" in docs/design/replication.md.

use crate::topology::Site;
use crate::topology::group_config::GroupConfig;
use crate::topology::voters::{NodeSet, Voters};

impl GroupConfig {
    /// Whether a site has no votes, either before or after any change of voters that is under way.
    pub fn leaves_a_site_out(&self, voters: Voters) -> bool {
        let lacks_votes = |site| {
            [voters.incoming, voters.outgoing]
                .iter()
                .any(|&half| (half & self.site(site)).is_empty())
        };
        Site::BOTH.into_iter().any(lacks_votes)
    }

    /// The voters of whom a leader or a candidate in this site needs a majority. In the heir's site, its own three
    /// replicas take the place of the lone site's voters.
    pub fn voters_for(&self, site: Site, voters: Voters) -> Voters {
        let own = self.site(site);
        let inherited = |half: NodeSet| {
            if voters.has_heir && (half & own).is_empty() { own } else { half }
        };
        Voters {
            incoming: inherited(voters.incoming),
            outgoing: inherited(voters.outgoing),
            ..voters
        }
    }
}
