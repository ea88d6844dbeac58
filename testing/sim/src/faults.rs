//! The faults that scripts and the random schedule can inject into machines, disks and the network.

use std::time::Duration;

use ledger::PartitionId;
use node::{Input, Node, Time};
use replication::{NodeId, Start};

use crate::clock::{Clock, ms};
use crate::coverage::Seen;
use crate::disk::Task;
use crate::invariants::group;
use crate::machine::Process;
use crate::network::{Envelope, Link};
use crate::nodes::{self, ALL, Nodes, name};
use crate::rng::Purpose;
use crate::stages::Stage;
use crate::trace::say;
pub use crate::volumes::BadDisk;
use crate::world::World;

/// A duration longer than any run, for a fault that lasts until `heal`.
pub const FOR_EVER: Duration = Duration::from_secs(3600);

/// A node's ticks are counted from its first iteration after a start or a pause. That iteration is
/// delayed by up to this long, so that nodes which start or wake together do not tick in step.
const TICK: Duration = ms(10);

/// Faults of machines.
impl World<'_> {
    pub fn running(&self) -> Nodes {
        self.setup.nodes.those(|node| self.node(node).is_some())
    }

    /// Cuts the power to these machines, so that writes which were not synced may be lost.
    pub fn kill(&mut self, nodes: Nodes) {
        let nodes = nodes & self.running();
        if !nodes.is_empty() {
            say!(self, Events, "KILL {nodes}");
        }
        for node in nodes.iter() {
            let changing_voters = self.view(node).is_changing_voters();
            let (machine, coverage) =
                (&mut self.machines[nodes::index(node)], &mut self.trace.coverage);
            coverage.note(Seen::Crash);
            coverage.note_if(changing_voters, Seen::CrashDuringChangeOfVoters);
            coverage.note_if(
                machine.disk.any(|task| matches!(task, Task::WriteLog(..))),
                Seen::CrashDuringWrite,
            );
            coverage.note_if(
                machine.disk.any(|task| matches!(task, Task::Checkpoint(..))),
                Seen::CrashDuringCheckpoint,
            );
            coverage.note_if(
                machine.disk.any(|task| matches!(task, Task::Fetch { .. })),
                Seen::CrashDuringFetch,
            );
            machine.process = None;
            machine.disk.crash(self.streams.of(Purpose::PowerLoss(node)));
            self.within(self.ledger_of(node), |world| {
                world.take_view(node);
                world.check_old_ledger();
            });
        }
    }

    /// Like `kill`, but the machines stay up and refuse connections, so their peers soon know.
    pub fn crash(&mut self, nodes: Nodes) {
        let nodes = nodes & self.running();
        self.kill(nodes);
        self.refuse(nodes, ALL, Duration::ZERO);
    }

    /// Ends these processes in any of the ways that their peers can tell apart: silently, with
    /// prompt refusals, or with refusals that may arrive after the next start.
    pub fn kill_or_crash(&mut self, nodes: Nodes) {
        let nodes = nodes & self.running();
        self.kill(nodes);
        let (some, late) =
            (Nodes(self.rng.nonce()), self.rng.weighted(&[(3, ms(0)), (1, ms(300))]));
        let told = self.rng.weighted(&[(3, Nodes::default()), (2, ALL), (1, some)]);
        self.refuse(nodes, told, late);
    }

    /// Starts those of the nodes that are down, unless the store would refuse their data
    /// directories.
    pub fn start(&mut self, nodes: Nodes) {
        let nodes = ((nodes & self.setup.nodes) - self.running())
            .those(|node| self.machine(node).can_start());
        if !nodes.is_empty() {
            say!(self, Events, "START {nodes}");
        }
        nodes.iter().for_each(|node| self.start_process(node));
    }

    /// Starts them in a random order, and lets time pass between one and the next.
    pub fn start_one_by_one(&mut self, nodes: Nodes) {
        let mut waiting: Vec<_> = ((nodes & self.setup.nodes) - self.running()).iter().collect();
        while !waiting.is_empty() {
            let node = waiting.swap_remove(self.rng.within(0..waiting.len()));
            self.start(node.into());
            let gap = self.rng.up_to(self.setup.start_gap);
            self.run(gap);
        }
    }

    pub fn start_process(&mut self, id: NodeId) {
        // The node may rely on reports only as far as its bound demands them.
        let bounds = self.setup.tuning.bounds;
        self.machine_mut(id).disk.report_len =
            bounds.unarchived_bytes.min(bounds.unarchived_bytes_catching_up) / 2;
        let rng = self.streams.of(Purpose::Process(id));
        let (now, incarnation, reading) = (self.now, rng.nonce(), rng.up_to(ms(5000)));
        let first_iteration = now + rng.up_to(TICK);
        let (stored, topology) = (self.machine(id).load(), self.machine(id).topology.clone());
        let unix_ms = self.machine_mut(id).wall_clock.read(now).0;
        self.machine_mut(id).starts += 1;
        // The order must not matter, so the nodes differ in it.
        let run_chores: fn(Vec<node::Chore>) -> Vec<node::Chore> = match id.0 % 2 {
            0 => |chores| chores.into_iter().map(node::Chore::run).collect(),
            _ => |chores| chores.into_iter().rev().map(node::Chore::run).collect(),
        };
        // Every third node never makes chores, as a host with one thread does not.
        let try_alone: fn(&mut dyn FnMut()) -> bool = match id.0 % 3 {
            0 => |work| {
                work();
                true
            },
            _ => |_| false,
        };
        let run_side_by_side = node::RunSideBySide { try_alone, run_chores };
        let mut node = Node::start(
            self.setup.config(id, self.machine(id).ledger),
            topology,
            Start { incarnation, unix_ms },
            stored,
            run_side_by_side,
            reading,
        );
        node.execution.expect_standby(self.has_standby);
        node.execution.note_synchronization(!self.unsynchronized.has(id));
        self.zombie.iter_mut().for_each(|zombie| zombie.note_start(id));
        let machine = self.machine_mut(id);
        (machine.process, machine.clock) =
            (Some(Process::new(node, first_iteration)), Clock::new(now, reading));
        machine.disk.contents.metadata.ledger = Some(machine.ledger);
        machine.give(Input::Maintenance(machine.maintenance.clone()), now);
        self.plan_backfill(id);
    }

    pub fn restart(&mut self, nodes: Nodes) {
        self.kill(nodes);
        self.start(nodes);
    }

    pub fn pause(&mut self, nodes: Nodes, span: Duration) {
        say!(self, Events, "PAUSE {nodes} for {span:?}");
        for node in (nodes & self.setup.nodes).iter() {
            let until = self.now + span + self.streams.of(Purpose::Process(node)).up_to(TICK);
            self.machine_mut(node)
                .process
                .iter_mut()
                .for_each(|process| process.paused_until = until);
        }
    }

    /// Pauses one of each node's three stages.
    pub fn hang(&mut self, nodes: Nodes, stage: Stage, span: Duration) {
        say!(self, Events, "HANG {stage:?} on {nodes} for {span:?}");
        let until = self.now + span;
        for node in (nodes & self.setup.nodes).iter() {
            self.machine_mut(node).process.iter_mut().for_each(|it| it.hang(stage, until));
        }
    }

    /// Makes a replica start an election, as it would if it wrongly suspected its leader.
    pub fn campaign(&mut self, node: Nodes, partition: PartitionId) {
        say!(self, Events, "p{}: {node} CAMPAIGNS on a false suspicion", partition.0);
        let now = self.now;
        if let Some(process) = &mut self.machine_mut(node.id()).process {
            process.node.replication.replicator_mut().campaign(group(partition));
            process.wake(now);
        }
    }

    pub fn jump_clock(&mut self, node: NodeId, ahead: Duration) {
        say!(self, Events, "CLOCK of {} jumps {ahead:?}", name(node));
        self.change_clock(node, |clock, now| clock.jump(now, ahead));
    }

    pub fn set_clock_rate(&mut self, node: NodeId, percent: u32) {
        say!(self, Events, "CLOCK of {} runs at {percent}%", name(node));
        self.change_clock(node, |clock, now| clock.set_rate(now, percent));
    }

    /// Sets the node's wall clock this far ahead of the true time, and has it run at this rate.
    pub fn set_wall_clock(&mut self, node: NodeId, lead_ms: i64, percent: i64) {
        say!(self, Events, "WALL CLOCK of {} is {lead_ms} ms ahead, at {percent}%", name(node));
        let now = self.now;
        self.machine_mut(node).wall_clock.set(now, lead_ms, percent);
        self.machine_mut(node).has_had_a_wrong_clock = true;
    }

    /// Sets the nodes' wall clocks right, and tells their processes that they are synchronized.
    pub fn synchronize_clocks(&mut self, nodes: Nodes) {
        self.unsynchronized = self.unsynchronized - nodes;
        for node in (nodes & self.setup.nodes).iter() {
            self.set_wall_clock(node, 0, 100);
            let process = self.machine_mut(node).process.iter_mut();
            process.for_each(|process| process.node.execution.note_synchronization(true));
        }
    }

    fn change_clock(&mut self, node: NodeId, change: impl Fn(&mut Clock, Time)) {
        let now = self.now;
        let machine = self.machine_mut(node);
        change(&mut machine.clock, now);
        machine.has_had_a_wrong_clock = true;
        machine.process.iter_mut().for_each(|process| process.wake(now));
    }

    /// Ends every fault. A disk that has been swapped for a bad one is not swapped back.
    pub fn heal(&mut self) {
        say!(self, Events, "HEAL everything");
        self.heal_but_for(Nodes::default());
    }

    pub fn heal_but_for(&mut self, dead: Nodes) {
        self.repair_links();
        self.remove_zombie();
        self.clear_maintenance();
        self.kill(self.stopping());
        self.start(ALL - dead);
        for machine in &mut self.machines {
            let disk = &mut machine.disk;
            (disk.sync, disk.hung_until, disk.unreadable_percent) = (self.setup.sync, self.now, 0);
            (disk.expired_percent, disk.is_full) = (0, false);
            machine.stutter = None;
            machine.process.iter_mut().for_each(|it| it.turn_takes = Duration::ZERO);
            machine.clock.set_rate(self.now, 100);
            if let Some(process) = &mut machine.process {
                let resumes = self.now + self.streams.of(Purpose::Process(machine.id)).up_to(TICK);
                process.paused_until = process.paused_until.min(resumes);
                process.hang(Stage::Replication, self.now);
                process.hang(Stage::Execution, self.now);
                process.hang(Stage::Gateway, self.now);
                process.wake(self.now);
            }
        }
    }
}

