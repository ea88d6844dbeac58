//! What each of an epoch's three passes does for the steps of payments. `transfers` calls these,
//! so steps and plain transfers share one order, and one allotment of the room in an account.
//!
//! A payment is a series of *steps* under one ID. Each step is decided once, under the key
//! (ID, step number), by the same three passes that decide a plain transfer. Placement hashes the ID
//! alone, so one partition, the *home*, stores every step of a payment.
//!
//! | Number | Step | Outcomes |
//! |---|---|---|
//! | 0 | pay | settled, declined |
//! | 0 | hold | held, declined |
//! | 1 | post | settled, declined |
//! | 1 | void | voided |
//! | 1 | expire | expired |
//! | 2 to 65 | return | settled, declined |
//!
//! Like a transfer, a step is logged in the partition of the account that it debits, unless it is `ordered`. A plain transfer
//! counts as step 0, but keeps its own smaller command, messages and records.
//!
//! 1. The home votes on a step's key and its basis. Each leg's partition votes on its account.
//! 2. The debit's partition ends holds first, so that their funds count in this epoch. It then decides
//!    the other steps among the plain transfers, in log order.
//! 3. The legs' partitions post the credits or tell the payee, and the home stores the decision.
//!
//! Invariant: a step has one outcome for all its legs, which are posted in one epoch (P12).

use std::collections::BTreeSet;

use model::{
    Account, AccountId, DeclineReason, Notice, Outcome, PausedSide, Payment, PaymentKind,
    PaymentStep, Rules, StepAction, StepDecision, StepDigest, StepOutcome,
};

use crate::books::account_table::RowNumber;
use crate::books::booking::{PostingSource, book};
use crate::books::expiries::HoldKey;
use crate::books::payments::check_value_of_step;
use crate::cache::Few;
use crate::messages::lists::ByPartition;
use crate::messages::steps::{LegRequest, StepRequests, StepVerdicts};
use crate::messages::{CreditVote, Credits, Quote, Requests, Verdicts, Votes};
use crate::passes::caps::Bidder;
use crate::passes::debit::decide_debit;
use crate::passes::ordered::{Tally, next_quote};
use crate::passes::routes::StepRoute;
use crate::passes::transfers::{Claim, Claimant};
use crate::{
    Books, CallRef, Command, Divergence, Entry, Event, Intent, RecentStep, StepRequest, Told,
};

/// A step of this partition's entry, with the votes on it.
pub(crate) struct Ballot<'a> {
    request: &'a StepRequest,
    route: &'a StepRoute,
    payer: Option<RowNumber>,
    /// Whether its key is new, and nothing bars or pauses it.
    is_new: bool,
    paused: Option<PausedSide>,
    /// The first decline among its legs, or else any postponement.
    legs: Credits,
    /// The outcome of a post or a void, once the holds have been ended.
    ending: Option<StepOutcome>,
}

impl<'a> Ballot<'a> {
    /// The step at this place in the entry, if it could become a bid.
    pub(super) fn bidder(&self, command: usize, is_chained: bool) -> Option<Bidder<'a>> {
        let &Self { request: StepRequest { step, .. }, route, payer: row, legs: credits, .. } =
            self;
        let (home, legs, debit) = (route.home, route.legs(), route.debit);
        (self.is_new && !step.ends_a_hold()).then_some(Bidder {
            command,
            step: *step,
            is_plain: false,
            is_chained,
            row,
            credits,
            home,
            legs,
            debit,
        })
    }

    /// Tells each leg's partition where the step stands among the plain transfers.
    pub fn note_places(&self, verdicts: &mut [Verdicts]) {
        for receiver in self.route.legs() {
            let Verdicts { credits, booking, .. } = &mut verdicts[receiver.index()];
            booking.get_or_insert_default().credits_before.push(credits.len());
        }
    }
}

// The first pass.
impl Books {
    /// Whether the step may be decided, provided that its key is new.
    pub(crate) fn admits_step(&self, request: &StepRequest) -> bool {
        !self.state.payments.is_off()
            && request.step.is_well_formed()
            && self.has_sound_basis(request)
    }

