//! How the naive ledger decides an epoch's requests. To it, a plain transfer is a step like any other.

use std::collections::BTreeSet;

use meridian_ledger::DeclineReason::{
    CapExceeded, DeadlinePassed, InsufficientFunds, Overflow, TooManyHolds,
};
use meridian_ledger::StepAction::{Expire, Hold, Pay, Post, Return, Void};
use meridian_ledger::StepOutcome::{Declined, Expired, Held, Settled, Voided};
use meridian_ledger::{
    Account, AccountId, ArchiveOffset, Command, Decision, DeclineReason, Epoch, Event, Leg,
    Outcome, PausedSide, PaymentStep, Request, StepDecision, StepKey, StepOutcome, StepRequest,
};

use super::ordered::is_ordered;
use super::{BALANCE_MAX, Deferred, NaiveLedger, balance};

/// What a partition remembers without its archive when an epoch begins.
pub struct Memory {
    /// How far the lookup of a first step, and that of a later one, must have searched.
    pub lookup_needed: [ArchiveOffset; 2],
    pub recent: BTreeSet<StepKey>,
    /// The latest stable epoch, and the end of its records.
    pub stable: (Epoch, ArchiveOffset),
}

/// An outcome, or the reason why the request stays undecided.
pub(super) type Verdict = Result<StepOutcome, &'static str>;

const PAUSED_DEBIT: &str = "paused debit";
const PAUSED_CREDIT: &str = "paused credit";

pub fn request_of(command: &Command) -> Option<StepRequest> {
    command.payment().map(meridian_ledger::PaymentRequest::widened)
}

fn sum(step: &PaymentStep, counts: impl Fn(&&Leg) -> bool) -> i128 {
    step.payment.legs.as_slice().iter().filter(counts).map(|it| i128::from(it.amount.get())).sum()
}

pub(super) fn share_of(account: AccountId, step: &PaymentStep) -> i128 {
    sum(step, |leg| leg.credit == account)
}

pub(super) fn total(step: &PaymentStep) -> i128 {
    sum(step, |_| true)
}

fn expires(hold: &StepDecision) -> u64 {
    let Hold(deadline, seconds) = hold.step.action else { panic!("{hold:?}") };
    (hold.time.0 + u64::from(seconds.get()) * 1000).min(deadline.get().map_or(u64::MAX, |it| it.0))
}

pub(super) fn name(step: &PaymentStep) -> &'static str {
    match step.action {
        Pay(_) if step.as_transfer().is_some() => "",
        Pay(_) => "pay: ",
        Hold(..) => "hold: ",
        Post => "post: ",
        Void(_) => "void: ",
        Expire => "expire: ",
        Return { .. } => "return: ",
    }
}

impl NaiveLedger {
    pub fn held(&self, account: AccountId) -> i128 {
        let own = self.holds.iter().filter(|it| it.step.payment.debit == account);
        own.map(|it| total(&it.step)).sum()
    }

