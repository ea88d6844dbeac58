//! Checks what dry runs of a disaster recovery say could be lost, by comparing it with what has
//! really been committed.
//!
//! A dry run changes nothing, so one simulation can afford hundreds of them, each with a different
//! list of lost machines, whereas it makes only a few real recoveries.

use ledger::{Epoch, PartitionId};
use node::Time;
use recovery::{Folders, Plan, Refusal, Risk};
use replication::offline::LogSummary;
use replication::{LogId, NodeId, Site};
use uuid::Uuid;

use super::command::roster;
use crate::coverage::Seen;
use crate::failure::check;
use crate::invariants::{Reference, group};
use crate::nodes::{A, B, Nodes, W, name};
use crate::world::World;

const LISTS: usize = 24;

impl World<'_> {
    /// Returns a list of lost machines for which the plan gives up a survivor's copy of a partition,
    /// if it finds one. A random list seldom does that.
    pub fn check_dry_runs(&mut self) -> Option<Nodes> {
        let mut gives_up_a_copy = None;
        let machines = self.setup.nodes.those(|node| self.is_of_active(node));
        let inspect = |node| (node, self.inspect_directory(node));
        let folders: Vec<_> = machines.iter().map(inspect).collect();
        let roster = roster(self.ledgers.current, &self.topology);
        for _ in 0..LISTS {
            let (some, site) = (Nodes(self.rng.nonce()), self.rng.pick(&[A, B]));
            let most = some | Nodes(self.rng.nonce());
            let survivors =
                machines & self.rng.pick(&[some, most, site, site | W, most & (site | W)]);
            let chosen = folders.iter().filter(|(node, _)| survivors.has(*node));
            let mut folders: Folders =
                chosen.map(|(node, it)| (name(*node).to_owned(), it.clone())).collect();
            folders.entry(name(W.id()).to_owned()).or_default();
            let plan = Plan::new(&roster, &folders, Uuid::max());
            self.check_keeps_what_both_sites_saved(&plan, survivors);
            match plan {
                Ok(plan) => {
                    self.check_dry_run(&plan, survivors);
                    let empties = plan.start.groups.iter().any(|group| !group.emptied.is_empty());
                    if empties || !plan.fallbacks.is_empty() {
                        gives_up_a_copy = Some(self.setup.nodes - survivors);
                    }
                }
                Err(Refusal::WouldNotAddUp { behind, .. }) => {
                    self.trace.coverage.note(Seen::RecoveryWouldNotAddUp);
                    self.check_refusal(PartitionId(behind), &folders)
                }
                Err(_) => {}
            }
        }
        gives_up_a_copy
    }

    /// Notes, after a commit, which sites must have every commit so far. They both must unless a
    /// site holds the grant, or a recovery has left some group that has not committed since.
    pub fn note_what_both_sites_have(&mut self) {
        let last = |it| self.invariants.committed_before(it, Time::MAX);
        if let Some(lasts) = self.partitions().map(last).collect::<Option<Vec<_>>>() {
            if self.disks_of(W.id()).all(|disk| disk.grant().released) {
                self.invariants.saved_in_site = [lasts.clone(), lasts];
                self.invariants.caught_up = None;
            } else {
                self.note_what_a_caught_up_site_has(lasts);
            }
        }
        self.excuse_sites_with_bad_disks();
    }

    pub fn excuse_sites_with_bad_disks(&mut self) {
        for site in Site::BOTH {
            if !(self.bad_disks() & Nodes::of_site(site)).is_empty() {
                self.invariants.saved_in_site[site as usize].clear();
            }
        }
    }

    /// Makes a dry run without the holder of the grant, if this node is in the other site. Call it
    /// when the node has replaced a checkpoint.
    pub fn check_site_could_be_recovered(&mut self, node: NodeId) {
        let Some(holder) = self.machine(W.id()).disk.contents.grant().holder() else { return };
        let site = Nodes::of_site(holder.other()) & self.setup.nodes;
        if site.has(node) && (site & self.outsiders()).is_empty() {
            let folder = |node| (name(node).to_owned(), self.inspect_directory(node));
            let mut folders: Folders = site.iter().map(folder).collect();
            folders.entry(name(W.id()).to_owned()).or_default();
            let plan =
                Plan::new(&roster(self.ledgers.active, &self.topology), &folders, Uuid::max());
            self.check_keeps_what_both_sites_saved(&plan, site);
        }
    }

    /// If all the disks of a site survive, a recovery must keep every entry that was committed while
    /// both sites served, or while that site was caught up, whatever has happened since.
    fn check_keeps_what_both_sites_saved(
        &mut self,
        plan: &Result<Plan, Refusal>,
        survivors: Nodes,
    ) {
        self.excuse_sites_with_bad_disks();
        for site in Site::BOTH {
            if !((Nodes::of_site(site) & self.setup.nodes) - survivors).is_empty() {
                continue;
            }
            let saved = &self.invariants.saved_in_site[site as usize];
            if let Ok(plan) = plan
                && !saved.is_empty()
            {
                self.check_cut(plan, saved);
            }
            for (partition, &last) in self.partitions().zip(saved) {
                let is_kept = match plan {
                    Ok(plan) => kept_log(plan, partition).is_some_and(|log| log.holds(last)),
                    Err(Refusal::WouldNotAddUp { .. } | Refusal::NoCopy(_)) => false,
                    Err(_) => true,
                };
                check!(
                    is_kept,
                    "p{}: site {site} saved {last:?}, and a recovery from {survivors} would lose it: {:?}",
                    partition.0,
                    plan.as_ref().map(|plan| &plan.start.groups)
                );
            }
        }
    }

    /// Checks that the plan keeps every epoch that the logs had committed when they ended in these
    /// entries, since its transfers may have been acknowledged.
    fn check_cut(&self, plan: &Plan, lasts: &[LogId]) {
        let cut = plan.start.topology.log_cuts().last().expect("a recovery adds one");
        let dropped = Epoch(cut.last_epoch).next();
        let had_it = |(reference, last): (&Reference, &LogId)| {
            reference.index_closing(dropped).is_some_and(|index| index <= last.index)
        };
        check!(
            !self.invariants.references().iter().zip(lasts).all(had_it),
            "a recovery from {:?} would say {:?}, and drop epoch {dropped}, which the logs had committed by {lasts:?}",
            plan.survivors.keys(),
            plan.risk
        );
    }

    pub fn check_dry_run(&mut self, plan: &Plan, survivors: Nodes) {
        let epoch = match &plan.risk {
            Some(Risk { since: None, .. }) => return,
            Some(Risk { since: Some(since), .. }) => Some(self.invariants.reaching(*since).0),
            None if survivors.iter().any(|node| self.is_rolled_back(node)) => return,
            None if self.has_unknown_twin(plan) => return,
            None => None,
        };
        let last = |partition| self.invariants.committed_before(partition, Time::MAX);
        // Every answer with an earlier time than the plan states is from an epoch before that one.
        let promised = |partition| {
            let Some(epoch) = epoch else { return last(partition) };
            let reference = self.invariants.reference(partition);
            let entry = reference.entry(reference.index_closing(epoch)?)?;
            Some(LogId { term: entry.term, index: entry.index })
        };
        if let Some(promised) = self.partitions().map(promised).collect::<Option<Vec<_>>>() {
            self.check_cut(plan, &promised);
        }
        for partition in self.partitions() {
            let kept = kept_log(plan, partition);
            let holds = |last| kept.as_ref().is_some_and(|kept| kept.holds(last));
            let (promised, last) = (promised(partition), last(partition));
            check!(
                promised.is_none_or(holds),
                "p{}: a recovery from {survivors} would say {:?}, and lose the entry {promised:?}",
                partition.0,
                plan.risk
            );
            self.trace
                .coverage
                .note_if(promised.is_some() && !last.is_none_or(holds), Seen::DryRunStatedATime);
        }
    }
}

fn kept_log(plan: &Plan, partition: PartitionId) -> Option<LogSummary> {
    let after = plan.start.groups[partition.index()].after;
    let disks = plan.survivors.keys().filter_map(|name| plan.reverted_disk(name));
    let mut logs = disks.filter_map(|mut disk| disk.logs.remove(&group(partition)));
    logs.find(|log| log.last == after && log.history.terms().len() > 0)
}