    /// Votes on each leg as if no other step credited its account. `all_credits` is the sum of all that the epoch asks
    /// to credit here. Returns the claims on the accounts that may lack the room for that.
    pub(crate) fn vote_on_legs(
        &self,
        requests: &[&Requests],
        (rows, all_credits): (&[Option<RowNumber>], i128),
        votes: &mut [Votes],
    ) -> Result<Vec<Claim>, Divergence> {
        let (mut claims, mut rows) = (Vec::new(), rows.iter().copied());
        for (sender, (requests, votes)) in requests.iter().zip(votes).enumerate() {
            for (place, request) in requests.steps.iter().flat_map(|it| &it.legs).enumerate() {
                let PaymentStep { payment: Payment { id, legs, .. }, action } = &request.step;
                let leg = request.leg().ok_or(Divergence::Message)?;
                let row = self.accounts.confirm(rows.next().flatten(), leg.credit);
                // Otherwise a wrong route would decline a payment to an account that exists.
                if row.is_none() && self.placement().of_account(leg.credit) != self.id() {
                    return Err(Divergence::Message);
                }
                let row = row.map(|row| self.accounts.row(row));
                if self.is_paused(leg.credit) {
                    votes.steps.get_or_insert_default().legs.push(CreditVote::Paused);
                    continue;
                }
                // Legs to one account that fit only one at a time would be postponed for ever.
                let together = legs.total_to(leg.credit).unwrap_or(leg.amount);
                let account = if *action == StepAction::Post && leg.credit != legs.first().credit {
                    row.map(|row| self.row_without_own_block(row))
                } else {
                    row.map(|row| row.account(&self.state.suspended))
                };
                let as_it_is = || row.map(|row| row.account(&self.state.suspended));
                if let Some(account) =
                    account.filter(|it| self.has_ample_room(it.balance, all_credits))
                {
                    let room = account.room_for(together);
                    let vote = room
                        .map_or_else(CreditVote::Decline, |_| self.acceptance(request, as_it_is));
                    votes.steps.get_or_insert_default().legs.push(vote);
                    continue;
                }
                let is_reserved =
                    *action == StepAction::Post && self.has_reserved(leg.credit, *id, together);
                let room = account.ok_or(DeclineReason::UnknownAccount).and_then(|it| {
                    if is_reserved { it.room_for(together) } else { self.free_room(it, together) }
                });
                let vote =
                    room.map_or_else(CreditVote::Decline, |_| self.acceptance(request, as_it_is));
                votes.steps.get_or_insert_default().legs.push(vote);
                let takes_room = match action {
                    StepAction::Hold(..) => self.rules() >= Rules::V5,
                    StepAction::Void(_) => false,
                    _ => !is_reserved,
                };
                if let Ok(room) = room
                    && takes_room
                {
                    let (account, amount, total) = (leg.credit, leg.amount, legs.total());
                    let claimant = Claimant::Leg(place);
                    claims.push(Claim { account, total, sender, claimant, amount, room });
                }
            }
        }
        Ok(claims)
    }

    /// The payee's block of any leg's account stops a post, but only the first leg's partition knows
    /// who the payee is.
    fn acceptance(
        &self,
        request: &LegRequest,
        account: impl Fn() -> Option<Account>,
    ) -> CreditVote {
        let PaymentStep { payment: Payment { legs, .. }, action } = &request.step;
        let needs_owners =
            *action == StepAction::Post && legs.as_slice().len() > 1 && self.rules() >= Rules::V5;
        match needs_owners.then(account).flatten() {
            Some(it) if request.place == 0 => CreditVote::AcceptForPayee(it.member),
            Some(it) if it.status.refusal().is_some() => CreditVote::AcceptUnlessPayeeIs(it.member),
            _ => CreditVote::Accept,
        }
    }
}

