//! What a new ledger inherits from the old one, and the promises that span the two.
//!
//! The new ledger's history begins as a copy of the old one's. If the plan says that nothing can be
//! lost, every answer stays in that history. Otherwise the answers since the ledger reached the
//! settlement time that the plan states are recorded as never given. The usual checks then require the
//! new ledger to honour all the other answers.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{Epoch, PartitionId};
use node::Time;
use recovery::{Folder, Folders, Plan, Risk};
use replication::offline::{GroupStart, LogSummary};
use replication::{NodeId, Topology};
use service::{Call, Reply};
use uuid::Uuid;

use super::command::node_named;
use super::ledgers::Records;
use crate::clients::Sent;
use crate::coverage::Seen;
use crate::disk::Contents;
use crate::failure::check;
use crate::invariants::{Reference, group};
use crate::nodes::{Nodes, W, name};
use crate::trace::say;
use crate::world::World;

/// How a ledger came from an earlier one.
pub(super) struct Origin {
    plan: Plan,
    /// The answers from this time on may no longer be true. It is `Time::MAX` if nothing can be
    /// lost.
    void_from: Time,
    /// The log that the plan keeps for each partition.
    kept: Vec<LogSummary>,
    /// Whether the old ledger's own witness was converted, and not a new one.
    has_parents_witness: bool,
    /// Whether another machine with that witness's identity has since returned to the old ledger.
    has_second_witness: bool,
    /// True while the old ledger cannot serve: its witness has been converted to this ledger, all its
    /// processes have been down at the same time, and none has reached a second witness since.
    has_fenced_parent: bool,
}

/// The survivors' disks as they were when a run of the command sealed them. The disks themselves
/// may be swapped before the command makes its plan.
#[derive(Default)]
pub(super) struct SealedDisks {
    disks: BTreeMap<NodeId, Contents>,
    any_is_rolled_back: bool,
}

impl SealedDisks {
    pub fn note(&mut self, world: &mut World, node: NodeId) {
        self.any_is_rolled_back |= world.is_rolled_back(node);
        self.disks.insert(node, world.machine(node).disk.contents.clone());
    }
}

