//! One worker thread of the load. It draws the whole stream of jobs, and sends those that belong to
//! its own clients. A client belongs to one bank, at one site.
//!
//! Invariants: every attempt is reported exactly once, whether or not it is answered. Every job
//! that is drawn is reported exactly once, as ended or as put off. At most `window` jobs are
//! pending, and the worker stops drawing when it has that many. The jobs that it delays are still
//! timed from when they were due. Payees' answers are sent whatever the window, since it has bounded
//! their holds.

use std::collections::{BTreeMap, VecDeque};
use std::iter::Peekable;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, mem};

use checker::{Answer, Attempt, Found, Lookup, StepAnswer, StepAttempt, StepLookup};
use service::{Batch, Call, Reply, RetryReason};
use tokio::sync::mpsc;

use crate::confirmed::{Payees, gist};
use crate::connections::{ConnectionEvent, Connections, Line};
use crate::retries::{PendingJob, Retries};
use crate::stream::{Note, NoteSender, Shared};
use crate::timer::PreciseTimer;
use crate::{InBatch, Job, Request};

const TICK: Duration = Duration::from_millis(5);
/// How long a member's client waits for the answer to one attempt.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
/// Added to the retry budget at each tick, so that a few retries continue when no answer refills
/// it.
const RETRIES_PER_TICK: usize = 10;
/// A worker that is behind sends or skips at most this many jobs before its connections get a turn.
const BURST_MAX: usize = 256;
const EVENTS_MAX: usize = 1024;

/// An attempt that a node has not answered yet.
struct InFlight {
    node: usize,
    caller: usize,
    request: Request,
    sent: Instant,
    /// If it is the first transfer of a batch, the batch's length. The others have the next tags.
    batch_len: Option<usize>,
    /// `None` for a probe, and once the job has been sent to another node.
    pending: Option<PendingJob>,
}

pub(crate) struct Worker {
    shared: Arc<Shared>,
    connections: Connections,
    events: mpsc::Receiver<ConnectionEvent>,
    /// In the order in which they were sent. The first has the tag `first_tag`.
    in_flight: VecDeque<Option<InFlight>>,
    first_tag: u64,
    /// The first jobs of a batch whose last has not been drawn yet.
    batch: Vec<PendingJob>,
    retries: Retries,
    index: usize,
    /// The payees' answers that have not been sent, by when they are due and a serial number.
    follow_ups: BTreeMap<(Duration, u64), Job>,
    follow_up_count: u64,
    has_drawn_all: bool,
    pending_count: usize,
    last_progress: Instant,
    notes: Vec<Note>,
    recorder: NoteSender,
}

impl Worker {
    pub fn new(shared: Arc<Shared>, index: usize, recorder: NoteSender) -> Self {
        let (sender, events) = mpsc::channel(EVENTS_MAX);
        let (endpoints, place) = (shared.endpoints.clone(), (index, shared.pace.workers));
        Self {
            connections: Connections::new(endpoints, shared.population.shape, place, sender),
            events,
            in_flight: VecDeque::with_capacity(2 * shared.pace.window),
            first_tag: 0,
            batch: Vec::new(),
            retries: Retries::new(shared.pace.window),
            index,
            follow_ups: BTreeMap::new(),
            follow_up_count: 0,
            has_drawn_all: false,
            pending_count: 0,
            last_progress: Instant::now(),
            notes: Vec::new(),
            recorder,
            shared,
        }
    }

    /// Opens all the connections that can be opened, before the clock starts.
    pub async fn connect(&mut self) {
        while !self.connections.open_wanted() {
            let event = self.events.recv().await;
            event.into_iter().for_each(|event| self.handle_event(event));
        }
    }

