//! Tests the checker on random histories from a simple single-machine ledger behind a slow and
//! lossy network. The checker must report nothing while that ledger is correct, and must detect
//! each bug that is put into it.

use std::collections::BTreeMap;

use meridian_checker::{Answer, Attempt, Event, Promise, Request, Site, Time};
use model::{
    Account, AccountId, AccountStatus, Balance, DeclineReason, Opening, Outcome, Timestamp,
    Transfer, TransferId,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use service::{Caller, RetryReason};

use crate::scenario::judge;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bug {
    ForgetsAnId,
    IgnoresTheLimit,
    LosesACredit,
    ReadsTheLastBalanceButOne,
    DeclinesIntoTheOverdraft,
    SkipsTheOwnerCheck,
    RestampsAReplay,
    TakesTheTimeBack,
}

#[test]
fn a_correct_ledger_has_no_violation() {
    let (mut bounded, mut exact, mut unresolved, mut reconciled) = (0, 0, 0, 0);
    for seed in 0..20_000 {
        let verdict = judge(&history(seed, None));
        assert_eq!(verdict.violations(), 0, "seed {seed}\n{verdict}");
        bounded += verdict.checked.reads - verdict.checked.reads_exact;
        exact += verdict.checked.reads_exact;
        unresolved += verdict.checked.unresolved;
        reconciled += verdict.checked.accounts_reconciled;
    }
    assert!([bounded, exact, unresolved, reconciled].iter().all(|&count| count > 1000));
}

#[test]
fn a_ledger_with_a_bug_is_caught_under_the_right_promise() {
    for (bug, promise) in [
        (Bug::ForgetsAnId, Promise::P2),
        (Bug::IgnoresTheLimit, Promise::P3),
        (Bug::LosesACredit, Promise::P3),
        (Bug::ReadsTheLastBalanceButOne, Promise::P4),
        (Bug::DeclinesIntoTheOverdraft, Promise::P6),
        (Bug::SkipsTheOwnerCheck, Promise::Answers),
        (Bug::RestampsAReplay, Promise::Times),
        (Bug::TakesTheTimeBack, Promise::Times),
    ] {
        let caught = (0..500)
            .filter(|&seed| judge(&history(seed, Some(bug))).broken.contains_key(&promise))
            .count();
        assert!(caught >= 50, "{bug:?} broke {promise:?} in only {caught} of 500 histories");
    }
}

/// Four accounts near their limits, one of them near overflow too, and a fifth that does not exist.
pub fn history(seed: u64, bug: Option<Bug>) -> Vec<Event> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let openings = [(1, 1, 40), (2, 1, 0), (3, 2, -10), (4, 2, i64::MAX - 30)].map(
        |(account, member, balance)| {
            let limit = random.random_range(10..40).try_into().unwrap();
            Opening::new(
                account.try_into().unwrap(),
                member.try_into().unwrap(),
                Balance(balance),
                limit,
            )
            .unwrap()
        },
    );
    let mut ledger = Ledger::new(&openings, bug);
    let mut attempts = attempts(random);
    let (delay_max, loss) = (random.random_range(0..60), random.random_range(0.0..0.4));
    let mut arrivals: Vec<_> = attempts
        .iter_mut()
        .map(|attempt| (attempt.sent.0 + random.random_range(0..=delay_max), attempt))
        .collect();
    arrivals.sort_by_key(|&(arrival, _)| arrival);
    for (arrival, attempt) in arrivals {
        let answer = random
            .random_bool(1.0 - loss / 2.0)
            .then(|| ledger.execute(attempt.caller, attempt.request));
        // A gateway may give up, and say so, before the request has even arrived.
        let given_up = random
            .random_bool(0.5)
            .then_some((attempt.sent, Answer::Retry(RetryReason::OutcomeUnknown)));
        let answered = Time(arrival + random.random_range(0..=delay_max));
        attempt.answer = answer
            .filter(|_| !random.random_bool(loss))
            .map(|answer| (answered, answer))
            .or(given_up);
    }
    if random.random_bool(0.5) {
        close(&mut attempts, &openings, &mut ledger);
    }
    openings
        .into_iter()
        .map(Event::Opening)
        .chain(attempts.into_iter().map(Event::Attempt))
        .collect()
}

fn attempts(random: &mut impl Rng) -> Vec<Attempt> {
    let amount_max = *[2, 30, 60].choose(random).unwrap();
    let mut transfers: Vec<Transfer> = Vec::new();
    let attempt = |_| {
        let (first, step) = (random.random_range(0..5), random.random_range(1..5));
        let [debit, credit] =
            [first, (first + step) % 5].map(|index| AccountId::try_from(index + 1).unwrap());
        let id = TransferId(random.random_range(0..60));
        let amount = random.random_range(1..=amount_max).try_into().unwrap();
        transfers.push(Transfer::new(id, debit, credit, amount).unwrap());
        let request = match random.random_range(0..5) {
            0 | 1 => Request::Balance(debit),
            2 => Request::Transfer(*transfers.choose(random).unwrap()),
            _ => Request::Transfer(*transfers.last().unwrap()),
        };
        let caller = random.random_range(0..3).try_into().map_or(Caller::Operator, Caller::Member);
        let site = *[Site::A, Site::B].choose(random).unwrap();
        Attempt { caller, site, request, sent: Time(random.random_range(0..150)), answer: None }
    };
    (0..150).map(attempt).collect()
}

