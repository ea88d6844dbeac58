//! One sending thread. It draws the whole stream of jobs, and sends those of its own desks.
//!
//! Invariants: every attempt is noted exactly once, answered or not; every job drawn is noted as
//! ended or put off exactly once; and no more than `window` jobs are in hand. When that many are,
//! the lane stops drawing. The jobs that it holds up are still timed from when they were due.

use std::collections::VecDeque;
use std::iter::Peekable;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, mem};

use checker::{Answer, Attempt, Request};
use service::{Reply, RetryReason};
use tokio::sync::mpsc;

use crate::Job;
use crate::alarm::Alarm;
use crate::lines::{Lines, News};
use crate::retries::{Errand, Retries};
use crate::stream::{Note, NoteSender, Shared};

const TICK: Duration = Duration::from_millis(5);
/// As long as a member's client waits for one attempt.
const ATTEMPT_PATIENCE: Duration = Duration::from_secs(2);
/// Keeps a few retries going when no answer earns any.
const RETRIES_PER_TICK: usize = 10;
/// A lane that is behind sends this many, and then listens.
const BURST_MAX: usize = 256;
const NEWS_MAX: usize = 1024;

/// A call that a node owes an answer to.
struct Flight {
    node: usize,
    caller: usize,
    request: Request,
    sent: Instant,
    /// `None` for a probe, and once the errand has been sent elsewhere.
    errand: Option<Errand>,
}

pub(crate) struct Lane {
    shared: Arc<Shared>,
    lines: Lines,
    news: mpsc::Receiver<News>,
    /// In the order sent. The first has the tag `first_tag`.
    flights: VecDeque<Option<Flight>>,
    first_tag: u64,
    retries: Retries,
    in_hand: usize,
    last_progress: Instant,
    notes: Vec<Note>,
    recorder: NoteSender,
}

impl Lane {
    pub fn new(shared: Arc<Shared>, index: usize, recorder: NoteSender) -> Self {
        let (sender, news) = mpsc::channel(NEWS_MAX);
        // The two largest banks' desks fall to different lanes, since one of them may be very busy.
        let is_ours = |bank, site| (2 * bank + site) % shared.pace.lanes == index;
        Self {
            lines: Lines::new(shared.directory.clone(), is_ours, sender),
            news,
            flights: VecDeque::with_capacity(2 * shared.pace.window),
            first_tag: 0,
            retries: Retries::new(shared.pace.window),
            in_hand: 0,
            last_progress: Instant::now(),
            notes: Vec::new(),
            recorder,
            shared,
        }
    }

    /// Opens every line that will open, before the clock starts.
    pub async fn connect(&mut self) {
        while !self.lines.open_wanted() {
            let news = self.news.recv().await;
            news.into_iter().for_each(|news| self.hear(news));
        }
    }

    pub async fn run(mut self, jobs: impl Iterator<Item = Job>, start: Instant) -> io::Result<()> {
        let mut alarm = Alarm::new()?;
        let mut jobs = jobs.peekable();
        let mut next_tick = start;
        loop {
            let now = Instant::now();
            let has_work = self.in_hand > 0 || self.next_job(&mut jobs).is_some();
            // A probe that is cut off by the end would count as one that met silence.
            let is_done = !has_work && self.flights.iter().all(Option::is_none);
            if now >= next_tick {
                self.tick(now, has_work);
                next_tick = now + TICK;
            }
            let next_retry = self.send_retries(now);
            let next_due = self.send_due(&mut jobs, start, now);
            if is_done || self.in_hand > 0 && now - self.last_progress > self.shared.pace.patience {
                break;
            }
            let wake = [next_retry, next_due].into_iter().flatten().fold(next_tick, Instant::min);
            tokio::select! {
                biased;
                Some(news) = self.news.recv() => self.hear(news),
                rung = alarm.wait_until(wake) => rung?,
            }
        }
        self.give_up(jobs);
        Ok(())
    }