    pub async fn run(mut self, jobs: impl Iterator<Item = Job>, start: Instant) -> io::Result<()> {
        let mut timer = PreciseTimer::new()?;
        let mut jobs = jobs.peekable();
        let mut next_tick = start;
        loop {
            let now = Instant::now();
            let has_work = self.has_work(&mut jobs);
            // Wait for the probes too, because one that is abandoned at the end would count as
            // unanswered.
            let is_done = !has_work && self.in_flight.iter().all(Option::is_none);
            if now >= next_tick {
                self.tick(now, has_work);
                next_tick = now + TICK;
            }
            let next_retry = self.send_retries(now);
            let next_due = self.send_due(&mut jobs, start, now);
            let next_follow_up = self.send_follow_ups(start, now);
            let is_waiting = self.pending_count > 0 || self.has_drawn_all;
            if is_done || is_waiting && now - self.last_progress > self.shared.pace.give_up_after {
                break;
            }
            let wake = [next_retry, next_due, next_follow_up]
                .into_iter()
                .flatten()
                .fold(next_tick, Instant::min);
            tokio::select! {
                biased;
                Some(event) = self.events.recv() => self.handle_event(event),
                fired = timer.wait_until(wake) => fired?,
            }
        }
        self.give_up(jobs);
        Ok(())
    }

    /// The next job unless the stream has ended, with its line if it is this worker's.
    fn next_job(
        &self,
        jobs: &mut Peekable<impl Iterator<Item = Job>>,
    ) -> Option<(Job, Option<Line>)> {
        let job = *jobs.peek().filter(|job| job.due < self.shared.end())?;
        Some((job, self.connections.line_for(&job, self.bank(&job))))
    }

    fn bank(&self, job: &Job) -> usize {
        self.shared.population.bank_of(job.owner())
    }

    fn line(&self, job: &Job) -> Line {
        Line::of(job, self.bank(job), self.shared.population.shape.clients_per_site.into())
    }

    fn has_work(&mut self, jobs: &mut Peekable<impl Iterator<Item = Job>>) -> bool {
        if !self.has_drawn_all && self.next_job(jobs).is_none() {
            (self.has_drawn_all, self.last_progress) = (true, self.last_progress_or_now());
            self.shared.payees.iter().for_each(Payees::count_down);
        }
        !self.has_drawn_all
            || self.pending_count + self.follow_ups.len() > 0
            || self.shared.payees.as_ref().is_some_and(|payees| !payees.have_finished())
    }

    /// A worker that has had nothing to send has not been waiting for the cluster.
    fn last_progress_or_now(&self) -> Instant {
        if self.pending_count == 0 { Instant::now() } else { self.last_progress }
    }

    fn tell_payees(&self, ended: &Job, reply: Option<&Reply>, at: Instant) {
        if let Some(payees) = &self.shared.payees {
            payees.note_ended(ended, reply, at - self.shared.start());
        }
    }

    fn collect_follow_ups(&mut self) {
        for job in self.shared.payees.iter().flat_map(|payees| payees.collect(self.index)) {
            self.follow_up_count += 1;
            self.follow_ups.insert((job.due, self.follow_up_count), job);
        }
    }

    fn send_follow_ups(&mut self, start: Instant, now: Instant) -> Option<Instant> {
        for _ in 0..BURST_MAX {
            let first = self.follow_ups.first_entry()?;
            if start + first.get().due > now {
                return Some(start + first.get().due);
            }
            let job = first.remove();
            let pending = self.begin(job, self.line(&job), now);
            self.send(pending, now);
        }
        Some(now)
    }

    fn begin(&mut self, job: Job, line: Line, now: Instant) -> PendingJob {
        self.last_progress = self.last_progress_or_now();
        self.pending_count += 1;
        self.shared.payees.iter().for_each(|payees| payees.note_drawn(&job));
        self.notes.push(Note::Drawn(now - (self.shared.start() + job.due)));
        PendingJob { job, line, failures: 0, failed_at: None }
    }

