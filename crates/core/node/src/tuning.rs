//! Intervals and bounds. They decide speed and memory, and never an answer.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Tuning {
    pub replication: replication::Tuning,
    /// The least time between two entries of a partition. Work that arrives sooner shares the next
    /// one.
    pub entry_gap: Duration,
    /// The least time between two replays of a partition that is led elsewhere.
    pub apply_gap: Duration,
    /// How often whatever was put off is done: acknowledgements, the archive, resends.
    pub tick: Duration,
    /// How long a credit may take from its announcement to its votes, and still be answered in one
    /// round.
    pub expect_for: Duration,
    /// How long a vote may be lone before its other half is sent again.
    pub chase_after: Duration,
    /// How long anything else may go unanswered before it is sent again.
    pub resend_after: Duration,
    /// When a call that has no answer gets `retry`. Clients give up at two seconds.
    pub call_deadline: Duration,
    /// How long a node that is told to stop waits for others to take its place.
    pub hand_over_within: Duration,
    /// How long it gives the others to hear that it is stopping, and then to hear that it has
    /// stopped.
    pub shutdown_notice: Duration,
    /// The most calls that a gateway holds.
    pub calls_max: usize,
    /// How many of them it lets into the cluster at a time, however slow that is.
    pub concurrency_min: usize,
    /// A partition with this much in flight takes no new transfers. It always finishes old ones.
    pub work_in_flight_max: usize,
    /// The most log that a small partition applies between two checkpoints.
    pub checkpoint_after_bytes: u64,
    /// See [`ledger::Partition::DEDUP_WINDOW`]. It must be the same on all nodes.
    pub dedup_window: usize,
    pub bounds: Bounds,
}

/// The sizes of one replica's queues and batches. Whoever sent work that does not fit sends it
/// again.
///
/// None of them changes what an entry does, so nodes need not agree on them.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// An entry this long takes no more commands, so that applying one never holds the node up for
    /// long.
    pub full_entry_bytes: usize,
    /// How much is applied at a time, so that a backlog or an import holds up nothing else for
    /// long.
    pub apply_bytes: usize,
    /// A leader drops new work while this much waits to be proposed.
    pub backlog_bytes_for_new_work: usize,
    /// Beyond this, it drops all work but a channel's new messages, which their sender limits.
    pub backlog_bytes: usize,
    /// How many of the latest debits a leader is sure to remember, so as not to log them again.
    pub reserves_remembered: usize,
    /// Votes also stay lone when the other partition is merely behind, and chasing them all would
    /// bury it.
    pub chases_a_sweep: usize,
    /// The most messages in one delivery to another partition.
    pub delivery_messages: u64,
    /// Reads that wait for the leader to be confirmed.
    pub queries: usize,
    /// Work that waits for a new leader to be ready.
    pub early_requests: usize,
    /// Questions that wait while another thread applies the log to the ledger.
    pub deferred_requests: usize,
    /// Lookups that wait for the archive.
    pub lookups: usize,
    /// Claimed IDs for which further calls wait.
    pub duplicate_waiter_ids: usize,
}

impl Tuning {
    /// How long a call may wait for its turn, so that most of its time is left for the work.
    pub(crate) fn turn_deadline(&self) -> Duration {
        self.call_deadline / 3
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            replication: replication::Tuning::default(),
            entry_gap: Duration::from_micros(200),
            apply_gap: Duration::from_millis(5),
            tick: Duration::from_millis(10),
            expect_for: Duration::from_millis(50),
            chase_after: Duration::from_millis(100),
            resend_after: Duration::from_millis(200),
            call_deadline: Duration::from_millis(1500),
            hand_over_within: Duration::from_secs(3),
            shutdown_notice: Duration::from_millis(150),
            calls_max: 16_384,
            concurrency_min: 1024,
            work_in_flight_max: 200_000,
            checkpoint_after_bytes: 64 << 20,
            dedup_window: ledger::Partition::DEDUP_WINDOW,
            bounds: Bounds::default(),
        }
    }
}

impl Default for Bounds {
    fn default() -> Self {
        Self {
            full_entry_bytes: 32 << 10,
            apply_bytes: 64 << 10,
            backlog_bytes_for_new_work: 2 << 20,
            backlog_bytes: 8 << 20,
            reserves_remembered: 1 << 13,
            chases_a_sweep: 64,
            delivery_messages: 512,
            queries: 1 << 16,
            early_requests: 1 << 13,
            deferred_requests: 1 << 15,
            lookups: 1 << 15,
            duplicate_waiter_ids: 1 << 15,
        }
    }
}
