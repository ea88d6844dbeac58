//! How the naive ledger decides the rows of ordered batches. It knows the rules that first had payments, and the newest.
//!
//! A row sees the ledger as the epoch found it, and what its own log's earlier rows have done. It is decided only if the
//! other requests of the epoch cannot change its outcome.

use std::collections::BTreeMap;

use meridian_ledger::DeclineReason::{CapExceeded, InsufficientFunds, Overflow};
use meridian_ledger::StepAction::{Hold, Post, Void};
use meridian_ledger::StepOutcome::{Declined, Held, Settled};
use meridian_ledger::{AccountId, Command, DeclineReason, PaymentStep};

use super::steps::{Verdict, name, request_of, share_of, total};
use super::{Deferred, NaiveLedger};

/// One log's ordered rows.
#[derive(Default)]
pub(super) struct Batch {
    log: usize,
    payers: BTreeMap<AccountId, Result<Payer, DeclineReason>>,
    moved: BTreeMap<AccountId, i128>,
}

#[derive(Clone, Copy)]
struct Payer {
    funds: i128,
    /// What all the other requests would take.
    rivals: i128,
    /// The most that the other requests which are booked earlier could bring in or release.
    gains: i128,
    is_sure_of_a_slot: bool,
}

pub(super) fn is_ordered(command: &Command) -> bool {
    use Command::{ChainedOrdered, ChainedOrderedStep, Ordered, OrderedStep};
    matches!(command, Ordered(_) | ChainedOrdered(_) | OrderedStep(_) | ChainedOrderedStep(_))
}

impl NaiveLedger {
    pub(super) fn begin_batches(&self, logs: &[Vec<Command>]) -> Vec<Batch> {
        // Each request, with its log if it is ordered.
        let mut requests = Vec::new();
        for (log, commands) in logs.iter().enumerate() {
            let request = |it| Some((is_ordered(it).then_some(log), request_of(it)?.step));
            requests.extend(commands.iter().filter_map(request));
        }
        let mut batches =
            Vec::from_iter((0..logs.len()).map(|log| Batch { log, ..Batch::default() }));
        for (log, id) in requests.iter().filter_map(|(log, it)| Some(((*log)?, it.payment.debit))) {
            let rivals =
                requests.iter().filter(|(of, it)| *of != Some(log) && it.payment.debit == id);
            let is_near = |it| self.placement.of_account(it) == self.placement.of_account(id);
            let holds = requests.iter().filter(|(_, it)| matches!(it.action, Hold(..)));
            let other_holds = holds.filter(|(_, it)| is_near(it.payment.debit)).skip(1).count();
            let payer = self.able_to_pay(id).map(|account| Payer {
                gains: if self.is_newest { self.gains(id, log, logs) } else { 0 },
                funds: self.available(&account),
                rivals: rivals.map(|(_, it)| total(it)).sum(),
                is_sure_of_a_slot: !self.is_out_of_slots(id, other_holds),
            });
            batches[log].payers.insert(id, payer);
        }
        batches
    }

    fn gains(&self, id: AccountId, batch: usize, logs: &[Vec<Command>]) -> i128 {
        let ends_a_hold = |command: &Command| {
            let step = request_of(command).map(|it| it.step).filter(|it| it.payment.debit == id);
            matches!(command, Command::Expire(_))
                || step.is_some_and(|it| matches!(it.action, Post | Void(_)))
        };
        let may_release = logs[self.placement.of_account(id).index()].iter().any(ends_a_hold);
        let own = logs[batch].iter().filter(|it| !is_ordered(it));
        let earlier = logs[..batch].iter().flatten().chain(own).filter_map(request_of);
        let credits = earlier.filter(|it| !matches!(it.step.action, Hold(..) | Void(_)));
        credits.map(|it| share_of(id, &it.step)).sum::<i128>()
            + if may_release { self.held(id) } else { 0 }
    }

    pub(super) fn draw_in_order(
        &mut self,
        step: PaymentStep,
        fit: Result<bool, DeclineReason>,
        batch: &mut Batch,
    ) -> Verdict {
        let (debit, legs) = (step.payment.debit, step.payment.legs.as_slice());
        let moved = |account| batch.moved.get(&account).copied().unwrap_or(0);
        let (needed, is_hold) = (total(&step) - moved(debit), matches!(step.action, Hold(..)));
        let has_made_room = |account| {
            if self.is_newest { batch.moved.contains_key(&account) } else { moved(account) < 0 }
        };
        let outcome = match (self.check_deadline(&step).and(batch.payers[&debit]), fit) {
            _ if self.switched.is_none() => return Err("before the switch"),
            (Err(reason), _) => Declined(reason),
            (Ok(payer), _) if needed > payer.funds + payer.gains => Declined(InsufficientFunds),
            (Ok(payer), _) if is_hold && !payer.is_sure_of_a_slot => return Err("slot in doubt"),
            (Ok(payer), _) if needed > (payer.funds - payer.rivals).max(0) => {
                return Err("contested funds");
            }
            (_, Ok(false)) => return Err("postponed credit"),
            (_, Err(Overflow)) if legs.iter().any(|leg| has_made_room(leg.credit)) => {
                return Err("room in doubt");
            }
            (_, Err(reason)) => Declined(reason),
            _ if !self.fits_cap(&step) => Declined(CapExceeded),
            (Ok(payer), Ok(true)) => {
                let spends_a_credit = total(&step) > payer.funds;
                let how = if spends_a_credit { "spends its batch's credit" } else { "in order" };
                self.seen.insert(format!("{}{how}", name(&step)));
                if is_hold { Held } else { Settled }
            }
        };
        let decision = self.record(step, outcome);
        // The first log's openings are booked before a later log's rows, so their owners are told of these declines.
        if let Some(opened) = self.granted.iter().find(|it| it.account == debit)
            && batch.log > 0
            && matches!(outcome, Declined(_))
            && !self.accounts.contains_key(&debit)
        {
            self.declines.entry(opened.member).or_default().insert(step.key());
        }
        if outcome == Held {
            *batch.moved.entry(debit).or_default() -= total(&step);
            self.deferred.push(Deferred::Hold(decision));
        }
        for leg in legs.iter().filter(|_| outcome == Settled) {
            let amount = i128::from(leg.amount.get());
            self.give_headroom(debit, leg.credit, amount);
            for (account, change) in [(debit, -amount), (leg.credit, amount)] {
                *batch.moved.entry(account).or_default() += change;
                self.deferred.push(Deferred::Posting(account, change));
            }
        }
        Ok(outcome)
    }
}
