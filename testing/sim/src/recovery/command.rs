//! One run of `meridian recover`. It is the real procedure, with the simulator as its [`Machines`].
//!
//! The real command also refuses to run while a survivor is serving or a lost machine answers it.
//! This one does not make those checks, and fences no lost machine, because the operator's admin host
//! may be cut off from the machines.

use recovery::{
    Folder, Folders, Machines, Outcome, Plan, Refusal, Roster, Step, StepRefused, Stop,
};
use replication::{Machine, NodeId, Topology};
use uuid::Uuid;

use super::succession::SealedDisks;
use crate::coverage::Seen;
use crate::failure::check;
use crate::nodes::{ALL, Nodes, W, name};
use crate::trace::say;
use crate::world::World;

/// The smallest steps of a disaster recovery, in the order in which they happen.
#[derive(Clone, Copy, Debug, Eq, PartialEq, strum::EnumIter)]
pub enum Stage {
    Inspect,
    Confirm,
    Stop,
    Seal,
    Adopt,
    StorePlan,
    /// The write to the log, or the deletion of a checkpoint that follows it.
    WriteLog,
    Unseal,
    Record,
    Start,
}

/// How to run the command once.
#[derive(Clone, Debug, Default)]
pub struct Attempt {
    /// The machines to give up. If the witness is among them, the operator first installs an empty
    /// one.
    pub lost: Nodes,
    /// Whether the operator installs no new witness, and just names the old one as lost.
    pub installs_no_witness: bool,
    /// Whether a new witness gets an address and an identity of its own, as with `machines replace
    /// --for-recovery`. Otherwise it takes over those of the lost one.
    pub replaces_witness_in_file: bool,
    /// A stage and a count. The command is killed just before that stage, once it has completed the
    /// stage that many times.
    pub killed_at: Option<(Stage, usize)>,
    /// Whether, after the kill, the other machines still carry out the step that they were sent,
    /// partly or later.
    pub leaves_steps_behind: bool,
    /// An old copy of the cluster file, to use in place of the current one.
    pub file: Option<Roster>,
    /// Whether nobody is asked about the requests in doubt, as with `--keep-unanswered`.
    pub asks_no_senders: bool,
}

/// Why a run of the command did not recover the ledger.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Failed {
    Killed,
    Declined,
    Refused(Refusal),
    Step(NodeId, StepRefused),
    /// The cluster file lists a machine that has been removed or replaced.
    Unreachable(NodeId),
}

struct Command<'a, 'run> {
    world: &'a mut World<'run>,
    attempt: Attempt,
    has_new_witness: bool,
    roster: Roster,
    /// Called between any two steps, to let time pass and faults happen.
    meanwhile: &'a mut dyn FnMut(&mut World),
    sealed: SealedDisks,
    last_seen: Folders,
}

pub fn roster(ledger: Uuid, topology: &Topology) -> Roster {
    let listed = |node| Some(Machine { leaving: false, ..topology.machine(node)?.clone() });
    Roster {
        operator: Default::default(),
        ledger,
        version: topology.version(),
        machines: topology.nodes().filter_map(listed).collect(),
    }
}

pub(super) fn node_named(wanted: &str) -> NodeId {
    ALL.iter().find(|&node| name(node) == wanted).expect("every machine has one of these names")
}

