//! A node's intervals and limits. They affect speed and memory, but never the correctness of an
//! answer.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Tuning {
    pub replication: replication::Tuning,
    /// The least time between two log entries of a partition. Commands that arrive sooner are
    /// batched into the next entry.
    pub entry_gap: Duration,
    /// The least time between two [`ApplyTask`](crate::ApplyTask)s of a follower that has no
    /// backlog.
    pub apply_gap: Duration,
    /// The interval of periodic work, such as writing to the archive, acknowledging channel
    /// messages and resending requests.
    pub tick: Duration,
    /// How long the votes may take to follow a credit's announcement, if the credit is to be
    /// acknowledged early.
    pub expect_for: Duration,
    /// How long one of a transfer's two votes waits for the other, before the missing claim or
    /// reservation is sent again.
    pub chase_after: Duration,
    /// How long any other request may go unanswered before it is sent again.
    pub resend_after: Duration,
    /// How long a call may go unanswered before it gets `retry`. It must be shorter than a client's
    /// timeout of two seconds.
    pub call_deadline: Duration,
    /// How long a node that is shutting down waits for others to take over its roles.
    pub hand_over_within: Duration,
    /// How long a node that is shutting down allows for its peers to hear that it is stopping, and
    /// again for them to hear that it has stopped.
    pub shutdown_notice: Duration,
    /// The most calls that a gateway holds, whether they are running or queued. A call that opens
    /// many accounts counts as several.
    pub calls_max: usize,
    /// The lower bound of the gateway's concurrency limit. This many calls may run at a time,
    /// however slow the cluster is.
    pub concurrency_min: usize,
    /// A partition with this much work in flight takes no new transfers. It still finishes those
    /// that have begun.
    pub work_in_flight_max: usize,
    /// A checkpoint is due after about this many bytes of log. A partition with many accounts waits
    /// for more.
    pub checkpoint_after_bytes: u64,
    /// See [`ledger::Partition::DEDUP_WINDOW`]. It must be the same on all nodes.
    pub dedup_window: usize,
    pub bounds: Bounds,
}

/// The sizes of one replica's queues and batches. A request that does not fit is dropped, and its
/// sender retries it.
///
/// None of these changes what a log entry does, so nodes need not agree on them.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// An entry of this length takes no more commands, so that applying one never stalls the event
    /// loop for long.
    pub full_entry_bytes: usize,
    /// How many bytes of entries a leader applies in one poll, so that a backlog or a bulk import
    /// does not stall other work.
    pub apply_bytes: usize,
    /// A leader drops new transfers and openings while this many bytes wait to be proposed.
    pub backlog_bytes_for_new_work: usize,
    /// Beyond this many bytes, a leader drops all requests except a channel's new messages, which
    /// their sender limits.
    pub backlog_bytes: usize,
    /// How many of its latest reservations a leader is sure to remember, so that it does not log a
    /// duplicate.
    pub reserves_remembered: usize,
    /// The most missing claims and reservations that a leader resends in one tick. A vote is also
    /// missing when the other partition is merely behind, and resending them all would overload it.
    pub chases_a_sweep: usize,
    /// The most messages in one delivery to another partition.
    pub delivery_messages: u64,
    /// The most reads that may wait for a quorum to confirm the leader.
    pub queries: usize,
    /// The most requests that may wait for a new leader to be ready.
    pub early_requests: usize,
    /// The most requests that may wait while another thread applies the log to the ledger.
    pub deferred_requests: usize,
    /// The most ID lookups that may wait for the archive.
    pub lookups: usize,
    /// The most claimed IDs for whose decisions duplicate calls may wait.
    pub duplicate_waiter_ids: usize,
}

impl Tuning {
    /// How long a call may wait in the fair queue. It leaves most of the call's deadline for the
    /// work itself.
    pub(crate) fn queue_deadline(&self) -> Duration {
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