// The second pass.
impl Books {
    /// Carries out the entry's expiries, and then its posts and voids. Adds all its steps to `ballots`, for
    /// [`Self::decide_step`].
    pub(crate) fn end_holds<'a>(
        &mut self,
        entry: &'a Entry,
        (routes, payers): (&'a [StepRoute], &[Option<RowNumber>]),
        votes: &[&Votes],
        verdicts: &mut [Verdicts],
        ballots: &mut Few<Ballot<'a>>,
    ) -> Result<(), Divergence> {
        let mut counted = ByPartition::from_elem((0, 0), votes.len());
        ballots.reserve(routes.len());
        let mut found = routes.iter().zip(payers.iter().copied());
        // If the ledger's time has got ahead of the clocks, a hold still lasts until they reach its end.
        let due = if self.rules() >= Rules::V5 { entry.time.min(self.time()) } else { self.time() };
        for command in &entry.commands {
            if let Some(request) = command.step() {
                let found = found.next().expect("each step has a route and has been looked up");
                let ballot = self.count(request, found, votes, &mut counted);
                let ballot = ballot.ok_or(Divergence::Message)?;
                if ballot.is_new {
                    self.mark_if_operators(request.origin, || request.step, verdicts);
                }
                ballots.push(ballot);
            } else if let &Command::Expire(most) = command {
                for _ in 0..most {
                    match self.first_to_expire() {
                        Some(key) if key.0 <= due => self.expire(key, verdicts)?,
                        _ => break,
                    }
                }
            }
        }
        for ballot in ballots.iter_mut().filter(|it| it.is_new && it.request.step.ends_a_hold()) {
            ballot.ending = self.post_or_void(ballot, verdicts)?;
        }
        Ok(())
    }