impl World<'_> {
    /// Returns the operator's cluster file, as it is after `meridian machines refresh`.
    pub fn cluster_file(&mut self) -> Roster {
        let last = self.ledgers.files.last().expect("there is a first");
        let file = roster(last.ledger, &self.topology);
        if file.version != last.version {
            self.ledgers.files.push(file.clone());
        }
        file
    }

    /// Runs the command. No faults happen between its steps, and up to a millisecond passes.
    pub fn attempt_recovery(&mut self, attempt: Attempt) -> Result<Box<Plan>, Failed> {
        self.attempt_recovery_amid(attempt, &mut |world| world.wait(0..=1))
    }

    pub fn attempt_recovery_amid(
        &mut self,
        mut attempt: Attempt,
        meanwhile: &mut dyn FnMut(&mut World),
    ) -> Result<Box<Plan>, Failed> {
        let mut roster = attempt.file.take().unwrap_or_else(|| self.cluster_file());
        let has_new_witness = attempt.lost.has(W.id()) && !attempt.installs_no_witness;
        let absent = if has_new_witness { attempt.lost - W } else { attempt.lost };
        if has_new_witness {
            self.install_new_witness(&mut roster, attempt.replaces_witness_in_file);
        }
        let names = roster.machines.iter().map(|machine| machine.name.clone());
        let survivors: Vec<_> = names.filter(|name| !absent.has(node_named(name))).collect();
        let (ledger, version) = (roster.ledger.as_u128(), roster.version);
        say!(
            self,
            Events,
            "RECOVER from {survivors:?}, with the file of ledger {ledger} at version {version}"
        );
        let (sealed, last_seen) = Default::default();
        let mut command = Command {
            world: self,
            attempt,
            has_new_witness,
            roster: roster.clone(),
            meanwhile,
            sealed,
            last_seen,
        };
        let result = match recovery::recover(&mut command, roster, &survivors) {
            Ok(Outcome::Recovered(plan)) => Ok(plan),
            Ok(Outcome::Declined(_)) => Err(Failed::Declined),
            Err(Stop::Refused(why)) => Err(Failed::Refused(why)),
            Err(Stop::Failed(failed)) => Err(failed),
        };
        let last_seen = command.last_seen;
        match &result {
            Ok(plan) => self.note_recovery(plan),
            Err(failed) => self.note_failure(failed, &last_seen),
        }
        result
    }

    fn note_recovery(&mut self, plan: &Plan) {
        let (id, risk, grant) = (plan.ledger.as_u128(), &plan.risk, plan.start.grant);
        say!(self, Events, "RECOVERED as ledger {id}, with the risk {risk:?} and {grant:?}");
        check!(plan.ledger == self.ledgers.current, "the command goes back to ledger {id}");
        (self.ledgers.is_unfinished, self.ledgers.converting) = (false, Nodes::default());
        self.ledgers.new_witness = None;
        self.trace.coverage.note(Seen::Recovered);
        self.trace.coverage.note_if(plan.risk.is_none(), Seen::RecoveredWithoutRisk);
        let empties = plan.start.groups.iter().any(|group| !group.emptied.is_empty());
        self.trace.coverage.note_if(empties, Seen::RecoveryGaveUpACopy);
        self.trace.coverage.note_if(!plan.fallbacks.is_empty(), Seen::RecoveryUsedAFallback);
        self.trace.coverage.note_if(!plan.old_ledger.is_nil(), Seen::RecoveredAgain);
    }

    fn note_failure(&mut self, failed: &Failed, folders: &Folders) {
        say!(self, Events, "the recovery ends: {failed:?}");
        let seen = match failed {
            Failed::Killed => Seen::RecoveryKilled,
            Failed::Step(..) => Seen::RecoveryStepRefused,
            Failed::Refused(Refusal::NoData) => Seen::RecoveryRefusedForNoData,
            Failed::Refused(Refusal::OtherLedger { name, ledger, .. }) => {
                self.check_is_given_up(name, &folders[name], *ledger);
                Seen::RecoveryRefusedForOtherLedger
            }
            Failed::Refused(Refusal::NoneConverted { .. }) => Seen::RecoveryRefusedForOtherLedger,
            Failed::Refused(
                Refusal::StaleClusterFile(_)
                | Refusal::NewerLedger { .. }
                | Refusal::Superseded { .. },
            ) => Seen::RecoveryRefusedForStaleFile,
            Failed::Refused(Refusal::NoCopy(_)) => Seen::RecoveryRefusedForNoCopy,
            Failed::Refused(Refusal::TooFewMachines) => Seen::RecoveryRefusedForTooFew,
            Failed::Refused(Refusal::NoWitness { .. }) => Seen::RecoveryRefusedForNoWitness,
            &Failed::Refused(Refusal::WouldNotAddUp { behind, .. }) => {
                self.check_refusal(ledger::PartitionId(behind), folders);
                Seen::RecoveryWouldNotAddUp
            }
            Failed::Refused(
                why @ (Refusal::Diverged(_)
                | Refusal::Moved
                | Refusal::DamagedPlan(_)
                | Refusal::RivalOnLostMachine { .. }
                | Refusal::FalsePlan(_)
                | Refusal::FalseNumber(_)
                | Refusal::StandbyOfOtherHistory
                | Refusal::StandbyUnproved),
            ) => {
                return check!(false, "{why}");
            }
            Failed::Declined | Failed::Unreachable(_) => return,
        };
        self.trace.coverage.note(seen);
    }
}

impl Attempt {
    fn goes_on(&mut self, stage: Stage) -> bool {
        match &mut self.killed_at {
            Some((at, 0)) if *at == stage => false,
            Some((at, left)) if *at == stage => {
                *left -= 1;
                true
            }
            _ => true,
        }
    }
}

impl Command<'_, '_> {
    fn begin(&mut self, stage: Stage) -> Result<(), Failed> {
        (self.meanwhile)(self.world);
        if self.attempt.goes_on(stage) { Ok(()) } else { Err(Failed::Killed) }
    }

    fn reaches(&self, node: NodeId) -> bool {
        let listed = self.roster.machines.iter().find(|machine| machine.name == name(node));
        let new_witness = self.world.ledgers.new_witness.as_ref().filter(|_| self.is_new(node));
        let machine = new_witness.unwrap_or(self.world.machine(node));
        self.world.setup.nodes.has(node) && listed.map(|it| it.since) == machine.since()
    }

    /// Whether the name stands for a new witness that has not been started.
    fn is_new(&self, node: NodeId) -> bool {
        self.has_new_witness && W.has(node) && self.world.ledgers.new_witness.is_some()
    }