impl World<'_> {
    /// Creates the records of the plan's ledger, unless they exist already.
    ///
    /// Returns false if the plan would lose even the opening of the accounts, which the `checker`
    /// crate relies on.
    pub(super) fn register_ledger(
        &mut self,
        plan: &Plan,
        sealed: &SealedDisks,
        has_new_witness: bool,
    ) -> bool {
        let named: Nodes = plan.survivors.keys().map(|name| node_named(name)).collect();
        check!(named.has(W.id()), "the plan has no witness");
        let survivors = if has_new_witness { named - W } else { named };
        if !self.ledgers.origins.contains_key(&plan.ledger) {
            let is_rolled_back =
                sealed.any_is_rolled_back || survivors.iter().any(|it| self.is_rolled_back(it));
            let void_from = match plan.risk {
                Some(Risk { since: None, .. }) => Time::ZERO,
                Some(Risk { since: Some(since), .. }) => {
                    self.within(plan.old_ledger, |world| world.invariants.reaching(since).1)
                }
                None if is_rolled_back || self.has_unknown_twin(plan) => Time::ZERO,
                None => Time::MAX,
            };
            // If the verdict may be wrong, a reader's cursor could rightly stop the new ledger, which no run may do.
            if void_from == Time::MAX {
                self.setup.continued.insert(plan.ledger, plan.old_ledger);
            }
            if !self.within(plan.old_ledger, |world| {
                world.create_successor(plan, sealed, survivors, void_from)
            }) {
                return false;
            }
        }
        self.ledgers.converting = self.ledgers.converting | survivors;
        self.ledgers.planned = plan.ledger;
        if plan.ledger == self.ledgers.current {
            self.install_listed_machines();
        }
        true
    }

    /// Call this before a machine stores the plan. It keeps a copy of the disk, so that the old
    /// ledger's commits still count as stored there.
    pub(super) fn note_conversion(&mut self, node: NodeId, plan: &Plan) {
        let disk = self.machine(node).disk.contents.clone();
        self.within(self.ledger_of(node), |world| world.machine_mut(node).lost.push(disk.into()));
        if plan.ledger > self.ledgers.current {
            self.move_on_to(plan.ledger);
        }
    }

    /// Call this when a witness of `ledger` returns that an operator had given up. If a resumed
    /// recovery put a new one in its place, the ledger has two. Converting one of them to a later
    /// ledger then does not stop the machines that were given up from serving, if they reach the other.
    /// That is the second way to lose a transfer in `docs/failures.md`.
    pub(super) fn note_second_witness(&mut self, ledger: Uuid) {
        for origin in self.ledgers.origins.values_mut().filter(|it| it.plan.old_ledger == ledger) {
            origin.has_second_witness = true;
        }
    }

    /// Checks the active ledger against the recoveries that have replaced it.
    pub fn check_old_ledger(&mut self) {
        let (ledger, is_down) =
            (self.ledgers.active, self.running().iter().all(|it| !self.is_of_active(it)));
        let Some(successor) = self.successor_of(ledger) else { return };
        let reaches_witness =
            |node| self.is_of_active(node) && self.replicator(node).is_alive(W.id());
        let is_witness_reached = (self.running() - W).iter().any(reaches_witness);
        let origin = self.ledgers.origins.get_mut(&successor).expect("it was found there");
        origin.has_fenced_parent |= origin.has_parents_witness && is_down;
        origin.has_fenced_parent &= !(origin.has_second_witness && is_witness_reached);
        let (origin, id) = (&self.ledgers.origins[&successor], ledger.as_u128());
        for (reference, kept) in self.invariants.references().iter().zip(&origin.kept) {
            let last = reference.last_committed_by(u64::MAX).unwrap_or_default();
            check!(
                origin.void_from < Time::MAX || kept.holds(last),
                "p{}: the plan said that nothing can be lost, and ledger {id} has committed {last:?}",
                reference.ledger().id().0
            );
        }
        let leader = self.partitions().find_map(|partition| self.leader(partition));
        check!(
            !origin.has_fenced_parent || leader.is_none(),
            "{} has restarted, and leads in ledger {id} although the witness has left it",
            leader.map_or("", name)
        );
    }

    /// Judges each earlier ledger's history on its own.
    pub fn check_earlier_histories(&mut self) {
        for ledger in self.ledgers.parked.keys().copied().collect::<Vec<_>>() {
            self.within(ledger, |world| {
                world.check_old_ledger();
                let (id, verdict) = (ledger.as_u128(), world.verdict());
                check!(
                    verdict.violations() == 0,
                    "the history of ledger {id} breaks a promise\n{verdict}"
                );
            });
        }
    }

    /// Returns whether a client accepts an answer from the active ledger. Clients never go back to
    /// an earlier ledger.
    ///
    /// When the clients first hear from a new ledger, they send again every transfer that was
    /// answered since the time that its plan states.
    pub fn clients_accept_ledger(&mut self) -> bool {
        let (active, known) = (self.ledgers.active, self.clients.ledger);
        if active == self.ledgers.current && active > known {
            self.clients.ledger = active;
            let successors = self
                .ledgers
                .origins
                .range(known..=active)
                .filter(|(successor, _)| **successor > known);
            let since = successors.map(|(_, origin)| origin.void_from).min().unwrap_or(Time::MAX);
            let mut transfers = BTreeSet::new();
            for Sent { caller, call, reply, .. } in self.ledgers.parked[&known].calls.clone() {
                if let (Call::Transfer(transfer), Some((at, Reply::Decided { .. }))) =
                    (&call, reply)
                    && at >= since
                    && transfers.insert(*transfer)
                {
                    self.trace.coverage.note(Seen::TransferSentAgainAfterRecovery);
                    self.clients.send_until_answered(self.now, caller, call);
                }
            }
        }
        active == self.clients.ledger
    }

    /// Checks a refusal with `WouldNotAddUp`. It is justified only if every surviving log of the
    /// partition lacks a committed entry, or follows old history that no survivor has.
    pub(super) fn check_refusal(&mut self, partition: PartitionId, folders: &Folders) {
        let with_data = || folders.values().filter(|folder| !folder.is_blank());
        let ledger =
            with_data().filter_map(|folder| folder.ledger).max().expect("some directory has data");
        let last = self.within(ledger, |world| {
            world.invariants.reference(partition).last_committed_by(u64::MAX)
        });
        let topologies = with_data().filter_map(|folder| folder.disk.topology.as_ref());
        let topology =
            topologies.max_by_key(|it| it.version()).expect("a directory with data has one");
        let replicas = topology.replicas(group(partition)).into_iter();
        let copies = Vec::from_iter(replicas.filter_map(|node| {
            let folder = folders.get(name(node))?;
            let log = folder.disk.logs.get(&group(partition))?;
            let gap = folder.archive_gaps.get(&group(partition)).copied();
            Some((log, gap.filter(|&gap| gap <= log.base.index)))
        }));
        let whole = copies.iter().filter(|(_, gap)| gap.is_none());
        let reached = whole.map(|(log, _)| log.committed.index).max();
        let mut logs = copies.iter().filter(|&&(_, gap)| gap <= reached).map(|(log, _)| log);
        check!(
            !logs.any(|log| log.holds(last.unwrap_or_default())),
            "p{}: the recovery is refused, and yet a survivor has every commit",
            partition.0
        );
    }

    /// Checks the advice to give up a directory. It is wrong if `ledger` has never had a leader, and
    /// was planned from that very directory, which may then be the last copy of the data.
    pub(super) fn check_is_given_up(&mut self, name: &str, folder: &Folder, ledger: Uuid) {
        let planned = self.ledgers.origins[&ledger].plan.survivors.get(name);
        let is_intact = folder.sealed && planned == Some(&folder.disk);
        check!(
            !is_intact || self.within(ledger, |world| world.invariants.any_leader_was_elected()),
            "the operator is told to give up {name}, which is an intact survivor of ledger {}",
            ledger.as_u128()
        );
    }

    pub fn is_of_active(&self, node: NodeId) -> bool {
        self.ledger_of(node) == self.ledgers.active
    }

    /// Returns the ledger that was recovered from this one, among the ancestors of the current
    /// ledger.
    fn successor_of(&self, ledger: Uuid) -> Option<Uuid> {
        let parent = |successor: &Uuid| Some(self.ledgers.origins.get(successor)?.plan.old_ledger);
        std::iter::successors(Some(self.ledgers.current), parent)
            .find(|successor| parent(successor) == Some(ledger))
    }

    /// Whether the node's disk has been rolled back to an earlier copy, and the node has not caught
    /// up since.
    pub fn is_rolled_back(&mut self, node: NodeId) -> bool {
        self.machine(node).disk.contents.metadata.is_earlier_copy
            && self.within(self.ledger_of(node), |world| !world.machine(node).lost.is_empty())
    }

    /// Creates the new ledger's records from the old ledger's. The old ledger must be the active
    /// one.
    fn create_successor(
        &mut self,
        plan: &Plan,
        sealed: &SealedDisks,
        survivors: Nodes,
        void_from: Time,
    ) -> bool {
        let topology = Topology::clone(&plan.start.topology);
        let (references, kept): (Vec<_>, Vec<_>) =
            self.partitions().map(|partition| self.inherited_log(plan, sealed, partition)).unzip();
        let mut invariants = self.invariants.successor(&self.setup, references, self.now);
        let is_open = |account| {
            invariants.reference(self.setup.placement.of_account(account)).opening(account)
        };
        if self.clients.workload.openings().iter().any(|opening| is_open(opening.account).is_none())
        {
            return false;
        }
        let lasts = self
            .invariants
            .references()
            .iter()
            .filter_map(|reference| reference.last_committed_by(u64::MAX));
        let gives_up_commits = lasts.zip(&kept).any(|(last, kept)| !kept.holds(last));
        for (old, new) in self.invariants.references().iter().zip(invariants.references()) {
            check!(
                gives_up_commits || new.archive.starts_with(&old.archive),
                "p{}: every commit has survived, and yet the new ledger has another history",
                old.ledger().id().0
            );
        }
        check_surviving_epochs(self.invariants.references(), invariants.references());
        self.trace.coverage.note_if(gives_up_commits, Seen::RecoveryGaveUpCommits);
        self.trace
            .coverage
            .note_if(gives_up_commits && void_from > Time::ZERO, Seen::RecoveryStatedATime);
        say!(
            self,
            Events,
            "ledger {} is planned, with answers void from {void_from:?}",
            plan.ledger.as_u128()
        );
        self.check_risk_is_passed_on(plan);

        invariants.topologies.insert(topology.version(), plan.start.topology.clone());
        let keep = |sent: &Sent| Sent {
            reply: sent.reply.clone().filter(|(at, _)| *at < void_from),
            ..sent.clone()
        };
        // Until a survivor has caught up, it may lack entries that the new ledger counts as
        // committed, so it is treated as having had a bad disk. A witness that loses its disk
        // before it is converted leaves the same state as one that loses it just afterwards.
        let placeholder = |node| {
            let mut disk = Contents::default();
            if W.has(node) {
                disk.metadata.ledger = Some(plan.ledger);
                disk.write(plan.survivors[name(node)].conversion(node, &plan.start));
            }
            disk
        };
        let lost = |node| {
            (survivors | W).has(node).then(|| placeholder(node).into()).into_iter().collect()
        };
        let records = Records {
            invariants,
            nodes: topology.nodes().collect(),
            topology,
            being_replaced: Nodes::default(),
            calls: self.clients.calls.iter().map(keep).collect(),
            readers: self.readers.inherited(void_from),
            lost: self.setup.possible_nodes.iter().map(lost).collect(),
        };
        self.ledgers.parked.insert(plan.ledger, records);
        self.ledgers.origins.insert(
            plan.ledger,
            Origin {
                plan: plan.clone(),
                void_from,
                kept,
                has_parents_witness: survivors.has(W.id()),
                has_second_witness: false,
                has_fenced_parent: false,
            },
        );
        // During one cut, the old ledger may serve in one site and then the new ledger in the
        // other.
        self.note_change_of_sides();
        true
    }

    /// Returns the log that the plan keeps, with the entries that the conversion appends. All of it
    /// is committed in the new ledger.
    fn inherited_log(
        &self,
        plan: &Plan,
        sealed: &SealedDisks,
        partition: PartitionId,
    ) -> (Reference, LogSummary) {
        let (group, old) = (group(partition), self.invariants.reference(partition));
        let GroupStart { after, emptied, .. } = plan.start.groups[partition.index()];
        let topology = &plan.start.topology;
        let summary = |node: NodeId| plan.reverted_disk(name(node));
        let keeps = |&node: &NodeId| {
            let log = summary(node).and_then(|mut it| it.logs.remove(&group));
            log.is_some_and(|it| it.last == after) && !emptied.has(node)
        };
        let source = topology
            .replicas(group)
            .into_iter()
            .find(keeps)
            .expect("the plan keeps a survivor's log");
        let (mut disk, summary) =
            (sealed.disks[&source].clone(), summary(source).expect("it is a survivor"));
        if let Some((_, number)) = plan.reversions(name(source)).find(|&(of, _)| of == group) {
            disk.revert(group, number, false);
        }
        disk.write(summary.conversion(source, &plan.start));

        let mut reference = Reference::new(self.setup.empty_ledger(partition));
        reference.log_cuts = topology.log_cuts().to_vec();
        for index in reference.last_index() + 1..=topology.group_config(group).changed_at.index {
            let is_checkpointed = index <= disk.checkpoint_index(group);
            let entry = if is_checkpointed { old.entry(index) } else { disk.entry(group, index) };
            let entry = entry.expect("a log has no holes");
            if old.entry(index) == Some(entry) {
                reference.inherited_commits = index;
            }
            reference.commit(entry.clone(), 0);
        }
        (reference, summary.logs[&group].clone())
    }

    /// Members hear only of a ledger that has served. If a recovered ledger never served, the next
    /// recovery must therefore report the earlier one's possible loss too.
    fn check_risk_is_passed_on(&self, plan: &Plan) {
        let Some(Origin { plan: earlier, .. }) = self.ledgers.origins.get(&plan.old_ledger) else {
            return;
        };
        let since =
            |plan: &Plan| plan.risk.as_ref().map_or(u64::MAX, |risk| risk.since.unwrap_or(0));
        check!(
            since(plan) <= since(earlier) || self.invariants.every_partition_has_had_a_leader(),
            "a recovery with the risk {:?} never served, and the next one says {:?}",
            earlier.risk,
            plan.risk
        );
    }
}

/// An epoch survives if the new ledger has every partition's committed entries up to it. Its answers
/// must stand, whatever is lost after it, and although the plan's verdict may cover their time.
fn check_surviving_epochs(old: &[Reference], new: &[Reference]) {
    let cut = Epoch(new[0].log_cuts.last().expect("a recovery adds one").last_epoch);
    let pairs = || old.iter().zip(new);
    let last = pairs().map(|(old, new)| old.logged_by(new.inherited_commits)).fold(cut, Epoch::min);
    for (old, new) in pairs() {
        for told in old.decisions_by(last) {
            let kept = new.steps(told.step.payment.id).find(|(_, it)| it.step == told.step);
            check!(
                kept.is_some_and(|(_, it)| it == told),
                "the epochs through {last} have survived, and yet {told:?} has become {kept:?}"
            );
        }
    }
}
