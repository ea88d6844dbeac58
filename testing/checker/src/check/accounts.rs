//! Checks everything that happened to one account: that it stayed within its limit and that the
//! total is conserved (P3), and that no decline was false (P6). It also checks that no money moved
//! while the account was blocked, closed or suspended.

use model::{
    AccountId, AccountStatus, Amount, Change, MemberId, Opening, OverdraftLimit, Transfer,
};

use super::admin::ChangeOutcome;
use super::caps::Caps;
use super::changes;
use super::cutoffs::Gains;
use super::reads::{self, Read};
use super::settings::{AccountSettings, Span};
use super::shards::Shards;
use super::take_while;
use super::timeline::{Leg, Timeline};
use crate::{Promise, Request, Time, Verdict};

/// A decline whose reason says something about the balance of `account`.
#[derive(Clone, Copy, Debug)]
struct Decline {
    account: AccountId,
    transfer: Transfer,
    sent: Time,
    answered: Time,
}

/// What the first pass, over the IDs, hands to the second pass, over the accounts.
#[derive(Debug, Default)]
pub(super) struct Accounts {
    /// Until then, no hold reserves room.
    pub reservations_from: Time,
    shards: Shards<AccountShard>,
    pub settings: AccountSettings,
    pub caps: Caps,
    /// The sum of the acknowledged fundings.
    funded: i128,
}

#[derive(Debug, Default)]
struct AccountShard {
    openings: Vec<Opening>,
    legs: Vec<Leg>,
    /// Each hold as a debit, and its release as a credit. They change only what can be spent.
    holds: Vec<Leg>,
    /// The room that holds reserve in the accounts that they will credit, and when they may be open.
    reservations: foldhash::HashMap<AccountId, Vec<(Amount, Span)>>,
    declines: Vec<Decline>,
    reads: Vec<Read>,
    change_outcomes: Vec<ChangeOutcome>,
}

impl Accounts {
    pub fn open(&mut self, opening: Opening) {
        self.of(opening.account).openings.push(opening);
    }

    pub fn owners_by_shard(&self) -> impl Iterator<Item = foldhash::HashMap<AccountId, MemberId>> {
        self.shards.iter().map(|shard| {
            shard.openings.iter().map(|opening| (opening.account, opening.member)).collect()
        })
    }

    pub fn openings_by_shard(&self) -> impl Iterator<Item = &[Opening]> {
        self.shards.iter().map(|shard| &*shard.openings)
    }

    /// Records a transfer that settled. If `acknowledged` is `Time::NEVER`, it only may have
    /// settled.
    pub fn enter(&mut self, transfer: Transfer, sent: Time, acknowledged: Time) {
        let amount = transfer.amount.get().cast_signed();
        for (account, change) in [(transfer.debit, -amount), (transfer.credit, amount)] {
            self.of(account).legs.push(Leg { account, change, sent, acknowledged });
        }
    }

    pub fn enter_hold(&mut self, account: AccountId, amount: Amount, held: Span, released: Span) {
        let change = amount.get().cast_signed();
        // A release that counted as possible before its hold counted as certain would add funds.
        let sent = released.from.max(held.to);
        self.of(account).holds.extend([
            Leg { account, change: -change, sent: held.from, acknowledged: held.to },
            Leg { account, change, sent, acknowledged: released.to },
        ]);
    }

    pub fn enter_reservation(&mut self, account: AccountId, amount: Amount, open: Span) {
        let open = Span { from: open.from.max(self.reservations_from), ..open };
        if open.from <= open.to {
            self.of(account).reservations.entry(account).or_default().push((amount, open));
        }
    }

    /// Records a decline. `account` is the debit account if the reason was insufficient funds, and
    /// the credit account if it was an overflow.
    pub fn enter_decline(
        &mut self,
        account: AccountId,
        transfer: Transfer,
        sent: Time,
        answered: Time,
    ) {
        self.of(account).declines.push(Decline { account, transfer, sent, answered });
    }

    pub fn enter_read(&mut self, read: Read) {
        self.of(read.account).reads.push(read);
    }

    pub fn enter_change(&mut self, change_outcome: ChangeOutcome) {
        let ChangeOutcome { change, span, refusal } = change_outcome;
        if refusal.is_none() {
            self.settings.enter(&change_outcome);
            self.caps.enter_change(&change_outcome);
        }
        if let (Change::Fund(account, amount), None) = (change, refusal) {
            let change = amount.get().cast_signed();
            self.of(account).legs.push(Leg {
                account,
                change,
                sent: span.from,
                acknowledged: span.to,
            });
            self.funded += if span.to == Time::NEVER { 0 } else { i128::from(change) };
        }
        if let Some(account) = change.account() {
            self.of(account).change_outcomes.push(change_outcome);
        }
    }

