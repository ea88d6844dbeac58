//! The stage of a node that knows the ledger: the replicas' execution, and the making of
//! entries. `step` and `take` hand each input to the part that it is for, and `poll` runs the parts
//! and collects their effects.

mod evidence;
mod fetches;
mod gateway_link;
mod hosted_partitions;
mod inputs;
mod poll;

use std::sync::Arc;

use ledger::{BackupCut, Epoch, Executor, Partition, PartitionId, Rules, Timestamp};
use replication::{NodeSet, Overview, Topology};
use service::Status;

use self::gateway_link::GatewayLink;
pub use self::poll::Scope;
use crate::clocks::{CachedClocks, Clocks, UncheckedSteps};
use crate::disk::Checkpoint;
use crate::exchange::Exchange;
use crate::late_feeds::FeedWatch;
use crate::offloader::Offloading;
use crate::outbox::Outbox;
use crate::proxy::ReplicatorProxy;
use crate::replica::{Replica, Replicas, RunSideBySide};
use crate::reserve::Reserve;
use crate::resumption::Resumption;
use crate::status::{self, StateTransfers};
use crate::utilisation::Utilisation;
use crate::{Config, Time, ToExecution, Tuning, fallback_tracker};

pub struct ExecutionStage {
    config: Config,
    replicator: ReplicatorProxy,
    replicas: Replicas,
    /// The latest rules that other nodes have reported while this one had no replica.
    reported_rules: Option<Rules>,
    run_side_by_side: RunSideBySide,
    exchange: Exchange,
    clocks: CachedClocks,
    /// Whether an epoch was due at the last poll, and the clocks gave no time for it.
    lacks_time: bool,
    unchecked_steps: UncheckedSteps,
    /// The latest epoch that the other leaders have been told of, by this node or by one of them.
    announced: Epoch,
    /// The partitions that have moved off this node, and whose replicas have yet to be dropped.
    leaving: Vec<PartitionId>,
    gateway: GatewayLink,
    resumption: Resumption,
    /// Whether this node has itself found a proof of a loss, which replication's view may not show yet.
    has_proved_a_loss: bool,
    state_transfers: StateTransfers,
    wanted_fetches: Vec<fetches::WantedFetch>,
    reserve: Reserve,
    feed_watch: FeedWatch,
    offloading: Offloading,
    fallbacks: fallback_tracker::Tracker,
    outbox: Outbox,
    utilisation: Utilisation,
    next_tick: Time,
    /// Whether the last poll left work that can be done without further input.
    unfinished: bool,
    /// What is left of [`crate::Bounds::local_messages`].
    local_budget: usize,
    /// The urgency, from 70 to 100, at which this node takes a checkpoint. It is random, so that
    /// the replicas of a partition do not all write theirs at the same moment.
    checkpoint_at: u64,
}

impl ExecutionStage {
    pub(crate) fn new(
        config: Config,
        incarnation: u64,
        checkpoints: Vec<Checkpoint>,
        first: ToExecution,
        run_side_by_side: RunSideBySide,
        now: Time,
    ) -> Self {
        let replicator = ReplicatorProxy::new(first, config.tuning.hand_over_bytes());
        let Tuning { dedup_window, bounds, .. } = config.tuning;
        let replica = |ledger| Replica::new(ledger, bounds, config.me);
        let empty =
            |id| (id, replica(Partition::with_dedup_window(id, config.placement, dedup_window)));
        let mut replicas: Replicas =
            config.partitions_held(replicator.topology()).map(empty).collect();
        let mut clocks = Clocks::new(incarnation);
        if checkpoints.is_empty() {
            // A new ledger has no time yet, but its ID is a UUIDv7, which begins with the time of its making.
            clocks.note_past_time(Timestamp((config.ledger_id >> 80) as u64), now);
        }
        for Checkpoint { ledger, .. } in checkpoints {
            replicas.entry(ledger.id()).and_modify(|empty| *empty = replica(ledger));
        }
        Self {
            replicator,
            replicas,
            reported_rules: None,
            run_side_by_side,
            exchange: Exchange::default(),
            clocks: CachedClocks::new(clocks),
            lacks_time: false,
            unchecked_steps: UncheckedSteps::new(config.tuning.has_hypervisor),
            announced: Epoch::default(),
            leaving: Vec::new(),
            gateway: GatewayLink::default(),
            resumption: Resumption::new(&config),
            has_proved_a_loss: false,
            state_transfers: StateTransfers::default(),
            wanted_fetches: Vec::new(),
            reserve: Reserve::default(),
            feed_watch: FeedWatch::default(),
            offloading: Offloading::new(),
            fallbacks: fallback_tracker::Tracker::new(config.placement.all().count()),
            outbox: Outbox::new(config.me, incarnation, config.placement.all().count(), now),
            utilisation: Utilisation::default(),
            next_tick: now,
            unfinished: true,
            local_budget: bounds.local_messages,
            checkpoint_at: 70 + incarnation % 31,
            config,
        }
    }

