//! Backpressure: an adaptive limit on how many calls a gateway runs at a time.
//!
//! A fixed limit would not work. A fast cluster needs thousands of calls to keep it busy, and on a
//! cluster that is short of CPU that many would all wait behind each other. The limit is therefore
//! about the number of calls that finished in the last two ticks. By Little's law a call then runs
//! for about that long, however many are offered, unless the limit is at its lower bound.
//!
//! That alone would cap the rate once a slow disk or link makes every call take longer, although the
//! cluster could do as many. So the calls that arrive while one commits are allowed on top. The commit's
//! time comes from replication. The calls' own would include their queue, and let that grow for ever.
//!
//! A lone site's commits are not late, but each waits for the witness. That way earns an allowance too.
//!
//! Commits are also late if the machines are short of CPU, and more calls would then make them later still.
//! So the part of their time that this node's own stalls explain earns no allowance. And overdue calls
//! count against all of the limit but its lower bound.

use crate::Time;

/// The number of ticks over which calls are averaged.
pub(super) const TICKS: usize = 5;
/// The limit is what finishes in this many. All members wait behind the calls that run.
const RUNNING_TICKS: usize = 2;
/// The same if partitions are on other machines. A call's eleven hops can then take over two ticks by
/// themselves, and the limit would never leave its lower bound.
const RUNNING_TICKS_APART: usize = 6;
/// A call may need two commits, such as a barrier's and its own, or wait for the one before it.
const COMMITS_PER_CALL: f64 = 2.0;
/// A lone site's call takes nearly three times the way to the witness when its machines are busy, as they are with
/// twice the calls. The rest is room for a surge.
const WITNESS_TRIPS_PER_CALL: f64 = 4.0;
/// A commit waits for about this many threads in turn, and each may be as late as this node's ticks are.
const STALLS_PER_COMMIT: u32 = 8;
/// The longest stall fades by one part in this many with each tick.
const STALL_TICKS: u32 = 32;

#[derive(Default)]
pub(super) struct ConcurrencyLimit {
    /// Decaying counts of the calls that finished without being overdue, and of those that were
    /// queued. Each tick forgets a fixed share of them.
    finished: usize,
    arrived: usize,
    committing: usize,
    ticked_at: Option<Time>,
    /// How late the latest ticks have been, at the worst.
    stall: Time,
    /// See [`crate::outbox::Outbox::is_apart`].
    pub is_apart: bool,
    /// See [`replication::Replicator::witness_delay`].
    pub witness_delay: Time,
}

impl ConcurrencyLimit {
    /// Returns the limit, which is never below `least`, given the weight of the overdue calls.
    pub fn len(&self, least: usize, overdue: usize) -> usize {
        let ticks = if self.is_apart { RUNNING_TICKS_APART } else { RUNNING_TICKS };
        (self.finished * ticks / TICKS + self.committing).saturating_sub(overdue).max(least)
    }

    pub fn note_arrived(&mut self, weight: usize) {
        self.arrived += weight;
    }

    pub fn note_finished(&mut self, weight: usize) {
        self.finished += weight;
    }

    /// Call it before each tick.
    pub fn note_time(&mut self, now: Time, tick: Time) {
        let late =
            self.ticked_at.replace(now).map_or(Time::ZERO, |it| now.saturating_sub(it + tick));
        self.stall = late.max(self.stall - self.stall / STALL_TICKS);
    }

    pub fn tick(&mut self, tick: Time, commit_time: Time) {
        let commit_time = commit_time.saturating_sub(self.stall * STALLS_PER_COMMIT);
        let ticks = COMMITS_PER_CALL * commit_time.div_duration_f64(tick)
            + WITNESS_TRIPS_PER_CALL * self.witness_delay.div_duration_f64(tick);
        self.committing = (self.arrived as f64 * (ticks / TICKS as f64)) as usize;
        self.finished -= self.finished.div_ceil(TICKS);
        self.arrived -= self.arrived.div_ceil(TICKS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Time = Time::from_millis(10);

    fn limit_after_ticks_of(limit: &mut ConcurrencyLimit, finished: usize) -> usize {
        for _ in 0..10 * TICKS {
            limit.tick(TICK, Time::ZERO);
            limit.note_arrived(10 * finished);
            limit.note_finished(finished);
        }
        limit.len(100, 0)
    }

    #[test]
    fn the_limit_follows_the_pace_of_the_cluster_up_and_down() {
        let mut limit = ConcurrencyLimit::default();
        assert!((1_960..=2_000).contains(&limit_after_ticks_of(&mut limit, 1_000)));
        assert_eq!(limit_after_ticks_of(&mut limit, 10), 100);
    }

    fn keeps_up_with_calls_of_four_ticks(mut limit: ConcurrencyLimit) -> bool {
        let (offered, mut finished) = (1_000, 0);
        for _ in 0..20 * TICKS {
            finished = (limit.len(100, 0) / 4).min(offered);
            limit.tick(TICK, Time::ZERO);
            limit.note_arrived(offered);
            limit.note_finished(finished);
        }
        finished == offered
    }

    #[test]
    fn calls_whose_hops_take_four_ticks_are_not_held_to_the_lower_bound() {
        let usual = ConcurrencyLimit::default;
        assert!(!keeps_up_with_calls_of_four_ticks(usual()));
        assert!(keeps_up_with_calls_of_four_ticks(ConcurrencyLimit { is_apart: true, ..usual() }));
    }

    #[test]
    fn a_lone_site_has_room_for_the_calls_that_wait_for_the_witness() {
        let limit = ConcurrencyLimit { witness_delay: TICK, ..ConcurrencyLimit::default() };
        assert!(keeps_up_with_calls_of_four_ticks(limit));
    }

    #[test]
    fn slow_commits_leave_room_for_all_that_arrive_meanwhile_even_before_one_has_finished() {
        let mut limit = ConcurrencyLimit::default();
        for _ in 0..10 * TICKS {
            limit.note_arrived(100);
            limit.tick(TICK, 30 * TICK);
        }
        assert!((30 * 100..=2 * 30 * 100).contains(&limit.len(100, 0)));
    }

    #[test]
    fn commits_that_are_late_because_this_node_stalls_earn_no_room() {
        let limit_with_ticks_every = |interval: Time| {
            let mut limit = ConcurrencyLimit::default();
            for tick in 0..50 {
                limit.note_arrived(100);
                limit.note_time(interval * tick, TICK);
                limit.tick(TICK, 15 * TICK);
            }
            limit.len(100, 0)
        };
        assert!(limit_with_ticks_every(TICK) >= 15 * 100);
        assert_eq!(limit_with_ticks_every(3 * TICK), 100);
    }
}
