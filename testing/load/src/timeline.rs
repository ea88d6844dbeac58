//! Records when each job of a stream ended, and computes the figures that follow from that.
//!
//! Every latency is kept, grouped in slices of time, so the figures can be computed for any span.

use std::ops::Range;
use std::time::Duration;

use checker::{Answer, Time};
use model::{AccountId, FollowUp, Outcome, Placement};
use serde::{Deserialize, Serialize};
use service::RetryReason;

use crate::workload::HOT_PERIOD;
use crate::{Job, Latencies, Request, Step};

const SLICE: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);
/// The accounts of one decided transfer in this many are kept, to measure the hot accounts' shares.
const SAMPLED_ONE_IN: u64 = 16;

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct Timeline {
    /// If this is `None`, all partitions count as one.
    placement: Option<Placement>,
    slices: Vec<Slice>,
    /// For each partition, whether it committed a transfer in each millisecond.
    commits: Vec<Vec<bool>>,
    /// How long after it was due each job was sent. This is the generator's own part of every
    /// latency.
    pub lateness: Latencies,
    /// For a sample of the other generators' attempts, how much longer they appear to the checker
    /// than they were.
    pub widening: Latencies,
    /// The number of jobs of any kind that have ended.
    pub ended: u64,
    /// Jobs that were given up. The latency of each runs until the time at which it was given up.
    pub unanswered: u64,
    pub declined: u64,
    /// Attempts at a transfer that got `retry` or no answer.
    pub retries: u64,
    /// Attempts of any kind that got no answer.
    pub silences: u64,
    /// Jobs that were refused during a surge. They have not ended, and have no latency.
    #[serde(skip)]
    pub put_off: Vec<Job>,
    /// How long each attempt took that was refused for an overload.
    pub refusals: Latencies,
    /// Attempts that a site turned away because the other holds the grant.
    pub sent_to_other_site: u64,
}

#[derive(Debug, Default, Deserialize, Serialize)]
struct Slice {
    /// The latencies of the jobs that were due in this slice. A hold counts as a transfer.
    transfers: Latencies,
    posts: Latencies,
    voids: Latencies,
    returns: Latencies,
    reads: Latencies,
    repeats: Latencies,
    /// The debit and the credit of some of the new transfers.
    sample: Vec<[AccountId; 2]>,
    /// New transfers that were answered in this slice.
    answers: u64,
}

impl Timeline {
    pub(crate) fn new(placement: Option<Placement>) -> Self {
        Self { placement, ..Self::default() }
    }

    /// Adds a stream that began at the same time.
    pub(crate) fn merge(&mut self, other: Self) {
        for (index, theirs) in other.slices.into_iter().enumerate() {
            let ours = grown_to(&mut self.slices, index);
            ours.transfers.append(theirs.transfers);
            ours.posts.append(theirs.posts);
            ours.voids.append(theirs.voids);
            ours.returns.append(theirs.returns);
            ours.reads.append(theirs.reads);
            ours.repeats.append(theirs.repeats);
            ours.sample.extend(theirs.sample);
            ours.answers += theirs.answers;
        }
        for (partition, commits) in other.commits.into_iter().enumerate() {
            let ours = grown_to(&mut self.commits, partition);
            commits
                .into_iter()
                .enumerate()
                .for_each(|(time, committed)| *grown_to(ours, time) |= committed);
        }
        self.lateness.append(other.lateness);
        self.refusals.append(other.refusals);
        self.widening.append(other.widening);
        self.ended += other.ended;
        self.unanswered += other.unanswered;
        self.declined += other.declined;
        self.retries += other.retries;
        self.silences += other.silences;
        self.sent_to_other_site += other.sent_to_other_site;
    }

