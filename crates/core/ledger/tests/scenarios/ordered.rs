//! Ordered batches that debit several accounts, and are decided in one epoch.

use meridian_ledger::DeclineReason::{AccountBlocked, InsufficientFunds, Overflow, UnknownAccount};
use meridian_ledger::Outcome::{Declined, Settled};
use meridian_ledger::{Change, Command, Outcome, PartitionId, Rules, StepOutcome, Transfer};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::bank::{Bank, Phase, account, transfer};
use crate::payments::hold;
use crate::receipts::replay;

const UNFUNDED: Option<Outcome> = Some(Declined(InsufficientFunds));

impl Bank {
    /// Puts the batch into this log's next entry.
    pub fn send_ordered(&mut self, log: u16, batch: &[Transfer]) {
        for (place, &transfer) in batch.iter().enumerate() {
            let command = if place == 0 { Command::Ordered } else { Command::ChainedOrdered };
            self.queue(PartitionId(log), command(self.request(transfer)));
        }
    }

    fn submit_ordered<const N: usize>(&mut self, batch: [Transfer; N]) -> [Option<Outcome>; N] {
        self.send_ordered(1, &batch);
        self.run_epoch();
        batch.map(|it| self.outcome(it))
    }
}

#[test]
fn p6_each_transfer_of_an_ordered_batch_spends_what_the_last_brought_in_within_one_epoch() {
    let mut bank = Bank::with(&[(100, 0), (0, 0), (0, 0)]);
    let batch = [
        transfer(1, 1, 2, 100),
        transfer(2, 2, 3, 100),
        transfer(3, 2, 3, 1),
        transfer(4, 3, 2, 70),
        transfer(5, 2, 1, 60),
    ];
    bank.send_ordered(1, &batch);
    let epoch = bank.commit_epoch();
    bank.exchange_only(|hop| hop.step < Phase::Verdicts.of(epoch));
    let settled = Some(Settled);
    assert_eq!(batch.map(|it| bank.outcome(it)), [settled, settled, UNFUNDED, settled, settled]);
    bank.finish();
    assert_eq!(bank.statement(2), [(100, 100), (-100, 0), (70, 70), (-60, 10)]);
    for partition in bank.placement.all() {
        let alone = replay(&bank, partition, &bank.logs[partition.index()]).unwrap();
        assert_eq!(alone.archive, bank.replica(partition).archive);
    }
}

#[test]
fn p3_an_ordered_transfer_does_not_spend_what_another_log_takes_in_the_same_epoch() {
    type Rival = fn(&mut Bank);
    let rivals: [Rival; 3] = [
        |bank| bank.send(&[transfer(9, 2, 3, 60)]),
        |bank| bank.send_step(bank.first(hold(9, 2, &[(3, 60)]))),
        |bank| bank.send_ordered(0, &[transfer(9, 2, 3, 60)]),
    ];
    for rival in rivals {
        let mut bank = Bank::with_payments(&[(10, 0), (100, 0), (0, 0)]);
        rival(&mut bank);
        let batch = [
            transfer(1, 1, 2, 10),
            transfer(2, 2, 3, 50),
            transfer(3, 2, 3, 1),
            transfer(4, 3, 1, 1),
        ];
        assert_eq!(bank.submit_ordered(batch), [Some(Settled), Some(Settled), None, None]);
        bank.finish();
    }
}

#[test]
fn p6_an_ordered_transfer_is_not_declined_for_the_sake_of_an_unfunded_rival() {
    let mut bank = Bank::with(&[(10, 0), (100, 0), (0, 0)]);
    bank.send(&[transfer(9, 2, 3, 101)]);
    let batch = [transfer(1, 1, 2, 10), transfer(2, 2, 3, 10), transfer(3, 2, 3, 100)];
    assert_eq!(bank.submit_ordered(batch), [Some(Settled), Some(Settled), None]);
    assert_eq!(bank.submit(batch[2]), Some(Settled));
}

#[test]
fn an_ordered_transfer_cannot_spend_held_funds() {
    let mut bank = Bank::with_payments(&[(10, 0), (100, 0), (0, 0)]);
    assert_eq!(bank.begin(hold(9, 2, &[(3, 60)])), StepOutcome::Held);
    let batch = [transfer(1, 1, 2, 10), transfer(2, 2, 3, 51), transfer(3, 2, 3, 50)];
    assert_eq!(bank.submit_ordered(batch), [Some(Settled), UNFUNDED, Some(Settled)]);
}

#[test]
fn an_ordered_transfer_is_declined_for_the_same_reasons_as_any_other() {
    let mut bank = Bank::with(&[(10, 0), (10, 0), (i64::MAX, 0)]);
    bank.change(1, Change::Block(account(2)));
    let batch = [(9, 1, 1), (2, 9, 1), (1, 2, 11), (1, 2, 1), (1, 9, 1), (1, 3, 1)];
    let mut ids = 1..;
    let batch = batch.map(|(from, to, units)| transfer(ids.next().unwrap(), from, to, units));
    let reasons = [
        UnknownAccount,
        AccountBlocked,
        InsufficientFunds,
        AccountBlocked,
        UnknownAccount,
        Overflow,
    ];
    assert_eq!(bank.submit_ordered(batch), reasons.map(|it| Some(Declined(it))));
}

