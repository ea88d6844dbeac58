//! Checks what dry runs of a disaster recovery say could be lost, by comparing it with what has
//! really been committed.
//!
//! A dry run changes nothing, so one simulation can afford hundreds of them, each with a different
//! list of lost machines, whereas it makes only a few real recoveries.

use ledger::PartitionId;
use node::Time;
use recovery::{Folders, Plan, Refusal};
use uuid::Uuid;

use super::command::roster;
use crate::coverage::Seen;
use crate::failure::check;
use crate::invariants::group;
use crate::nodes::{A, B, Nodes, W, name};
use crate::world::World;

const LISTS: usize = 24;

impl World<'_> {
    /// Returns a list of lost machines for which the plan gives up a survivor's copy of a partition,
    /// if it finds one. A random list seldom does that.
    pub fn check_dry_runs(&mut self) -> Option<Nodes> {
        let mut gives_up_a_copy = None;
        let machines = self.setup.nodes.those(|node| self.is_of_active(node));
        let folders: Vec<_> =
            machines.iter().map(|node| (node, self.inspect_directory(node))).collect();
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
            match Plan::new(&roster, &folders, Uuid::max()) {
                Ok(plan) => {
                    self.check_dry_run(&plan, survivors);
                    if plan.start.groups.iter().any(|group| !group.emptied.is_empty()) {
                        gives_up_a_copy = Some(self.setup.nodes - survivors);
                    }
                }
                Err(Refusal::WouldNotAddUp { behind, .. }) => {
                    self.check_refusal(PartitionId(behind), &folders)
                }
                Err(_) => {}
            }
        }
        gives_up_a_copy
    }

    pub fn check_dry_run(&mut self, plan: &Plan, survivors: Nodes) {
        let safe_before = match &plan.risk {
            Some(risk) => Time::from_secs(risk.since.unwrap_or(0)),
            None if survivors.iter().any(|node| self.is_rolled_back(node)) => return,
            None => Time::MAX,
        };
        for (partition, start) in self.partitions().zip(&plan.start.groups) {
            let mut logs =
                plan.survivors.values().filter_map(|disk| disk.logs.get(&group(partition)));
            let kept = logs.find(|log| log.last == start.after && !log.terms.is_empty());
            let holds = |last| kept.is_some_and(|kept| kept.holds(last));
            let [promised, last] =
                [safe_before, Time::MAX].map(|at| self.invariants.committed_before(partition, at));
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
