//! Confirmed payments: the payer's bank holds the funds, and the payee's bank then ends the hold.
//!
//! This module says what a payer sends. [`payees`] answers the holds that the feeds show, and
//! [`holds`] times them from the history. Every choice is drawn from the payment's ID, so a
//! resubmission has the same terms, and a payee needs no table.

mod holds;
mod outages;
mod payees;

use std::time::{Duration, SystemTime};

use checker::Answer;
use model::{
    AccountId, Amount, Deadline, FollowUp, HoldSeconds, Leg, LinkedLegs, Outcome, Payment,
    PaymentStep, Reference, StepOutcome, Timestamp, Transfer, TransferId,
};
use service::{PaymentCall, PaymentReply, Reply};

pub use self::holds::HoldFigures;
pub(crate) use self::holds::Holds;
pub(crate) use self::payees::Payees;
use crate::population::scramble;
use crate::{Job, Population, Request};

/// The time that a scheme for instant payments gives a payee.
const PROMPT_SECONDS: u32 = 10;
const IGNORED_PERCENT: u64 = 1;
/// The shares of the payments with a fee for the payer's bank, and for the payee's bank too.
const FEE_PERCENTS: [u64; 2] = [20, 5];
const UNREFERENCED_PERCENT: u64 = 5;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Step {
    /// The accounts are credited with a fee each.
    Hold(Term, [Option<AccountId>; 2]),
    FollowUp(FollowUp),
}

/// How long a hold lasts, which also tells its payee what to do with it.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Term {
    /// The payee answers it in time, unless the ledger keeps it from that.
    Prompt,
    /// The payee lets it expire, after a second.
    Ignored,
    /// The payee leaves it open.
    Until(Deadline),
}

/// What is drawn from a payment's ID. Each is independent of the others.
#[derive(Clone, Copy)]
enum Choice {
    Term,
    Fees,
    Reference,
    ReferenceText,
    Site,
    Delay,
    Ending,
    Return,
    Part,
}

impl Choice {
    fn draw(self, TransferId(id): TransferId) -> u64 {
        scramble(scramble((id >> 64) as u64, id as u64), self as u64)
    }

    fn percentile(self, id: TransferId) -> u64 {
        self.draw(id) % 100
    }
}

impl Step {
    pub(crate) fn call(self, Transfer { id, debit, credit, amount, .. }: Transfer) -> PaymentCall {
        let (term, fee_accounts) = match self {
            Self::FollowUp(follow_up) => return PaymentCall::FollowUp(id, follow_up),
            Self::Hold(term, fee_accounts) => (term, fee_accounts),
        };
        let (deadline, seconds) = match term {
            Term::Prompt => (Deadline::default(), PROMPT_SECONDS),
            Term::Ignored => (Deadline::default(), 1),
            Term::Until(deadline) => (deadline, HoldSeconds::MAX.get()),
        };
        let fee = at_least_one(amount.get() / 500);
        let fees = fee_accounts.into_iter().flatten().map(|credit| Leg { credit, amount: fee });
        let mut legs = [Leg { credit, amount }].into_iter().chain(fees);
        let legs =
            LinkedLegs::gather(|| Ok(legs.next()), || ()).expect("the legs are few and small");
        let payment = Payment { id, debit, legs, reference: reference(id) };
        let hold = PaymentStep::first(payment, deadline, seconds.try_into().ok());
        PaymentCall::Begin(hold.expect("no leg credits the payer"))
    }
}

fn at_least_one(units: u64) -> Amount {
    units.max(1).try_into().expect("it is no more than another amount")
}

/// Most references are an end-to-end ID in hexadecimal, or an invoice's number. The rest is free text of
/// any length, which is drawn at random and so cannot be compressed.
fn reference(id: TransferId) -> Reference {
    let (prefix, alphabet, len): (&[u8], &[u8], _) = match Choice::Reference.percentile(id) {
        ..UNREFERENCED_PERCENT => return Reference::default(),
        draw if draw < 55 => (b"", b"0123456789abcdef", 32),
        draw if draw < 80 => (b"INV-", b"0123456789", 10 + draw % 9),
        _ => (b"", br#"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789 /-"\,"#, 0),
    };
    let seed = Choice::ReferenceText.draw(id);
    let mut text = [0; 35];
    let text = &mut text[..if len == 0 { 1 + seed % 35 } else { len } as usize];
    for (place, byte) in text.iter_mut().enumerate() {
        let letter = ((scramble(seed, place as u64) >> 32) * alphabet.len() as u64) >> 32;
        *byte = prefix.get(place).copied().unwrap_or(alphabet[letter as usize]);
    }
    Reference::of(text).expect("the text is printable")
}

impl Job {
    /// Turns a transfer into a hold.
    pub(crate) fn confirmed(self, population: &Population) -> Self {
        let Request::Transfer(transfer @ Transfer { id, debit, credit, .. }) = self.request else {
            return self;
        };
        let is_ignored = Choice::Term.percentile(id) < IGNORED_PERCENT;
        let term = if is_ignored { Term::Ignored } else { Term::Prompt };
        let fee_accounts = [0, 1].map(|side| {
            let is_due = Choice::Fees.percentile(id) < FEE_PERCENTS[side];
            let account = is_due.then(|| population.fee_account([debit, credit][side]));
            account.flatten().filter(|&account| account != debit)
        });
        Self { request: Request::Step(transfer, Step::Hold(term, fee_accounts)), ..self }
    }

    /// Returns the job that posts the whole of this hold.
    pub fn post(self) -> Option<Self> {
        let Request::Step(transfer, _) = self.request else { return None };
        let request = Request::Step(transfer, Step::FollowUp(FollowUp::Post(None)));
        Some(Self { request, ..self })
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

/// Returns `count` holds of one unit each, `rate` a second, that all expire at `expiry`.
pub fn holds_with_one_expiry(
    population: Population,
    count: u64,
    rate: u64,
    expiry: SystemTime,
) -> anyhow::Result<impl Iterator<Item = Job> + Clone> {
    let unix_ms = expiry.duration_since(SystemTime::UNIX_EPOCH)?.as_millis().try_into()?;
    let step = Step::Hold(Term::Until(Deadline::at(Timestamp(unix_ms))?), [None; 2]);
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
