//! The third pass resolves the bids of the members that are pooled: see `caps`.
//!
//! Every partition has the same slices and bids, and resolves them by one pure function, in the order of the logs. It
//! writes the outcomes into its copy of the verdicts, so the rest of the pass cannot tell a bid from any other request.
//!
//! Invariant (P14): a bid succeeds only if its member's headroom covers it, and is declined for the cap only if
//! the headroom, less the bids that succeed before it and plus what the ordered ones have paid to the member, does not.

use model::{Decision, DeclineReason, MemberId, Outcome, StepDecision, StepOutcome};

use crate::books::caps::share;
use crate::messages::Verdicts;
use crate::messages::caps::{Bid, BidKind, Place, Pool};
use crate::passes::control_totals::check_value_of_answer;
use crate::passes::debit::judge_debit;
use crate::passes::ordered::{Changes, credited_by};
use crate::passes::steps::outcome_of_first;
use crate::{Books, Command, Divergence, Entry, Event, Map, PartitionId, PaymentRequest, Told};

/// What the bids come to for one partition.
#[derive(PartialEq)]
pub(crate) struct Resolution {
    /// Those that it has received, with the bids' outcomes.
    verdicts: Vec<Verdicts>,
    /// The outcome of each of its own bids, with that bid's place in the entry.
    own: Vec<(usize, Option<Outcome>)>,
    /// What it borrows of each member's headroom, so that all slices are equal.
    loans: Vec<(MemberId, i128)>,
}

/// A pooled member's figures. Only a corrupt message could make one wrap around, and its checksum catches that.
#[derive(Clone, Copy, Default)]
struct Purse {
    headroom: i128,
    /// The sum of the slices, which lacks what the bids pay to the member until that is credited.
    all_slices: i128,
    own_slice: i128,
}

/// What the bids of one log have done so far.
#[derive(Default)]
struct LogSoFar {
    /// An ordered row's quote has allowed for the other bids, and those cannot spend its credits.
    own: Changes,
    ordered: Changes,
    holds: Map<Option<MemberId>, usize>,
    all_holds: usize,
    is_stopped: bool,
}

impl LogSoFar {
    fn decide(&mut self, bid: &Bid, headroom: Option<i128>) -> Option<Outcome> {
        let (changes, legs) = match &bid.kind {
            BidKind::Ordered { legs, .. } => (&self.ordered, &legs[..]),
            _ => (&self.own, &[][..]),
        };
        if bid.is_chained && self.is_stopped {
            return None;
        }
        let (payer, credits) = changes.adjust(bid.account, legs, (bid.payer, bid.credits), true);
        let used_slots = || self.all_holds + self.holds.get(&bid.member).map_or(0, |&it| it);
        let outcome = match (judge_debit(bid.amount, payer, credits)?, &bid.kind) {
            (Outcome::Settled, _) if headroom.is_some_and(|it| bid.outgoing > it.max(0)) => {
                Outcome::Declined(DeclineReason::CapExceeded)
            }
            (Outcome::Settled, &BidKind::Hold { free_slots }) if used_slots() >= free_slots => {
                Outcome::Declined(DeclineReason::TooManyHolds)
            }
            (outcome, _) => outcome,
        };
        Some(outcome)
    }

    fn note_success(&mut self, bid: &Bid) {
        match &bid.kind {
            BidKind::Ordered { legs, is_hold, .. } => {
                let credits = legs.iter().filter(|_| !is_hold).map(|it| (it.credit, it.amount));
                return self.ordered.note(bid.account, bid.amount, credits);
            }
            BidKind::Hold { .. } => {
                *self.holds.entry(bid.member).or_default() += 1;
                self.all_holds += 1;
            }
            BidKind::Payment => {}
        }
        self.own.note(bid.account, bid.amount, std::iter::empty());
    }
}

impl Resolution {
    /// It is `None` unless some member is pooled.
    pub fn of(books: &Books, verdicts: &[&Verdicts]) -> Result<Option<Self>, Divergence> {
        if verdicts.iter().all(|it| it.pool.is_none()) {
            return Ok(None);
        }
        Self::of_pools(books, verdicts).map(Some).ok_or(Divergence::Message)
    }