    /// Decides and posts every log's requests, and returns each log's answers.
    pub(super) fn decide(
        &mut self,
        epoch: Epoch,
        logs: &[Vec<Command>],
        memories: &[Memory],
    ) -> Vec<Vec<Event>> {
        // Each request has its log, and its rank among rivals: a log's plain transfers come first.
        let mut requests = Vec::new();
        for (log, command) in
            (0..).zip(logs).flat_map(|(log, it)| it.iter().map(move |it| (log, it)))
        {
            let rank = (
                log,
                matches!(command.payment(), Some(meridian_ledger::PaymentRequest::Step(_))),
                requests.len(),
            );
            requests.extend(request_of(command).map(|request| (rank, command, request)));
        }
        let mut ranked = Vec::from_iter(requests.iter().map(|&(rank, _, request)| (rank, request)));
        ranked.sort_by_key(|&(rank, _)| rank);
        let (mut taken, mut votes) = (BTreeSet::new(), vec![Err(""); requests.len()]);
        let steps = Vec::from_iter(ranked.iter().map(|(_, request)| request.step));
        for (place, ((.., number), request)) in ranked.iter().enumerate() {
            let home = &memories[self.placement.of_id(request.step.payment.id).index()];
            let is_new = self.is_new(request, home, &mut taken);
            let may_run = is_new.and_then(|()| self.check_pause(&request.step));
            votes[*number] = may_run.map(|()| self.credits_fit(&steps, place));
        }

        let mut batches = self.begin_batches(logs);

        for (partition, commands) in self.placement.all().zip(logs) {
            let most =
                |it: &Command| if let Command::Expire(most) = it { usize::from(*most) } else { 0 };
            let mut overdue = self.holds.clone();
            overdue.retain(|it| self.placement.of_account(it.step.payment.debit) == partition);
            let due = if self.is_newest { self.entry_times[partition.index()] } else { self.time };
            overdue.retain(|it| expires(it) <= due.0);
            overdue.sort_by_key(|it| (expires(it), it.step.payment.id));
            overdue.iter().take(commands.iter().map(most).sum()).for_each(|it| self.expire(it));
        }
        let mut endings = vec![None; requests.len()];
        for (number, (.., StepRequest { step, .. })) in requests.iter().enumerate() {
            if matches!(step.action, Post | Void(_)) {
                endings[number] = Some(votes[number].and_then(|fit| self.end_hold(*step, fit)));
            }
        }
        self.count_headroom();
        // Bids are decided after the other requests. Only the slots for holds can tell.
        let is_bid = |number: usize| votes[number].is_ok() && self.was_bid(&requests[number].2);
        let are_bids = Vec::from_iter((0..requests.len()).map(is_bid));
        let mut in_turn = requests.clone();
        in_turn.sort_by_key(|&((.., number), ..)| are_bids[number]);
        let (mut answers, mut are_decided) =
            (vec![Vec::new(); logs.len()], vec![false; requests.len()]);
        for ((log, _, number), command, StepRequest { step, origin, .. }) in in_turn {
            let answers: &mut Vec<_> = &mut answers[log];
            let may_be_bid = is_ordered(command) || self.is_capped(step.payment.debit);
            assert!(may_be_bid || !are_bids[number], "{step:?} has no cap, and is answered late");
            let is_chained = matches!(command, Command::Chained(_) | Command::ChainedStep(_))
                || matches!(command, Command::ChainedOrdered(_) | Command::ChainedOrderedStep(_));
            let previous = number.checked_sub(1).filter(|&it| requests[it].0.0 == log);
            let is_broken = is_chained && previous.is_some_and(|it| !are_decided[it]);
            let verdict = endings[number].unwrap_or_else(|| {
                let fit = votes[number]?;
                match (is_broken, is_ordered(command)) {
                    (true, _) => Err("broken chain"),
                    (false, true) => self.draw_in_order(step, fit, &mut batches[log]),
                    (false, false) => self.draw(step, fit),
                }
            });
            are_decided[number] = verdict.is_ok();
            if self.is_capped(step.payment.debit) || are_bids[number] {
                let path = if are_bids[number] { "bid" } else { "slice" };
                let kind = if is_ordered(command) { "ordered: " } else { name(&step) };
                self.seen.insert(format!("{kind}{path}: {verdict:?}"));
            }
            self.seen.extend(verdict.err().map(|why| format!("{}{why}", name(&step))));
            answers.push(match (verdict, command.payment()) {
                (Err(PAUSED_DEBIT), _) if !is_broken => {
                    Event::Paused(origin, step.payment.id, PausedSide::Debit)
                }
                (Err(PAUSED_CREDIT), _) if !is_broken => {
                    Event::Paused(origin, step.payment.id, PausedSide::Credit)
                }
                (Err(_), _) => Event::Undecided(origin, step.payment.id, epoch),
                (Ok(outcome), None | Some(meridian_ledger::PaymentRequest::Step(_))) => {
                    Event::StepDecided(
                        origin,
                        StepDecision { step, outcome, time: self.time }.into(),
                    )
                }
                (
                    Ok(outcome),
                    Some(meridian_ledger::PaymentRequest::Plain(&Request { transfer, .. })),
                ) => {
                    let outcome = if let Declined(why) = outcome {
                        Outcome::Declined(why)
                    } else {
                        Outcome::Settled
                    };
                    Event::Decided(origin, Decision { transfer, outcome, time: self.time })
                }
            });
        }
        for deferred in std::mem::take(&mut self.deferred) {
            match deferred {
                Deferred::Posting(account, change) => self.post(account, change, false),
                Deferred::Hold(hold) => {
                    let payer = hold.step.payment.debit;
                    assert!(!self.is_out_of_slots(payer, 0));
                    self.holds.push(hold);
                    assert!(self.available(&self.accounts[&payer]) >= 0, "P3: {hold:?}");
                }
            }
        }
        self.check_caps();
        answers
    }

