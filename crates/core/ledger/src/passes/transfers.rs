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
    AccountId, Amount, Decision, DeclineReason, Outcome, PartitionId, PausedSide, Placement, Rules,
    StepKey, Timestamp, Transfer,
};

use crate::books::account_table::RowNumber;
use crate::books::booking::{PostingSource, book};
use crate::messages::receipt::ReceiptChecksums;
use crate::messages::{CreditVote, Debit, Quote, Requests, Verdicts, Votes};
use crate::passes::ordered::Tally;
use crate::passes::{position, steps};
use crate::{
    Books, Command, DecisionNotice, Divergence, Entry, Event, Intent, Request, StepRequest, Told,
};

/// The partitions other than its log's that a transfer involves. They need not differ.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Route {
    pub id: PartitionId,
    pub credit: PartitionId,
    /// Only an ordered transfer has one. Any other is logged in its debit's partition.
    pub debit: Option<PartitionId>,
}

impl Route {
    fn of(command: &Command, placement: &Placement) -> Option<Self> {
        let transfer = &command.request()?.transfer;
        let (id, credit) = (placement.of_id(transfer.id), placement.of_account(transfer.credit));
        let debit = command.is_ordered().then(|| placement.of_account(transfer.debit));
        Some(Self { id, credit, debit })
    }

