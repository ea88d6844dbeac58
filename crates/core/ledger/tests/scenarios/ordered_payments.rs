//! Ordered batches with references, deadlines, linked legs and holds, under the newest rules.

use meridian_ledger::DeclineReason::{DeadlinePassed, InsufficientFunds, TooManyHolds};
use meridian_ledger::StepOutcome::{Declined, Held, Settled};
use meridian_ledger::{Deadline, PartitionId, PaymentStep, Rules, StepOutcome};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::bank::{Bank, transfer};
use crate::payments::{POST, before, hold, pay, payment};
use crate::receipts::replay;

impl Bank {
    pub fn queue_batch(&mut self, log: u16, batch: &[PaymentStep]) {
        for (place, &step) in batch.iter().enumerate() {
            self.queue(PartitionId(log), self.first(step).into_command(place > 0).into_ordered());
        }
    }

    /// The outcomes after one epoch.
    fn run_batch(&mut self, log: u16, batch: &[PaymentStep]) -> Vec<Option<StepOutcome>> {
        self.queue_batch(log, batch);
        self.run_epoch();
        batch.iter().map(|step| self.history(step.payment.id.0).first().copied()).collect()
    }

    /// Does what a gateway does. Also returns how many rows had to go alone.
    fn finish_batch(&mut self, log: u16, mut rest: &[PaymentStep]) -> usize {
        let mut alone = 0;
        while !rest.is_empty() {
            rest = &rest[self.run_batch(log, rest).iter().map_while(|it| *it).count()..];
            if let Some(&undecided) = rest.split_off_first() {
                self.begin(undecided);
                alone += 1;
            }
        }
        alone
    }
}

#[test]
fn pays_and_holds_of_several_accounts_take_one_epoch_and_spend_what_the_earlier_rows_brought_in() {
    let mut bank = Bank::under(Rules::NEWEST, &[(100, 0), (0, 0), (0, 0), (0, 0)]);
    bank.set_time(50);
    let batch = [
        pay(1, 1, &[(2, 90), (4, 10)]),
        transfer(2, 2, 3, 50).into(),
        hold(3, 3, &[(1, 30)]),
        pay(4, 3, &[(2, 21)]),
        before(50, pay(5, 3, &[(2, 1)])),
        pay(6, 3, &[(2, 20)]),
        transfer(7, 2, 4, 60).into(),
    ];
    let [unfunded, late] = [InsufficientFunds, DeadlinePassed].map(Declined);
    let outcomes = [Settled, Settled, Held, unfunded, late, Settled, Settled];
    assert_eq!(bank.run_batch(1, &batch), outcomes.map(Some));
    assert_eq!(bank.statement(2), [(90, 90), (-50, 40), (20, 60), (-60, 0)]);
    assert_eq!((bank.funds(3), bank.notices(3).len(), bank.notices(1).len()), ((30, 30), 1, 1));
    assert_eq!((bank.follow(3, POST), bank.funds(3)), (Ok(Settled), (0, 0)));
    bank.finish();
    for partition in bank.placement.all() {
        let alone = replay(&bank, partition, &bank.logs[partition.index()]).unwrap();
        assert_eq!(alone.archive, bank.replica(partition).archive);
    }
}

#[test]
fn p3_an_ordered_hold_does_not_take_what_another_log_takes_in_the_same_epoch() {
    type Rival = fn(&mut Bank);
    let rivals: [Rival; 3] = [
        |bank| bank.send(&[transfer(9, 2, 3, 60)]),
        |bank| bank.queue_batch(0, &[hold(9, 2, &[(3, 59), (1, 1)])]),
        |bank| bank.queue_batch(3, &[pay(9, 2, &[(3, 60)])]),
    ];
    for rival in rivals {
        let mut bank = Bank::under(Rules::NEWEST, &[(10, 0), (100, 0), (0, 0)]);
        rival(&mut bank);
        let batch = [pay(1, 1, &[(2, 10)]), hold(2, 2, &[(3, 50)]), hold(3, 2, &[(3, 1)])];
        assert_eq!(bank.run_batch(1, &batch), [Some(Settled), Some(Held), None]);
        bank.finish();
    }
}

#[test]
fn an_ordered_batch_takes_no_more_slots_for_holds_than_its_rows_would_one_by_one() {
    let mut bank = Bank::under(Rules::NEWEST, &[(1_000, 0), (0, 0)]);
    let mut apart = Bank::under(Rules::NEWEST, &[(1_000, 0), (0, 0)]);
    let batch = Vec::from_iter((1..100).map(|id| hold(id, 1, &[(2, 1)])));
    batch.chunks(3).for_each(|rows| _ = bank.finish_batch(1, rows));
    for step in batch {
        assert_eq!(bank.history(step.payment.id.0), [apart.begin(step)]);
    }
    assert_eq!(bank.history(99), [Declined(TooManyHolds)]);
}

#[test]
fn a_later_step_stays_undecided_in_an_ordered_batch() {
    let mut bank = Bank::under(Rules::NEWEST, &[(10, 0), (0, 0)]);
    bank.begin(hold(1, 1, &[(2, 10)]));
    for log in bank.placement.all() {
        bank.queue(log, bank.prepare(1, POST).unwrap().into_command(false).into_ordered());
        bank.run_epoch();
    }
    assert_eq!((bank.history(1), bank.funds(1)), (vec![Held], (10, 10)));
}

const ACCOUNTS: u64 = 5;

fn random_row(id: u128, rng: &mut ChaCha8Rng) -> PaymentStep {
    let (debit, legs) = (rng.random_range(0..ACCOUNTS), rng.random_range(0..4_usize));
    let leg = |_| ((debit + rng.random_range(1..ACCOUNTS)) % ACCOUNTS + 1, rng.random_range(1..9));
    let all = Vec::from_iter((0..legs.max(1)).map(leg));
    if legs == 0 {
        return transfer(id, debit + 1, all[0].0, all[0].1).into();
    }
    let seconds = rng.random_range(0..2_u32).try_into().ok();
    PaymentStep::first(payment(id, debit + 1, &all), Deadline::default(), seconds).unwrap()
}

#[test]
fn an_ordered_batch_of_payments_ends_as_if_its_rows_were_sent_one_after_another() {
    for mut rng in (0..400).map(ChaCha8Rng::seed_from_u64) {
        let terms = |_| (rng.random_range(0..20) + rng.random_range(0..9) / 8 * (i64::MAX - 20), 3);
        let accounts = Vec::from_iter((0..ACCOUNTS).map(terms));
        let batch = Vec::from_iter((1..rng.random_range(2..10)).map(|id| random_row(id, &mut rng)));
        let [mut together, mut apart] = [(); 2].map(|()| Bank::under(Rules::NEWEST, &accounts));
        let alone = together.finish_batch(rng.random_range(0..4), &batch);
        assert!(alone == 0 || accounts.iter().any(|it| it.0 > 20), "only a lack of room postpones");
        for &step in &batch {
            assert_eq!(together.history(step.payment.id.0), [apart.begin(step)], "{batch:?}");
        }
        for number in 1..=ACCOUNTS {
            let view =
                |bank: &Bank| (bank.statement(number), bank.funds(number), bank.notices(number));
            assert_eq!(view(&together), view(&apart), "{batch:?}");
        }
    }
}