    /// Sends the jobs that are due. Returns when to call it again, or `None` if the window is full
    /// or no jobs are left.
    fn send_due(
        &mut self,
        jobs: &mut Peekable<impl Iterator<Item = Job>>,
        start: Instant,
        now: Instant,
    ) -> Option<Instant> {
        for _ in 0..BURST_MAX {
            let Some((job, line)) = self.next_job(jobs) else {
                // The stream may end in the middle of a batch.
                self.send_batch(now);
                return None;
            };
            let Some(line) = line else {
                jobs.next();
                continue;
            };
            if self.pending_count >= self.shared.pace.window {
                return None;
            }
            if start + job.due > now {
                return Some(start + job.due);
            }
            jobs.next();
            let pending = self.begin(job, line, now);
            match job.batch {
                None => self.send(pending, now),
                Some(InBatch { is_last, .. }) => {
                    self.batch.push(pending);
                    if is_last {
                        self.send_batch(now);
                    }
                }
            }
        }
        Some(now)
    }

    fn send_retries(&mut self, now: Instant) -> Option<Instant> {
        for _ in 0..BURST_MAX {
            let time = self.retries.next_time().filter(|_| !self.connections.all_unhealthy())?;
            if time > now {
                return Some(time);
            }
            let pending = self.retries.pop_due(now)?;
            self.send(pending, now);
        }
        Some(now)
    }

    fn send(&mut self, pending: PendingJob, now: Instant) {
        let PendingJob { job, line, failed_at, .. } = pending;
        let Some(node) = self.connections.route(line, job.site, failed_at) else {
            return self.retries.push(pending, now + TICK);
        };
        if failed_at.is_some() {
            self.retries.spend();
        }
        self.send_alone(node, line, job.request, Some(pending), now);
    }

    fn send_alone(
        &mut self,
        node: usize,
        line: Line,
        request: Request,
        pending: Option<PendingJob>,
        sent: Instant,
    ) {
        self.connections.send(node, line, self.next_tag(), request.into(), sent);
        let caller = line.caller;
        self.in_flight.push_back(Some(InFlight {
            node,
            caller,
            request,
            sent,
            batch_len: None,
            pending,
        }));
    }

    fn send_batch(&mut self, sent: Instant) {
        let Some(&PendingJob { job: first, line, .. }) = self.batch.first() else { return };
        let Some(node) = self.connections.route(line, first.site, None) else {
            return self.batch.drain(..).for_each(|it| self.retries.push(it, sent + TICK));
        };
        let (tag, len) = (self.next_tag(), self.batch.len());
        let mut transfers = Vec::with_capacity(len);
        for pending in self.batch.drain(..) {
            let request @ Request::Transfer(transfer) = pending.job.request else {
                unreachable!("a batch holds only transfers")
            };
            let (caller, batch_len) = (line.caller, transfers.is_empty().then_some(len));
            let pending = Some(pending);
            self.in_flight.push_back(Some(InFlight {
                node,
                caller,
                request,
                sent,
                batch_len,
                pending,
            }));
            transfers.push(transfer);
        }
        let ordered = first.batch.is_some_and(|batch| batch.ordered);
        self.connections.send(node, line, tag, Call::Batch(Batch { transfers, ordered }), sent);
    }

    fn next_tag(&self) -> u64 {
        self.first_tag + self.in_flight.len() as u64
    }

    fn handle_event(&mut self, event: ConnectionEvent) {
        match event {
            ConnectionEvent::Replies(at, replies) => {
                replies.iter().for_each(|(tag, reply)| self.handle_reply(*tag, reply, at))
            }
            ConnectionEvent::Opened { node, generation, line, calls }
                if self.connections.is_current(node, generation) =>
            {
                self.connections.opened(node, line, calls);
            }
            ConnectionEvent::Broken { node, generation }
                if self.connections.is_current(node, generation) =>
            {
                self.disconnect(node)
            }
            ConnectionEvent::Opened { .. } | ConnectionEvent::Broken { .. } => {}
        }
    }