    /// Call it once every change has been entered.
    pub fn enter_fundings_as_cover(&mut self) {
        let has_caps = !self.caps.is_empty();
        for shard in self.shards.iter().filter(|_| has_caps) {
            for it in shard.change_outcomes.iter().filter(|it| it.refusal.is_none()) {
                let Change::Fund(account, amount) = it.change else { continue };
                let opening = shard.openings.iter().find(|it| it.account == account);
                self.caps.enter((account, opening.map(|it| it.member)), amount.signed(), it.span);
            }
        }
    }

    pub fn judge(self, gains: &mut Gains, verdict: &mut Verdict) {
        let mut timeline = Timeline::default();
        let moved = self
            .shards
            .into_iter()
            .map(|shard| shard.judge(&self.settings, &mut timeline, gains, verdict));
        let drift = moved.sum::<i128>() - self.funded;
        if drift != 0 && verdict.checked.accounts_reconciled == verdict.checked.accounts_moved {
            verdict.report(
                Promise::P3,
                format_args!(
                    "the last reads differ from the opening total and the fundings by {drift:+}"
                ),
            );
        }
    }

    fn of(&mut self, account: AccountId) -> &mut AccountShard {
        self.shards.of(account.get())
    }
}

impl AccountShard {
    /// Checks each account in this shard. Returns the total change in the balances of those that
    /// were read at the end.
    fn judge(
        mut self,
        settings: &AccountSettings,
        timeline: &mut Timeline,
        gains: &mut Gains,
        verdict: &mut Verdict,
    ) -> i128 {
        self.sort(verdict);
        let (mut legs, mut declines, mut reads) = (&*self.legs, &*self.declines, &*self.reads);
        let mut openings = self.openings.iter().peekable();
        let (mut change_outcomes, mut drift) = (&*self.change_outcomes, 0);
        let (mut holds, mut held) = (&*self.holds, Timeline::default());
        while let Some(id) = next_account([legs, holds], declines, reads, change_outcomes) {
            held.load(take_while(&mut holds, |hold| hold.account == id));
            let legs = take_while(&mut legs, |leg| leg.account == id);
            let declines = take_while(&mut declines, |decline| decline.account == id);
            let reads = take_while(&mut reads, |read| read.account == id);
            let change_outcomes = take_while(&mut change_outcomes, |change_outcome| {
                change_outcome.change.account() == Some(id)
            });
            while openings.next_if(|opening| opening.account < id).is_some() {}
            let opening = openings.next_if(|opening| opening.account == id);
            reads.iter().for_each(|read| read.judge_settings(opening, settings, verdict));
            timeline.load(legs);
            let account = opening.map(|opening| Account {
                opening,
                legs,
                timeline,
                holds: &held,
                reservations: self.reservations.get(&id).map_or(&[], Vec::as_slice),
                settings,
                change_outcomes,
            });
            change_outcomes.iter().for_each(|change_outcome| {
                changes::judge(change_outcome, account.as_ref(), verdict)
            });
            let Some(account) = account else { continue };
            gains.enter(account.opening.member, legs);
            account.judge_status(verdict);
            account.judge_limit(verdict);
            declines.iter().for_each(|decline| account.judge_decline(decline, verdict));
            reads::judge_balances(&account, reads, verdict);
            drift += account.reconcile(reads, verdict);
        }
        drift
    }

    fn sort(&mut self, verdict: &mut Verdict) {
        self.openings.sort_unstable_by_key(|opening| opening.account);
        self.legs.sort_unstable_by_key(|leg| (leg.account, leg.sent));
        self.holds.sort_unstable_by_key(|hold| hold.account);
        self.declines.sort_unstable_by_key(|decline| (decline.account, decline.sent));
        self.reads.sort_unstable_by_key(|read| (read.account, read.sent));
        self.change_outcomes.sort_by_key(|change_outcome| change_outcome.change.account());
        for [one, next] in self.openings.array_windows() {
            if one.account == next.account && one != next {
                verdict.report(
                    Promise::Recording,
                    format_args!("account {} has two different openings", one.account),
                );
            }
        }
    }
}

fn next_account(
    legs: [&[Leg]; 2],
    declines: &[Decline],
    reads: &[Read],
    change_outcomes: &[ChangeOutcome],
) -> Option<AccountId> {
    let [leg, hold] = legs.map(|legs| legs.first().map(|leg| leg.account));
    let decline = declines.first().map(|decline| decline.account);
    let read = reads.first().map(|read| read.account);
    let change_outcome =
        change_outcomes.first().and_then(|change_outcome| change_outcome.change.account());
    [leg, hold, decline, read, change_outcome].into_iter().flatten().min()
}

pub(super) struct Account<'a> {
    pub opening: &'a Opening,
    /// Sorted by the time at which they were sent.
    pub legs: &'a [Leg],
    pub timeline: &'a Timeline,
    pub holds: &'a Timeline,
    reservations: &'a [(Amount, Span)],
    pub settings: &'a AccountSettings,
    pub change_outcomes: &'a [ChangeOutcome],
}

