//! The seven nodes of one group: their ranks, and which of them should vote.

use serde::{Deserialize, Serialize};

use crate::facts::Position;
use crate::topology::{NodeId, Site};
use crate::voters::NodeSet;

pub const REPLICAS_PER_SITE: usize = 3;

/// A replica on its way from one machine to another in the same site. `moves` tells the steps.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Move {
    pub from: NodeId,
    pub to: NodeId,
    /// The version of the topology that announced it.
    pub(crate) begun: u64,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Members {
    /// In each site: the one that should lead, the other voter, and the spare.
    ranked: [[NodeId; REPLICAS_PER_SITE]; 2],
    sites: [NodeSet; 2],
    /// Where the leader belongs while no site holds the grant.
    pub leading_site: Site,
    pub witness: NodeId,
    /// The voters with which the log began, whoever holds it now.
    pub first_voters: NodeSet,
    pub moving: Option<Move>,
    /// How far the log had committed when a move or a recovery last changed the group. A shorter log may name
    /// voters that have gone, so it can neither lead nor tell a restarted member whom to ask.
    pub changed_at: Position,
}

impl Members {
    /// Roles rotate from machine to machine. The leading site alternates along each lap of the
    /// machines and flips between laps, so that two laps give every machine one leader.
    pub fn place(group: usize, machines: &[Vec<NodeId>; 2], witness: NodeId) -> Self {
        let ranked =
            machines.each_ref().map(|site| std::array::from_fn(|rank| site[(group + rank) % site.len()]));
        let lap = machines[0].len();
        Self {
            first_voters: ranked.iter().flat_map(|site| &site[..2]).copied().chain([witness]).collect(),
            moving: None,
            changed_at: Position::default(),
            ranked,
            sites: ranked.map(NodeSet::from_iter),
            leading_site: Site::BOTH[(group % lap + group / lap) % 2],
            witness,
        }
    }

    /// The newcomer takes the rank of the one that leaves.
    pub fn after(mut self, Move { from, to, .. }: Move, committed: Position) -> Self {
        self.ranked.as_flattened_mut().iter_mut().filter(|node| **node == from).for_each(|node| *node = to);
        Self { sites: self.ranked.map(NodeSet::from_iter), moving: None, changed_at: committed, ..self }
    }

    pub fn ranked(&self, site: Site) -> [NodeId; REPLICAS_PER_SITE] {
        self.ranked[site as usize]
    }

    /// The data replicas, the best leader first.
    pub fn succession(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.ranked(self.leading_site).into_iter().chain(self.ranked(self.leading_site.other()))
    }

    /// The lesser, the more work: 0 should lead, 2 and 5 are the spares.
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

    pub fn data(&self) -> NodeSet {
        self.sites[0] | self.sites[1]
    }

    pub fn all(&self) -> NodeSet {
        self.data().with(self.witness)
    }

    /// Two voters in each site and the witness, or only those of a site that is `alone`. Nodes with
    /// a lesser `drawback` come first, and then those of higher rank.
    ///
    /// Invariant: unless a site is alone, every majority without the witness spans both sites.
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
            ranked.into_iter().filter(|&node| among.has(node)).take(count as usize).collect::<NodeSet>()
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