    fn handle_reply(&mut self, tag: u64, reply: &Reply, at: Instant) {
        let Some(first) = tag.checked_sub(self.first_tag).map(|place| place as usize) else {
            return;
        };
        let Some(Some(InFlight { batch_len, .. })) = self.in_flight.get(first) else { return };
        match (*batch_len, reply) {
            (Some(len), Reply::Batch(replies)) if replies.len() == len => {
                (first..).zip(replies).for_each(|(place, reply)| self.answer(place, reply, at))
            }
            (len, _) => {
                (first..first + len.unwrap_or(1)).for_each(|place| self.answer(place, reply, at))
            }
        }
    }

    fn answer(&mut self, place: usize, reply: &Reply, at: Instant) {
        let Some(attempt) = self.in_flight[place].take() else { return };
        match gist(reply) {
            Answer::Retry(
                RetryReason::NoQuorum | RetryReason::OtherSiteServes | RetryReason::Draining,
            ) => self.connections.mark_unhealthy(attempt.node),
            Answer::Decided { replayed: false, .. } | Answer::Account(_) => {
                self.connections.mark_healthy(attempt.node, at)
            }
            _ => {}
        }
        self.finish_attempt(attempt, Some((at, reply)));
    }

    fn finish_attempt(&mut self, attempt: InFlight, reply: Option<(Instant, &Reply)>) {
        self.connections.finish_call(attempt.node, reply.map(|(at, _)| at));
        let note = self.note_for_checker(&attempt, reply);
        let is_noted = note.is_some();
        self.notes.extend(note);
        let InFlight { node, pending, .. } = attempt;
        let answer = reply.map(|(at, reply)| (at, gist(reply)));
        match (pending, answer) {
            (None, _) => {}
            (
                Some(pending),
                Some((
                    _,
                    Answer::Retry(
                        RetryReason::Overloaded | RetryReason::RateLimited | RetryReason::DiskFull,
                    ),
                )),
            ) if self.shared.pace.surge.contains(&pending.job.due)
                && !pending.job.is_follow_up() =>
            {
                self.tell_payees(&pending.job, None, Instant::now());
                self.notes.push(Note::PutOff(Job { batch: None, ..pending.job }));
                self.pending_count -= 1;
            }
            (Some(pending), None | Some((_, Answer::Retry(_)))) => {
                self.retries.push_failed(pending, node, Instant::now())
            }
            (Some(pending), Some((at, answer))) => {
                // A reply that is no answer to a lookup cannot be recorded, so it counts as none.
                self.notes.push(Note::Ended(pending.job, at, is_noted.then_some(answer)));
                self.pending_count -= 1;
                self.tell_payees(&pending.job, reply.map(|(_, reply)| reply), at);
                self.retries.earn(1);
                self.last_progress = at;
            }
        }
    }

    /// Returns `None` for a lookup without a final answer, which the history has no use for.
    fn note_for_checker(
        &self,
        attempt: &InFlight,
        reply: Option<(Instant, &Reply)>,
    ) -> Option<Note> {
        let Shared { endpoints, clock, .. } = &*self.shared;
        let (caller, sent) = (endpoints.callers[attempt.caller], clock.time(attempt.sent));
        let answer = reply.map(|(at, reply)| (clock.time(at), gist(reply)));
        let site = endpoints.sites[attempt.node];
        let request = match attempt.request {
            Request::Step(transfer, step) => {
                let call = step.call(transfer);
                let told =
                    reply.and_then(|(at, it)| Some((clock.time(at), StepAnswer::of(&call, it)?)));
                let attempt = StepAttempt { caller, site, call, sent, answer: told };
                return Some(Note::Step(attempt.into(), answer));
            }
            Request::Transfer(transfer) => checker::Request::Transfer(transfer),
            Request::Balance(account) => checker::Request::Balance(account),
            Request::Lookup(transfer) => {
                let (answered, reply) = (clock.time(reply?.0), reply?.1);
                if let Some(lookup) = StepLookup::of(caller, transfer.id, sent..answered, reply) {
                    return Some(Note::StepLookup(lookup.into()));
                }
                let found = Found::of(reply)?;
                return Some(Note::Lookup(Lookup {
                    caller,
                    id: transfer.id,
                    sent,
                    answered,
                    found,
                }));
            }
        };
        Some(Note::Attempt(Attempt { caller, site, request, sent, answer }))
    }