/// Faults of disks.
impl World<'_> {
    pub fn slow_disk(&mut self, node: NodeId, sync: Duration) {
        say!(self, Events, "DISK of {} syncs in {sync:?}", name(node));
        self.machine_mut(node).disk.sync = sync;
    }

    pub fn hang_disk(&mut self, node: NodeId, span: Duration) {
        say!(self, Events, "DISK of {} hangs for {span:?}", name(node));
        self.machine_mut(node).disk.hung_until = self.now + span;
    }

    /// The log's writes go on, so the node does not report a hung disk. Healing does not end this.
    pub fn stall_archive(&mut self, node: NodeId, span: Duration) {
        say!(self, Events, "ARCHIVE of {} stalls for {span:?}", name(node));
        self.machine_mut(node).disk.archive_stalled_until = self.now + span;
    }

    pub fn overload_disk(&mut self, node: NodeId, expired_percent: u32) {
        say!(self, Events, "DISK of {} is too late for {expired_percent}% of reads", name(node));
        self.machine_mut(node).disk.expired_percent = expired_percent;
    }

    pub fn damage_disk(&mut self, node: NodeId, unreadable_percent: u32) {
        say!(self, Events, "DISK of {} fails {unreadable_percent}% of reads", name(node));
        self.machine_mut(node).disk.unreadable_percent = unreadable_percent;
    }
}

