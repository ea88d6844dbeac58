//! Wide quorums, of which any two share two data replicas, or else the witness.
//!
//! Two of Raft's majorities may share just one replica. If its machine is cloned or reverted with its memory, no
//! process starts, so it can help to elect a leader that lacks an entry which it had acknowledged. Every commit and
//! every election therefore needs a wide quorum as well as a majority, and one copy cannot fork two of those.
//!
//! | Voters | Without the witness | With the witness |
//! |---|---|---|
//! | In both sites | Two replicas of each site | Any four replicas, or a whole site |
//! | In one site | All three of its replicas | Two of them |
//!
//! Learners count, so that one slow or dead machine in each site delays nothing. A site then needs its learner to
//! take over, so the log *excuses* one that is away. It no longer counts, and the two voters stand for the whole site.
//!
//! Invariant: this only ever adds a wait. Whatever is committed or elected, Raft would have allowed too.
//!
//! See "Wide quorums" in docs/design/replication.md.

use crate::topology::Site;
use crate::topology::group_config::GroupConfig;
use crate::topology::voters::{NodeSet, Voters};

impl GroupConfig {
    /// Whether `nodes` includes a wide quorum, both before and after any change of voters that is under way.
    pub fn is_wide_quorum(&self, voters: Voters, nodes: NodeSet) -> bool {
        let is_wide_among = |voting: NodeSet| {
            // For each site, the replicas that count, and how many of them a quorum without the witness has.
            let sites = Site::BOTH.map(|site| {
                let (replicas, own) = (self.site(site), self.site(site) & voting);
                if (self.site(site.other()) & voting).is_empty() {
                    (replicas, replicas.len())
                } else if voters.excuses(site) || own.len() < 2 {
                    (own, own.len())
                } else {
                    (replicas, 2)
                }
            });
            if nodes.has(self.witness) {
                // The fewest replicas that `nodes` can share with such a quorum.
                let shared =
                    sites.map(|(counted, needed)| needed.saturating_sub((counted - nodes).len()));
                shared.iter().sum::<u32>() >= 2
            } else {
                sites.iter().all(|&(counted, needed)| (counted & nodes).len() >= needed)
            }
        };
        is_wide_among(voters.incoming) && (!voters.is_joint() || is_wide_among(voters.outgoing))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::topology::NodeId;

    fn group() -> GroupConfig {
        let site = |first| (first..first + 3).map(NodeId).collect();
        GroupConfig::place(0, &[site(1), site(4)], NodeId(7))
    }

    fn subsets() -> impl Iterator<Item = NodeSet> {
        (0..128u8).map(|bits| group().all().those(|node| bits >> (node.0 - 1) & 1 == 1))
    }

    /// Every configuration with at least two data voters, which is more than ever arise.
    fn configurations() -> impl Iterator<Item = Voters> {
        let sets = subsets().filter(|&it| (it & group().data()).len() >= 2);
        let excuses = [[false, false], [false, true], [true, false], [true, true]];
        sets.flat_map(move |it| excuses.map(|excused| Voters { excused, ..Voters::simple(it) }))
    }

    #[test]
    fn any_two_wide_quorums_share_two_replicas_or_the_witness() {
        let group = group();
        for voters in configurations() {
            let quorums: Vec<_> =
                subsets().filter(|&it| group.is_wide_quorum(voters, it)).collect();
            for (&one, &other) in quorums.iter().flat_map(|it| quorums.iter().map(move |o| (it, o)))
            {
                let shared = one & other;
                assert!(
                    shared.len() >= 2 || shared.has(group.witness),
                    "{one:?} {other:?} {voters:?}"
                );
            }
        }
    }

    #[test]
    fn a_wide_quorum_outlasts_any_two_machines_or_one_site() {
        let (group, voters) = (group(), Voters::simple(group().first_voters));
        let sites = Site::BOTH.map(|site| group.site(site));
        for dead in subsets().filter(|it| it.len() <= 2).chain(sites) {
            assert!(group.is_wide_quorum(voters, group.all() - dead), "{dead:?}");
        }
    }

    #[test]
    fn a_site_takes_over_without_its_learner_only_once_that_is_excused() {
        let (group, voters) = (group(), Voters::simple(group().first_voters));
        let survivors = group.first_voters - group.site(Site::A);
        assert!(!group.is_wide_quorum(voters, survivors));
        assert!(group.is_wide_quorum(Voters { excused: [false, true], ..voters }, survivors));
    }
}