#[test]
fn an_ordered_transfer_does_not_overflow_an_account_in_which_an_earlier_one_has_made_room() {
    let mut bank = Bank::with(&[(0, 0), (i64::MAX, 0)]);
    let batch = [transfer(1, 2, 1, 5), transfer(2, 1, 2, 5)];
    assert_eq!(bank.submit_ordered(batch), [Some(Settled), None]);
    assert_eq!(bank.submit(batch[1]), Some(Settled));
}

#[test]
fn p2_no_copy_of_an_ordered_batch_goes_on_after_a_transfer_that_another_has_decided() {
    let mut bank = Bank::with(&[(100, 0), (0, 0), (0, 0)]);
    let batch = [transfer(1, 1, 2, 100), transfer(2, 2, 3, 100)];
    // The first transfer wins its ID alone, in an earlier log. Its credit is not there yet.
    bank.send(&batch[..1]);
    bank.send_ordered(3, &batch);
    bank.run_epoch();
    assert_eq!(batch.map(|it| bank.outcome(it)), [Some(Settled), None]);
    assert_eq!(bank.submit_ordered(batch), [Some(Settled), None]);
    assert_eq!(bank.submit_ordered([batch[1]]), [Some(Settled)]);
    bank.finish();
    assert_eq!([1, 2, 3].map(|it| bank.balance(it)), [0, 0, 100]);
}

#[test]
fn earlier_rules_decide_no_ordered_transfer() {
    let mut bank = Bank::under(Rules::V2, &[(100, 0), (0, 0)]);
    assert_eq!(bank.submit_ordered([transfer(1, 1, 2, 5)]), [None]);
}

const ACCOUNTS: u64 = 5;

fn random_bank(rng: &mut ChaCha8Rng) -> Vec<(i64, u64)> {
    let terms = |_| (rng.random_range(0..20) + rng.random_range(0..5) / 4 * (i64::MAX - 20), 3);
    (0..ACCOUNTS).map(terms).collect()
}

fn random_batch(first_id: u128, rng: &mut ChaCha8Rng) -> Vec<Transfer> {
    let ids = first_id..first_id + rng.random_range(1..8);
    let row = |id| {
        let (debit, step) = (rng.random_range(0..ACCOUNTS), rng.random_range(1..ACCOUNTS));
        transfer(id, debit + 1, (debit + step) % ACCOUNTS + 1, rng.random_range(1..15))
    };
    ids.map(row).collect()
}

#[test]
fn an_ordered_batch_without_rivals_ends_as_if_its_transfers_were_sent_one_after_another() {
    for mut rng in (0..500).map(ChaCha8Rng::seed_from_u64) {
        let (accounts, batch) = (random_bank(&mut rng), random_batch(1, &mut rng));
        let (mut together, mut apart) = (Bank::with(&accounts), Bank::with(&accounts));
        let mut rest = &batch[..];
        while !rest.is_empty() {
            together.send_ordered(rng.random_range(0..4), rest);
            together.run_epoch();
            rest = &rest[rest.iter().take_while(|&&it| together.outcome(it).is_some()).count()..];
            if let Some(&postponed) = rest.split_off_first() {
                assert!(accounts.iter().any(|it| it.0 > 20), "only a lack of room postpones");
                together.submit(postponed);
            }
        }
        for &it in &batch {
            assert_eq!(together.outcome(it), apart.submit(it), "{batch:?}");
        }
        (1..=ACCOUNTS).for_each(|it| assert_eq!(together.statement(it), apart.statement(it)));
    }
}

#[test]
fn p3_p6_rival_batches_and_transfers_pass_no_limit_and_cause_no_false_decline() {
    let (mut declined, mut undecided) = (0, 0);
    for mut rng in (0..1000).map(ChaCha8Rng::seed_from_u64) {
        let accounts = random_bank(&mut rng);
        let mut bank = Bank::with(&accounts);
        let batches = Vec::from_iter((0..4).map(|it| random_batch(10 * it, &mut rng)));
        bank.send(&batches[0]);
        batches[1..].iter().for_each(|batch| bank.send_ordered(rng.random_range(0..4), batch));
        bank.finish();
        let settled = |all: &[Transfer], side: fn(&Transfer) -> u64, number| -> i128 {
            let of_account = all.iter().filter(|it| side(it) == number);
            let settled = of_account.filter(|&&it| bank.outcome(it) == Some(Settled));
            settled.map(|it| i128::from(it.amount.get())).sum()
        };
        for batch in &batches[1..] {
            let outcomes = Vec::from_iter(batch.iter().map(|&it| bank.outcome(it)));
            assert!(outcomes.is_sorted_by_key(Option::is_none), "{outcomes:?}");
            undecided += usize::from(outcomes.contains(&None));
            for (place, it) in batch.iter().enumerate().filter(|it| outcomes[it.0] == UNFUNDED) {
                let (number, later) = (it.debit.get(), &batch[place..]);
                let debits = |all| settled(all, |it| it.debit.get(), number);
                let funds = i128::from(accounts[number as usize - 1].0)
                    + 3
                    + settled(&batch[..place], |it| it.credit.get(), number)
                    - batches.iter().map(|all| debits(all)).sum::<i128>()
                    + debits(later);
                assert!(funds < it.amount.get().into(), "{it:?} is declined with {funds}");
                declined += 1;
            }
        }
        assert!((1..=ACCOUNTS).flat_map(|it| bank.statement(it)).all(|(_, after)| after >= -3));
    }
    assert!(declined > 100 && undecided > 100, "{declined} {undecided}");
}
