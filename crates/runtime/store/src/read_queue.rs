//! The queue in which a lookup or a scan waits for the disk.
//!
//! A disk can be short of reads for as long as a member likes, and a gateway sends each read again
//! while it waits. A plain queue would then grow until every read served a call that had gone. So the
//! callers take turns, and a read that has waited for too long is handed out as expired.
//!
//! Lookups are also *shed*, in the manner of CoDel. A queue that has not been worked off for a while is
//! no burst, and waiting in it gains nothing. Whatever misses its turn is then handed out as expired at
//! once, so that its call can go to another disk, or be refused.
//!
//! Invariant: every read is handed out or refused exactly once, unless the queue is closed first.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use service::Caller;

/// A queue stands after this part of a read's patience, and then sheds it after that part: 83 and 2 ms.
const STANDING_PARTS: u32 = 3;
const SHEDDING_PARTS: u32 = 125;
/// In [`ReadQueue::offer`], the callers share this many places, which is a tenth of the calls that a gateway
/// always runs. Each read that the threads begin adds a few until the queue is empty, so quick reads need no limit.
const PLACES_MIN: usize = 128;
const PLACES_PER_READ: usize = 4;
/// A caller has this many even beside a flood.
const OWN_PLACES: usize = 2;

/// When a read was submitted, and how long it may wait.
#[derive(Clone, Copy)]
pub struct Patience {
    since: Instant,
    limit: Duration,
}

impl Patience {
    pub fn of(limit: Duration) -> Self {
        Self { since: Instant::now(), limit }
    }

    /// The same limit, from now on.
    pub fn renewed(self) -> Self {
        Self::of(self.limit)
    }

    pub fn is_over(self, now: Instant) -> bool {
        now.saturating_duration_since(self.since) >= self.limit
    }
}

pub struct ReadQueue<T> {
    state: Mutex<State<T>>,
    has_work: Condvar,
}

struct State<T> {
    /// Each caller's reads, oldest first. No list is empty.
    waiting: BTreeMap<Caller, VecDeque<(Patience, T)>>,
    /// The caller who had the last turn. The turns follow the callers' order, so one whose reads have
    /// expired does not lose its place.
    served: Caller,
    /// Since when every round has left reads behind.
    behind_since: Option<Instant>,
    /// How many reads have begun since the queue was last empty.
    begun: usize,
    is_closed: bool,
}

/// What a thread takes from the queue at once.
pub struct Round<T> {
    pub fresh: Vec<(Patience, T)>,
    pub expired: Vec<T>,
}

impl<T> Default for ReadQueue<T> {
    fn default() -> Self {
        let state = State {
            waiting: BTreeMap::new(),
            served: Caller::Operator,
            behind_since: None,
            begun: 0,
            is_closed: false,
        };
        Self { state: Mutex::new(state), has_work: Condvar::new() }
    }
}

impl<T> ReadQueue<T> {
    pub fn push(&self, reads: impl IntoIterator<Item = (Caller, Patience, T)>) {
        let mut state = self.state.lock();
        for (caller, patience, read) in reads {
            state.waiting.entry(caller).or_default().push_back((patience, read));
        }
        self.wake_one(&state);
    }

    /// Like [`Self::push`], for threads that may all be stuck, and so shed nothing. Returns the reads for which
    /// their caller has no place.
    pub fn offer(&self, reads: impl IntoIterator<Item = (Caller, Patience, T)>) -> Vec<T> {
        let (mut state, mut refused) = (self.state.lock(), Vec::new());
        if state.waiting.is_empty() {
            state.begun = 0;
        }
        let places = PLACES_MIN + PLACES_PER_READ * state.begun;
        let mut taken: usize = state.waiting.values().map(VecDeque::len).sum();
        for (caller, patience, read) in reads {
            let own = state.waiting.entry(caller).or_default();
            if taken < places || own.len() < OWN_PLACES {
                own.push_back((patience, read));
                taken += 1;
            } else {
                refused.push(read);
            }
        }
        self.wake_one(&state);
        refused
    }

    /// Waits for work, and takes up to `len` fresh reads and all the expired ones. Returns `None` once
    /// the queue is closed.
    pub fn take(&self, len: usize) -> Option<Round<T>> {
        self.take_by(len, State::take)
    }

    /// Like [`Self::take`], but it also sheds.
    pub fn take_or_shed(&self, len: usize) -> Option<Round<T>> {
        self.take_by(len, State::take_or_shed)
    }

    fn take_by(
        &self,
        len: usize,
        take: fn(&mut State<T>, usize, Instant) -> Round<T>,
    ) -> Option<Round<T>> {
        let mut state = self.state.lock();
        self.has_work.wait_while(&mut state, |it| it.waiting.is_empty() && !it.is_closed);
        let round = (!state.is_closed).then(|| take(&mut state, len, Instant::now()));
        self.wake_one(&state);
        round
    }

    /// Takes those of the caller's reads for which `is_wanted` holds, out of turn. It does not wait.
    pub fn take_also(&self, caller: Caller, mut is_wanted: impl FnMut(&T) -> bool) -> Vec<T> {
        let mut state = self.state.lock();
        let reads = state.waiting.remove(&caller).into_iter().flatten();
        let (wanted, rest) = reads.partition::<VecDeque<_>, _>(|(_, read)| is_wanted(read));
        if !rest.is_empty() {
            state.waiting.insert(caller, rest);
        }
        wanted.into_iter().map(|(_, read)| read).collect()
    }

    pub fn waiting_callers(&self) -> usize {
        self.state.lock().waiting.len()
    }