    fn is_new(
        &mut self,
        StepRequest { step, absent_below, basis, .. }: &StepRequest,
        home: &Memory,
        taken: &mut BTreeSet<StepKey>,
    ) -> Result<(), &'static str> {
        let key = step.key();
        if self.switched.is_none() && step.as_transfer().is_none() {
            return Err("before the switch");
        }
        if let Some(basis) = basis {
            let earlier = StepKey { number: basis.number, ..key };
            let digest = self.decisions.get(&earlier).map(|it| it.digest(&self.placement));
            if digest != Some(basis.digest) {
                return Err(if basis.at.is_some() { "lost archived basis" } else { "lost basis" });
            }
            if !home.recent.contains(&earlier) {
                let (stable, end) = home.stable;
                if Some(stable) < self.switched || basis.at.is_none_or(|at| at >= end) {
                    return Err("unproved basis");
                }
                self.seen.insert("archived basis".into());
            }
        }
        let is_old = *absent_below < home.lookup_needed[usize::from(key.number > 0)];
        match (self.decisions.contains_key(&key), is_old) {
            (true, true) => Err("decided ID with an old lookup"),
            (true, false) => Err("decided ID"),
            (false, true) => Err("unused ID with an old lookup"),
            _ if !taken.insert(key) => Err("rival in the epoch"),
            _ => Ok(()),
        }
    }

    fn check_pause(&self, step: &PaymentStep) -> Result<(), &'static str> {
        match step.action {
            Void(_) => Ok(()),
            _ if self.is_paused(step.payment.debit) => Err(PAUSED_DEBIT),
            _ if step.payment.legs.as_slice().iter().any(|leg| self.is_paused(leg.credit)) => {
                Err(PAUSED_CREDIT)
            }
            _ => Ok(()),
        }
    }

    /// Whether each account has room for a step's legs, together with those of every step that is
    /// smaller, or equal and earlier. One that does not fit alone is declined, and takes no room.
    fn credits_fit(&self, steps: &[PaymentStep], place: usize) -> Result<bool, DeclineReason> {
        let (own, mut all_fit) = (&steps[place], true);
        for &Leg { credit, .. } in own.payment.legs.as_slice() {
            let account = self.usable_in(own, credit)?;
            let room = BALANCE_MAX - balance(&account) - self.reserved(credit);
            let share = |step| share_of(credit, step);
            let has_room_kept = |step: &PaymentStep| {
                let mut holds = self.holds.iter().map(|it| &it.step);
                self.is_newest
                    && step.action == Post
                    && holds.any(|it| it.payment.id == step.payment.id && share(it) > 0)
            };
            let takes_room = |step: &PaymentStep| match step.action {
                Hold(..) => self.is_newest,
                Void(_) => false,
                _ => !has_room_kept(step),
            };
            if share(own) > room && !has_room_kept(own) {
                return Err(Overflow);
            }
            // The payee's block of any leg's account stops a post.
            if self.is_newest && self.owner(own.payment.legs.first().credit) == Some(account.member)
            {
                self.usable(credit)?;
            }
            let ahead = steps.iter().enumerate().filter(|&(other_place, other)| {
                takes_room(other)
                    && self.usable_in(other, credit).is_ok()
                    && share(other) <= room
                    && (total(other), other_place) <= (total(own), place)
            });
            all_fit &= !takes_room(own) || ahead.map(|it| share(it.1)).sum::<i128>() <= room;
        }
        Ok(all_fit)
    }

    /// A post heeds no member's block but the payee's.
    fn usable_in(&self, step: &PaymentStep, id: AccountId) -> Result<Account, DeclineReason> {
        match self.accounts.get(&id).filter(|_| self.is_open_but_for_its_member(id)) {
            Some(&account) if step.action == Post && id != step.payment.legs.first().credit => {
                Ok(account)
            }
            _ => self.usable(id),
        }
    }

    fn expire(&mut self, hold: &StepDecision) {
        self.conclude(PaymentStep { action: Expire, ..hold.step }, Expired);
    }

    fn end_hold(&mut self, step: PaymentStep, fit: Result<bool, DeclineReason>) -> Verdict {
        let hold = self.holds.iter().find(|it| it.step.payment.id == step.payment.id);
        let hold = *hold.ok_or("expired in its epoch")?;
        if expires(&hold) <= self.time.0 {
            self.expire(&hold);
            return Err("overdue");
        }
        let outcome = match self.usable_in(&step, step.payment.debit).and(fit) {
            _ if step.action != Post => Voided,
            Ok(true) => Settled,
            Ok(false) => return Err("postponed credit"),
            Err(reason) => Declined(reason),
        };
        Ok(self.conclude(step, outcome))
    }

    fn draw(&mut self, step: PaymentStep, fit: Result<bool, DeclineReason>) -> Verdict {
        let outcome = match (self.debit_fits(&step).and(fit), step.action) {
            (Ok(true), _) if !self.fits_cap(&step) => Declined(CapExceeded),
            (Ok(true), Hold(..)) if self.is_out_of_slots(step.payment.debit, 0) => {
                Declined(TooManyHolds)
            }
            (Ok(true), Hold(..)) => Held,
            (Ok(true), _) => Settled,
            (Ok(false), _) => return Err("postponed credit"),
            (Err(reason), _) => Declined(reason),
        };
        Ok(self.conclude(step, outcome))
    }

    pub(super) fn check_deadline(&self, step: &PaymentStep) -> Result<(), DeclineReason> {
        match step.action {
            Pay(deadline) | Hold(deadline, _)
                if deadline.get().is_some_and(|it| it <= self.time) =>
            {
                Err(DeadlinePassed)
            }
            _ => Ok(()),
        }
    }

    fn debit_fits(&self, step: &PaymentStep) -> Result<(), DeclineReason> {
        self.check_deadline(step)?;
        let account = self.able_to_pay(step.payment.debit)?;
        if total(step) <= self.available(&account) { Ok(()) } else { Err(InsufficientFunds) }
    }

    /// It supposes that the payer's member has opened so many more holds.
    pub(super) fn is_out_of_slots(&self, payer: AccountId, more: usize) -> bool {
        let debits = self.holds.iter().map(|it| it.step.payment.debit);
        let here =
            debits.filter(|&it| self.placement.of_account(it) == self.placement.of_account(payer));
        let own =
            here.clone().filter(|it| self.accounts[it].member == self.accounts[&payer].member);
        own.count() + more + here.count() + more >= self.hold_slots
    }

    fn conclude(&mut self, step: PaymentStep, outcome: StepOutcome) -> StepOutcome {
        let decision = self.record(step, outcome);
        if outcome == Held {
            self.holds.push(decision);
        } else if outcome == Settled {
            for &Leg { credit, amount } in step.payment.legs.as_slice() {
                self.post(step.payment.debit, -i128::from(amount.get()), false);
                self.deferred.push(Deferred::Posting(credit, amount.get().into()));
            }
        }
        outcome
    }

    /// Does everything but move or hold the money.
    pub(super) fn record(&mut self, step: PaymentStep, outcome: StepOutcome) -> StepDecision {
        let decision = StepDecision { step, outcome, time: self.time };
        self.seen.insert(format!("{}{outcome:?}", name(&step)));
        self.use_headroom(&step, outcome);
        if self.accounts.keys().any(|&id| self.is_paused(id)) {
            self.seen.insert(format!("{}decided beside a pause", name(&step)));
        }
        assert_eq!(self.decisions.insert(step.key(), decision), None, "P2: {step:?}");
        if step.key().number == 1 {
            self.holds.retain(|it| it.step.payment.id != step.payment.id);
        }
        if let (Declined(_), Some(payer)) = (outcome, self.accounts.get(&step.payment.debit))
            && self.switched.is_some()
        {
            self.declines.entry(payer.member).or_default().insert(step.key());
        }
        decision
    }

    /// Judges the later steps by the promises alone, whatever their gateways copied into them.
    pub fn check_later_steps(&self) {
        let moved = |it: &StepDecision| {
            if it.outcome == Settled {
                i128::from(it.step.payment.legs.first().amount.get())
            } else {
                0
            }
        };
        let decisions = Vec::from_iter(self.decisions.values());
        for history in decisions.chunk_by(|one, other| one.step.payment.id == other.step.payment.id)
        {
            let (first, original) = (history[0], history[0].step.payment);
            assert_eq!(first.step.key().number, 0, "a step has no original");
            let mut returnable = moved(first);
            for pair in history.windows(2) {
                let &StepDecision { step, outcome, time } = pair[1];
                assert!(time >= pair[0].time, "P8");
                assert_eq!(step.payment.reference, original.reference, "P9");
                let parties = (step.payment.debit, step.payment.legs.first().credit);
                if step.key().number == 1 {
                    assert!(first.outcome == Held && total(&step) <= total(&first.step), "P10");
                    assert_eq!(outcome == Expired, time.0 >= expires(first), "P10, P13");
                    assert_eq!(parties, (original.debit, original.legs.first().credit));
                    returnable = moved(pair[1]);
                } else {
                    assert!(total(&step) <= returnable, "P11");
                    assert_eq!(parties, (original.legs.first().credit, original.debit));
                    returnable -= moved(pair[1]);
                }
            }
        }
    }
}
