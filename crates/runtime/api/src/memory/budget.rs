//! How much memory each member may hold in the API, and all of them together.
//!
//! Most members hold a few kilobytes, and a few need a thousand times that, so the budgets are not
//! equal shares. A member may hold as much as the pool has free, between a floor and a ceiling. The
//! ceiling is low enough that one member at its limit leaves nearly a whole budget to any other.
//!
//! Invariant: once all members together hold `TOTAL_BYTES_MAX`, a member's connections may grow only
//! within its floor, and only until the floors fill the reserve. So it takes 128 members to get a modest
//! one refused. Only the replies to the calls that are already in the node can
//! come on top, and admission control bounds those. What one member holds beyond its ceiling and its
//! grace is not counted, since each connection that takes more is then closed.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

const POOL_BYTES: usize = 768 << 20;
const CEILING_BYTES: usize = 256 << 20;
/// When the pool is empty, a member may still hold this much, out of a reserve.
const FLOOR_BYTES: usize = 1 << 20;
const RESERVE_BYTES: usize = 256 << 20;
const TOTAL_BYTES_MAX: usize = POOL_BYTES + RESERVE_BYTES;
/// A member gets pages of its live feeds ahead of time only while it holds less than this.
const READ_AHEAD_BYTES_MAX: usize = 16 << 20;
/// The most that a member may hold beyond its budget. Refusals need memory too, and so do the replies
/// to calls that were admitted earlier.
const GRACE_BYTES_MAX: usize = 64 << 20;

pub(crate) type Pool = Arc<Totals>;

/// What all members hold.
#[derive(Debug, Default)]
pub(crate) struct Totals {
    all: AtomicUsize,
    /// The part that is within each member's floor and the grace of that.
    reserved: AtomicUsize,
}

/// What one member holds, over all its connections.
#[derive(Debug)]
pub(crate) struct Budget {
    pool: Pool,
    held: AtomicUsize,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Standing {
    Within,
    /// The member's new requests and calls are refused.
    Over,
    /// Refusals have not stopped the member, so a connection that takes more is closed.
    FarOver,
}

impl Budget {
    pub fn new(pool: Pool) -> Arc<Self> {
        Arc::new(Self { pool, held: 0.into() })
    }

    pub(super) fn take(&self, bytes: usize) {
        let before = self.held.fetch_add(bytes, Relaxed);
        self.pool.all.fetch_add(pooled(before + bytes) - pooled(before), Relaxed);
        self.pool.reserved.fetch_add(reserved(before + bytes) - reserved(before), Relaxed);
    }

    pub(super) fn give_back(&self, bytes: usize) {
        let before = self.held.fetch_sub(bytes, Relaxed);
        self.pool.all.fetch_sub(pooled(before) - pooled(before - bytes), Relaxed);
        self.pool.reserved.fetch_sub(reserved(before) - reserved(before - bytes), Relaxed);
    }

    /// Whether there is so much room that memory may be spent on speed alone.
    pub(super) fn has_plenty(&self) -> bool {
        self.held.load(Relaxed) < READ_AHEAD_BYTES_MAX
            && self.pool.all.load(Relaxed) < POOL_BYTES / 2
    }

    pub(super) fn standing(&self) -> Standing {
        let (held, total) = (self.held.load(Relaxed), self.pool.all.load(Relaxed));
        let budget = POOL_BYTES.saturating_sub(total).clamp(FLOOR_BYTES, CEILING_BYTES);
        let is_in_reserve =
            || held <= FLOOR_BYTES && self.pool.reserved.load(Relaxed) <= RESERVE_BYTES;
        if total > TOTAL_BYTES_MAX && !is_in_reserve()
            || held > budget + budget.min(GRACE_BYTES_MAX)
        {
            Standing::FarOver
        } else if held > budget {
            Standing::Over
        } else {
            Standing::Within
        }
    }
}

/// How much of what a member holds counts against the others. An estimate can jump by 250 MiB on each
/// of its connections at once, before any of them is closed. That must not fill the pool.
fn pooled(held: usize) -> usize {
    held.min(CEILING_BYTES + GRACE_BYTES_MAX)
}

fn reserved(held: usize) -> usize {
    held.min(2 * FLOOR_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: usize = 64 << 10;

    /// A new member takes memory until it has this standing. Returns how much it got.
    fn grow_until(pool: &Pool, standing: Standing) -> usize {
        let budget = Budget::new(pool.clone());
        while budget.standing() != standing {
            budget.take(STEP);
        }
        budget.held.load(Relaxed)
    }

    #[test]
    fn a_member_that_takes_all_it_can_leaves_another_nearly_a_whole_budget() {
        let pool = Pool::default();
        grow_until(&pool, Standing::FarOver);
        assert!(grow_until(&pool, Standing::Over) >= 220 << 20);
    }

    #[test]
    fn a_member_whose_connections_all_overdraw_at_once_gets_no_other_refused() {
        let pool = Pool::default();
        let (greedy, modest) = (Budget::new(pool.clone()), Budget::new(pool.clone()));
        modest.take(100 << 20);
        (0..10).for_each(|_| greedy.take(250 << 20));
        assert_eq!([greedy.standing(), modest.standing()], [Standing::FarOver, Standing::Within]);
        (0..25).for_each(|_| greedy.give_back(100 << 20));
        assert_eq!(pool.all.load(Relaxed), 100 << 20);
    }

    #[test]
    fn many_members_that_overdraw_at_once_get_no_modest_one_refused() {
        let pool = Pool::default();
        let modest = Budget::new(pool.clone());
        modest.take(FLOOR_BYTES);
        (0..100).for_each(|_| Budget::new(pool.clone()).take(500 << 20));
        assert_eq!(modest.standing(), Standing::Within);
    }

    #[test]
    fn a_hundred_greedy_members_leave_room_for_a_modest_one() {
        let pool = Pool::default();
        (0..100).for_each(|_| _ = grow_until(&pool, Standing::FarOver));
        assert!(grow_until(&pool, Standing::Over) >= FLOOR_BYTES);
    }

    #[test]
    fn the_budgets_of_any_number_of_members_fit_in_a_gibibyte() {
        let pool = Pool::default();
        (0..u16::MAX).for_each(|_| _ = grow_until(&pool, Standing::FarOver));
        assert!(pool.all.load(Relaxed) <= (1 << 30) + STEP);
    }
}