/// Faults of the network.
impl World<'_> {
    pub fn cut(&mut self, one: Nodes, other: Nodes) {
        say!(self, Events, "CUT {} from {}", one & self.setup.nodes, other & self.setup.nodes);
        self.change_both_ways(one, other, |link| link.cut = true);
    }

    pub fn cut_one_way(&mut self, from: Nodes, to: Nodes) {
        say!(
            self,
            Events,
            "CUT what {} sends to {}",
            from & self.setup.nodes,
            to & self.setup.nodes
        );
        self.change_links(from, to, |link| link.cut = true);
    }

    pub fn reconnect(&mut self, one: Nodes, other: Nodes) {
        say!(self, Events, "RECONNECT {} and {}", one & self.setup.nodes, other & self.setup.nodes);
        self.change_both_ways(one, other, |link| link.cut = false);
    }

    /// Tells the `diallers` that the `peers` have refused a connection, whether or not they are
    /// running. Each hears of it up to `late` later than it could.
    pub fn refuse(&mut self, peers: Nodes, diallers: Nodes, late: Duration) {
        let (peers, diallers) = (peers & self.setup.nodes, diallers & self.running());
        if !peers.is_empty() && !diallers.is_empty() {
            say!(
                self,
                Events,
                "REFUSE connections to {peers} from {diallers}, up to {late:?} late"
            );
        }
        for peer in peers.iter() {
            for dialler in (diallers - peer.into()).iter() {
                let rng = self.streams.of(Purpose::Link(peer, dialler));
                let late = rng.up_to(late);
                self.network.refuse(self.now, (peer, dialler), late, rng);
            }
        }
    }

    /// Gives these links the loss, delay and duplication of `like`.
    pub fn disturb(&mut self, from: Nodes, to: Nodes, like: Link) {
        say!(
            self,
            Events,
            "LINKS from {} to {}: {like:?}",
            from & self.setup.nodes,
            to & self.setup.nodes
        );
        self.change_links(from, to, |link| *link = Link { cut: link.cut, ..like });
    }

    /// Repairs every link, and delivers the packets that are held.
    pub fn repair_links(&mut self) {
        say!(self, Events, "REPAIR every link");
        self.network.hold = None;
        self.network.release(self.now, |_| true);
        self.change_links(ALL, ALL, |link| *link = Link::default());
    }

    /// From now on, holds back the packets that match, and no others. Packets that are already held
    /// stay held until they are released.
    pub fn hold(&mut self, which: impl Fn(&Envelope) -> bool + 'static) {
        self.network.hold = Some(Box::new(which));
    }

    /// Delivers the held packets that match, and returns how many there were.
    pub fn release(&mut self, which: impl Fn(&Envelope) -> bool) -> usize {
        let count = self.network.release(self.now, which);
        say!(self, Events, "RELEASE {count} held packets");
        count
    }

    /// The other site is the one that may serve from now on. A cut is recorded as two, so that this does not count as
    /// breaking P5, while any later answer of the first site does.
    pub fn note_change_of_sides(&mut self) {
        if self.network.sites_are_cut() {
            let again = self.now + Time::from_nanos(1);
            self.clients
                .cuts
                .extend([(self.now, checker::Fault::LinkHealed), (again, checker::Fault::LinkCut)]);
        }
    }

    fn change_both_ways(&mut self, one: Nodes, other: Nodes, change: impl Fn(&mut Link) + Copy) {
        self.change_links(one, other, change);
        self.change_links(other, one, change);
    }

    fn change_links(&mut self, from: Nodes, to: Nodes, change: impl Fn(&mut Link)) {
        let were_cut = self.network.sites_are_cut();
        self.network.change(from, to, change);
        match (were_cut, self.network.sites_are_cut()) {
            (false, true) => self.clients.cuts.push((self.now, checker::Fault::LinkCut)),
            (true, false) => self.clients.cuts.push((self.now, checker::Fault::LinkHealed)),
            _ => {}
        }
    }
}