impl Account<'_> {
    /// Returns what the account could have spent at the start, with this overdraft limit.
    fn funds(&self, limit: Option<OverdraftLimit>) -> i128 {
        self.opening
            .balance
            .spendable(limit.expect("an account always has at least one possible limit"))
    }

    pub fn may_be(&self, status: AccountStatus, span: Span) -> bool {
        self.settings.may_be(self.opening.account, self.opening.member, status, span)
    }

    fn judge_status(&self, verdict: &mut Verdict) {
        for leg in self.legs.iter().filter(|leg| leg.acknowledged != Time::NEVER) {
            let span = Span { from: leg.sent, to: leg.acknowledged };
            if !self.may_be(AccountStatus::Open, span) {
                let explanation = format_args!(
                    "account {} moved by {:+} {span}, when it was not open",
                    leg.account, leg.change
                );
                return verdict.report(Promise::Changes, explanation);
            }
        }
    }

    /// Checks that the balance can have been in range at each acknowledgement, in the order of
    /// events that is most favourable to the ledger.
    fn judge_limit(&self, verdict: &mut Verdict) {
        let account = self.opening.account;
        for acknowledged in self.timeline.acknowledgements().chain(self.holds.acknowledgements()) {
            let (_, possible) = self.timeline.possible_by(acknowledged);
            let (_, certain) = self.timeline.certain_before(Time(acknowledged.0 + 1));
            let limit = self
                .settings
                .limits(self.opening, Span { from: acknowledged, to: acknowledged })
                .max();
            let held = self.holds.certain_before(Time(acknowledged.0 + 1)).1.debits
                - self.holds.possible_by(acknowledged).1.credits;
            let short = held + certain.debits - possible.credits - self.funds(limit);
            if short > 0 {
                let explanation = format_args!(
                    "by {acknowledged}, account {account} was at least {short} past its limit"
                );
                return verdict.report(Promise::P3, explanation);
            }
            if self.overflows(certain.credits - possible.debits) {
                return verdict.report(
                    Promise::P3,
                    format_args!("by {acknowledged}, account {account} had overflowed"),
                );
            }
        }
    }

    pub fn most_held(&self, span: Span) -> i128 {
        self.holds.possible_by(span.to).1.debits - self.holds.certain_before(span.from).1.credits
    }

    pub fn most_reserved(&self, span: Span) -> i128 {
        let open =
            self.reservations.iter().filter(|(_, it)| it.from <= span.to && span.from <= it.to);
        open.map(|(amount, _)| i128::from(amount.get())).sum()
    }

    pub fn overflows(&self, change: i128) -> bool {
        i128::from(self.opening.balance.0) + change > i64::MAX.into()
    }

    fn judge_decline(&self, decline: &Decline, verdict: &mut Verdict) {
        let Decline { account, transfer, sent, answered } = *decline;
        let (request, amount) = (Request::Transfer(transfer), i128::from(transfer.amount.get()));
        let (_, possible) = self.timeline.possible_by(answered);
        if account == transfer.debit {
            let (_, certain) = self.timeline.certain_before(sent);
            let limit = self.settings.limits(self.opening, Span { from: sent, to: answered }).min();
            let held = self.most_held(Span { from: sent, to: answered });
            let funds = self.funds(limit) + certain.credits - possible.debits - held;
            if amount <= funds {
                let explanation = format_args!(
                    "{request}, first sent at {sent}, was declined for funds at {answered}, \
                     though at least {funds} could be spent throughout"
                );
                verdict.report(Promise::P6, explanation);
            }
        } else if !self.overflows(
            possible.credits + self.most_reserved(Span { from: sent, to: answered }) + amount,
        ) {
            // No debit is subtracted here. Even an acknowledged debit may not have been posted yet,
            // so its amount may still count towards an overflow.
            let explanation =
                format_args!("{request} was declined for overflow at {answered}, though it fits");
            verdict.report(Promise::Answers, explanation);
        }
    }

    /// Returns the account's total change, if a read began after every leg had been acknowledged.
    /// Otherwise returns zero.
    fn reconcile(&self, reads: &[Read], verdict: &mut Verdict) -> i128 {
        let last = reads.iter().rev().find_map(|read| Some((read.sent, read.balance()?)));
        let closing =
            last.filter(|&(sent, _)| self.timeline.certain_before(sent).0 == self.legs.len());
        if !self.legs.is_empty() {
            verdict.checked.accounts_moved += 1;
            verdict.checked.accounts_reconciled += u64::from(closing.is_some());
        }
        closing.map_or(0, |(_, balance)| i128::from(balance.0) - i128::from(self.opening.balance.0))
    }
}
