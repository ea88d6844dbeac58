//! The three passes in which a partition executes an epoch. These are the rules that decide every
//! transfer. What they do for the steps of a payment is in `steps`, and for an ordered batch
//! in `ordered`.
//!
//! Each pass takes one message from every partition, indexed by the sender. Requests are therefore
//! considered in the order of their logs, and then of their places in the entry, on every replica.
//!
//! Invariant (double-entry): both legs of a transfer are posted in the same epoch, or neither is.
//! Between two epochs, all balances and the issuer's add up to zero.
//!
//! Nothing that a client sends may cause a panic here, because that would stop every replica, and
//! would stop it again at each restart. A message that contradicts this replica's own state can only
//! come from corruption, and is reported as a [`Divergence`].

use std::collections::BTreeMap;

use foldhash::fast::RandomState;
use hashbrown::HashSet;
use model::{
    AccountId, Amount, Decision, DeclineReason, Outcome, PausedSide, Rules, StepKey, Timestamp,
    Transfer,
};

use crate::books::account_table::RowNumber;
use crate::books::booking::{PostingSource, book};
use crate::cache::Few;
use crate::messages::steps::StepVotes;
use crate::messages::{CreditVote, Quote, Requests, Verdicts, Votes};
use crate::passes::caps::{Bidder, Bidding};
use crate::passes::debit::{decide_debit, post_debit};
use crate::passes::ordered::{Tally, next_quote};
use crate::passes::routes::Routes;
use crate::{
    Books, Command, DecisionNotice, Divergence, Entry, Event, Intent, Request, StepRequest,
};

/// The rows of the accounts that the first pass has been asked to credit, in the order of the requests.
#[derive(Debug, Default)]
pub(crate) struct CreditRows {
    pub transfers: Vec<Option<RowNumber>>,
    pub legs: Vec<Option<RowNumber>>,
}

/// A credit's claim to the room in its account. The claims on an account are served in this order.
///
/// Every partition ranks two steps alike, because all the legs of a step have its `total`. Otherwise two
/// steps could each get the room in one account and be postponed in the other, for ever.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct Claim {
    pub account: AccountId,
    pub total: Amount,
    pub sender: usize,
    pub claimant: Claimant,
    pub amount: Amount,
    pub room: i128,
}

/// The place of a claim's vote.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Claimant {
    Transfer(usize),
    Leg(usize),
}

impl Books {
    /// Sets the time of the epoch that begins, given the greatest time in its entries. A leader whose
    /// clock is behind cannot take the time back.
    pub(crate) fn advance_time(&mut self, greatest: Timestamp) {
        self.state.time = self.state.time.max(greatest);
    }

    /// The first pass votes on each ID and each credit, from the state in which the epoch began.
    pub(crate) fn vote(
        &self,
        entry: &Entry,
        requests: &[&Requests],
        credit_rows: &CreditRows,
    ) -> Result<Vec<Votes>, Divergence> {
        let empty = |asked: &&Requests| Votes {
            steps: asked.steps.as_ref().map(StepVotes::with_room_for),
            ..Votes::default()
        };
        let mut votes: Vec<_> = requests.iter().map(empty).collect();
        self.vote_on_ids(requests, &mut votes);
        let plain = requests.iter().flat_map(|it| &it.credits).map(|it| it.amount);
        let legs = requests.iter().flat_map(|it| &it.steps).flat_map(|it| &it.legs);
        let total =
            plain.chain(legs.filter_map(|it| Some(it.leg()?.amount))).map(Amount::wide).sum();
        let claims_of_legs = self.vote_on_legs(requests, (&credit_rows.legs, total), &mut votes)?;
        self.vote_on_credits(requests, (&credit_rows.transfers, total), claims_of_legs, &mut votes);
        self.quote(entry, requests, &mut votes)?;
        if !self.state.caps.is_empty() {
            self.vote_on_caps(entry, requests, credit_rows, &mut votes);
        }
        for ((sender, requests), votes) in self.placement().all().zip(requests).zip(&mut votes) {
            if let Some(asked) = &requests.steps {
                let votes = votes.steps.get_or_insert_default();
                votes.positions = self.vote_positions(&asked.positions);
                votes.openings = self.vote_on_openings(sender, &asked.openings);
            }
        }
        Ok(votes)
    }

