//! The payees' banks. Each learns of a hold only from its live feed, and answers it some time later.
//!
//! A late feed therefore delays the posts, keeps more holds open, and in the end lets them expire, as it
//! would in production. A follow-up is timed from when its bank had decided to send it.
//!
//! Invariant: `unfinished` counts the prompt holds that have been drawn, and whose last step has no
//! answer yet. A stream goes on until there are none.

use std::sync::Mutex;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use model::{
    Amount, FollowUp, HoldEvent, HoldNews, Notice, ReturnId, StepOutcome, Transfer, TransferId,
};
use service::{PaymentReply, Reply};

use super::{Choice, PROMPT_SECONDS, Step, Term, at_least_one};
use crate::connections::Line;
use crate::run::lock;
use crate::{Job, Population, Request};

/// Each doubling of the delay between these is as likely as any other. The median is half a second,
/// and a third take more than a second.
const DELAY_MIN: Duration = Duration::from_millis(50);
const DELAY_MAX: Duration = Duration::from_secs(5);
const VOIDED_PERCENT: u64 = 2;
/// A payment with a fee can only be posted whole.
const PARTLY_POSTED_PERCENT: u64 = 5;
const RETURNED_PERCENT: u64 = 1;
const RETURN_DELAY: Duration = Duration::from_millis(500);

pub(crate) struct Payees {
    population: Population,
    /// The follow-ups that each worker has not collected yet. None is due before the worker's next tick,
    /// so nobody need wake it.
    mailboxes: Vec<Mutex<Vec<Job>>>,
    /// Each worker that may still draw a hold counts as one more.
    unfinished: AtomicI64,
}

impl Payees {
    pub fn new(population: Population, workers: usize) -> Self {
        let mailboxes = (0..workers).map(|_| Mutex::default()).collect();
        Self { population, mailboxes, unfinished: AtomicI64::new(workers as i64) }
    }

    /// Schedules the answers to the holds that a page of a feed has shown at `now`.
    pub fn read(&self, notices: &[Notice], now: Duration) {
        let of_payee = notices.iter().filter(|it| it.account != it.hold.debit);
        of_payee.filter_map(|it| self.answer(&it.hold, now)).for_each(|job| self.schedule(job));
    }

    fn answer(&self, hold: &HoldNews, now: Duration) -> Option<Job> {
        let &HoldNews { transfer: id, debit, first, total, event, time, .. } = hold;
        let HoldEvent::Held { expires } = event else { return None };
        if expires.0 - time.0 != 1000 * u64::from(PROMPT_SECONDS) {
            return None;
        }
        let follow_up = match Choice::Ending.percentile(id) {
            ..VOIDED_PERCENT => FollowUp::Void("AC04".parse().expect("the code is valid")),
            draw if draw < VOIDED_PERCENT + PARTLY_POSTED_PERCENT && total == first.amount => {
                FollowUp::Post(Some(part_of(total, id)))
            }
            _ => FollowUp::Post(None),
        };
        let transfer = Transfer::new(id, debit, first.credit, first.amount).ok()?;
        let request = Request::Step(transfer, Step::FollowUp(follow_up));
        let site_a_percent = self.population.shape.site_a_percent.into();
        let site = usize::from(Choice::Site.percentile(id) >= site_a_percent);
        Some(Job { due: now + delay(id), request, is_repeat: false, site, batch: None })
    }

    fn schedule(&self, job: Job) {
        let shape = self.population.shape;
        let line =
            Line::of(&job, self.population.bank_of(job.owner()), shape.clients_per_site.into());
        lock(&self.mailboxes[line.worker(job.site, shape, self.mailboxes.len())]).push(job);
    }

    pub fn collect(&self, worker: usize) -> Vec<Job> {
        std::mem::take(&mut lock(&self.mailboxes[worker]))
    }

    pub fn note_drawn(&self, job: &Job) {
        if is_prompt_hold(job) {
            self.unfinished.fetch_add(1, Relaxed);
        }
    }