    /// Gathers the votes on the next step. `counted` says how many of each partition's votes on keys
    /// and on legs belong to earlier ones.
    fn count<'a>(
        &self,
        request: &'a StepRequest,
        (route, payer): (&'a StepRoute, Option<RowNumber>),
        votes: &[&Votes],
        counted: &mut [(usize, usize)],
    ) -> Option<Ballot<'a>> {
        let (payment, mut legs, mut payee) = (&request.step.payment, Credits::Accept, None);
        let home = route.home.index();
        let is_new = *votes[home].steps.as_ref()?.keys.get(counted[home].0)?;
        let (is_ordered, is_first) = (route.debit.is_some(), request.step.key().number == 0);
        let is_new = is_new && !self.mandates.bars(request.origin) && (is_first || !is_ordered);
        counted[home].0 += 1;
        // An ordered step's quote says that instead.
        let mut paused =
            (!is_ordered && self.is_paused(payment.debit)).then_some(PausedSide::Debit);
        for voter in route.legs().iter().map(|it| it.index()) {
            let vote = match *votes[voter].steps.as_ref()?.legs.get(counted[voter].1)? {
                CreditVote::AcceptForPayee(owner) => {
                    payee = Some(owner);
                    Credits::Accept
                }
                CreditVote::AcceptUnlessPayeeIs(owner) if payee == Some(owner) => {
                    Credits::Decline(DeclineReason::AccountBlocked)
                }
                CreditVote::Accept | CreditVote::AcceptUnlessPayeeIs(_) => Credits::Accept,
                CreditVote::Decline(reason) => Credits::Decline(reason),
                CreditVote::Postpone => Credits::Postpone,
                CreditVote::Paused => {
                    paused.get_or_insert(PausedSide::Credit);
                    Credits::Postpone
                }
            };
            counted[voter].1 += 1;
            if vote != Credits::Accept && !matches!(legs, Credits::Decline(_)) {
                legs = vote;
            }
        }
        let paused =
            paused.filter(|_| is_new && !matches!(request.step.action, StepAction::Void(_)));
        let is_new = is_new && paused.is_none();
        Some(Ballot { request, route, payer, is_new, paused, legs, ending: None })
    }

    fn is_overdue(&self, (expires, _): HoldKey) -> bool {
        expires <= self.time()
    }

    fn expire(&mut self, key: HoldKey, verdicts: &mut [Verdicts]) -> Result<(), Divergence> {
        let payment = *self.release_hold(key)?;
        self.notify((payment.debit, None), &self.expiry_of(payment).step, StepOutcome::Expired)?;
        let home = self.placement().of_id(payment.id);
        // From rules 5 each leg's account has room to release. Before, only the payee is told.
        let legs = if self.rules() >= Rules::V5 { usize::MAX } else { 1 };
        let legs = payment.credit_partitions(self.placement()).take(legs);
        for receiver in BTreeSet::from_iter(legs.chain([home])) {
            verdicts[receiver.index()].steps.get_or_insert_default().expired.push(payment);
        }
        Ok(())
    }

    /// Returns `None` if the hold is gone, and the gateway then finds out how it ended. A hold that is
    /// overdue expires now, so that the outcome does not depend on how soon a leader noticed.
    fn post_or_void(
        &mut self,
        &Ballot { request: StepRequest { step, basis, .. }, payer: row, legs, .. }: &Ballot,
        verdicts: &mut [Verdicts],
    ) -> Result<Option<StepOutcome>, Divergence> {
        let Some(expires) = basis.and_then(|basis| basis.expires) else { return Ok(None) };
        let (key, amount) = ((expires, step.payment.id), step.payment.legs.first().amount);
        let held = self.hold(key)?;
        // A post tests no funds, so it must not be taken on trust that it moves what was held.
        if held.is_none_or(|held| *held != step.payment && held.posted(amount) != Ok(step.payment))
        {
            return Ok(None);
        }
        if self.is_overdue(key) {
            return self.expire(key, verdicts).map(|()| None);
        }
        let row = self.accounts.confirm(row, step.payment.debit).ok_or(Divergence::CheckValue)?;
        let payer = self.row_without_own_block(self.accounts.row(row));
        let outcome = match payer.status.refusal().map_or(legs, Credits::Decline) {
            _ if step.action != StepAction::Post => StepOutcome::Voided,
            Credits::Accept => StepOutcome::Settled,
            Credits::Decline(reason) => StepOutcome::Declined(reason),
            Credits::Postpone => return Ok(None),
        };
        if !self.answers.allow(|| Intent::Payment(*step), Told::of(outcome)) {
            return Ok(None);
        }
        self.release_hold(key)?;
        self.debit_payer(step, row, outcome)?;
        Ok(Some(outcome))
    }

    /// Decides a step unless that has been done, and passes its outcome on. Returns whether it has one.
    pub(crate) fn decide_step(
        &mut self,
        Ballot { request, route, payer, is_new, mut paused, legs, ending }: Ballot,
        is_in_turn: bool,
        (votes, tally): (&[&Votes], &mut Tally),
        verdicts: &mut [Verdicts],
        events: &mut Vec<Event>,
    ) -> Result<bool, Divergence> {
        let StepRequest { ref step, origin, .. } = *request;
        let may_run = is_new && is_in_turn && !step.ends_a_hold();
        let outcome = if let Some((debit, quote)) = next_quote(route.debit, votes, verdicts)? {
            if quote == Quote::Paused && (is_new || paused.is_some()) {
                paused = Some(PausedSide::Debit);
            }
            let may_run = may_run && paused.is_none();
            let outcome =
                may_run.then(|| self.decide_ordered(step, (quote, legs), tally)).flatten();
            verdicts[debit].debits.push(outcome);
            outcome.map(|outcome| outcome_of_first(step, outcome))
        } else {
            let outcome = if may_run { self.pay_or_hold(step, payer, legs)? } else { ending };
            if let Some(StepOutcome::Declined(reason)) = outcome {
                self.list_decline(step, reason);
            }
            outcome
        };
        verdicts[route.home.index()].steps.get_or_insert_default().keys.push(outcome);
        for receiver in route.legs() {
            verdicts[receiver.index()].steps.get_or_insert_default().legs.push(outcome);
        }
        events.push(match outcome {
            Some(_) if !self.audience.has(origin) => {
                self.unheard += 1;
                return Ok(true);
            }
            Some(outcome) => Event::StepDecided(origin, self.decision(*step, outcome).into()),
            None if is_in_turn && let Some(side) = paused => {
                Event::Paused(origin, step.payment.id, side)
            }
            None => Event::Undecided(origin, step.payment.id, self.epoch().next()),
        });
        Ok(outcome.is_some())
    }

    /// Decides a pay, a hold or a return, and carries it out.
    fn pay_or_hold(
        &mut self,
        step: &PaymentStep,
        row: Option<RowNumber>,
        legs: Credits,
    ) -> Result<Option<StepOutcome>, Divergence> {
        let Payment { id, debit, .. } = step.payment;
        let (number, request) = (self.accounts.confirm(row, debit), || Intent::Payment(*step));
        let row = number.map(|number| self.accounts.row(number));
        let payer = self.quote_of_step(step, number);
        let outcome = decide_debit(step.payment.legs.total(), payer, legs, &self.answers, request);
        let (Some(Outcome::Settled), Some(number), Some(row)) = (outcome, number, row) else {
            return Ok(outcome.map(StepOutcome::from));
        };
        let expires = step.expires_if_held_at(self.time());
        if let Some(expires) = expires {
            // Only a false lookup can make the ID of an open hold seem new.
            if self.hold((expires, id))?.is_some() {
                return Ok(None);
            }
            if !self.state.payments.holds.has_slot_for(row.member) {
                let declined = StepOutcome::Declined(DeclineReason::TooManyHolds);
                return Ok(self.answers.allow(request, Told::Declined).then_some(declined));
            }
            self.open_hold((expires, id), &step.payment, row.member);
        }
        let outcome = if expires.is_some() { StepOutcome::Held } else { StepOutcome::Settled };
        self.debit_payer(step, number, outcome)?;
        Ok(Some(outcome))
    }

    /// The exact funds for a step that debits this row.
    #[inline]
    pub(super) fn quote_of_step(&self, step: &PaymentStep, row: Option<RowNumber>) -> Quote {
        match row.map(|number| self.accounts.row(number)) {
            _ if self.is_late(step) => Quote::Decline(DeclineReason::DeadlinePassed),
            Some(row) => Quote::of(row, self.held(row.id), &self.state),
            None => Quote::Decline(DeclineReason::UnknownAccount),
        }
    }

    /// Only the second pass asks this, so a late retry still gets the first outcome.
    pub(super) fn is_late(&self, step: &PaymentStep) -> bool {
        step.deadline().is_some_and(|deadline| self.time() >= deadline)
    }

    /// Posts the debits if the step has settled, and otherwise writes the payer's notice if it has one.
    pub(super) fn debit_payer(
        &mut self,
        step: &PaymentStep,
        row: RowNumber,
        outcome: StepOutcome,
    ) -> Result<(), Divergence> {
        let Payment { id, debit, ref legs, .. } = step.payment;
        if outcome != StepOutcome::Settled {
            return self.notify((debit, Some(row)), step, outcome);
        }
        let mut row = self.accounts.row_mut(row);
        for (place, leg) in (0..).zip(legs.as_slice()) {
            let balance = row.balance.debit(leg.amount, row.limit).ok_or(Divergence::CheckValue)?;
            let source = PostingSource::Step(id, leg.credit, &step.detail(place));
            let change = (-leg.amount.signed(), balance);
            book(&mut row, source, change, &mut self.state, &mut self.records);
        }
        Ok(())
    }
}

