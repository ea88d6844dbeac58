//! The waits and the bounds. A bad choice here can cost time or space, never a right answer.

use std::time::Duration;

const MIB: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub struct Tuning {
    pub ping_every: Duration,
    /// A peer that completes no round trip for this long is taken for dead. Most of a failover is
    /// this wait, and a stall that outlasts it causes a needless one.
    pub detect: Duration,
    /// A voter that has not been level for this long gives way to the spare beside it.
    pub replace_after: Duration,
    /// A replica must have been level for this long before it gets its usual role back.
    pub settle: Duration,
    /// A site must have been level for this long before it votes again. Each flap doubles it.
    pub hold_down: Duration,
    /// Flaps are forgiven after this long without a grant.
    pub calm: Duration,
    /// With no leader for this long, work is refused instead of held.
    pub no_quorum_after: Duration,
    /// A leader whose syncs take this long on average hands over to a voter with a better disk.
    pub slow_disk: Duration,
    /// A node that has waited this long for one sync counts as down.
    pub hung_disk: Duration,

    /// For each group: how much of the applied log stays in memory, for followers a little behind.
    pub window_bytes: u64,
    /// For each group: how much log is kept for a peer that is down.
    pub retain_absent_bytes: u64,
    /// For each group: how much log is kept for a peer that is up and catching up. A leader keeps more if it has
    /// committed more within `detect`.
    pub retain_bytes_max: u64,
    /// For each follower: how much faster than the log grows it may catch up.
    pub catch_up_bytes_per_s: u64,
    /// The most entries' bytes in one append. A longer entry goes alone.
    pub append_bytes_max: u64,
    /// For each follower: the leader sends no more while this much is unanswered.
    pub in_flight_bytes_max: u64,
    /// Proposals stop while this much of the leader's log is not applied.
    pub unapplied_bytes_max: u64,
    /// A replica with this much to apply reports a large backlog.
    pub large_backlog_bytes: u64,
    /// A replica with this much to apply is sent no more.
    pub full_backlog_bytes: u64,
    /// How many rounds of confirming reads a leader waits for at a time.
    pub read_rounds_max: usize,

    #[cfg(feature = "simulation")]
    pub removed: Option<crate::rules::Rule>,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            ping_every: Duration::from_millis(20),
            detect: Duration::from_millis(180),
            replace_after: Duration::from_millis(300),
            settle: Duration::from_secs(1),
            hold_down: Duration::from_secs(2),
            calm: Duration::from_secs(600),
            no_quorum_after: Duration::from_secs(1),
            slow_disk: Duration::from_millis(15),
            hung_disk: Duration::from_secs(1),
            window_bytes: 8 * MIB,
            retain_absent_bytes: 256 * MIB,
            retain_bytes_max: 1024 * MIB,
            catch_up_bytes_per_s: 10 * MIB,
            append_bytes_max: MIB / 4,
            in_flight_bytes_max: 4 * MIB,
            unapplied_bytes_max: 16 * MIB,
            large_backlog_bytes: 2 * MIB,
            full_backlog_bytes: 64 * MIB,
            read_rounds_max: 256,
            #[cfg(feature = "simulation")]
            removed: None,
        }
    }
}
