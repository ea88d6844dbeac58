//! Works out what a site has saved while the other holds the grant, which a recovery from its disks
//! must keep even if the verdict warns of a loss.

use std::time::Duration;

use ledger::PartitionId;
use node::Time;
use replication::{LogId, Site};

use crate::clock::ms;
use crate::invariants::group;
use crate::nodes::{Nodes, W};
use crate::world::World;

/// A leader may not notice that a site was caught up for less than this.
const NOTICED_AFTER: Duration = ms(100);

/// A time in which the site without the grant has a caught-up replica in every partition.
pub struct CaughtUp {
    site: Site,
    since: Time,
    /// Each partition's last commit at one moment of that time, until the site has stored it.
    commits: Vec<LogId>,
    awaited: Vec<PartitionId>,
}

impl World<'_> {
    /// Call it after each commit under a grant, with each partition's last commit.
    pub(super) fn note_what_a_caught_up_site_has(&mut self, lasts: Vec<LogId>) {
        let before = self.invariants.caught_up.take();
        let site = self.machine(W.id()).disk.contents.grant().holder().map(Site::other);
        let Some(site) = site.filter(|&site| self.is_caught_up_everywhere(site)) else { return };
        let new = CaughtUp { site, since: self.now, commits: Vec::new(), awaited: Vec::new() };
        let mut caught_up = before.filter(|it| it.site == site).unwrap_or(new);
        let CaughtUp { since, commits, awaited, .. } = &mut caught_up;
        awaited.retain(|&of| !self.has_logged(site, of, commits[of.index()]));
        if awaited.is_empty() && self.now >= *since + NOTICED_AFTER {
            let saved = std::mem::replace(commits, lasts);
            awaited.extend(self.partitions());
            if !saved.is_empty() {
                self.invariants.saved_in_site[site as usize] = saved;
            }
        }
        self.invariants.caught_up = Some(caught_up);
    }

    fn is_caught_up_everywhere(&self, site: Site) -> bool {
        let is_caught_up = |partition| {
            let replicas = self.replicas_of(partition);
            let running = replicas.iter().filter_map(|it| Some(self.node(it)?.replicator()));
            let leaders = running.filter_map(|it| Some((it.leading(group(partition))?, it)));
            let (_, leader) = leaders.max_by_key(|&(term, _)| term)?;
            let mut in_site = (replicas & Nodes::of_site(site)).iter();
            Some(in_site.any(|it| leader.is_caught_up(it, group(partition))))
        };
        (self.bad_disks() & Nodes::of_site(site)).is_empty()
            && self.partitions().all(|partition| is_caught_up(partition) == Some(true))
    }

    fn has_logged(&self, site: Site, partition: PartitionId, commit: LogId) -> bool {
        (self.replicas_of(partition) & Nodes::of_site(site)).iter().any(|node| {
            let entry = self.machine(node).disk.contents.entry(group(partition), commit.index);
            entry.is_some_and(|entry| entry.term == commit.term)
        })
    }
}