    /// `moves_money` is false for a read.
    pub(crate) fn note_attempt(
        &mut self,
        moves_money: bool,
        sent: Time,
        told: Option<(Time, Answer)>,
    ) {
        let answer = told.map(|(_, answer)| answer);
        self.retries += u64::from(moves_money && matches!(answer, None | Some(Answer::Retry(_))));
        if let Some((at, Answer::Retry(RetryReason::Overloaded | RetryReason::RateLimited))) = told
        {
            self.refusals.push(Duration::from_nanos(at.0.saturating_sub(sent.0)));
        }
        self.silences += u64::from(answer.is_none());
        self.sent_to_other_site +=
            u64::from(answer == Some(Answer::Retry(RetryReason::OtherSiteServes)));
    }

    pub(crate) fn note_end(&mut self, job: &Job, at: Duration, answer: Option<Answer>) {
        self.ended += 1;
        self.unanswered += u64::from(answer.is_none());
        let slice = grown_to(&mut self.slices, slice_of(job.due));
        let latencies = match job.request {
            Request::Balance(_) | Request::Lookup(_) => &mut slice.reads,
            Request::Step(_, Step::FollowUp(FollowUp::Post(_))) => &mut slice.posts,
            Request::Step(_, Step::FollowUp(FollowUp::Void(_))) => &mut slice.voids,
            Request::Step(_, Step::FollowUp(FollowUp::Return(..))) => &mut slice.returns,
            _ if job.is_repeat => &mut slice.repeats,
            Request::Transfer(_) | Request::Step(_, Step::Hold(..)) => &mut slice.transfers,
        };
        latencies.push(at.saturating_sub(job.due));

        let (
            Request::Transfer(transfer) | Request::Step(transfer, Step::Hold(..)),
            Some(Answer::Decided { outcome, replayed, .. }),
        ) = (job.request, answer)
        else {
            return;
        };
        if !job.is_repeat {
            if slice.transfers.count().is_multiple_of(SAMPLED_ONE_IN) {
                slice.sample.push([transfer.debit, transfer.credit]);
            }
            grown_to(&mut self.slices, slice_of(at)).answers += 1;
            self.declined += u64::from(outcome != Outcome::Settled);
        }
        // Any replica can replay an outcome, so only a first answer shows that a partition is
        // working.
        if outcome == Outcome::Settled && !replayed {
            let partition =
                self.placement.map_or(0, |placement| placement.of_account(transfer.credit).index());
            *grown_to(grown_to(&mut self.commits, partition), at.as_millis() as usize) = true;
        }
    }

    /// Returns the latencies of the new transfers that were due in `span`.
    pub fn transfers(&self, span: Range<Duration>) -> Latencies {
        self.gather(span, |slice| &slice.transfers)
    }

    /// Returns the latencies of the new transfers in every slice that overlaps one of the spans.
    pub fn transfers_near(&self, spans: &[Range<Duration>]) -> Latencies {
        let mut slices: Vec<_> =
            spans.iter().flat_map(|span| slice_of(span.start)..=slice_of(span.end)).collect();
        slices.dedup();
        let slices = slices.into_iter().filter_map(|number| self.slices.get(number));
        Latencies::joined(slices.map(|slice| &slice.transfers))
    }

    pub fn posts(&self, span: Range<Duration>) -> Latencies {
        self.gather(span, |slice| &slice.posts)
    }

    pub fn voids(&self, span: Range<Duration>) -> Latencies {
        self.gather(span, |slice| &slice.voids)
    }

    pub fn returns(&self, span: Range<Duration>) -> Latencies {
        self.gather(span, |slice| &slice.returns)
    }

    /// Returns the latencies of the balance reads and the lookups.
    pub fn reads(&self, span: Range<Duration>) -> Latencies {
        self.gather(span, |slice| &slice.reads)
    }

    pub fn repeats(&self, span: Range<Duration>) -> Latencies {
        self.gather(span, |slice| &slice.repeats)
    }

    /// How many new transfers had their final answer in `span`.
    pub fn answers(&self, span: Range<Duration>) -> u64 {
        self.within(&span).map(|slice| slice.answers).sum()
    }