    fn of_pools(books: &Books, verdicts: &[&Verdicts]) -> Option<Self> {
        let me = books.id();
        let pools: Vec<&Pool> =
            verdicts.iter().map(|it| it.pool.as_deref()).collect::<Option<_>>()?;
        let members = &pools[me.index()].slices;
        let mut purses = Vec::from_iter(
            members.iter().map(|&(_, own_slice)| Purse { own_slice, ..Purse::default() }),
        );
        for Pool { slices, .. } in &pools {
            slices.iter().map(|it| it.0).eq(members.iter().map(|it| it.0)).then_some(())?;
            for (purse, (_, slice)) in purses.iter_mut().zip(slices) {
                purse.headroom = purse.headroom.wrapping_add(*slice);
                purse.all_slices = purse.headroom;
            }
        }
        let place_of = |member| members.binary_search_by_key(&member, |it| it.0);
        let (mut resolved, mut own) = (Vec::with_capacity(verdicts.len()), Vec::new());
        for ((sender, pool), received) in (0..).map(PartitionId).zip(&pools).zip(verdicts) {
            let (mut log, mut outcomes) =
                (LogSoFar::default(), Vec::with_capacity(pool.bids.len()));
            for bid in &pool.bids {
                let place = bid.member.map(place_of);
                let purse = place.transpose().ok()?.map(|place| &mut purses[place]);
                let outcome = log.decide(bid, purse.as_ref().map(|it| it.headroom));
                let outcome = outcome.filter(|&it| books.answers.allow_key(bid.key, Told::of(it)));
                if outcome == Some(Outcome::Settled) {
                    log.note_success(bid);
                    purse.into_iter().for_each(|purse| purse.draw(bid, sender, me));
                    if let BidKind::Ordered { gains, .. } = &bid.kind {
                        for (payee, amount) in gains {
                            let purse = &mut purses[place_of(*payee).ok()?];
                            purse.headroom = purse.headroom.wrapping_add(amount.wide());
                        }
                    }
                }
                log.is_stopped = outcome.is_none();
                outcomes.push(outcome);
            }
            let mut verdicts = received.without_pool();
            for &(number, place) in &pool.stakes {
                let (outcome, bid) = (*outcomes.get(number)?, &pool.bids[number]);
                match place {
                    Place::Command(place) if sender == me => own.push((place, outcome)),
                    place => verdicts.fill(place, bid, outcome)?,
                }
            }
            resolved.push(verdicts);
        }
        let loan = |(&(member, _), purse): (&(MemberId, i128), Purse)| {
            (member, share(purse.all_slices, me, pools.len()).wrapping_sub(purse.own_slice))
        };
        Some(Self {
            verdicts: resolved,
            own,
            loans: members.iter().zip(purses).map(loan).collect(),
        })
    }

    pub fn verdicts(&self) -> Vec<&Verdicts> {
        self.verdicts.iter().collect()
    }
}

impl Purse {
    fn draw(&mut self, bid: &Bid, sender: PartitionId, me: PartitionId) {
        self.headroom = self.headroom.wrapping_sub(bid.outgoing);
        self.all_slices = self.all_slices.wrapping_sub(bid.amount.wide());
        let payer = if let BidKind::Ordered { payer, .. } = bid.kind { payer } else { sender };
        if payer == me {
            self.own_slice = self.own_slice.wrapping_sub(bid.amount.wide());
        }
    }
}

impl Verdicts {
    fn without_pool(&self) -> Self {
        let Self { ids, credits, steps, debits, booking, pool: _ } = self;
        let (ids, credits, debits) = (ids.clone(), credits.clone(), debits.clone());
        Self { ids, credits, steps: steps.clone(), debits, booking: booking.clone(), pool: None }
    }

