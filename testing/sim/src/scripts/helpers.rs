//! The functions that scripts are written with, apart from the faults themselves.
//!
//! `reach` and `require` set a situation up, and fail with `Kind::SetupFailed` if it does not
//! arise. The `expect` functions state what the cluster must then do.

use std::time::Duration;

use ledger::PartitionId;
use node::{CallId, Message, Stream};
use replication::Site;
use replication::simulation::{Grant, PacketKind, ReplicaProbe, Rule};
use service::{Call, Caller, Reply};

use crate::clock::ms;
use crate::disk::Contents;
use crate::failure::{check, fail};
use crate::network::Envelope;
use crate::nodes::{A1, A2, A3, DATA, Nodes, W};
use crate::trace::say;
use crate::world::World;

pub const P0: PartitionId = PartitionId(0);
pub const P1: PartitionId = PartitionId(1);
pub const P2: PartitionId = PartitionId(2);

/// Longer than any failover takes.
const FAILOVER: Duration = ms(1500);
/// How long a script waits for a state to arise.
pub const REACH_WITHIN: Duration = ms(8000);
const PROBE_WITHIN: Duration = ms(300);

/// Setting up a situation.
impl World<'_> {
    pub(super) fn prepare_for_script(&mut self) {
        self.begin();
        self.wait(400..=500);
        self.back_up();
        self.wait(200..=300);
        self.reach("a1 leads the usual voters", |world| {
            world.leader(P0) == Some(A1.id()) && world.voters(P0) == Some(world.usual_voters(P0))
        });
    }

    /// Takes a wait away from the nodes that start from now on, so that a script can test a second line of
    /// defence behind it.
    pub(super) fn remove_rule(&mut self, rule: Rule) {
        self.setup.tuning.replication.removed.get_or_insert(rule);
    }

    /// Lets the cluster react to the faults so far.
    pub(super) fn wait_about_a_second(&mut self) {
        self.wait(900..=1000);
    }

    /// Stops the load, waits for every replica to catch up, and backs up every disk.
    pub(super) fn quiesce(&mut self) {
        self.stop_load();
        self.await_quiet();
        self.wait(300..=320);
        self.back_up();
    }

    /// Runs until a state that the script needs in order to test anything.
    pub(super) fn reach(&mut self, state: &str, reached: impl Fn(&Self) -> bool) {
        if !self.run_until(REACH_WITHIN, reached) {
            self.describe();
            fail!(SetupFailed, "timed out waiting until {state}");
        }
        say!(self, Events, "{state}");
    }

    /// Like `reach`, but the state must hold already.
    pub(super) fn require(&mut self, state: &str, is_so: bool) {
        if !is_so {
            self.describe();
            fail!(SetupFailed, "the script requires that {state}");
        }
    }

    /// Releases every held packet, repairs every link, starts the load, and expects service.
    pub(super) fn resume(&mut self) {
        self.repair_links();
        self.start_load();
        self.expect_service();
    }

    /// Sends a transfer that involves partition 0 alone.
    pub(super) fn pay(&mut self, gateway: Nodes) -> CallId {
        self.pay_as_the_owner(gateway).0
    }

    /// An operator's transfer is followed at once by an epoch for the audit log, which can hide a stale read.
    pub(super) fn pay_as_an_operator(&mut self, gateway: Nodes) -> CallId {
        let transfer = self.clients.workload.probe_transfer(P0);
        self.call(gateway.id(), Caller::Operator, Call::Transfer(transfer))
    }

    /// Like `pay`, and also returns the transfer.
    pub(super) fn pay_as_the_owner(&mut self, gateway: Nodes) -> (CallId, ledger::Transfer) {
        let transfer = self.clients.workload.probe_transfer(P0);
        let payer = self.invariants.reference(P0).ledger().account(transfer.debit);
        let owner = Caller::Member(payer.expect("it is open").member);
        (self.call(gateway.id(), owner, Call::Transfer(transfer)), transfer)
    }

    /// Reads the account that `pay` credits.
    pub(super) fn read(&mut self, gateway: Nodes) -> CallId {
        self.call(
            gateway.id(),
            Caller::Operator,
            Call::Balance(self.clients.workload.probe_account(P0)),
        )
    }

    /// Sends new transfers one after another until one of them is answered.
    pub(super) fn pay_until_settled(&mut self, gateway: Nodes) {
        for _ in 0..REACH_WITHIN.div_duration_f32(PROBE_WITHIN) as u32 {
            let call = self.pay(gateway);
            if self.run_until(PROBE_WITHIN, |world| world.is_answered(call)) {
                return;
            }
        }
        if self.unsettled != super::Unsettled::Fails {
            self.unsettled = super::Unsettled::HasGoneOn;
            say!(self, Events, "no transfer settles at {gateway}, and the script goes on");
            return;
        }
        self.describe();
        fail!(Stuck, "no transfer settles at {gateway}");
    }
}