/// Ends the history as a recorder should: learns every outcome, and then reads every account.
fn close(attempts: &mut Vec<Attempt>, openings: &[Opening], ledger: &mut Ledger) {
    let transfers = attempts
        .iter()
        .map(|attempt| attempt.request)
        .filter(|request| matches!(request, Request::Transfer(_)));
    let requests: Vec<_> =
        transfers.chain(openings.iter().map(|opening| Request::Balance(opening.account))).collect();
    for (request, now) in requests.into_iter().zip((1000..).map(Time)) {
        let answer = Some((now, ledger.execute(Caller::Operator, request)));
        attempts.push(Attempt {
            caller: Caller::Operator,
            site: Site::A,
            request,
            sent: now,
            answer,
        });
    }
}

struct Ledger {
    accounts: BTreeMap<AccountId, Account>,
    before_last_transfer: BTreeMap<AccountId, Account>,
    decisions: BTreeMap<TransferId, (Transfer, Outcome, Timestamp)>,
    /// How many transfers have arrived. Every four share a settlement time.
    arrivals: u64,
    bug: Option<Bug>,
}

impl Ledger {
    fn new(openings: &[Opening], bug: Option<Bug>) -> Self {
        let open = |&Opening { account, member, balance, limit, .. }: &Opening| {
            (account, Account { id: account, member, balance, limit, status: AccountStatus::Open })
        };
        let accounts: BTreeMap<_, _> = openings.iter().map(open).collect();
        Self {
            before_last_transfer: accounts.clone(),
            accounts,
            decisions: BTreeMap::new(),
            arrivals: 0,
            bug,
        }
    }

    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn execute(&mut self, caller: Caller, request: Request) -> Answer {
        let (Request::Balance(account) | Request::Transfer(Transfer { debit: account, .. })) =
            request;
        let is_owner =
            self.accounts.get(&account).is_some_and(|account| caller.acts_for(account.member));
        if !(is_owner || caller == Caller::Operator || self.has(Bug::SkipsTheOwnerCheck)) {
            return Answer::Forbidden;
        }
        let Request::Transfer(transfer) = request else {
            let accounts = if self.has(Bug::ReadsTheLastBalanceButOne) {
                &self.before_last_transfer
            } else {
                &self.accounts
            };
            return accounts
                .get(&account)
                .map_or(Answer::UnknownAccount, |&account| Answer::Account(account));
        };
        self.arrivals += 1;
        let is_behind = self.has(Bug::TakesTheTimeBack) && transfer.id.0 < 5;
        let time = Timestamp(if is_behind { 0 } else { self.arrivals / 4 });
        match self.decisions.get(&transfer.id) {
            Some(&(decided, ..)) if decided != transfer => Answer::Conflict,
            Some(&(_, outcome, stored)) => {
                let time = if self.has(Bug::RestampsAReplay) { time } else { stored };
                Answer::Decided { outcome, time, replayed: true }
            }
            None => {
                let outcome =
                    self.settle(transfer).map_or_else(Outcome::Declined, |()| Outcome::Settled);
                if !(self.has(Bug::ForgetsAnId) && transfer.id.0 < 5) {
                    self.decisions.insert(transfer.id, (transfer, outcome, time));
                }
                Answer::Decided { outcome, time, replayed: false }
            }
        }
    }

    fn settle(
        &mut self,
        Transfer { id, debit, credit, amount, .. }: Transfer,
    ) -> Result<(), DeclineReason> {
        let mut debit = *self.accounts.get(&debit).ok_or(DeclineReason::UnknownAccount)?;
        let limit = match self.bug {
            Some(Bug::IgnoresTheLimit) => 1000.try_into().unwrap(),
            Some(Bug::DeclinesIntoTheOverdraft) => 0.try_into().unwrap(),
            _ => debit.limit,
        };
        debit.balance =
            debit.balance.debit(amount, limit).ok_or(DeclineReason::InsufficientFunds)?;
        let mut credit = *self.accounts.get(&credit).ok_or(DeclineReason::UnknownAccount)?;
        if !(self.has(Bug::LosesACredit) && id.0 < 5) {
            credit.balance = credit.balance.credit(amount).ok_or(DeclineReason::Overflow)?;
        }
        self.before_last_transfer = self.accounts.clone();
        self.accounts.extend([(debit.id, debit), (credit.id, credit)]);
        Ok(())
    }
}