    /// Deduplication, which makes a transfer idempotent (P2). An ID is new only for its first
    /// request in the epoch, whatever the content. Otherwise two debit partitions could both settle
    /// it.
    fn vote_on_ids(&self, requests: &[&Requests], votes: &mut [Votes]) {
        let (window, payments) = (&self.state.dedup_window, &self.state.payments);
        let ids: usize = requests.iter().map(|it| it.ids.len()).sum();
        let keys = requests.iter().flat_map(|it| &it.steps).map(|it| it.keys.len()).sum();
        let mut taken = HashSet::with_capacity_and_hasher(ids + keys, RandomState::default());
        let mut later_steps = HashSet::with_capacity_and_hasher(keys, RandomState::default());
        let mut is_new = |id, absent_below| {
            // If the gateway's lookup ended before the window begins, the ID may have been decided
            // in between, and would move money a second time.
            window.continues(absent_below)
                && window.find(id).is_none()
                && payments.is_unused(StepKey::first(id), absent_below)
                && taken.insert(id)
        };
        for (requests, votes) in requests.iter().zip(votes) {
            votes.ids =
                requests.ids.iter().map(|it| is_new(it.transfer.id, it.absent_below)).collect();
            for request @ &StepRequest { ref step, absent_below, .. } in
                requests.steps.iter().flat_map(|it| &it.keys)
            {
                let vote = self.admits_step(request)
                    && match step.key() {
                        StepKey { id, number: 0 } => is_new(id, absent_below),
                        key => payments.is_unused(key, absent_below) && later_steps.insert(key),
                    };
                votes.steps.get_or_insert_default().keys.push(vote);
            }
        }
    }

    /// A credit that is accepted here must fit in the third pass, whichever other credits settle.
    ///
    /// If an account lacks the room for all of its credits, the smallest get it, and the others are
    /// postponed. Declining those would let unfunded transfers cause a false `overflow`, and giving
    /// out the room in log order would let them starve a small credit for ever.
    fn vote_on_credits(
        &self,
        requests: &[&Requests],
        (rows, total): (&[Option<RowNumber>], i128),
        claims_of_legs: Vec<Claim>,
        votes: &mut [Votes],
    ) {
        let (mut rows, mut contested) = (rows.iter().copied(), claims_of_legs);
        contested.retain(|claim| claim.room < total);
        for (sender, requests) in requests.iter().enumerate() {
            let vote = |((place, transfer), row): ((_, &Transfer), _)| match self.room_for(
                transfer.amount,
                row,
                total,
            ) {
                _ if self.is_paused(transfer.credit) => CreditVote::Paused,
                Ok(room) => {
                    if room < total {
                        let (Transfer { credit: account, amount, .. }, claimant) =
                            (*transfer, Claimant::Transfer(place));
                        contested.push(Claim {
                            account,
                            total: amount,
                            sender,
                            claimant,
                            amount,
                            room,
                        });
                    }
                    CreditVote::Accept
                }
                Err(reason) => CreditVote::Decline(reason),
            };
            let credits = requests.credits.iter().enumerate().zip(&mut rows);
            votes[sender].credits = credits.map(vote).collect();
        }
        contested.sort_unstable();
        for credits_to_one_account in contested.chunk_by(|one, other| one.account == other.account)
        {
            let mut sum = 0;
            for &Claim { amount, sender, claimant, room, .. } in credits_to_one_account {
                sum += amount.wide();
                if sum > room {
                    let Votes { credits, steps, .. } = &mut votes[sender];
                    *match claimant {
                        Claimant::Transfer(place) => &mut credits[place],
                        Claimant::Leg(place) => &mut steps.get_or_insert_default().legs[place],
                    } = CreditVote::Postpone;
                }
            }
        }
    }