// The third pass.
impl Books {
    /// Completes the steps that one partition has decided, and the holds that have expired there.
    /// The first few legs may be done already.
    pub(crate) fn finish_steps(
        &mut self,
        requests: &Requests,
        verdicts: &Verdicts,
        leg_rows: &[Option<RowNumber>],
        legs_done: usize,
    ) -> Result<(), Divergence> {
        for place in legs_done..leg_rows.len() {
            self.finish_leg(requests, verdicts, leg_rows, place)?;
        }
        let (no_requests, no_verdicts) = (StepRequests::default(), StepVerdicts::default());
        let requests = requests.steps.as_ref().unwrap_or(&no_requests);
        let verdicts = verdicts.steps.as_ref().unwrap_or(&no_verdicts);
        if (requests.keys.len(), requests.legs.len(), requests.openings.len())
            != (verdicts.keys.len(), verdicts.legs.len(), verdicts.openings.len())
        {
            return Err(Divergence::Message);
        }
        for (request, &outcome) in requests.keys.iter().zip(verdicts.keys.iter()) {
            match outcome {
                // Its record might not fit in a frame.
                Some(_) if !request.step.is_well_formed() => return Err(Divergence::Message),
                Some(it) => self.store_step(&request.step, it, Some(request.origin)),
                None => {}
            }
        }
        for &payment in &verdicts.expired {
            let (expiry, payee) = (self.expiry_of(payment), payment.legs.first().credit);
            payment.legs.as_slice().iter().for_each(|it| self.release_room(it.credit, payment.id));
            if self.placement().of_account(payee) == self.id() {
                self.notify((payee, None), &expiry.step, expiry.outcome)?;
            }
            if self.placement().of_id(payment.id) == self.id() {
                self.store_step(&expiry.step, expiry.outcome, None);
            }
        }
        self.finish_openings(&requests.openings, &verdicts.openings)
    }

