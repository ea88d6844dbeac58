//! The simulated operators who recover a ledger. A careless one acts during the random faults, and
//! a careful one finishes any interrupted recovery at the end.

use ledger::PartitionId;
use recovery::StepRefused::{ConvertedByAnotherRun, NotTheSealedFolder};
use recovery::{Plan, Refusal};
use replication::simulation::stored_ballot;
use replication::{LogId, NodeId};
use service::Reply;
use strum::IntoEnumIterator;

use super::command::{Attempt, Failed, Stage, node_named};
use crate::clients::Sent;
use crate::clock::ms;
use crate::coverage::Seen;
use crate::disk::Contents;
use crate::failure::fail;
use crate::faults::BadDisk;
use crate::nodes::{A, ALL, B, Nodes, W, name};
use crate::trace::say;
use crate::world::World;

#[derive(Clone, Copy)]
enum Act {
    Recover,
    DeliverLateStep,
    Rejoin,
    SwapOutsidersDisk,
    SwapSurvivorsDisk,
    BringBackLostWitness,
}

impl World<'_> {
    /// Takes one random action that concerns a disaster recovery. `fault` injects one of the run's
    /// random faults.
    pub fn recover_at_random(&mut self, fault: &mut dyn FnMut(&mut World)) {
        let (outsiders, is_unfinished) = (self.outsiders(), self.ledgers.is_unfinished);
        let witness_may_return =
            self.ledgers.lost_witness.is_some() && !is_unfinished && self.may_lose_disk(W);
        let act = self.rng.weighted(&[
            (if is_unfinished { 12 } else { 3 }, Act::Recover),
            (4 * u32::from(!self.ledgers.late_steps.is_empty()), Act::DeliverLateStep),
            (3 * u32::from(!outsiders.is_empty() && !is_unfinished), Act::Rejoin),
            (2 * u32::from(!outsiders.is_empty()), Act::SwapOutsidersDisk),
            (3 * u32::from(is_unfinished), Act::SwapSurvivorsDisk),
            (4 * u32::from(witness_may_return), Act::BringBackLostWitness),
        ]);
        match act {
            Act::Recover => {
                let lost = self.choose_lost();
                self.run_command_at_random(lost, fault);
            }
            Act::DeliverLateStep => self.deliver_late_step(),
            Act::Rejoin => {
                let some = Nodes(self.rng.nonce() | self.rng.nonce());
                self.rejoin(outsiders & some);
                self.start(outsiders & some);
            }
            Act::SwapOutsidersDisk => {
                let node = self.pick_node(outsiders);
                self.within(self.ledger_of(node), |world| world.restart_on_any_disk(node.into()));
            }
            Act::SwapSurvivorsDisk => self.swap_survivors_disk(),
            Act::BringBackLostWitness => self.bring_back_lost_witness(),
        }
    }

    /// Finishes any interrupted recovery, following the advice in each refusal. Then empties the
    /// machines that are outside the ledger, and lets them rejoin it.
    ///
    /// A new witness that has not been started is lost, even if it has the only copy of a plan.
    pub fn finish_recoveries(&mut self) {
        self.ledgers.late_steps.clear();
        self.ledgers.new_witness = None;
        // A late step of a killed command can seal a survivor again. It may have the only complete log,
        // so the operator does as its error message says, and does not empty it.
        let is_sealed_again = |node| {
            let metadata = &self.machine(node).disk.contents.metadata;
            metadata.sealed && metadata.ledger == Some(self.ledgers.current)
        };
        self.ledgers.is_unfinished |= self.setup.nodes.iter().any(is_sealed_again)
            && !self.invariants.every_partition_has_had_a_leader();
        let mut failures = Vec::new();
        while self.ledgers.is_unfinished {
            if failures.len() > 2 * self.setup.possible_nodes.count() {
                fail!(Stuck, "the recovery cannot be finished: {failures:?}");
            }
            self.install_listed_machines();
            let Err(failed) = self.attempt_recovery(Attempt::default()) else { break };
            match &failed {
                Failed::Declined => self.forget_lost_plan(),
                Failed::Refused(Refusal::OtherLedger { name, .. }) => {
                    self.rejoin(node_named(name).into())
                }
                &Failed::Step(node, NotTheSealedFolder | ConvertedByAnotherRun(_)) => {
                    self.rejoin(node.into())
                }
                _ => {}
            }
            failures.push(failed);
        }
        let given_up = self.setup.nodes.those(|it| self.machine(it).ledger != self.ledgers.active);
        let lost_quorum = self.quorum_lost_with(given_up);
        self.rejoin(self.outsiders());
        self.start(ALL);
        if let Some((partition, lost)) = lost_quorum {
            self.mount_if_asked_to(partition, lost, given_up);
        }
    }

    /// A voter that is down and about to move hands its vote on, even to a machine that a recovery has
    /// given up. Emptying that machine may then leave a majority of a partition's voters without their
    /// disks, and the ledger must wait. In that case this returns the partition and those voters.
    fn quorum_lost_with(&self, given_up: Nodes) -> Option<(PartitionId, Nodes)> {
        self.partitions().find_map(|partition| {
            let bad = given_up | self.setup.nodes.those(|it| self.is_old_or_empty(it, partition));
            let sound = (self.setup.nodes - bad).iter();
            let replicas = sound.filter_map(|node| self.replica(node, partition));
            let newest = replicas.filter(|it| !it.voters.is_empty()).max_by_key(|it| it.durable)?;
            newest.halves.iter().find_map(|half| {
                let voters: Nodes = half.iter().collect();
                let is_lost = 2 * (voters & bad).count() > voters.count();
                (is_lost && !(voters & given_up).is_empty()).then_some((partition, voters & bad))
            })
        })
    }

    /// Whether the disk is empty, admits a loss, or ends before one that this machine has had. Only a quorum of
    /// those may make the ledger wait for volumes. It is not enough that a clone has stored more.
    fn is_old_or_empty(&self, node: NodeId, partition: PartitionId) -> bool {
        let (machine, group) = (self.machine(node), crate::invariants::group(partition));
        let ballot = |disk: &Contents| {
            stored_ballot(disk.logs.get(&group).map(|log| &log.state[..]), W.has(node))
        };
        let disk = &machine.disk.contents;
        let is_empty = if W.has(node) {
            ballot(disk).0 == 0
        } else {
            disk.last_index(group) <= LogId::ORIGIN.index
        };
        let end = |disk: &Contents| disk.last_index(group).max(ballot(disk).2.index);
        let is_old = machine.unmounted().any(|volume| end(volume) > end(disk));
        !machine.lost.is_empty() && (is_empty || is_old || disk.lost_ends.contains_key(&group))
    }

    /// Follows the runbook, but only if the ledger goes on waiting for these disks in this partition.
    fn mount_if_asked_to(&mut self, partition: PartitionId, lost: Nodes, given_up: Nodes) {
        let has = |text: &str, word: String| {
            text.split(|it: char| !it.is_alphanumeric()).any(|it| it == word)
        };
        let names_them = |line: &String| {
            line.split_once("Mount their volumes").is_some_and(|(disks, place)| {
                lost.iter().all(|node| has(disks, name(node).to_string()))
                    && (place.contains("every partition") || has(place, partition.0.to_string()))
            })
        };
        let asks = |world: &Self| {
            let mut nodes = world.setup.nodes.iter().filter_map(|node| world.node(node));
            nodes.any(|node| node.status().waiting_for.iter().any(names_them))
        };
        self.run(ms(500));
        if self.run_until(ms(1000), |world| !asks(world) || world.leader(partition).is_some()) {
            return;
        }
        for node in (lost - given_up).iter() {
            let machine = self.machine_mut(node);
            let Some(volume) = machine.unmounted().next().cloned() else { continue };
            machine.volumes.push(volume);
            self.swap_disk(node, BadDisk::Earlier(self.machine(node).volumes.len() - 1));
        }
        self.start(ALL);
    }

    /// Whether the witness has really lost a disk, and the ledger waits for that because a site has restarted.
    pub fn asks_for_the_witnesss_disk(&self) -> bool {
        let asks = |node: &node::Node| {
            node.status().waiting_for.iter().any(|it| it.starts_with("the witness's own disk"))
        };
        // The status is not taken at its word, so that a needless wait fails the run.
        let has_restarted = |site: Nodes, partition| {
            let nodes = (site & self.running()) - self.outsiders();
            let replicas = nodes.iter().filter_map(|node| self.replica(node, partition));
            replicas.filter(|it| it.admitted).count() <= 1
        };
        let may_hide_commits = |partition| {
            let log =
                self.machine(W.id()).disk.contents.logs.get(&crate::invariants::group(partition));
            let is_empty = stored_ballot(log.map(|log| &log.state[..]), true).0 == 0;
            (is_empty || self.view(W.id()).grant.number > 0)
                && [A, B].into_iter().any(|site| has_restarted(site, partition))
        };
        self.bad_disks().has(W.id())
            && self.running().has(W.id())
            && self.partitions().any(may_hide_commits)
            && self.running().iter().filter_map(|it| self.node(it)).any(asks)
    }

    /// Follows the runbook. The witness gets back a volume that has its record. If there is none, or that has
    /// been tried, the ledger is recovered.
    pub fn end_the_wait_for_the_witnesss_disk(&mut self, has_tried: bool) {
        let has_record = |disk: &&Contents| {
            let has_term = |partition| {
                let log = disk.logs.get(&crate::invariants::group(partition));
                stored_ballot(log.map(|log| &log.state[..]), true).0 > 0
            };
            disk.metadata.ledger == Some(self.ledgers.active)
                && disk.lost_ends.is_empty()
                && self.partitions().all(has_term)
        };
        let volume = self.machine(W.id()).unmounted().find(has_record).cloned();
        if let Some(volume) = volume.filter(|_| !has_tried) {
            self.machine_mut(W.id()).volumes.push(volume);
            self.swap_disk(W.id(), BadDisk::Earlier(self.machine(W.id()).volumes.len() - 1));
            self.start(W);
        } else {
            self.ledgers.is_unfinished = true;
            self.finish_recoveries();
        }
    }

    /// Cuts the power, so that the disks stay as a dry run has just found them, and runs the command.
    pub fn recover_at_once(&mut self, lost: Nodes) {
        self.kill(ALL);
        self.run_command_at_random(lost, &mut |_| {});
    }

    fn run_command_at_random(&mut self, lost: Nodes, fault: &mut dyn FnMut(&mut World)) {
        // The worst moment for a file that lists an earlier witness is when the present one is lost.
        let worst_file = self.file_with_an_earlier_witness().filter(|_| self.rng.percent(40));
        let lost = if worst_file.is_some() { lost | W } else { lost };
        // The machines that are named as lost may be dead, paused, cut off, or still serving.
        match self.rng.within(0..6) {
            0..=2 => self.kill(lost),
            3 => self.pause(lost, ms(1500)),
            4 => self.cut(lost, ALL - lost),
            _ => {}
        }
        let longest = self.rng.pick(&[0, 20, 400]);
        self.wait(0..=longest);
        let stage = self.rng.pick(&Stage::iter().collect::<Vec<_>>());
        let killed_at =
            Some((stage, self.rng.pick(&[0, 0, 1, 2, 3]))).filter(|_| self.rng.percent(55));
        let old_file = self.rng.within(0..self.ledgers.files.len());
        let file = self.rng.percent(15).then(|| self.ledgers.files[old_file].clone());
        let file = worst_file.or(file);
        let (fault_percent, longest) = (self.rng.pick(&[0, 3, 15]), self.rng.pick(&[1, 10, 30]));
        if self.rng.percent(20) {
            self.ledgers.new_witness = None;
        }
        let attempt = Attempt {
            asks_no_senders: false,
            lost,
            installs_no_witness: self.rng.percent(10),
            replaces_witness_in_file: self.rng.percent(if file.is_some() { 90 } else { 40 }),
            killed_at,
            file,
            leaves_steps_behind: true,
        };
        let result = self.attempt_recovery_amid(attempt, &mut |world| {
            world.wait(0..=longest);
            if world.rng.percent(fault_percent) {
                fault(world);
            }
            if world.rng.percent(fault_percent / 3) {
                world.swap_survivors_disk();
            }
            if !world.ledgers.late_steps.is_empty() && world.rng.percent(5) {
                world.deliver_late_step();
            }
        });
        if let Ok(plan) = result
            && self.rng.percent(50)
        {
            self.expect_survivors_to_serve(&plan);
        }
    }

    fn choose_lost(&mut self) -> Nodes {
        let [one, other] = [(); 2].map(|()| Nodes::from(self.pick_node(self.setup.nodes)));
        // Prefer to lose the holder of the grant, because it has commits that no other site has.
        let holder = self.view(W.id()).grant.holder().filter(|_| self.rng.percent(70));
        let site = holder.map_or(self.rng.pick(&[A, B]), Nodes::of_site);
        let any = Nodes(self.rng.nonce());
        let dead = self
            .setup
            .nodes
            .those(|node| self.node(node).is_none() && self.machine(node).can_start());
        // The machines that have stored an interrupted plan may be the only ones that the operator
        // reaches, or the very ones that are lost next.
        let (with_plan, if_unfinished) =
            (self.holders_of_the_plan(), u32::from(self.ledgers.is_unfinished));
        let lost = self.rng.weighted(&[
            (2 * if_unfinished, ALL - with_plan),
            (2 * if_unfinished, with_plan),
            (1, Nodes::default()),
            (2, one),
            (1, one | other),
            (6, site),
            (2, site | one),
            (3, site | W),
            (2, any),
            (2, dead),
        ]);
        let outdated = self.outsiders() - self.ledgers.converting;
        let outdated = outdated.those(|node| !self.is_of_active(node));
        (if self.rng.percent(70) { lost | outdated } else { lost }) & self.setup.nodes
    }

    fn deliver_late_step(&mut self) {
        let place = self.rng.within(0..self.ledgers.late_steps.len());
        let (node, step) = self.ledgers.late_steps.remove(place);
        say!(self, Events, "a step of a killed command reaches {}", name(node));
        self.trace.coverage.note(Seen::RecoveryStepCameLate);
        if self.setup.nodes.has(node) {
            _ = self.perform_step(node, &step, &mut |_| true);
        }
    }

    /// Gives a survivor of an unfinished recovery any disk that it has had, if its own can be spared.
    fn swap_survivors_disk(&mut self) {
        let converting = self.ledgers.converting & self.setup.nodes;
        if converting.is_empty() || self.ledgers.last_id != self.ledgers.current {
            return;
        }
        let node = self.pick_node(converting);
        if self.can_spare_survivors_disk(node) {
            let volume = self.rng.within(0..self.machine(node).volumes.len());
            let bad = self.rng.pick(&[BadDisk::Empty, BadDisk::Earlier(volume)]);
            self.trace.coverage.note(Seen::SurvivorsDiskSwapped);
            self.swap_disk(node, bad);
        }
    }

    /// Whether the other converted survivors have the plan, and each log that it keeps. A copy whose
    /// archive has a gap counts only if one of them can fill it.
    pub fn can_spare_survivors_disk(&self, node: NodeId) -> bool {
        let current = self.ledgers.current;
        let converted = (self.ledgers.converting & self.setup.nodes)
            .those(|node| self.ledger_of(node) == current && !current.is_nil());
        let has_copy = |partition| {
            let group = crate::invariants::group(partition);
            let last = self
                .invariants
                .reference(partition)
                .last_committed_by(u64::MAX)
                .unwrap_or_default();
            let others = (converted - node.into()) & self.replicas_of(partition);
            let disks = || others.iter().map(|other| &self.machine(other).disk.contents);
            let gap = |disk: &Contents| {
                Some(disk.partitions.get(&partition)?.archive.gap.as_ref()?.checkpoint)
            };
            let can_be_filled =
                |end| disks().any(|it| gap(it).is_none() && it.checkpoint_index(group) >= end);
            disks().any(|it| {
                it.holds(group, last.index, last.term) && gap(it).is_none_or(can_be_filled)
            })
        };
        self.partitions().all(has_copy) && !self.invariants.any_leader_was_elected()
    }

    /// Checks that the new ledger serves without the lost machines, provided that the survivors'
    /// disks are still as the command left them.
    fn expect_survivors_to_serve(&mut self, plan: &Plan) {
        let survivors: Nodes = plan.survivors.keys().map(|name| node_named(name)).collect();
        let is_converted =
            |node| self.inspect_directory(node).has_written(plan) && !self.outsiders().has(node);
        if survivors.iter().all(is_converted) {
            self.heal_but_for(ALL - survivors);
            self.await_that("the survivors lead every partition", |world| {
                world.partitions().all(|partition| world.leader(partition).is_some())
            });
            let first = self.clients.calls.len();
            self.await_that("the survivors decide a new transfer", |world| {
                let is_new = |it: &Sent| {
                    matches!(it.reply, Some((_, Reply::Decided { replayed: false, .. })))
                };
                world.clients.calls[first..].iter().any(is_new)
            });
        }
    }

    fn pick_node(&mut self, nodes: Nodes) -> NodeId {
        self.rng.pick(&nodes.iter().collect::<Vec<_>>())
    }
}