    /// Takes every read that waits.
    pub fn take_all(&self) -> Vec<T> {
        let waiting = std::mem::take(&mut self.state.lock().waiting);
        waiting.into_values().flatten().map(|(_, read)| read).collect()
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.has_work.notify_all();
    }

    fn wake_one(&self, state: &State<T>) {
        if !state.waiting.is_empty() {
            self.has_work.notify_one();
        }
    }
}

impl<T> State<T> {
    fn take_or_shed(&mut self, len: usize, now: Instant) -> Round<T> {
        let mut round = self.take(len, now);
        self.behind_since = self.behind_since.or(Some(now)).filter(|_| !self.waiting.is_empty());
        if let Some(behind_since) = self.behind_since {
            self.expire(&mut round.expired, |Patience { since, limit }| {
                now - behind_since >= limit / STANDING_PARTS
                    && now - since >= limit / SHEDDING_PARTS
            });
        }
        round
    }

    fn expire(&mut self, expired: &mut Vec<T>, is_over: impl Fn(Patience) -> bool) {
        self.waiting.retain(|_, reads| {
            while let Some((_, read)) = reads.pop_front_if(|(patience, _)| is_over(*patience)) {
                expired.push(read);
            }
            !reads.is_empty()
        });
    }

    fn take(&mut self, len: usize, now: Instant) -> Round<T> {
        let (mut fresh, mut expired) = (Vec::new(), Vec::new());
        self.expire(&mut expired, |patience| patience.is_over(now));
        while fresh.len() < len {
            let later = self.waiting.range((Excluded(self.served), Unbounded));
            let Some((&caller, _)) = later.chain(&self.waiting).next() else { break };
            let reads = self.waiting.entry(caller).or_default();
            fresh.extend(reads.pop_front());
            if reads.is_empty() {
                self.waiting.remove(&caller);
            }
            self.served = caller;
        }
        self.begun += fresh.len();
        Round { fresh, expired }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_millis(250);

    fn member(number: u64) -> Caller {
        Caller::Member(number.try_into().unwrap())
    }

    /// A disk does one read a millisecond for ten seconds. Every 200 ms, each member asks for this many.
    /// Returns how many reads each got, and the longest time for which one of those had waited.
    fn serve(demands: &[usize]) -> (Vec<usize>, Duration) {
        let (queue, start) = (ReadQueue::default(), Instant::now());
        let (mut served, mut longest) = (vec![0; demands.len()], Duration::ZERO);
        for ms in 0..10_000 {
            let now = start + Duration::from_millis(ms);
            for (index, &demand) in demands.iter().enumerate().filter(|_| ms % 200 == 0) {
                let patience = Patience { since: now, limit: PATIENCE };
                queue.push(vec![(member(index as u64 + 1), patience, index); demand]);
            }
            for (patience, index) in queue.state.lock().take(1, now).fresh {
                served[index] += 1;
                longest = longest.max(now - patience.since);
            }
        }
        (served, longest)
    }

    #[test]
    fn a_disk_that_is_short_of_reads_spends_none_on_a_call_that_has_gone() {
        let (served, longest) = serve(&[600]);
        assert_eq!(served, [10_000]);
        assert!(longest < PATIENCE, "a read was made after {longest:?}");
    }

    /// The disk does two lookups a millisecond for a second. Returns how many of each member's it made,
    /// and for how many milliseconds each of the others waited.
    fn serve_or_shed(demands: impl Fn(u64) -> [usize; 2]) -> ([usize; 2], Vec<u64>) {
        let (queue, start, mut served, mut shed) =
            (ReadQueue::default(), Instant::now(), [0; 2], vec![]);
        for ms in 0..1_000 {
            let patience = Patience { since: start + Duration::from_millis(ms), limit: PATIENCE };
            for (index, demand) in demands(ms).into_iter().enumerate() {
                queue.push(vec![(member(index as u64 + 1), patience, (index, ms)); demand]);
            }
            let Round { fresh, expired } = queue.state.lock().take_or_shed(2, patience.since);
            fresh.into_iter().for_each(|(_, (index, _))| served[index] += 1);
            shed.extend(expired.into_iter().map(|(_, sent)| ms - sent));
        }
        (served, shed)
    }

    #[test]
    fn a_lasting_flood_is_shed_at_once_and_a_modest_member_is_served() {
        let (served, shed) = serve_or_shed(|ms| [20, ms as usize % 2]);
        assert_eq!(served, [1_500, 500]);
        assert!(shed[shed.len() / 10..].iter().all(|&waited| waited <= 2));
    }

    #[test]
    fn a_burst_that_the_disk_works_off_is_not_shed() {
        let bursts = |ms| [if ms % 100 == 0 { 150 } else { 0 }, 0];
        assert_eq!(serve_or_shed(bursts), ([1_500, 0], vec![]));
    }

    #[test]
    fn many_floods_together_get_few_places_while_the_threads_are_stuck() {
        let queue = ReadQueue::default();
        let flood = |it| vec![(member(it), Patience::of(PATIENCE), ()); 1_000];
        let places: Vec<_> = (1..=140).map(|it| 1_000 - queue.offer(flood(it)).len()).collect();
        // A call waits at two replicas in turn, and a gateway always runs 1,280.
        assert!(!places.contains(&0) && 2 * places.iter().sum::<usize>() < 1_000, "{places:?}");
    }

    #[test]
    fn a_modest_member_gets_all_its_reads_beside_a_flood() {
        assert_eq!(serve(&[5_000, 20]).0, [9_000, 1_000]);
    }

    #[test]
    fn members_share_the_disk_equally_although_a_round_of_turns_outlasts_their_patience() {
        assert_eq!(serve(&[3; 500]).0, [20; 500]);
    }
}