/// Inspecting partition 0, the disks and the grant.
impl World<'_> {
    /// Returns the state of the node's replica of partition 0, or the default while the node is
    /// down.
    pub(super) fn p0_replica(&self, node: Nodes) -> ReplicaProbe {
        self.replica(node.id(), P0).cloned().unwrap_or_default()
    }

    /// A machine of site A that votes in some partitions, and does not lead partition 0.
    pub(super) fn a_voter_of_site_a(&self) -> Nodes {
        if self.setup.rotates_roles { A3 } else { A2 }
    }

    pub(super) fn disk(&self, node: Nodes) -> &Contents {
        &self.machine(node.id()).disk.contents
    }

    pub(super) fn grant(&self, node: Nodes) -> Grant {
        self.view(node.id()).grant
    }

    /// Returns the site that holds the grant, according to the witness's disk.
    pub(super) fn holder(&self) -> Option<Site> {
        self.disk(W).grant().holder()
    }

    pub(super) fn reply_to(&mut self, gateway: Nodes, call: Call) -> Reply {
        let call = self.call(gateway.id(), Caller::Operator, call);
        self.expect("the gateway replies", |world| world.clients.reply(call).is_some());
        self.clients.reply(call).cloned().expect("it has replied")
    }

    pub(super) fn is_answered(&self, call: CallId) -> bool {
        matches!(self.clients.reply(call), Some(Reply::Decided { .. } | Reply::Account(_)))
    }
}

