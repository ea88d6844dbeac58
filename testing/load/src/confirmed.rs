//! Confirmed payments: the payer's bank holds the funds, and the payee's bank then ends the hold.
//!
//! The payee acts the moment that the payer has its answer, which is sooner than a feed could tell it.
//! Its node may then not have executed the hold yet, and that is the ledger's slowest case.

use std::collections::HashMap;
use std::time::{Duration, SystemTime};

use checker::{Answer, Event, StepAnswer, Time};
use model::{
    Deadline, FollowUp, HoldEvent, HoldSeconds, Outcome, Payment, PaymentStep, PostingCause,
    StepOutcome, Timestamp, Transfer, TransferId,
};
use service::{PaymentCall, PaymentReply, Reply};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

use crate::population::scramble;
use crate::{Job, Latencies, Load, Population, Request};

const REFERENCE: &str = "E2E-0123456789-0123456789-012345678";
/// A hold that is to be ended lasts this long, so that it outlasts a drill's outage.
const HOLD_SECONDS: u32 = 600;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Step {
    Hold(Fate),
    Post,
    Void,
}

/// What becomes of a hold.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Fate {
    Posted,
    Voided,
    ExpiresInASecond,
    ExpiresAt(Deadline),
}

/// A number below 100 that depends only on the ID and the purpose, so that a resubmission draws the same.
fn percentile(TransferId(id): TransferId, purpose: u64) -> u64 {
    scramble(scramble((id >> 64) as u64, id as u64), purpose) % 100
}

impl Step {
    pub(crate) fn call(self, transfer: Transfer) -> PaymentCall {
        let follow_up = |follow_up| PaymentCall::FollowUp(transfer.id, follow_up);
        let (deadline, seconds) = match self {
            Self::Post => return follow_up(FollowUp::Post(None)),
            Self::Void => return follow_up(FollowUp::Void(Default::default())),
            Self::Hold(Fate::Posted | Fate::Voided) => (Deadline::default(), HOLD_SECONDS),
            Self::Hold(Fate::ExpiresInASecond) => (Deadline::default(), 1),
            Self::Hold(Fate::ExpiresAt(deadline)) => (deadline, HoldSeconds::MAX.get()),
        };
        let reference = REFERENCE.parse().expect("the reference is valid");
        let payment = Payment { reference, ..PaymentStep::from(transfer).payment };
        let hold = PaymentStep::first(payment, deadline, seconds.try_into().ok());
        PaymentCall::Begin(hold.expect("a transfer does not credit its payer"))
    }
}

impl Job {
    /// Turns a transfer into a hold. One in a hundred will be voided, and one left to expire.
    pub(crate) fn confirmed(self) -> Self {
        let Request::Transfer(transfer) = self.request else { return self };
        let fate = match percentile(transfer.id, 0) {
            0 => Fate::Voided,
            1 => Fate::ExpiresInASecond,
            _ => Fate::Posted,
        };
        Self { request: Request::Step(transfer, Step::Hold(fate)), ..self }
    }

    /// Returns the payee's job, if this one is a hold that was granted at `now` and is to be ended.
    pub(crate) fn follow_up(
        &self,
        answer: Answer,
        now: Duration,
        site_a_percent: u8,
    ) -> Option<Self> {
        let (transfer, step) = match self.request {
            Request::Step(transfer, Step::Hold(Fate::Posted)) => (transfer, Step::Post),
            Request::Step(transfer, Step::Hold(Fate::Voided)) => (transfer, Step::Void),
            _ => return None,
        };
        let is_granted = matches!(answer, Answer::Decided { outcome: Outcome::Settled, .. });
        let site = usize::from(percentile(transfer.id, 1) >= site_a_percent.into());
        let request = Request::Step(transfer, step);
        (is_granted && !self.is_repeat).then_some(Self { due: now, request, site, ..*self })
    }
}

/// What a reply means for routing and for the timeline. A step that was not declined counts as settled.
pub(crate) fn gist(reply: &Reply) -> Answer {
    match reply {
        Reply::Payment(told) if let PaymentReply::Decided { result, replayed } = **told => {
            let outcome = match result.outcome {
                StepOutcome::Declined(reason) => Outcome::Declined(reason),
                _ => Outcome::Settled,
            };
            Answer::Decided { outcome, time: result.time, replayed }
        }
        _ => reply.into(),
    }
}

/// Passes a post or a void from the worker that has the payer's client to the one that has the payee's.
pub(crate) struct Handover {
    /// Empty once this worker can have no more holds granted.
    to_workers: Vec<UnboundedSender<Job>>,
    pub inbox: UnboundedReceiver<Job>,
}