    /// This lane's next job and its bank, unless the stream has ended.
    fn next_job(&self, jobs: &mut Peekable<impl Iterator<Item = Job>>) -> Option<(Job, usize)> {
        loop {
            let job = *jobs.peek().filter(|job| job.due < self.shared.end())?;
            let bank = self.shared.population.bank(self.shared.population.index(job.owner()));
            if self.lines.has_desk(bank, job.site) {
                return Some((job, bank));
            }
            jobs.next();
        }
    }

    /// Returns when to call again, unless that depends on an answer.
    fn send_due(
        &mut self,
        jobs: &mut Peekable<impl Iterator<Item = Job>>,
        start: Instant,
        now: Instant,
    ) -> Option<Instant> {
        for _ in 0..BURST_MAX {
            let (job, bank) =
                self.next_job(jobs).filter(|_| self.in_hand < self.shared.pace.window)?;
            if start + job.due > now {
                return Some(start + job.due);
            }
            jobs.next();
            if self.in_hand == 0 {
                self.last_progress = now;
            }
            self.in_hand += 1;
            self.notes.push(Note::Drawn(now - (start + job.due)));
            self.send(Errand { job, bank, failures: 0, failed_at: None }, now);
        }
        Some(now)
    }

    fn send_retries(&mut self, now: Instant) -> Option<Instant> {
        for _ in 0..BURST_MAX {
            let time = self.retries.next_time().filter(|_| !self.lines.all_shunned())?;
            if time > now {
                return Some(time);
            }
            let errand = self.retries.pop()?;
            self.send(errand, now);
        }
        Some(now)
    }

    fn send(&mut self, errand: Errand, now: Instant) {
        let Errand { job, bank, failed_at, .. } = errand;
        let Some(node) = self.lines.route(bank, job.site, failed_at) else {
            return self.retries.push(errand, now + TICK);
        };
        if failed_at.is_some() {
            self.retries.spend();
        }
        self.launch(Flight {
            node,
            caller: bank,
            request: job.request,
            sent: now,
            errand: Some(errand),
        });
    }

    fn launch(&mut self, flight: Flight) {
        let tag = self.first_tag + self.flights.len() as u64;
        self.lines.send(flight.node, flight.caller, tag, flight.request.into(), flight.sent);
        self.flights.push_back(Some(flight));
    }

    fn hear(&mut self, news: News) {
        match news {
            News::Replies(at, replies) => {
                replies.iter().for_each(|(tag, reply)| self.hear_reply(*tag, reply, at))
            }
            News::Opened { node, era, caller, calls } if self.lines.is_current(node, era) => {
                self.lines.opened(node, caller, calls);
            }
            News::Broken { node, era } if self.lines.is_current(node, era) => self.hang_up(node),
            News::Opened { .. } | News::Broken { .. } => {}
        }
    }

    fn hear_reply(&mut self, tag: u64, reply: &Reply, at: Instant) {
        let place =
            tag.checked_sub(self.first_tag).and_then(|place| self.flights.get_mut(place as usize));
        let Some(flight) = place.and_then(Option::take) else { return };
        let answer = Answer::from(reply);
        match answer {
            Answer::Retry(
                RetryReason::NoQuorum | RetryReason::OtherSiteServes | RetryReason::Draining,
            ) => self.lines.shun(flight.node),
            Answer::Decided { replayed: false, .. } | Answer::Account(_) => {
                self.lines.trust(flight.node, at)
            }
            _ => {}
        }
        self.land(flight, Some((at, answer)));
    }