    /// Takes a job's final reply at `now`, or none if the job was put off.
    pub fn note_ended(&self, job: &Job, reply: Option<&Reply>, now: Duration) {
        let Request::Step(transfer, step) = job.request else { return };
        let result = match reply {
            Some(Reply::Payment(told)) if let PaymentReply::Decided { result, .. } = **told => {
                Some((result.outcome, result.amount))
            }
            _ => None,
        };
        match (step, result) {
            (Step::Hold(..), Some((StepOutcome::Held, _))) => {}
            (Step::Hold(..), _) if !is_prompt_hold(job) => {}
            (Step::FollowUp(FollowUp::Post(_)), Some((StepOutcome::Settled, posted)))
                if Choice::Return.percentile(transfer.id) < RETURNED_PERCENT =>
            {
                let id = ReturnId(transfer.id.0.reverse_bits().to_le_bytes());
                let code = "MD06".parse().expect("the code is valid");
                let give_back = FollowUp::Return(id, part_of(posted, transfer.id), code);
                let request = Request::Step(transfer, Step::FollowUp(give_back));
                self.schedule(Job { due: now + RETURN_DELAY, request, ..*job });
            }
            _ => self.count_down(),
        }
    }

    /// Each worker calls this once, when it will draw no more.
    pub fn count_down(&self) {
        self.unfinished.fetch_sub(1, Relaxed);
    }

    /// Ends the wait for the feeds, because a worker has given up.
    pub fn abandon(&self) {
        self.unfinished.store(i64::MIN / 2, Relaxed);
    }

    /// The count can pass zero, because an attempt at a hold that was put off may have been granted.
    pub fn have_finished(&self) -> bool {
        self.unfinished.load(Relaxed) <= 0
    }
}

fn is_prompt_hold(job: &Job) -> bool {
    matches!(job.request, Request::Step(_, Step::Hold(Term::Prompt, _))) && !job.is_repeat
}

pub(super) fn delay(id: TransferId) -> Duration {
    let share = Choice::Delay.draw(id) as f64 / u64::MAX as f64;
    DELAY_MIN.mul_f64(DELAY_MAX.div_duration_f64(DELAY_MIN).powf(share))
}

fn part_of(whole: Amount, id: TransferId) -> Amount {
    at_least_one(Choice::Part.draw(id) % whole.get())
}

#[cfg(test)]
mod tests {
    use model::{CutoffNumber, StepDecision, Timestamp};
    use service::PaymentCall;

    use super::*;
    use crate::{Shape, Workload};

    const PAYMENTS: usize = 100_000;

    fn percent<T>(items: &[T], counts: impl Fn(&T) -> bool) -> f64 {
        (1000 * items.iter().filter(|it| counts(it)).count() / items.len()) as f64 / 10.0
    }

    #[test]
    fn payees_answer_only_what_their_feeds_show_and_take_their_time() {
        let population = Population::new(1, 1_000_000).shaped(Shape::CONTRACT.confirmed());
        let payees = Payees::new(population.clone(), 1);
        let holds = Workload::new(population.clone(), 2, 40_000).filter(Job::is_new_transfer);
        let steps = Vec::from_iter(holds.take(PAYMENTS).map(|job| {
            payees.note_drawn(&job);
            let Request::Step(transfer, step) = job.request else { panic!("{job:?}") };
            let PaymentCall::Begin(step) = step.call(transfer) else { panic!("{job:?}") };
            step
        }));
        payees.count_down();
        assert!(payees.collect(0).is_empty() && !payees.have_finished());

        for step in &steps {
            let hold = step.news(StepOutcome::Held, Timestamp(1)).unwrap();
            let notice =
                |account| Notice { account, hold, cutoff: CutoffNumber(1), by_operator: false };
            payees.read(&[hold.debit, hold.first.credit].map(notice), Duration::ZERO);
        }
        let answers = payees.collect(0);
        let near = |found: f64, meant: f64| assert!((found - meant).abs() < 0.7, "{found} {meant}");
        near(100.0 * answers.len() as f64 / PAYMENTS as f64, 99.0);
        assert!(answers.iter().all(|job| (DELAY_MIN..=DELAY_MAX).contains(&job.due)));
        near(percent(&answers, |job| job.due > Duration::from_secs(1)), 35.0);
        near(percent(&answers, |job| population.bank_of(job.owner()) == 0), 40.0);
        near(percent(&steps, |it| it.payment.legs.as_slice().len() > 1), 20.0);
        let is_partial = |job: &Job| {
            matches!(job.request, Request::Step(_, Step::FollowUp(FollowUp::Post(Some(_)))))
        };
        near(percent(&answers, is_partial), 4.0);

        let decision =
            StepDecision { step: steps[0], outcome: StepOutcome::Expired, time: Timestamp(2) };
        let expired = PaymentReply::Decided { result: (&decision).into(), replayed: true }.into();
        for job in &answers {
            assert!(!payees.have_finished());
            payees.note_ended(job, Some(&expired), job.due);
        }
        assert!(payees.have_finished());
    }
}