    fn tick(&mut self, now: Instant, has_work: bool) {
        self.retries.earn(RETRIES_PER_TICK);
        self.time_out(now);
        self.collect_follow_ups();
        for node in 0..self.shared.endpoints.sites.len() {
            if self.connections.has_fallen_silent(node) {
                self.reroute_from(node, now);
            }
            if has_work && self.connections.wants_probe(node, now) {
                self.probe(node, now);
            }
        }
        self.connections.open_wanted();
        self.flush_notes();
    }

    fn time_out(&mut self, now: Instant) {
        let is_over = |attempt: &mut Option<InFlight>| {
            attempt.as_ref().is_none_or(|attempt| attempt.sent + ATTEMPT_TIMEOUT < now)
        };
        while let Some(over) = self.in_flight.pop_front_if(is_over) {
            self.first_tag += 1;
            let Some(attempt) = over else { continue };
            let node = attempt.node;
            self.finish_attempt(attempt, None);
            // A machine that loses power does not close its connections, so they would stay dead
            // after it returns.
            if self.connections.quiet_for(node, now) >= ATTEMPT_TIMEOUT {
                self.disconnect(node);
            }
        }
    }

    /// Sends a silent node's jobs to other nodes, and keeps listening for its answers.
    fn reroute_from(&mut self, node: usize, now: Instant) {
        self.connections.mark_unhealthy(node);
        let in_flight = self.in_flight.iter_mut().flatten().filter(|attempt| attempt.node == node);
        for pending in in_flight.filter_map(|attempt| attempt.pending.take()) {
            self.retries.push_failed(pending, node, now);
        }
    }

    fn disconnect(&mut self, node: usize) {
        for place in 0..self.in_flight.len() {
            if let Some(attempt) = self.in_flight[place].take_if(|attempt| attempt.node == node) {
                self.finish_attempt(attempt, None);
            }
        }
        self.connections.disconnect(node);
    }

    fn probe(&mut self, node: usize, now: Instant) {
        let population = &self.shared.population;
        let request =
            Request::Balance(population.account(rand::random_range(0..population.accounts())));
        self.send_alone(node, self.shared.endpoints.operator(), request, None, now);
    }

    fn flush_notes(&mut self) {
        if !self.notes.is_empty() {
            let next = Vec::with_capacity(self.notes.len() * 2);
            let _ = self.recorder.send(mem::replace(&mut self.notes, next));
        }
    }

    /// Reports every job that is unanswered, and every job that was due but never sent.
    fn give_up(mut self, mut jobs: Peekable<impl Iterator<Item = Job>>) {
        (0..self.shared.endpoints.sites.len()).for_each(|node| self.disconnect(node));
        let now = Instant::now();
        if self.pending_count > 0 {
            self.shared.stop();
            self.shared.payees.iter().for_each(Payees::abandon);
        }
        while let Some(pending) = self.retries.pop().or_else(|| self.batch.pop()) {
            self.notes.push(Note::Ended(pending.job, now, None));
        }
        while let Some((_, job)) = self.follow_ups.pop_first() {
            self.notes.push(Note::Ended(job, now, None));
        }
        while let Some((job, line)) = self.next_job(&mut jobs) {
            jobs.next();
            self.notes.extend(line.map(|_| Note::Ended(job, now, None)));
        }
        self.flush_notes();
    }
}