    /// Like `answers`, but as a rate per second.
    pub fn final_rate(&self, span: Range<Duration>) -> f64 {
        let slices = slice_of(span.end).saturating_sub(slice_of(span.start)).max(1);
        self.answers(span) as f64 / (slices as f64 * SLICE.as_secs_f64())
    }

    /// The share of debits, and of credits, that went to whichever account had the most at the
    /// time.
    pub fn hot_shares(&self) -> [Option<f64>; 2] {
        [0, 1].map(|side| {
            let (mut hot, mut all) = (0, 0);
            for period in self.slices.chunks(slice_of(HOT_PERIOD)) {
                let sample = period.iter().flat_map(|slice| &slice.sample);
                let mut accounts: Vec<_> = sample.map(|accounts| accounts[side]).collect();
                accounts.sort_unstable();
                hot += accounts.chunk_by(PartialEq::eq).map(<[_]>::len).max().unwrap_or(0);
                all += accounts.len();
            }
            (all > 0).then(|| hot as f64 / all as f64)
        })
    }

    /// The highest p99 of one kind of job, in any `window` that starts on a whole second.
    pub fn worst_p99(
        &self,
        kind: fn(&Self, Range<Duration>) -> Latencies,
        window: Duration,
        end: Duration,
    ) -> Option<Duration> {
        let starts =
            (0..=end.saturating_sub(window).as_secs_f64().ceil() as u64).map(Duration::from_secs);
        let starts = starts.map(|start| start.min(end.saturating_sub(window)));
        starts.filter_map(|start| kind(self, start..start + window).quantile(0.99)).max()
    }

    /// A quantile of one kind of job, in each successive `window` until `end`.
    pub fn by_window(
        &self,
        kind: fn(&Self, Range<Duration>) -> Latencies,
        share: f64,
        window: Duration,
        end: Duration,
    ) -> impl Iterator<Item = Option<Duration>> {
        let starts = (0..).map(move |number| window * number).take_while(move |&start| start < end);
        starts.map(move |start| kind(self, start..start + window).quantile(share))
    }

    /// The longest part of `span` in which some partition committed nothing, as any client saw it.
    pub fn longest_outage(&self, span: Range<Duration>) -> Range<Duration> {
        let [first, last] = [span.start, span.end].map(|time| time.as_millis() as usize);
        let gaps_of = |commits: &[bool]| {
            let times =
                (first..last).filter(|&time| commits.get(time) == Some(&true)).chain([last]);
            let gaps =
                times.scan(first, |previous, time| Some(std::mem::replace(previous, time)..time));
            gaps.max_by_key(Range::len)
        };
        let used = self.commits.iter().filter(|commits| !commits.is_empty());
        let longest = used
            .filter_map(|commits| gaps_of(commits))
            .max_by_key(Range::len)
            .unwrap_or(first..last);
        Duration::from_millis(longest.start as u64)..Duration::from_millis(longest.end as u64)
    }

    /// Returns the time from the start of `span` to the first of five consecutive seconds that each
    /// have a p99 under `limit`.
    pub fn recovery(&self, span: Range<Duration>, limit: Duration) -> Option<Duration> {
        let is_good = |second: u32| {
            let start = span.start + SECOND * second;
            self.transfers(start..start + SECOND).quantile(0.99).is_some_and(|p99| p99 < limit)
        };
        let seconds: Vec<_> =
            (0..span.end.saturating_sub(span.start).as_secs() as u32).map(is_good).collect();
        seconds
            .windows(5)
            .position(|five| five.iter().all(|&good| good))
            .map(|first| SECOND * first as u32)
    }

    /// Adds up the slices of `span` in which over 5% of the transfers that were due took `limit` or
    /// more.
    pub fn slow_time(&self, span: Range<Duration>, limit: Duration) -> Duration {
        let is_slow = |it: &&Slice| it.transfers.count_from(limit) * 20 > it.transfers.count();
        SLICE * self.within(&span).filter(is_slow).count() as u32
    }