    /// How many IDs and how many credits go to each partition. A list that has that room never moves.
    fn count(
        routes: &[Self],
        placement: &Placement,
    ) -> impl Iterator<Item = (usize, usize)> + use<> {
        let mut counts = vec![(0, 0); placement.all().count()];
        for route in routes {
            counts[route.id.index()].0 += 1;
            counts[route.credit.index()].1 += 1;
        }
        counts.into_iter()
    }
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

/// Splits an entry into one message for each partition. Also returns each transfer's route.
pub(crate) fn split(entry: &Entry, placement: &Placement) -> (Vec<Requests>, Vec<Route>) {
    let mut routes = Vec::with_capacity(entry.commands.len());
    routes.extend(entry.commands.iter().filter_map(|command| Route::of(command, placement)));
    let empty = |(ids, credits)| Requests {
        ids: Vec::with_capacity(ids),
        credits: Vec::with_capacity(credits),
        ..Requests::default()
    };
    let mut messages: Vec<_> = Route::count(&routes, placement).map(empty).collect();
    let mut unused_routes = routes.iter();
    for command in &entry.commands {
        if let Some(&request @ Request { transfer, .. }) = command.request() {
            let &Route { id, credit, debit } = unused_routes.next().expect("it has been routed");
            if let Some(Requests { credits, debits, .. }) =
                debit.map(|it| &mut messages[it.index()])
            {
                debits.push(Debit { transfer, credits_before: credits.len() });
            }
            messages[id.index()].ids.push(request);
            messages[credit.index()].credits.push(transfer);
        }
        match *command {
            Command::Step(ref it) | Command::ChainedStep(ref it) => {
                steps::route(it, placement, &mut messages)
            }
            Command::Position(_, member) => position::route(member, &mut messages),
            Command::OpenOwn(_, opening) => {
                let message = &mut messages[placement.of_account(opening.account).index()];
                message.steps.get_or_insert_default().openings.push(opening);
            }
            _ => {}
        }
    }
    messages[PartitionId::ADMIN.index()].receipts = ReceiptChecksums::of(&entry.receipts);
    (messages, routes)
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
        credit_rows: &[Option<RowNumber>],
    ) -> Result<Vec<Votes>, Divergence> {
        let mut votes: Vec<_> = requests.iter().map(|_| Votes::default()).collect();
        self.prefetch_requested_steps(requests);
        self.vote_on_ids(requests, &mut votes);
        let claims_of_legs = self.vote_on_legs(requests, &mut votes)?;
        self.vote_on_credits(requests, credit_rows, claims_of_legs, &mut votes);
        self.quote(entry, requests, &mut votes);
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
        window.prefetch(requests.iter().flat_map(|it| &it.ids).map(|it| it.transfer.id));
        let count = requests.iter().map(|it| it.ids.len()).sum();
        let mut taken = HashSet::with_capacity_and_hasher(count, RandomState::default());
        let mut later_steps = HashSet::with_hasher(RandomState::default());
        let mut is_new = |id, absent_below| {
            // If the gateway's lookup ended before the window begins, the ID may have been decided
            // in between, and would move money a second time.
            window.continues(absent_below)
                && window.get(id).is_none()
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
        rows: &[Option<RowNumber>],
        claims_of_legs: Vec<Claim>,
        votes: &mut [Votes],
    ) {
        let amounts = requests.iter().flat_map(|it| &it.credits).map(|it| it.amount);
        let total: i128 =
            amounts.chain(claims_of_legs.iter().map(|it| it.amount)).map(Amount::wide).sum();
        let (mut rows, mut contested) = (rows.iter().copied(), claims_of_legs);
        contested.retain(|claim| claim.room < total);
        for (sender, requests) in requests.iter().enumerate() {
            let vote = |((place, transfer), row): ((_, &Transfer), _)| match self
                .room_for(transfer.amount, row)
            {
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

    /// The row of each credit's account, in the order of the requests.
    pub(crate) fn credit_rows(&self, requests: &[&Requests]) -> Vec<Option<RowNumber>> {
        let credits = requests.iter().flat_map(|it| &it.credits);
        let credits = credits.map(|transfer| transfer.credit);
        self.prefetch_reserved_room(credits.clone());
        self.accounts.find_all(credits)
    }

    /// How much the credit account can receive, provided that it can receive this amount.
    fn room_for(&self, amount: Amount, row: Option<RowNumber>) -> Result<i128, DeclineReason> {
        let row = self.accounts.row(row.ok_or(DeclineReason::UnknownAccount)?);
        self.free_room(row.account(&self.state.suspended), amount)
    }

    /// The second pass decides this partition's transfers in log order, and posts their debits.
    ///
    /// Clients may be answered from here. Every partition has sent its requests, so every log has
    /// committed this epoch, and whatever a client does next falls into a later one. That is what
    /// keeps reads fresh (P4) and declines true (P6).
    pub(crate) fn decide(
        &mut self,
        entry: &Entry,
        routes: &[Route],
        votes: &[&Votes],
        events: &mut Vec<Event>,
    ) -> Result<Vec<Verdicts>, Divergence> {
        let empty = |(ids, credits)| Verdicts {
            ids: Vec::with_capacity(ids),
            credits: Vec::with_capacity(credits),
            ..Verdicts::default()
        };
        let mut verdicts: Vec<_> = Route::count(routes, &self.placement()).map(empty).collect();
        events.reserve(routes.len());
        self.begin_operators_steps(entry, votes, events);
        let first_event = events.len();
        self.prefetch_payers(entry);
        let mut steps = self.end_holds(entry, votes, &mut verdicts)?.into_iter();
        let own = entry.commands.iter().filter(|it| !it.is_ordered()).filter_map(Command::request);
        let debits = own.map(|it| it.transfer.debit);
        self.prefetch_held(debits.clone());
        let rows = self.accounts.find_all(debits);
        self.state.skip_links.prefetch(self.accounts.last_records(&rows));
        let mut rows = rows.into_iter();
        let (mut routes, mut tally, time) = (routes.iter(), Tally::of(entry), self.time());
        let (mut previous_is_decided, mut positions, mut opened) = (true, 0, BTreeMap::new());
        let keeps_places = !steps.as_slice().is_empty()
            && self.rules() >= Rules::V5
            && entry.commands.iter().any(|it| matches!(it, Command::Chained(_)));
        for command in &entry.commands {
            let is_chained = command.is_chained();
            let is_in_turn = previous_is_decided || !is_chained;
            let Some(&Request { transfer, origin, .. }) = command.request() else {
                if let Some(ballot) = command.step().and_then(|_| steps.next()) {
                    if keeps_places {
                        ballot.note_places(self.placement(), &mut verdicts);
                    }
                    previous_is_decided =
                        self.decide_step(ballot, is_in_turn, &mut verdicts, events)?;
                } else if let Command::Position(origin, _) = *command {
                    events.push(self.sum_position(origin, positions, votes)?);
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
            let quote = |debit: PartitionId| {
                let quote = votes[debit.index()].quotes.get(verdicts[debit.index()].debits.len());
                quote.map(|&quote| (debit.index(), quote)).ok_or(Divergence::Message)
            };
            let quoted = route.debit.map(quote).transpose()?;

            let is_due = is_new && is_in_turn && !self.mandates.bars(origin);
            let paused = self.paused_side(&transfer, quoted.map(|(_, quote)| quote), credit_vote);
            let may_run = is_due && paused.is_none();
            if may_run {
                self.mark_if_operators(origin, || transfer.into(), &mut verdicts);
            }
            let outcome = if let Some((debit, quote)) = quoted {
                let ballot = (quote, credit_vote);
                let outcome = may_run.then(|| self.decide_ordered(transfer, ballot, &mut tally));
                verdicts[debit].debits.push(outcome.flatten());
                outcome.flatten()
            } else {
                let row = rows.next().expect("each debit has been looked up");
                let outcome = if may_run { self.debit(transfer, row, credit_vote) } else { None };
                self.list_if_declined(transfer, outcome);
                outcome
            };
            previous_is_decided = outcome.is_some();
            verdicts[id].ids.push(outcome);
            verdicts[credit].credits.push(outcome == Some(Outcome::Settled));
            // With one `push` the event would be built on the stack, and copying it would wait for the posting's writes.
            match outcome {
                Some(outcome) => events.extend(std::iter::once_with(|| {
                    Event::Decided(origin, Decision { transfer, outcome, time })
                })),
                None if is_due && let Some(side) = paused => {
                    events.push(Event::Paused(origin, transfer.id, side))
                }
                None => events.push(Event::Undecided(origin, transfer.id, entry.epoch)),
            }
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

    /// Decides a transfer whose ID is new, and posts its debit if it settles. The epoch's own
    /// credits do not count as funds. Returns `None` if the credit is postponed, or if the outcome would
    /// contradict [what its sender was told](Told).
    fn debit(
        &mut self,
        transfer: Transfer,
        row: Option<RowNumber>,
        credit_vote: CreditVote,
    ) -> Option<Outcome> {
        let allows = |it| self.answers.allow(|| Intent::Payment(transfer.into()), it);
        let decline = |reason| allows(Told::Declined).then_some(Outcome::Declined(reason));
        let row = row.filter(|_| !transfer.is_reservation());
        let Some(mut row) = row.map(|row| self.accounts.row_mut(row)) else {
            return decline(DeclineReason::UnknownAccount);
        };
        let held = self.hold_index.held(transfer.debit);
        let balance = match row.after_debit(transfer.amount, held, &self.state.suspended) {
            Ok(balance) => balance,
            Err(reason) => return decline(reason),
        };
        match credit_vote {
            CreditVote::Accept if !allows(Told::Succeeded) => None,
            CreditVote::Accept => {
                let source = PostingSource::Transfer(transfer.id, transfer.credit);
                let change = (-transfer.amount.signed(), balance);
                book(&mut row, source, change, &mut self.state, &mut self.records);
                Some(Outcome::Settled)
            }
            CreditVote::Decline(reason) => decline(reason),
            CreditVote::Postpone | CreditVote::Paused => None,
            // Only a post gets these votes.
            CreditVote::AcceptForPayee(_) | CreditVote::AcceptUnlessPayeeIs(_) => None,
        }
    }

    /// The third pass posts the credits and stores the decisions. Admin operations come after it,
    /// because closing or funding an account any earlier could invalidate a vote.
    pub(crate) fn finish(
        &mut self,
        requests: &[&Requests],
        credit_rows: &[Option<RowNumber>],
        verdicts: &[&Verdicts],
    ) -> Result<(), Divergence> {
        // The other partitions' passes have driven much of what the first pass fetched out of the cache.
        self.state.skip_links.prefetch(self.accounts.last_records(credit_rows));
        self.prefetch_ids(requests.iter().flat_map(|it| &it.ids).map(|it| it.transfer.id));
        let mut rows = credit_rows.iter().copied();
        for (requests, verdicts) in requests.iter().zip(verdicts) {
            if (requests.ids.len(), requests.credits.len(), requests.debits.len())
                != (verdicts.ids.len(), verdicts.credits.len(), verdicts.debits.len())
            {
                return Err(Divergence::Message);
            }
            let (mut legs_done, mut credits_before) = (0, &[][..]);
            if let Some(booking) = &verdicts.booking {
                self.state.operators_legs.extend(&booking.operators_legs);
                credits_before = &booking.credits_before;
            }
            // An ordered debit may spend a credit that comes before it.
            let mut debits = requests.debits.iter().zip(&verdicts.debits).peekable();
            let credits = requests.credits.iter().zip(&mut rows).zip(&verdicts.credits);
            for (place, ((&transfer, row), &is_settled)) in credits.enumerate() {
                while let Some((debit, &outcome)) =
                    debits.next_if(|it| it.0.credits_before <= place)
                {
                    self.finish_debit(debit.transfer, outcome)?;
                }
                while credits_before.get(legs_done).is_some_and(|&it| it <= place) {
                    self.finish_leg(requests, verdicts, legs_done)?;
                    legs_done += 1;
                }
                if is_settled {
                    self.credit(transfer, row).ok_or(Divergence::Message)?;
                }
            }
            debits.try_for_each(|(debit, &outcome)| self.finish_debit(debit.transfer, outcome))?;
            for (request, &outcome) in requests.ids.iter().zip(&verdicts.ids) {
                outcome.into_iter().for_each(|outcome| self.store_decision(request, outcome));
            }
            if requests.steps.is_some() || verdicts.steps.is_some() {
                self.finish_steps(requests, verdicts, legs_done)?;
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