    /// How much the credit account can receive, provided that it can receive this amount. If it has room for all the
    /// epoch's credits, their `total` may stand for the exact figure.
    fn room_for(
        &self,
        amount: Amount,
        row: Option<RowNumber>,
        total: i128,
    ) -> Result<i128, DeclineReason> {
        let row = self.accounts.row(row.ok_or(DeclineReason::UnknownAccount)?);
        let account = row.account(&self.state.suspended);
        if self.has_ample_room(account.balance, total) {
            return account.room_for(amount).map(|_| total);
        }
        self.free_room(account, amount)
    }

    /// The second pass decides this partition's transfers in log order, and posts their debits.
    ///
    /// Clients may be answered from here. Every partition has sent its requests, so every log has
    /// committed this epoch, and whatever a client does next falls into a later one. That is what
    /// keeps reads fresh (P4) and declines true (P6).
    pub(crate) fn decide(
        &mut self,
        entry: &Entry,
        routes: &Routes,
        votes: &[&Votes],
        events: &mut Vec<Event>,
    ) -> Result<Vec<Verdicts>, Divergence> {
        let mut verdicts = routes.empty_verdicts();
        self.begin_operators_steps(entry, votes, events);
        let first_event = events.len();
        let payers = self.find_payers(entry);
        let mut ballots = Few::new();
        self.end_holds(entry, (&routes.steps, &payers), votes, &mut verdicts, &mut ballots)?;
        let mut steps = ballots.drain(..);
        let mut rows = self.find_debits(entry).into_iter();
        let keeps_places = routes.has_ordered_steps()
            || !routes.steps.is_empty()
                && self.rules() >= Rules::V5
                && entry.commands.iter().any(|it| matches!(it, Command::Chained(_)));
        let (mut routes, mut tally, time) =
            (routes.transfers.iter(), Tally::of(entry), self.time());
        let (mut previous_is_decided, mut positions, mut opened) = (true, 0, BTreeMap::new());
        // This pass leaves a bid undecided, and gives it no answer.
        let (mut bidding, mut previous_is_bid) = (Bidding::begin(self, votes), false);
        for (place, command) in entry.commands.iter().enumerate() {
            let is_chained = command.is_chained();
            let is_in_turn = previous_is_decided || !is_chained;
            let follows_bid = is_chained && previous_is_bid;
            let Some(&Request { transfer, origin, .. }) = command.request() else {
                if let Some(ballot) = command.step().and_then(|_| steps.next()) {
                    if keeps_places {
                        ballot.note_places(&mut verdicts);
                    }
                    previous_is_bid = false;
                    if let Some(bidding) = bidding.as_mut().filter(|_| is_in_turn || follows_bid)
                        && let Some(bidder) = ballot.bidder(place, follows_bid)
                    {
                        previous_is_bid =
                            self.bid(bidding, bidder, (votes, &mut tally), &verdicts)?;
                    }
                    previous_is_decided = self.decide_step(
                        ballot,
                        is_in_turn && !previous_is_bid,
                        (votes, &mut tally),
                        &mut verdicts,
                        events,
                    )?;
                    events.truncate(events.len() - usize::from(previous_is_bid));
                } else if let Command::Position(origin, member) = *command {
                    events.push(self.sum_position((origin, member), positions, votes)?);
                    positions += 1;
                } else if let Command::OpenOwn(origin, opening) = *command {
                    let result = self.decide_opening(opening, &mut opened, votes, &mut verdicts)?;
                    events.push(Event::ChangedOwn(origin, result, None));
                }
                continue;
            };
            let route = routes.next().expect("each transfer has a route");
            let (id, credit) = (route.id.index(), route.credit.index());
            let is_new = votes[id].ids.get(verdicts[id].ids.len());
            let credit_vote = votes[credit].credits.get(verdicts[credit].credits.len());
            let (&is_new, &credit_vote) = is_new.zip(credit_vote).ok_or(Divergence::Message)?;
            let quoted = next_quote(route.debit, votes, &verdicts)?;

            let row = quoted.is_none().then(|| rows.next().expect("each debit has been looked up"));
            let row = row.flatten();

            let is_admitted = is_new && !self.mandates.bars(origin);
            let paused = self.paused_side(&transfer, quoted.map(|(_, quote)| quote), credit_vote);
            previous_is_bid = false;
            if let Some(bidding) = bidding.as_mut().filter(|_| is_in_turn || follows_bid)
                && (is_admitted && paused.is_none() && !transfer.is_reservation())
                && (quoted.is_some() || bidding.wants(self, row))
            {
                let bidder = Bidder {
                    command: place,
                    step: transfer.into(),
                    is_plain: true,
                    is_chained: follows_bid,
                    row,
                    credits: credit_vote.into(),
                    home: route.id,
                    legs: &[route.credit],
                    debit: route.debit,
                };
                previous_is_bid = self.bid(bidding, bidder, (votes, &mut tally), &verdicts)?;
            }
            let is_due = is_admitted && is_in_turn && !previous_is_bid;
            let may_run = is_due && paused.is_none();
            if may_run || previous_is_bid {
                self.mark_if_operators(origin, || transfer.into(), &mut verdicts);
            }
            let outcome = if let Some((debit, quote)) = quoted {
                let ballot = (quote, credit_vote.into());
                let outcome =
                    may_run.then(|| self.decide_ordered(&transfer.into(), ballot, &mut tally));
                verdicts[debit].debits.push(outcome.flatten());
                outcome.flatten()
            } else {
                let outcome = if may_run { self.debit(transfer, row, credit_vote)? } else { None };
                self.list_if_declined(transfer, outcome);
                outcome
            };
            previous_is_decided = outcome.is_some();
            verdicts[id].ids.push(outcome);
            verdicts[credit].credits.push(outcome == Some(Outcome::Settled));
            // With one `push` the event would be built on the stack, and copying it would wait for the posting's writes.
            match outcome {
                Some(_) if !self.audience.has(origin) => self.unheard += 1,
                Some(outcome) => events.extend(std::iter::once_with(|| {
                    Event::Decided(origin, Decision { transfer, outcome, time })
                })),
                None if previous_is_bid => {}
                None if is_due && let Some(side) = paused => {
                    events.push(Event::Paused(origin, transfer.id, side))
                }
                None => events.push(Event::Undecided(origin, transfer.id, entry.epoch)),
            }
        }
        // A route that has changed in memory would have led to another request's votes.
        if !votes.iter().zip(&verdicts).all(|(votes, verdicts)| verdicts.answer_all_of(votes)) {
            return Err(Divergence::Message);
        }
        if let Some(bidding) = bidding {
            self.send_pool(bidding, &mut verdicts);
        }
        self.report_operators_steps(entry, &events[first_event..]);
        Ok(verdicts)
    }