impl Handover {
    pub fn for_each_of(workers: usize) -> Vec<Self> {
        let (senders, inboxes): (Vec<_>, Vec<_>) =
            (0..workers).map(|_| mpsc::unbounded_channel()).unzip();
        inboxes.into_iter().map(|inbox| Self { to_workers: senders.clone(), inbox }).collect()
    }

    /// Returns false if that worker has given up.
    pub fn pass(&self, worker: usize, job: Job) -> bool {
        self.to_workers[worker].send(job).is_ok()
    }

    /// Says that this worker will pass no more. Returns whether it will be passed no more either.
    pub fn close(&mut self) -> bool {
        self.to_workers.clear();
        self.inbox.is_closed() && self.inbox.is_empty()
    }
}

/// Returns `count` holds of one unit each, `rate` a second, that all expire at `expiry`.
pub fn holds_with_one_expiry(
    population: Population,
    count: u64,
    rate: u64,
    expiry: SystemTime,
) -> anyhow::Result<impl Iterator<Item = Job> + Clone> {
    let unix_ms = expiry.duration_since(SystemTime::UNIX_EPOCH)?.as_millis().try_into()?;
    let step = Step::Hold(Fate::ExpiresAt(Deadline::at(Timestamp(unix_ms))?));
    let (seed, accounts, amount) = (rand::random::<u64>(), population.accounts(), 1.try_into()?);
    Ok((0..count).map(move |number| {
        let [debit, apart] = [seed, !seed].map(|seed| scramble(seed, number));
        let id = TransferId(u128::from(debit) << 64 | u128::from(apart));
        let (debit, apart) = (debit % accounts, 1 + apart % (accounts - 1));
        let [debit, credit] = [debit, debit + apart].map(|it| population.account(it % accounts));
        let transfer = Transfer::new(id, debit, credit, amount).expect("the accounts differ");
        let due = Duration::from_secs_f64(number as f64 / rate as f64);
        let (request, site) = (Request::Step(transfer, step), number as usize % 2);
        Job { due, request, is_repeat: false, site, batch: None }
    }))
}

/// What the history has shown of each hold that was granted.
#[derive(Default)]
pub(crate) struct Holds {
    by_id: HashMap<TransferId, Hold>,
    ended: u64,
}

#[derive(Default)]
struct Hold {
    /// When the attempt was sent that caused it, if that was answered.
    sent: Option<Time>,
    in_payees_feed: Option<Time>,
    has_ended: bool,
}

impl Holds {
    pub fn record(&mut self, event: &Event) {
        match event {
            Event::Step(attempt)
                if let Some((_, StepAnswer::Decided { result, replayed })) = attempt.answer
                    && result.outcome == StepOutcome::Held =>
            {
                let hold = self.by_id.entry(attempt.call.id()).or_default();
                hold.sent = hold.sent.or((!replayed).then_some(attempt.sent));
            }
            Event::StepPage(shown) => {
                for notice in shown.notices.iter().filter(|it| it.account != it.hold.debit) {
                    if let HoldEvent::Held { .. } = notice.hold.event {
                        let hold = self.by_id.entry(notice.hold.transfer).or_default();
                        hold.in_payees_feed = Some(shown.page.answered);
                    } else {
                        self.end(notice.hold.transfer);
                    }
                }
                for (posting, detail) in shown.page.postings.iter().zip(&shown.details) {
                    let is_post =
                        detail.is_some_and(|it| matches!(it.cause, PostingCause::Post { .. }));
                    if is_post && posting.change > 0 {
                        self.end(posting.transfer);
                    }
                }
            }
            _ => {}
        }
    }

    fn end(&mut self, id: TransferId) {
        let had_ended = std::mem::replace(&mut self.by_id.entry(id).or_default().has_ended, true);
        self.ended += u64::from(!had_ended);
    }
}

impl Load {
    /// How many holds were granted whose end is not in the payee's feed yet.
    pub fn open_holds(&self) -> u64 {
        let open = |holds: &Holds| holds.by_id.len() as u64 - holds.ended;
        self.with_history(|history| open(&history.holds)).unwrap_or_default()
    }

    /// The time from sending each hold until the payee's feed showed it.
    pub fn hold_lags(&self) -> Latencies {
        let lag =
            |it: &Hold| Some(Duration::from_nanos(it.in_payees_feed?.0.checked_sub(it.sent?.0)?));
        self.with_history(|history| history.holds.by_id.values().filter_map(lag).collect())
            .unwrap_or_default()
    }
}
