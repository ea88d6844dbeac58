//! The seven nodes of one Raft group: which should lead, which should vote, and which are learners.

use serde::{Deserialize, Serialize};

use crate::log_id::LogId;
use crate::topology::voters::{NodeSet, Voters};
use crate::topology::{NodeId, Site};

pub const REPLICAS_PER_SITE: usize = 3;

/// A replica that is moving from one machine to another in the same site. `membership::rebalance`
/// describes the steps.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Move {
    pub from: NodeId,
    pub to: NodeId,
    /// The version of the topology that announced it.
    pub(crate) begun: u64,
}

/// The placement of one group: three replicas in each site, and the witness.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct GroupConfig {
    /// For each site: the preferred leader, the other voter, and the learner.
    ranked: [[NodeId; REPLICAS_PER_SITE]; 2],
    sites: [NodeSet; 2],
    /// Where the leader belongs while no site holds the grant.
    pub leading_site: Site,
    pub witness: NodeId,
    /// The voters with which the log began, even if the replicas have moved since.
    pub first_voters: NodeSet,
    pub moving: Option<Move>,
    /// The commit position when a move or a disaster recovery last changed the group. A shorter log
    /// may name voters that have gone, so its replica must not lead, and restart recovery must not
    /// take the list of voters from it.
    pub changed_at: LogId,
}

impl GroupConfig {
    /// Chooses the initial placement of a group. It takes the next three machines of each site, so
    /// every machine gets about as many replicas.
    ///
    /// If a site has a multiple of three machines, each has the same role in all its groups, and all
    /// leaders are on a third of the machines of site A. Every epoch waits for every log, so that is
    /// faster, and fewer machines can stop the ledger by failing.
    pub fn place(group: usize, machines: &[Vec<NodeId>; 2], witness: NodeId) -> Self {
        Self::starting_at(group * REPLICAS_PER_SITE, Site::A, machines, witness)
    }

    pub(crate) fn starting_at(
        first: usize,
        leading_site: Site,
        machines: &[Vec<NodeId>; 2],
        witness: NodeId,
    ) -> Self {
        let ranked = machines
            .each_ref()
            .map(|site| std::array::from_fn(|rank| site[(first + rank) % site.len()]));
        Self {
            first_voters: ranked
                .iter()
                .flat_map(|site| &site[..2])
                .copied()
                .chain([witness])
                .collect(),
            moving: None,
            changed_at: LogId::default(),
            ranked,
            sites: ranked.map(NodeSet::from_iter),
            leading_site,
            witness,
        }
    }

    /// The placement after a move. The new replica takes the rank of the one that leaves.
    pub fn after(mut self, Move { from, to, .. }: Move, committed: LogId) -> Self {
        self.ranked
            .as_flattened_mut()
            .iter_mut()
            .filter(|node| **node == from)
            .for_each(|node| *node = to);
        Self {
            sites: self.ranked.map(NodeSet::from_iter),
            moving: None,
            changed_at: committed,
            ..self
        }
    }

    pub fn ranked(&self, site: Site) -> [NodeId; REPLICAS_PER_SITE] {
        self.ranked[site as usize]
    }

    /// The six data replicas, in order of preference as leader.
    pub fn succession(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.ranked(self.leading_site).into_iter().chain(self.ranked(self.leading_site.other()))
    }

    /// The node's place in `succession`: 0 is the preferred leader, and 2 and 5 are the learners.
    pub fn role(&self, node: NodeId) -> Option<usize> {
        self.succession().position(|other| other == node)
    }

    pub fn site(&self, site: Site) -> NodeSet {
        self.sites[site as usize]
    }

    pub fn site_of(&self, node: NodeId) -> Option<Site> {
        Site::BOTH.into_iter().find(|&site| self.site(site).has(node))
    }

    /// The other replicas in this one's site.
    pub fn beside(&self, node: NodeId) -> NodeSet {
        self.site_of(node).map(|site| self.site(site).without(node)).unwrap_or_default()
    }

    /// The six replicas that store entries, which is all but the witness.
    pub fn data(&self) -> NodeSet {
        self.sites[0] | self.sites[1]
    }

    pub fn all(&self) -> NodeSet {
        self.data().with(self.witness)
    }

    /// Whether `nodes` has three data replicas, among them a voter of each site. An entry that they
    /// all hold survives the loss of either site, or of any two machines.
    pub fn spans_both_sites(&self, voters: Voters, nodes: NodeSet) -> bool {
        let in_each_site = |half: NodeSet| {
            Site::BOTH.iter().all(|&site| !(self.site(site) & half & nodes).is_empty())
        };
        (nodes & self.data()).len() >= 3
            && in_each_site(voters.incoming)
            && in_each_site(voters.outgoing)
    }

    /// Whether these voters include two replicas of each site and the witness, both before and
    /// after any change that is under way.
    pub fn votes_in_both_sites(&self, voters: Voters) -> bool {
        [voters.incoming, voters.outgoing].into_iter().all(|half| {
            half.has(self.witness) && self.sites.iter().all(|&site| (site & half).len() == 2)
        })
    }

    /// Chooses the voters from `among`: two in each site and the witness, or none from the other
    /// site if one site serves `alone`. Nodes with a lower `drawback` are preferred, and then those
    /// of higher rank.
    ///
    /// Invariant: unless a site serves alone, every majority without the witness spans both sites.
    /// Otherwise an entry could commit in one site, and be lost with it.
    pub fn choose_voters<Key: Ord>(
        &self,
        among: NodeSet,
        alone: Option<Site>,
        fit: NodeSet,
        drawback: impl Fn(NodeId) -> Key,
    ) -> NodeSet {
        let best = |site, count: u32| {
            let mut ranked = self.ranked(site);
            ranked.sort_by_key(|&node| drawback(node));
            ranked
                .into_iter()
                .filter(|&node| among.has(node))
                .take(count as usize)
                .collect::<NodeSet>()
        };
        let witness = among - self.data();
        match alone {
            // Three local voters, if all are fit, keep the distant witness out of elections.
            Some(site) if (fit & among).covers(self.site(site)) => self.site(site),
            Some(site) => best(site, 2) | witness,
            None => {
                let fewest = (among & self.sites[0]).len().min((among & self.sites[1]).len());
                let each = if witness.is_empty() { fewest.min(2) } else { 2 };
                best(Site::A, each) | best(Site::B, each) | witness
            }
        }
    }
}