    /// Only an ordered transfer has a quote. A funding's reservation debits and credits nobody, whichever
    /// accounts it names.
    #[inline]
    fn paused_side(
        &self,
        transfer: &Transfer,
        quote: Option<Quote>,
        credit: CreditVote,
    ) -> Option<PausedSide> {
        let side = if quote
            .map_or_else(|| self.is_paused(transfer.debit), |quote| quote == Quote::Paused)
        {
            PausedSide::Debit
        } else {
            (credit == CreditVote::Paused).then_some(PausedSide::Credit)?
        };
        (!transfer.is_reservation()).then_some(side)
    }

    pub(crate) fn list_if_declined(&mut self, transfer: Transfer, outcome: Option<Outcome>) {
        if let Some(Outcome::Declined(reason)) = outcome
            && !transfer.is_reservation()
        {
            self.list_decline(&transfer.into(), reason);
        }
    }

    /// Decides a transfer whose ID is new, and posts its debit if it settles.
    fn debit(
        &mut self,
        transfer: Transfer,
        row: Option<RowNumber>,
        credit_vote: CreditVote,
    ) -> Result<Option<Outcome>, Divergence> {
        let held = self.held(transfer.debit);
        let mut row =
            row.filter(|_| !transfer.is_reservation()).map(|row| self.accounts.row_mut(row));
        let payer = row.as_ref().map_or(Quote::Decline(DeclineReason::UnknownAccount), |row| {
            Quote::of(row, held, &self.state)
        });
        let request = || Intent::Payment(transfer.into());
        let outcome =
            decide_debit(transfer.amount, payer, credit_vote.into(), &self.answers, request);
        if let (Some(Outcome::Settled), Some(row)) = (outcome, &mut row) {
            post_debit(transfer, (row, held), &mut self.state, &mut self.records)
                .ok_or(Divergence::CheckValue)?;
        }
        Ok(outcome)
    }