    fn land(&mut self, flight: Flight, answer: Option<(Instant, Answer)>) {
        let Flight { node, caller, request, sent, errand } = flight;
        self.lines.settle(node, answer.map(|(at, _)| at));
        self.notes.push(Note::Attempt(Attempt {
            caller: self.shared.directory.callers[caller],
            site: self.shared.directory.sites[node],
            request,
            sent: self.shared.clock.time(sent),
            answer: answer.map(|(at, answer)| (self.shared.clock.time(at), answer)),
        }));
        match (errand, answer) {
            (None, _) => {}
            (
                Some(errand),
                Some((_, Answer::Retry(RetryReason::Overloaded | RetryReason::RateLimited))),
            ) if self.shared.pace.surge.contains(&errand.job.due) => {
                self.notes.push(Note::PutOff(errand.job));
                self.in_hand -= 1;
            }
            (Some(errand), None | Some((_, Answer::Retry(_)))) => {
                self.retries.push_failed(errand, node, Instant::now())
            }
            (Some(errand), Some((at, answer))) => {
                self.notes.push(Note::Ended(errand.job, at, Some(answer)));
                self.in_hand -= 1;
                self.retries.earn(1);
                self.last_progress = at;
            }
        }
    }

    fn tick(&mut self, now: Instant, has_work: bool) {
        self.retries.earn(RETRIES_PER_TICK);
        self.time_out(now);
        for node in 0..self.shared.directory.sites.len() {
            if self.lines.has_fallen_silent(node) {
                self.turn_from(node, now);
            }
            if has_work && self.lines.wants_probe(node, now) {
                self.probe(node, now);
            }
        }
        self.lines.open_wanted();
        self.hand_in_notes();
    }

    fn time_out(&mut self, now: Instant) {
        let is_over = |flight: &mut Option<Flight>| {
            flight.as_ref().is_none_or(|flight| flight.sent + ATTEMPT_PATIENCE < now)
        };
        while let Some(over) = self.flights.pop_front_if(is_over) {
            self.first_tag += 1;
            let Some(flight) = over else { continue };
            let node = flight.node;
            self.land(flight, None);
            // A machine that loses power closes nothing, so its lines would stay dead after its
            // return.
            if self.lines.quiet_for(node, now) >= ATTEMPT_PATIENCE {
                self.hang_up(node);
            }
        }
    }

    /// Sends a silent node's errands elsewhere, and still listens for its answers.
    fn turn_from(&mut self, node: usize, now: Instant) {
        self.lines.shun(node);
        let flights = self.flights.iter_mut().flatten().filter(|flight| flight.node == node);
        for errand in flights.filter_map(|flight| flight.errand.take()) {
            self.retries.push_failed(errand, node, now);
        }
    }

    fn hang_up(&mut self, node: usize) {
        for place in 0..self.flights.len() {
            if let Some(flight) = self.flights[place].take_if(|flight| flight.node == node) {
                self.land(flight, None);
            }
        }
        self.lines.hang_up(node);
    }

    fn probe(&mut self, node: usize, now: Instant) {
        let population = &self.shared.population;
        let request =
            Request::Balance(population.account(rand::random_range(0..population.accounts())));
        self.launch(Flight {
            node,
            caller: self.shared.directory.operator(),
            request,
            sent: now,
            errand: None,
        });
    }

    fn hand_in_notes(&mut self) {
        if !self.notes.is_empty() {
            let next = Vec::with_capacity(self.notes.len() * 2);
            let _ = self.recorder.send(mem::replace(&mut self.notes, next));
        }
    }

    /// Notes whatever is unanswered, and whatever was due and never sent.
    fn give_up(mut self, mut jobs: Peekable<impl Iterator<Item = Job>>) {
        (0..self.shared.directory.sites.len()).for_each(|node| self.hang_up(node));
        let now = Instant::now();
        if self.in_hand > 0 {
            self.shared.stop();
        }
        while let Some(errand) = self.retries.pop() {
            self.notes.push(Note::Ended(errand.job, now, None));
        }
        while let Some((job, _)) = self.next_job(&mut jobs) {
            jobs.next();
            self.notes.push(Note::Ended(job, now, None));
        }
        self.hand_in_notes();
    }
}