    fn gather(&self, span: Range<Duration>, kind: fn(&Slice) -> &Latencies) -> Latencies {
        Latencies::joined(self.within(&span).map(kind))
    }

    /// Returns the slices in `span`. Both ends are rounded down to a slice.
    fn within(&self, span: &Range<Duration>) -> impl Iterator<Item = &Slice> {
        self.slices.iter().take(slice_of(span.end)).skip(slice_of(span.start))
    }
}

fn slice_of(time: Duration) -> usize {
    (time.as_millis() / SLICE.as_millis()).try_into().unwrap_or(usize::MAX)
}

fn grown_to<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if index >= items.len() {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}

#[cfg(test)]
mod tests {
    use model::PartitionId;

    use super::*;
    use crate::{Population, Workload};

    const PLACEMENT: Placement =
        Placement { key: [1; 16], partitions: std::num::NonZeroU16::new(6).unwrap() };
    const END: Duration = Duration::from_secs(20);
    const USUAL: Duration = Duration::from_millis(8);
    const LIMIT: Duration = Duration::from_millis(20);

    fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// A run in which partition 3 commits nothing during `stall`, though it may still replay.
    fn run_with(stall: Range<Duration>) -> Timeline {
        let mut timeline = Timeline::new(Some(PLACEMENT));
        for job in
            Workload::new(Population::new(1, 10_000), 1, 20_000).take_while(|job| job.due < END)
        {
            let Request::Transfer(transfer) = job.request else { continue };
            let is_stalled = PLACEMENT.of_account(transfer.credit) == PartitionId(3)
                && stall.contains(&(job.due + USUAL));
            let at = if is_stalled && !job.is_repeat { stall.end } else { job.due + USUAL };
            timeline.note_end(
                &job,
                at,
                Some(Answer::Decided {
                    outcome: Outcome::Settled,
                    time: Default::default(),
                    replayed: job.is_repeat,
                }),
            );
        }
        timeline
    }

    #[test]
    fn one_stalled_partition_is_an_outage_though_the_others_answer() {
        let outage = run_with(ms(5_000)..ms(5_400)).longest_outage(ms(5_000)..END);
        assert_eq!(outage, ms(5_000)..ms(5_400));
    }

    #[test]
    fn an_outage_that_never_ends_lasts_to_the_end_and_has_no_recovery() {
        let timeline = run_with(ms(5_000)..ms(60_000));
        assert_eq!(timeline.longest_outage(ms(5_000)..END), ms(5_000)..END);
        assert_eq!(timeline.recovery(ms(5_000)..END, LIMIT), None);
    }

    #[test]
    fn recovery_waits_for_five_good_seconds_in_a_row() {
        assert_eq!(run_with(ms(9_200)..ms(9_600)).recovery(ms(5_000)..END, LIMIT), Some(ms(5_000)));
        assert_eq!(run_with(ms(10_200)..ms(10_600)).recovery(ms(5_000)..END, LIMIT), Some(ms(0)));
    }

    #[test]
    fn slow_time_counts_the_tenths_in_which_transfers_were_late() {
        let timeline = run_with(ms(9_208)..ms(9_600));
        assert_eq!(timeline.slow_time(ms(5_000)..END, LIMIT), ms(400));
        assert_eq!(timeline.slow_time(ms(10_000)..END, LIMIT), ms(0));
    }

    #[test]
    fn the_worst_window_shows_a_stall_that_the_whole_run_hides() {
        let timeline = run_with(ms(19_000)..ms(19_400));
        assert_eq!(timeline.transfers(ms(0)..END).quantile(0.99), Some(USUAL));
        assert!(timeline.worst_p99(Timeline::transfers, ms(10_000), END).unwrap() > LIMIT);
    }

    #[test]
    fn the_hot_accounts_shares_are_measured_though_the_accounts_move() {
        let shares =
            run_with(ms(0)..ms(0)).hot_shares().map(|share| (share.unwrap() * 100.0).round());
        assert_eq!(shares, [15.0, 25.0]);
    }
}