    /// The third pass posts the credits and stores the decisions. Admin operations come after it,
    /// because closing or funding an account any earlier could invalidate a vote.
    pub(crate) fn finish(
        &mut self,
        requests: &[&Requests],
        credit_rows: &CreditRows,
        verdicts: &[&Verdicts],
    ) -> Result<(), Divergence> {
        self.prefetch_for_third_pass(requests, credit_rows);
        let (mut rows, mut leg_rows) =
            (credit_rows.transfers.iter().copied(), &credit_rows.legs[..]);
        for (requests, verdicts) in requests.iter().zip(verdicts) {
            if (requests.ids.len(), requests.credits.len(), requests.debits.len())
                != (verdicts.ids.len(), verdicts.credits.len(), verdicts.debits.len())
            {
                return Err(Divergence::Message);
            }
            let legs = requests.steps.as_ref().map_or(0, |steps| steps.legs.len());
            let leg_rows = leg_rows.split_off(..legs).ok_or(Divergence::CheckValue)?;
            let (mut legs_done, mut credits_before) = (0, &[][..]);
            if let Some(booking) = &verdicts.booking {
                self.state.operators_legs.extend(&booking.operators_legs);
                credits_before = &booking.credits_before;
            }
            // An ordered debit may spend a credit that comes before it.
            let mut debits = requests.debits.iter().enumerate().peekable();
            let credits = requests.credits.iter().zip(&mut rows).zip(&verdicts.credits);
            for (place, ((&transfer, row), &is_settled)) in credits.enumerate() {
                while let Some((debit, _)) = debits.next_if(|it| it.1.credits_before <= place) {
                    self.finish_debit(debit, (requests, verdicts), (leg_rows, &mut legs_done))?;
                }
                while credits_before.get(legs_done).is_some_and(|&it| it <= place) {
                    self.finish_leg(requests, verdicts, leg_rows, legs_done)?;
                    legs_done += 1;
                }
                if is_settled {
                    self.credit(transfer, row).ok_or(Divergence::Message)?;
                }
            }
            for (debit, _) in debits {
                self.finish_debit(debit, (requests, verdicts), (leg_rows, &mut legs_done))?;
            }
            for (request, &outcome) in requests.ids.iter().zip(&verdicts.ids) {
                outcome.into_iter().for_each(|outcome| self.store_decision(request, outcome));
            }
            if requests.steps.is_some() || verdicts.steps.is_some() {
                self.finish_steps(requests, verdicts, leg_rows, legs_done)?;
            }
        }
        Ok(())
    }

    fn credit(&mut self, transfer: Transfer, row: Option<RowNumber>) -> Option<()> {
        // The row's number has lain in memory since the first pass, without a check value.
        let mut row = Some(self.accounts.row_mut(row?)).filter(|row| row.id == transfer.credit)?;
        let balance = row.balance.credit(transfer.amount)?;
        let source = PostingSource::Transfer(transfer.id, transfer.debit);
        let change = (transfer.amount.signed(), balance);
        book(&mut row, source, change, &mut self.state, &mut self.records);
        Some(())
    }

    fn store_decision(&mut self, &Request { transfer, origin, .. }: &Request, outcome: Outcome) {
        let decision = Decision { transfer, outcome, time: self.time() };
        let offset = self.records.push_decision(&decision);
        let notice = DecisionNotice { decision, origin: Some(origin) };
        self.state.dedup_window.push(notice, self.state.epoch.next(), offset);
    }
}
