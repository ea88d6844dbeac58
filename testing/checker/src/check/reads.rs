//! Checks P4. A balance must equal the opening balance, plus every leg that was acknowledged before
//! the read, plus some of the legs that were in flight.
//!
//! Every read is checked against a lower and an upper bound. If few legs are in flight, some subset
//! of them must also give the balance exactly. Whatever a read shows to have happened must also be
//! shown by every read that begins after its answer.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt;

use model::{AccountId, AccountStatus, Balance, MemberId, Opening, OverdraftLimit};
use service::Caller;

use super::accounts::Account;
use super::settings::{AccountSettings, Span};
use super::timeline::Turnover;
use crate::{Answer, Promise, Time, Verdict};

/// The most legs in flight for which a read is checked exactly. Each further leg doubles the
/// search, and makes it more likely that a wrong balance matches some subset by chance.
const IN_FLIGHT_MAX: usize = 12;

/// A balance read that was answered. It is kept small, because a history has tens of millions.
#[derive(Clone, Copy, Debug)]
pub(super) struct Read {
    pub account: AccountId,
    caller: Caller,
    pub sent: Time,
    answered: Time,
    told: Told,
}

#[derive(Clone, Copy, Debug)]
enum Told {
    Account { member: MemberId, balance: Balance, limit: OverdraftLimit, status: AccountStatus },
    UnknownAccount,
    Forbidden,
}

impl Read {
    pub fn new(
        caller: Caller,
        account: AccountId,
        sent: Time,
        (answered, answer): (Time, Answer),
    ) -> Self {
        let told = match answer {
            Answer::Account(model::Account { member, balance, limit, status, .. }) => {
                Told::Account { member, balance, limit, status }
            }
            Answer::UnknownAccount => Told::UnknownAccount,
            _ => Told::Forbidden,
        };
        Self { account, caller, sent, answered, told }
    }

    pub fn balance(&self) -> Option<Balance> {
        if let Told::Account { balance, .. } = self.told { Some(balance) } else { None }
    }

    /// Checks everything in the answer except the balance.
    pub fn judge_settings(
        &self,
        opening: Option<&Opening>,
        settings: &AccountSettings,
        verdict: &mut Verdict,
    ) {
        verdict.checked.forbidden += u64::from(matches!(self.told, Told::Forbidden));
        let is_true = match (self.told, opening) {
            (Told::Account { member, balance, limit, status }, Some(opening)) => {
                let span = Span { from: self.sent, to: self.answered };
                self.caller.acts_for(member)
                    && member == opening.member
                    && settings.limits(opening, span).any(|possible| possible == limit)
                    && settings.may_be(self.account, member, status, span)
                    && (status != AccountStatus::Closed || balance.0 == 0)
            }
            (Told::Forbidden, Some(opening)) => !self.caller.acts_for(opening.member),
            (Told::Forbidden, None) => self.caller != Caller::Operator,
            (Told::UnknownAccount, None) => true,
            (Told::Account { .. }, None) | (Told::UnknownAccount, Some(_)) => false,
        };
        if !is_true {
            let (caller, told) = (crate::event::name(self.caller), self.told);
            verdict.report(
                Promise::Answers,
                format_args!("{self} told {caller} {told:?}; it opened with {opening:?}"),
            );
        }
    }
}

impl fmt::Display for Read {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "the read of account {} from {} to {}",
            self.account, self.sent, self.answered
        )
    }
}

/// Checks one account's reads, which must be sorted by the time at which they were sent.
pub(super) fn judge_balances(account: &Account<'_>, reads: &[Read], verdict: &mut Verdict) {
    let mut scan = ReadScan::default();
    for read in reads {
        let Told::Account { balance, limit, .. } = read.told else { continue };
        verdict.checked.reads += 1;
        let shown = balance.0;
        if balance.spendable(limit) < 0 {
            verdict.report(
                Promise::P3,
                format_args!("{read} showed {shown}, which is past the limit"),
            );
        }
        match scan.explain(account, read, balance) {
            Ok(Explained::Exactly) => verdict.checked.reads_exact += 1,
            Ok(Explained::WithinBounds) => {}
            Err(discrepancy) => verdict
                .report(Promise::P4, format_args!("{read} showed {shown}, but {discrepancy}")),
        }
    }
}

enum Explained {
    Exactly,
    WithinBounds,
}

#[derive(Debug, thiserror::Error)]
enum Discrepancy {
    #[error("no transfer was in flight, and the settled ones make it {0}")]
    Differs(i128),
    #[error("the transfers allow only {0} to {1}")]
    OutOfBounds(i128, i128),
    #[error("after what earlier reads showed, the transfers allow only {0} to {1}")]
    WentBack(i128, i128),
    #[error(
        "no choice among the transfers in flight ({0}) gives that and keeps what earlier reads showed"
    )]
    Unexplained(usize),
}