/// Stating what the cluster must do.
impl World<'_> {
    pub(super) fn expect_service(&mut self) {
        self.expect_service_at(self.running() & DATA);
    }

    /// Waits long enough for a failover. Each partition must then settle a transfer and answer a
    /// read through at least one of these gateways.
    pub(super) fn expect_service_at(&mut self, gateways: Nodes) {
        self.expect_served(gateways, self.partitions().count());
    }

    /// Waits long enough for a failover. No partition may then settle a transfer through these
    /// gateways, because doing so could lose or duplicate one.
    pub(super) fn expect_refusal_at(&mut self, gateways: Nodes) {
        self.expect_served(gateways, 0);
        // An isolated site refuses transfers in any case. That must not hide that it could commit.
        let could_settle = (gateways & self.running()).those(|node| {
            self.is_of_active(node) && self.replicator(node).is_isolated() && self.serves(node)
        });
        check!(could_settle.is_empty(), "only their isolation keeps {could_settle} from settling");
    }

    /// Like `expect_refusal_at`, for a site that can commit, and reaches nobody outside it. It must
    /// refuse reads too.
    pub(super) fn expect_refusal_in_isolation_at(&mut self, gateways: Nodes) {
        let reading = self.expect_served(gateways, 0);
        check!(reading == 0, "{reading} partitions answer reads in isolation");
    }

    /// Like `expect_refusal_at`, for a ledger that serves, but whose members are paused after a loss.
    pub(super) fn expect_pause_at(&mut self, gateways: Nodes) {
        let reading = self.expect_served(gateways, 0);
        check!(reading == self.partitions().count(), "only {reading} partitions answer reads");
    }

    /// Waits long enough for a failover. Exactly this many partitions must then settle a transfer
    /// through these gateways, and at least as many must answer a read. Returns how many do that.
    fn expect_served(&mut self, gateways: Nodes, partitions: usize) -> usize {
        self.run(FAILOVER);
        let mut probes = Vec::new();
        for (partition, gateway) in
            self.partitions().flat_map(|it| gateways.iter().map(move |node| (it, node)))
        {
            if self.running().has(gateway) && self.is_of_active(gateway) {
                let workload = &mut self.clients.workload;
                let (transfer, account) =
                    (workload.probe_transfer(partition), workload.probe_account(partition));
                let calls = [Call::Transfer(transfer), Call::Balance(account)];
                probes.push((
                    partition,
                    calls.map(|call| self.call(gateway, Caller::Operator, call)),
                ));
            }
        }
        let served = |world: &Self, probes: &[(PartitionId, [CallId; 2])], kind: usize| {
            let serves =
                |of| probes.iter().any(|(it, calls)| *it == of && world.is_answered(calls[kind]));
            world.partitions().filter(|&partition| serves(partition)).count()
        };
        let (all, end) = (self.partitions().count(), self.now + PROBE_WITHIN);
        let is_done =
            |world: &Self, probes: &[_]| [0, 1].map(|it| served(world, probes, it)) == [all; 2];
        // The load reuses IDs on purpose, and the confirmation that ends a pause after a loss may still be on its
        // way. A probe that meets either is replaced, and gets no more time.
        let must_repeat = |world: &Self, call| match world.clients.reply(call) {
            Some(Reply::Retry(reason)) => reason.is_pause() && partitions > 0,
            reply => reply == Some(&Reply::Conflict),
        };
        while self.run_until(end.saturating_sub(self.now), |world| {
            is_done(world, &probes) || probes.iter().any(|(_, calls)| must_repeat(world, calls[0]))
        }) && !is_done(self, &probes)
        {
            for (partition, [call, _]) in &mut probes {
                if must_repeat(self, *call) {
                    let gateway = self.clients.calls[call.0 as usize].node;
                    let transfer = self.clients.workload.probe_transfer(*partition);
                    *call = self.call(gateway, Caller::Operator, Call::Transfer(transfer));
                }
            }
        }
        let [settling, reading] = [0, 1].map(|kind| served(self, &probes, kind));
        check!(
            settling <= partitions,
            "{settling} partitions settle transfers, and only {partitions} may"
        );
        if settling.min(reading) < partitions {
            for call in probes.iter().flat_map(|(_, calls)| *calls) {
                if !self.is_answered(call) {
                    let reply = self.clients.reply(call).cloned();
                    say!(self, Events, "the probe {call:?} has the reply {reply:?}");
                }
            }
            self.describe();
            fail!(
                Stuck,
                "{settling} partitions settle transfers and {reading} answer reads, not {partitions}"
            );
        }
        say!(self, Events, "{partitions} partitions serve, as they should");
        reading
    }

    /// Runs until a state that the cluster must reach, and fails the run as stuck if it does not.
    pub(super) fn expect(&mut self, state: &str, holds: impl Fn(&Self) -> bool) {
        if !self.run_until(REACH_WITHIN, holds) {
            self.describe();
            fail!(Stuck, "timed out waiting until {state}");
        }
        say!(self, Events, "{state}");
    }

    /// Checks that the node's status says that it waits for this.
    pub(super) fn expect_reason(&self, node: Nodes, reason: &str) {
        let lines = self.node(node.id()).expect("it is running").status().waiting_for;
        check!(lines.iter().any(|line| line.contains(reason)), "the status says {lines:?}");
    }

    pub(super) fn expect_voters(&mut self, voters: Nodes) {
        let voters = voters & self.setup.nodes;
        self.expect(&format!("the voters of every partition are {voters}"), |world| {
            world.partitions().all(|partition| world.voters(partition) == Some(voters))
        });
    }
}

/// Whether this is a Raft packet between these nodes, as opposed to a heartbeat or a message
/// outside replication.
pub fn raft(packet: &Envelope, from: Nodes, to: Nodes) -> bool {
    packet.goes(from, to) && packet.kind().is_some_and(|kind| kind != PacketKind::Heartbeat)
}

pub fn append(packet: &Envelope, from: Nodes, to: Nodes) -> bool {
    packet.goes(from, to) && packet.kind() == Some(PacketKind::Append)
}

/// Whether this packet carries messages from one partition to another.
pub fn delivery(packet: &Envelope, from: PartitionId, to: PartitionId) -> bool {
    let Message::Deliveries(deliveries) = &packet.message else { return false };
    deliveries.iter().any(|it| it.stream == Stream { from, to })
}