    /// Writes a bid's outcome into a place, which must have been left undecided.
    fn fill(&mut self, place: Place, bid: &Bid, outcome: Option<Outcome>) -> Option<()> {
        fn fill<T: Default + PartialEq>(list: &mut [T], place: usize, verdict: T) -> Option<()> {
            list.get_mut(place).filter(|it| **it == T::default()).map(|it| *it = verdict)
        }
        let is_hold =
            matches!(bid.kind, BidKind::Hold { .. } | BidKind::Ordered { is_hold: true, .. });
        let is_settled = outcome == Some(Outcome::Settled);
        let of_step =
            if is_hold && is_settled { Some(StepOutcome::Held) } else { outcome.map(Into::into) };
        match place {
            Place::Id(place) => fill(&mut self.ids, place, outcome),
            Place::Credit(place) => fill(&mut self.credits, place, is_settled),
            Place::Debit(place) => fill(&mut self.debits, place, outcome),
            Place::Key(place) => fill(&mut self.steps.as_mut()?.keys, place, of_step),
            Place::Leg(place) => fill(&mut self.steps.as_mut()?.legs, place, of_step),
            Place::Command(_) => None,
        }
    }
}

impl Books {
    /// Begins the third pass. It carries out this entry's bids on this partition's accounts before any credit, as the
    /// second pass would have, and answers all of them.
    pub(crate) fn finish_bids(
        &mut self,
        entry: &Entry,
        resolution: &Resolution,
        events: &mut Vec<Event>,
    ) -> Result<(), Divergence> {
        let first_event = events.len();
        for &(place, outcome) in &resolution.own {
            let (command, request) = request_at(entry, place)?;
            match (outcome.filter(|_| !command.is_ordered()), request) {
                (Some(it), PaymentRequest::Plain(plain)) => {
                    self.finish_plain_debit(plain.transfer, it)?
                }
                (Some(it), PaymentRequest::Step(own)) => {
                    self.finish_debit_of_step(&own.step, it)?
                }
                (None, _) => {}
            }
            events.push(self.answer_to(request, outcome));
        }
        self.report_operators_steps(entry, &events[first_event..]);
        resolution.loans.iter().for_each(|&(member, loan)| self.state.caps.borrow(member, loan));
        Ok(())
    }

    /// The control totals of the bids. They are resolved a second time, and what has been used, answered and posted must
    /// agree with that.
    pub(crate) fn check_bids(
        &mut self,
        entry: &Entry,
        (used, verdicts): (&Resolution, &[&Verdicts]),
        events: &[Event],
    ) -> Result<(), Divergence> {
        let again = Resolution::of(self, verdicts)?;
        let again = again.filter(|it| it == used).ok_or(Divergence::CheckValue)?;
        let mut total = events.iter().map(check_value_of_answer).fold(0, u64::wrapping_add);
        for (place, outcome) in again.own {
            let (command, request) = request_at(entry, place)?;
            total = total.wrapping_sub(check_value_of_answer(&self.answer_to(request, outcome)));
            if outcome == Some(Outcome::Settled) && !command.is_ordered() {
                let step = request.widened().step;
                for (_, amount) in credited_by(&step) {
                    self.accounts.explain(step.payment.debit, -amount.signed());
                }
            }
        }
        (total == 0).then_some(()).ok_or(Divergence::CheckValue)
    }

    fn answer_to(&self, request: PaymentRequest, outcome: Option<Outcome>) -> Event {
        let (origin, time) = (request.origin(), self.time());
        match (request, outcome) {
            (_, None) => {
                Event::Undecided(origin, request.widened().step.payment.id, self.epoch().next())
            }
            (PaymentRequest::Plain(it), Some(outcome)) => {
                Event::Decided(origin, Decision { transfer: it.transfer, outcome, time })
            }
            (PaymentRequest::Step(it), Some(outcome)) => {
                let outcome = outcome_of_first(&it.step, outcome);
                Event::StepDecided(origin, StepDecision { step: it.step, outcome, time }.into())
            }
        }
    }
}

fn request_at(entry: &Entry, place: usize) -> Result<(&Command, PaymentRequest<'_>), Divergence> {
    let command = entry.commands.get(place);
    command.and_then(|it| Some((it, it.payment()?))).ok_or(Divergence::Message)
}
