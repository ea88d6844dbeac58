//! One simulated machine: its disk, its clocks, and the node's process while that is running.

use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use node::disk::{Done, Stored};
use node::{CallId, FromGateway, Input, Node, Time, ToExecution, ToGateway, ToReplication};
use recovery::UpToDateTimer;
use replication::{Maintenance, NodeId, Topology};
use uuid::Uuid;

use crate::clock::{Clock, WallClock};
use crate::corruption::Memory;
use crate::disk::{Contents, Disk, Task};
use crate::recovery::{FIRST_LEDGER, Metadata};
use crate::setup::Setup;
use crate::slow_faults::Rhythm;
use crate::stages::{Batches, Thread};

pub struct Machine {
    pub id: NodeId,
    /// The topology at the time when this machine was added.
    pub topology: Topology,
    /// The ledger ID in its cluster file.
    pub ledger: Uuid,
    pub process: Option<Process>,
    /// When its process gets no CPU.
    pub stutter: Option<Rhythm>,
    pub clock: Clock,
    pub wall_clock: WallClock,
    /// Whether either clock has ever jumped or drifted.
    pub has_had_a_wrong_clock: bool,
    /// How many processes it has started.
    pub starts: u32,
    pub disk: Disk,
    pub backup: Contents,
    /// Every disk that was swapped out and every snapshot of a disk, oldest first. The first is the
    /// newly formatted disk.
    pub volumes: Vec<Contents>,
    /// The last drains and eviction that the machine heard of. They survive a restart.
    pub maintenance: Maintenance,
    /// The contents of the disks that were swapped for an old or an empty one. No system can
    /// prevent that loss, so these still count towards P1 until the node has caught up. A machine
    /// shares them with its clones.
    pub lost: Vec<Rc<Contents>>,
    /// Those of them that were in this very machine, and not in a clone or a predecessor.
    pub swapped_out: Vec<Weak<Contents>>,
}

pub struct Process {
    pub node: Node,
    pub replication: Thread<ToReplication>,
    pub execution: Thread<ToExecution>,
    pub from_gateway: Batches<FromGateway>,
    pub gateway: Thread<ToGateway>,
    pub paused_until: Time,
    /// How long each turn of execution keeps its thread.
    pub turn_takes: Time,
    pub is_stopping: bool,
    pub memory: Memory,
    /// The calls that are waiting for a reply, each with the time on this machine's clock at which
    /// the node received it.
    pub calls: BTreeMap<CallId, Time>,
    /// How many iterations in a row had no input, executed nothing and had no effect, and yet asked
    /// for another at once. This detects a busy loop.
    pub idle_iterations: u32,
    pub up_to_date: UpToDateTimer,
    /// The attempt to raise the mark that the store has yet to answer.
    pub mark_attempt: Option<Option<replication::Mark>>,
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
            stutter: None,
            clock,
            wall_clock: WallClock::synchronized(id.0),
            has_had_a_wrong_clock: false,
            starts: 0,
            volumes: vec![disk.contents.clone()],
            disk,
            backup: Contents::default(),
            lost: Vec::new(),
            swapped_out: Vec::new(),
            maintenance: Maintenance::default(),
        }
    }

    /// What a process reads from the disk as it starts. Like the real store, this leaves the witness's entries there.
    pub fn load(&self) -> Stored {
        let mut stored = self.disk.contents.load();
        if crate::nodes::W.has(self.id) {
            stored.log.groups.iter_mut().for_each(|group| group.entries.clear());
        }
        stored
    }

    pub fn node(&self) -> Option<&Node> {
        self.process.as_ref().map(|process| &process.node)
    }

    /// Queues an input for the process. Its next iteration will be at `wake_by` or sooner.
    pub fn give(&mut self, input: Input, wake_by: Time) {
        if let Some(process) = &mut self.process {
            if input.is_for_the_gateway() {
                process.gateway.give(input, wake_by)
            } else if input.is_for_execution() {
                process.execution.give(input, wake_by)
            } else {
                process.replication.give(input, wake_by)
            }
        }
    }

    pub fn iteration_due(&self) -> Time {
        let Some(process) = &self.process else { return Time::MAX };
        let due = process.due();
        self.stutter.map_or(due, |rhythm| rhythm.next_run(due))
    }

    /// Whether no call and no lookup waits for its answer.
    pub fn is_idle(&self) -> bool {
        self.process.iter().all(|process| process.calls.is_empty())
            && !self.disk.any(|task| matches!(task, Task::Report(Done::LookedUp(_))))
    }

    pub fn disks(&self) -> impl Iterator<Item = &Contents> {
        [&self.disk.contents].into_iter().chain(self.lost.iter().map(Rc::as_ref))
    }

    /// The lost disks that an operator could mount on this machine again, oldest first.
    pub fn unmounted(&self) -> impl Iterator<Item = &Contents> {
        let is_own = |disk| self.swapped_out.iter().any(|it| it.as_ptr() == Rc::as_ptr(disk));
        self.lost.iter().filter(move |&disk| is_own(disk)).map(Rc::as_ref)
    }

    /// The same disks, for another machine of this node to count as lost.
    pub fn disks_as_lost(&self) -> Vec<Rc<Contents>> {
        [Rc::new(self.disk.contents.clone())].into_iter().chain(self.lost.clone()).collect()
    }
}

impl Process {
    pub fn new(node: Node, first_iteration: Time) -> Self {
        Self {
            node,
            replication: Thread::new(first_iteration),
            execution: Thread::new(first_iteration),
            from_gateway: Batches::default(),
            gateway: Thread::new(first_iteration),
            paused_until: first_iteration,
            turn_takes: Time::ZERO,
            is_stopping: false,
            memory: Memory::Sound,
            calls: BTreeMap::new(),
            idle_iterations: 0,
            up_to_date: UpToDateTimer::default(),
            mark_attempt: None,
        }
    }
}
