//! One computer: its disk, its clock, and the node's process while that runs.

use std::collections::BTreeMap;

use node::disk::Done;
use node::{CallId, Input, Node, Time};
use replication::{Maintenance, NodeId, Topology};
use uuid::Uuid;

use crate::clock::Clock;
use crate::disk::{Contents, Disk, Task};
use crate::recovery::{FIRST_LEDGER, Metadata, UpToDate};
use crate::setup::Setup;

pub struct Machine {
    pub id: NodeId,
    /// As it was when this machine came in.
    pub topology: Topology,
    /// The ledger ID in its cluster file.
    pub ledger: Uuid,
    pub process: Option<Process>,
    pub clock: Clock,
    pub disk: Disk,
    pub backup: Contents,
    /// Every volume that was swapped out and every snapshot, oldest first, from the newly formatted
    /// disk on.
    pub volumes: Vec<Contents>,
    /// The last that it heard. They outlast its process.
    pub maintenance: Maintenance,
    /// What was on the disk before it was swapped for an old or an empty one. No system can help
    /// that loss, so this counts toward P1 until the node has caught up.
    pub lost: Vec<Contents>,
}

pub struct Process {
    pub node: Node,
    pub inbox: Vec<Input>,
    /// The ledgers that are lent out, and when each comes back.
    pub apply_tasks: Vec<(Time, node::ApplyTask)>,
    pub next_iteration_at: Time,
    pub paused_until: Time,
    pub is_stopping: bool,
    /// The calls that await a reply, each with the time on this machine's clock when the node took
    /// it.
    pub calls: BTreeMap<CallId, Time>,
    /// How many turns in a row the node has asked for at once, with nothing coming in or going out.
    pub idle_iterations: u32,
    pub up_to_date: UpToDate,
}

impl Machine {
    pub fn new(id: NodeId, setup: &Setup, topology: Topology, bootstrap: bool) -> Self {
        let metadata =
            Metadata { ledger: bootstrap.then_some(FIRST_LEDGER), ..Metadata::default() };
        let disk = Disk::new(Contents { bootstrap, metadata, ..Contents::default() }, setup.sync);
        let clock = Clock::new(Time::ZERO, Time::ZERO);
        Self {
            id,
            topology,
            ledger: FIRST_LEDGER,
            process: None,
            clock,
            volumes: vec![disk.contents.clone()],
            disk,
            backup: Contents::default(),
            lost: Vec::new(),
            maintenance: Maintenance::default(),
        }
    }

    pub fn node(&self) -> Option<&Node> {
        self.process.as_ref().map(|process| &process.node)
    }

    /// Hands the process an input, which it takes in its next turn, at `turn_by` or sooner.
    pub fn give(&mut self, input: Input, wake_by: Time) {
        if let Some(process) = &mut self.process {
            process.inbox.push(input);
            process.next_iteration_at = process.next_iteration_at.min(wake_by);
        }
    }

    pub fn iteration_due(&self) -> Time {
        self.process
            .as_ref()
            .map_or(Time::MAX, |process| process.next_iteration_at.max(process.paused_until))
    }

    /// Whether no call and no lookup waits for its answer.
    pub fn is_idle(&self) -> bool {
        self.process.iter().all(|process| process.calls.is_empty())
            && !self.disk.any(|task| matches!(task, Task::Report(Done::LookedUp(_))))
    }

    pub fn disks(&self) -> impl Iterator<Item = &Contents> {
        [&self.disk.contents].into_iter().chain(&self.lost)
    }
}

impl Process {
    pub fn new(node: Node, first_iteration: Time) -> Self {
        Self {
            node,
            inbox: Vec::new(),
            apply_tasks: Vec::new(),
            next_iteration_at: first_iteration,
            paused_until: first_iteration,
            is_stopping: false,
            calls: BTreeMap::new(),
            idle_iterations: 0,
            up_to_date: UpToDate::default(),
        }
    }
}