    /// Lets the remaining machines go on with a step after the command has been killed. The real
    /// command works on all machines at once, so each may have completed any part of the step.
    fn leave_behind(&mut self, nodes: Vec<NodeId>, step: &Step) {
        for node in nodes {
            if !self.reaches(node) {
            } else if !self.is_new(node) && self.world.rng.percent(25) {
                self.world.ledgers.late_steps.push((node, step.clone()));
            } else {
                let mut parts = (0..self.world.rng.within(0..=4)).map(drop);
                let is_new = self.is_new(node);
                _ = perform_on(self.world, (node, is_new), step, &mut |_| parts.next().is_some());
            }
        }
    }
}

fn perform_on(
    world: &mut World,
    (node, is_new_witness): (NodeId, bool),
    step: &Step,
    goes_on: &mut dyn FnMut(Stage) -> bool,
) -> Result<Folder, Failed> {
    match is_new_witness {
        true => world.perform_step_on_new_witness(step, goes_on),
        false => world.perform_step(node, step, goes_on),
    }
}

impl Machines for Command<'_, '_> {
    type Error = Failed;

    fn perform(&mut self, names: &[String], step: &Step) -> Result<Folders, Failed> {
        if let Step::Adopt { plan, .. } = step
            && !self.world.register_ledger(plan, &self.sealed, self.has_new_witness)
        {
            return Err(Failed::Declined);
        }
        let mut waiting: Vec<_> = names.iter().map(|name| node_named(name)).collect();
        let (mut folders, mut failure) = (Folders::new(), None);
        while !waiting.is_empty() {
            let node = waiting.swap_remove(self.world.rng.within(0..waiting.len()));
            (self.meanwhile)(self.world);
            let is_new = self.is_new(node);
            let result = match self.reaches(node) {
                true => perform_on(self.world, (node, is_new), step, &mut |stage| {
                    self.attempt.goes_on(stage)
                }),
                false => Err(Failed::Unreachable(node)),
            };
            match result {
                Ok(folder) => {
                    folders.insert(name(node).to_owned(), folder);
                }
                Err(Failed::Killed) => {
                    waiting.retain(|_| self.attempt.leaves_steps_behind);
                    self.leave_behind(waiting, step);
                    return Err(Failed::Killed);
                }
                Err(failed) => failure = failure.or(Some(failed)),
            }
            if let Step::Seal { .. } = step
                && !is_new
            {
                self.sealed.note(self.world, node);
            }
        }
        self.last_seen.extend(folders.clone());
        failure.map_or(Ok(folders), Err)
    }

    /// The operator asks the members, who know what the old ledger has decided.
    fn said(&self, _: ledger::IntentKey, request: &ledger::Intent) -> recovery::Said {
        let (ledger::Intent::Payment(step), false) = (*request, self.attempt.asks_no_senders)
        else {
            return recovery::Said::Unknown;
        };
        let id = step.payment.id;
        let reference = self.world.invariants.reference(self.world.setup.placement.of_id(id));
        let plain = reference.decision(id).map(|(_, it)| ledger::StepDecision::from(it));
        let mut decisions = reference.steps(id).map(|(_, it)| it).chain(plain);
        let Some(found) = decisions.find(|it| it.step.key() == step.key()) else {
            return recovery::Said::Nothing;
        };
        recovery::Said::Told(if found.step == step {
            ledger::Told::of(found.outcome)
        } else {
            ledger::Told::Preempted
        })
    }

    /// Real ledger IDs begin with the time, so a new one is greater than all earlier ones,
    /// including those that the survivors do not know of.
    fn new_ledger_id(&mut self, after: Uuid) -> Uuid {
        let last = &mut self.world.ledgers.last_id;
        *last = Uuid::from_u128(after.max(*last).as_u128() + 1);
        *last
    }

    /// In the simulator a machine's name and site follow from its node ID, so a plan that numbers
    /// the machines differently is declined.
    fn confirm(&mut self, plan: &Plan) -> Result<bool, Failed> {
        self.begin(Stage::Confirm)?;
        if self.is_new(W.id()) {
            self.world.check_lists_the_new_witness(plan);
        }
        Ok(plan.start.topology.nodes().all(|node| plan.start.topology.name(node) == name(node)))
    }

    /// The survivors of an earlier recovery may know nothing of a later one that named them all as
    /// lost. No protocol can stop an operator who also has an old cluster file from completing the
    /// earlier recovery, so the simulated operator declines to.
    fn confirm_resuming(&mut self, plan: &Plan, _: &[String]) -> Result<bool, Failed> {
        self.begin(Stage::Confirm)?;
        self.world.trace.coverage.note(Seen::RecoveryResumed);
        Ok(plan.ledger >= self.world.ledgers.current)
    }

    fn record(&mut self, plan: &Plan) -> Result<(), Failed> {
        self.begin(Stage::Record)?;
        self.world.ledgers.files.push(Roster { ledger: plan.ledger, ..self.roster.clone() });
        Ok(())
    }
}