/// What the earlier reads of one account have shown, as its reads are checked in order.
#[derive(Default)]
struct ReadScan {
    /// The least credits and debits that must have happened, given the reads that have been
    /// answered.
    proved: Turnover,
    /// The same bounds from each read that was not yet answered when the present one was sent,
    /// ordered by the time of its answer.
    proofs: BinaryHeap<Reverse<(Time, Turnover)>>,
    /// How many legs have been put in `open`.
    opened: usize,
    /// The legs that may be in flight. Each has the earliest time at which a read that must have
    /// included it was answered.
    open: Vec<(usize, Time)>,
}

impl ReadScan {
    fn explain(
        &mut self,
        account: &Account<'_>,
        read: &Read,
        balance: Balance,
    ) -> Result<Explained, Discrepancy> {
        let opening = i128::from(account.opening.balance.0);
        let change = i128::from(balance.0) - opening;
        let (possible_legs, possible) = account.timeline.possible_by(read.answered);
        let (certain_legs, certain) = account.timeline.certain_before(read.sent);
        let within = |least: Turnover, discrepancy: fn(i128, i128) -> Discrepancy| {
            let (low, high) = (least.credits - possible.debits, possible.credits - least.debits);
            if (low..=high).contains(&change) {
                Ok(())
            } else {
                Err(discrepancy(opening + low, opening + high))
            }
        };
        within(certain, |low, high| {
            if low == high {
                Discrepancy::Differs(low)
            } else {
                Discrepancy::OutOfBounds(low, high)
            }
        })?;
        let in_flight = possible_legs - certain_legs;
        if in_flight == 0 {
            return Ok(Explained::Exactly);
        }

        let least = self.least_turnover(read.sent, certain);
        within(least, Discrepancy::WentBack)?;
        if in_flight <= IN_FLIGHT_MAX
            && !self.find_subset(account, read, possible_legs, change - certain.net())
        {
            return Err(Discrepancy::Unexplained(in_flight));
        }
        let proof = Turnover { credits: least.debits + change, debits: least.credits - change };
        self.proofs.push(Reverse((read.answered, proof)));
        Ok(if in_flight <= IN_FLIGHT_MAX { Explained::Exactly } else { Explained::WithinBounds })
    }

    fn least_turnover(&mut self, now: Time, certain: Turnover) -> Turnover {
        self.raise(certain);
        while let Some(&Reverse((_, proof))) =
            self.proofs.peek().filter(|Reverse((answered, _))| *answered < now)
        {
            self.proofs.pop();
            self.raise(proof);
        }
        self.proved
    }

    fn raise(&mut self, proof: Turnover) {
        self.proved.credits = self.proved.credits.max(proof.credits);
        self.proved.debits = self.proved.debits.max(proof.debits);
    }

    /// Whether some subset of the legs in flight adds up to `target`. A leg that is in every such
    /// subset is marked as seen, and no later read may leave it out.
    fn find_subset(
        &mut self,
        account: &Account<'_>,
        read: &Read,
        possible_legs: usize,
        mut target: i128,
    ) -> bool {
        self.open.extend((self.opened..possible_legs).map(|leg| (leg, Time::NEVER)));
        self.opened = self.opened.max(possible_legs);
        self.open.retain(|&(leg, _)| account.legs[leg].acknowledged >= read.sent);

        let (mut changes, mut seen_at) = (Vec::new(), Vec::new());
        for (leg, seen) in self.open.iter_mut().take_while(|(leg, _)| *leg < possible_legs) {
            let change = i128::from(account.legs[*leg].change);
            if *seen < read.sent {
                target -= change;
            } else {
                changes.push(change);
                seen_at.push(seen);
            }
        }
        let Some(needed) =
            subsets_summing_to(target, &changes).reduce(|needed, subset| needed & subset)
        else {
            return false;
        };
        for (_, seen) in seen_at.into_iter().enumerate().filter(|(bit, _)| needed >> bit & 1 == 1) {
            *seen = read.answered.min(*seen);
        }
        true
    }
}

/// Returns the subsets as bit masks. It follows a Gray code, so each subset costs one addition.
fn subsets_summing_to(target: i128, changes: &[i128]) -> impl Iterator<Item = u32> {
    let (mut subset, mut sum) = (0, 0);
    (0..1_u32 << changes.len()).filter_map(move |step| {
        if step > 0 {
            let bit = step.trailing_zeros();
            subset ^= 1 << bit;
            sum +=
                if subset >> bit & 1 == 1 { changes[bit as usize] } else { -changes[bit as usize] };
        }
        (sum == target).then_some(subset)
    })
}