    /// The overview must be of that topology.
    pub(crate) fn status(&self, overview: Overview, topology: &Topology) -> Status {
        let Self { state_transfers, clocks, config, outbox, .. } = self;
        let mut status =
            status::status(overview, state_transfers, clocks, topology, config.me, outbox.now);
        self.reserve.add_to(&mut status, topology, self.replicator.witness_room(), outbox);
        if config.me != topology.witness() && !self.replicator.is_loss_proved() {
            let serves_feeds = self.is_led() && !self.replicator.is_isolated();
            self.resumption.add_to(&mut status, serves_feeds, outbox.now);
        }
        self.feed_watch.add_to(&mut status);
        self.offloading.add_to(&mut status, topology, outbox.now);
        for ledger in self.replicas.values().map(Replica::ledger) {
            let overdue = ledger.next_expiry().map_or(0, |it| ledger.time().0.saturating_sub(it.0));
            let members = ledger.unconfirmed_members().map(|member| member.get()).collect();
            status
                .unconfirmed
                .add(service::Unconfirmed { operators: ledger.awaits_operators_word(), members });
            status.has_caps |= ledger.has_caps();
            status.holds.open += ledger.hold_count() as u64;
            status.holds.overdue_ms = status.holds.overdue_ms.max(overdue);
        }
        Status { rules: self.rules().map(Rules::get), ..status }
    }

    /// The latest rules that a replica on this node has reached. Whatever is logged from now on is
    /// executed by these or later ones. It is `None` until a replica here has finished an epoch.
    pub fn rules(&self) -> Option<Rules> {
        let ledgers = self.replicas.values().map(Replica::ledger);
        ledgers
            .filter(|ledger| ledger.epoch() > Epoch::default())
            .map(|ledger| ledger.rules())
            .max()
    }

    /// The same, or later rules that another node's replica has reported. A machine may hold no replica.
    pub fn known_rules(&self) -> Option<Rules> {
        self.rules().max(self.reported_rules)
    }

    /// The latest time that a replica here has reached. A machine without replicas goes by its clock.
    fn ledger_time(&self) -> Timestamp {
        let times = self.replicas.values().map(|replica| replica.ledger().time());
        times.max().unwrap_or(self.outbox.wall_clock)
    }

    /// The latest epoch that a replica here has finished under the served rules, and whether the two-person rule
    /// was on after it.
    pub fn two_person_rule(&self) -> Option<(Epoch, bool)> {
        let ledgers = self.replicas.values().map(Replica::ledger);
        ledgers
            .filter(|ledger| ledger.epoch() > Epoch::default())
            .filter(|ledger| ledger.rules() >= Rules::OLDEST_SERVED)
            .map(|ledger| (ledger.epoch(), ledger.admin().is_two_person()))
            .max()
    }

    /// This node's replica of the partition, if it has one.
    pub fn executor(&self, partition: PartitionId) -> Option<&Executor> {
        self.replicas.get(&partition).map(Replica::executor)
    }

    /// That replica's part of the latest backup cut, if it has taken part in one since it started.
    pub fn backup_cut(&self, partition: PartitionId) -> Option<&Arc<BackupCut>> {
        self.replicas.get(&partition)?.backup_cut()
    }

    /// Says whether the wall clock has been synchronized since the start. If it has not, call this before the first
    /// poll, and again once it has.
    pub fn note_synchronization(&mut self, is_synchronized: bool) {
        self.clocks.note_synchronization(is_synchronized);
    }

    /// Says which nodes run each release, oldest first: see `trial`. Call it after each change, and before the
    /// poll that follows a message from the changed node.
    pub fn note_releases(&mut self, releases: Vec<NodeSet>) {
        self.outbox.trial.note_releases(releases);
    }

    /// Reports how long the caller has just spent in this stage, which has no clock to tell.
    pub fn note_turn(&mut self, took: Time) {
        self.utilisation.note_turn(took);
    }

    pub fn topology(&self) -> &Topology {
        self.replicator.topology()
    }

    pub fn ledger_id(&self) -> u128 {
        self.config.ledger_id
    }

    pub fn tuning(&self) -> &Tuning {
        &self.config.tuning
    }

    #[cfg(feature = "simulation")]
    pub fn executor_mut(&mut self, partition: PartitionId) -> Option<&mut Executor> {
        self.replicas.get_mut(&partition).map(Replica::executor_mut)
    }

    /// Flips a bit in the epoch that this node, as the partition's leader, has logged last.
    #[cfg(feature = "simulation")]
    pub fn corrupt_last_proposed(&mut self, partition: PartitionId, bit: u32) {
        hosted(&mut self.replicas, partition).corrupt_last_proposed(bit);
    }

    /// Corrupts the next receipt that this node logs for the partition, after its check.
    #[cfg(feature = "simulation")]
    pub fn corrupt_checked_receipt(
        &mut self,
        partition: PartitionId,
        how: fn(&[u8]) -> bytes::Bytes,
    ) {
        hosted(&mut self.replicas, partition).corrupt_checked_receipt(how);
    }
}

/// Returns a replica that must exist, because a replica is dropped only once nothing is in flight
/// for it.
fn hosted(replicas: &mut Replicas, partition: PartitionId) -> &mut Replica {
    replicas.get_mut(&partition).expect("a result arrived for a partition that has no replica here")
}