    pub(crate) fn finish_leg(
        &mut self,
        requests: &Requests,
        verdicts: &Verdicts,
        leg_rows: &[Option<RowNumber>],
        place: usize,
    ) -> Result<(), Divergence> {
        let request = requests.steps.as_ref().and_then(|it| it.legs.get(place));
        let outcome = verdicts.steps.as_ref().and_then(|it| it.legs.get(place));
        let (request, &outcome) = request.zip(outcome).ok_or(Divergence::Message)?;
        let Some(outcome) = outcome else { return Ok(()) };
        let (step, account) = (&request.step, request.leg().ok_or(Divergence::Message)?.credit);
        if step.ends_a_hold() {
            self.release_room(account, step.payment.id);
        } else if outcome == StepOutcome::Held {
            let sum = step.payment.legs.total_to(account).ok_or(Divergence::Message)?;
            self.reserve_room((account, leg_rows[place]), step.payment.id, sum);
        }
        match outcome {
            StepOutcome::Settled => {
                self.credit_leg(request, leg_rows[place]).ok_or(Divergence::Message)
            }
            _ if request.place == 0 => self.notify((account, leg_rows[place]), step, outcome),
            _ => Ok(()),
        }
    }

    fn credit_leg(&mut self, request: &LegRequest, row: Option<RowNumber>) -> Option<()> {
        let (leg, Payment { id, debit, .. }) = (request.leg()?, request.step.payment);
        let mut row = self.accounts.row_mut(self.accounts.confirm(row, leg.credit)?);
        let change = (leg.amount.signed(), row.balance.credit(leg.amount)?);
        let source = PostingSource::Step(id, debit, &request.step.detail(request.place));
        book(&mut row, source, change, &mut self.state, &mut self.records);
        Some(())
    }

    fn store_step(&mut self, step: &PaymentStep, outcome: StepOutcome, origin: Option<CallRef>) {
        let (epoch, time) = (self.epoch().next(), self.time());
        let offset = self.records.push_step((step, outcome, time));
        let check = check_value_of_step((step, outcome, time), origin);
        let make = || RecentStep { decision: StepDecision { step: *step, outcome, time }, origin };
        self.state.payments.window.push_with((step.key(), check), make, epoch, offset);
        // A post or a void will name the hold's digest as its basis. The bytes for that are at hand now.
        if outcome == StepOutcome::Held {
            let digest =
                StepDigest::of_encoded(self.records.step_at(offset), &self.state.placement);
            self.state.payments.window.note_digest(step.key(), digest.0);
        }
    }
}

/// The outcome of a pay or a hold whose debit has this one.
pub(super) fn outcome_of_first(step: &PaymentStep, debit: Outcome) -> StepOutcome {
    match (step.action, debit) {
        (StepAction::Hold(..), Outcome::Settled) => StepOutcome::Held,
        _ => debit.into(),
    }
}

// What the second and the third pass share.
impl Books {
    fn decision(&self, step: PaymentStep, outcome: StepOutcome) -> StepDecision {
        StepDecision { step, outcome, time: self.time() }
    }

    fn expiry_of(&self, payment: Payment) -> StepDecision {
        self.decision(PaymentStep { payment, action: StepAction::Expire }, StepOutcome::Expired)
    }

    /// Writes the outcome's notice, if it has one, to the feed of this account's member.
    fn notify(
        &mut self,
        (account, row): (AccountId, Option<RowNumber>),
        step: &PaymentStep,
        outcome: StepOutcome,
    ) -> Result<(), Divergence> {
        let Some(hold) = step.news(outcome, self.time()) else { return Ok(()) };
        let row = self.accounts.confirm(row, account).ok_or(Divergence::Message)?;
        let member = self.accounts.row(row).member;
        let leg = PaymentKind::of(step.action).zip(Some(step.payment.first_leg()));
        let by_operator = leg.is_some_and(|it| self.state.operators_legs.contains(&it));
        let cutoff = self.state.positions.open_cutoff();
        let notice = Notice { account, hold, cutoff, by_operator };
        self.state.feeds.write_notice(member, &notice, &mut self.records);
        Ok(())
    }
}
