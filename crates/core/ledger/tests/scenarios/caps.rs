//! The net debit cap (P14). `random::caps` compares it with a naive ledger.

use meridian_ledger::DeclineReason::{CapExceeded, InsufficientFunds};
use meridian_ledger::Outcome::{Declined, Settled};
use meridian_ledger::{
    AdminAction, Balance, CallRef, Cap, Change, Command, Opening, Outcome, StepOutcome, Transfer,
    VerifyImage,
};

use crate::bank::{Bank, Phase, account, transfer};
use crate::payments::{POST, amount, hold, pay, post, void};
use crate::proofs::{encode, judge, prove};

const OVER: Option<Outcome> = Some(Declined(CapExceeded));
const OK: Option<Outcome> = Some(Settled);

impl Bank {
    pub fn cap(&mut self, member: u64, limit: u64) {
        let limit = limit.try_into().unwrap();
        let change = Change::SetCap(member.try_into().unwrap(), Cap { limit, warn_below: limit });
        assert_eq!(self.change(1_000 + u128::from(self.epoch().0), change), None);
    }

    /// Member 1 has accounts 1 to 3, which lie in three partitions and open with 1,000 each. Member 9 has account 9.
    fn with_cap(limit: u64) -> Self {
        let mut bank = Self::with(&[]);
        for number in 1..=3 {
            let (member, balance) = (1.try_into().unwrap(), Balance(1_000));
            let opening = Opening::new(account(number), member, balance, Default::default());
            let open = Command::Open(CallRef(0), vec![opening.unwrap()], Default::default());
            bank.queue(bank.partition_of(number), open);
        }
        bank.open(9, 1_000, 0);
        bank.cap(1, limit);
        bank
    }

    /// Executes one epoch, and returns what was known of the transfers before any partition had another's verdicts.
    fn early_outcomes<const N: usize>(&mut self, sent: [Transfer; N]) -> [Option<Outcome>; N] {
        self.send(&sent);
        let epoch = self.commit_epoch();
        self.exchange_only(|hop| hop.step < Phase::Verdicts.of(epoch));
        let early = sent.map(|it| self.outcome(it));
        self.exchange();
        early
    }
}

#[test]
fn p14_three_partitions_share_the_last_of_the_headroom_within_one_epoch() {
    let mut bank = Bank::with_cap(100);
    let sent = [
        transfer(1, 1, 9, 60),
        transfer(2, 1, 8, 30),
        transfer(3, 2, 9, 41),
        transfer(4, 2, 9, 2_000),
        transfer(5, 3, 9, 40),
        transfer(6, 3, 9, 1),
    ];
    let [_, unknown, _, unfunded, ..] = bank.submit_all(sent);
    assert!(unknown != OK && unfunded == Some(Declined(InsufficientFunds)));
    assert_eq!([0, 2, 4, 5].map(|it| bank.outcome(sent[it])), [OK, OVER, OK, OVER]);
    bank.finish();
    assert_eq!(bank.balance(9), 1_100);
}

#[test]
fn p14_receipts_and_fundings_are_cover_and_a_withdrawal_takes_it_away() {
    let mut bank = Bank::with_cap(0);
    assert_eq!(bank.submit(transfer(1, 1, 9, 1)), OVER);
    bank.submit(transfer(2, 9, 2, 30));
    bank.change(3, Change::Fund(account(3), amount(20)));
    assert_eq!(bank.submit_all([transfer(4, 1, 9, 51), transfer(5, 1, 9, 10)]), [OVER, OK]);
    // Only partition 3 knows of this, and it has no debit in the next epoch.
    bank.send_op(6, AdminAction::Change(Change::Withdraw(account(3), amount(45))));
    bank.run_epoch();
    assert_eq!(bank.submit(transfer(7, 1, 9, 1)), OVER);
    assert_eq!(bank.submit(transfer(8, 1, 2, 500)), OK, "it pays only itself");
    bank.finish();
}

#[test]
fn p14_a_hold_counts_whole_until_it_ends_and_its_post_is_never_declined_for_the_cap() {
    let mut bank = Bank::with_cap(100);
    assert_eq!(bank.begin(hold(1, 1, &[(9, 50)])), StepOutcome::Held);
    assert_eq!(bank.begin(hold(2, 2, &[(3, 51)])), StepOutcome::Declined(CapExceeded));
    assert_eq!(bank.begin(hold(3, 2, &[(9, 30)])), StepOutcome::Held);
    assert_eq!(bank.begin(hold(4, 2, &[(9, 10)])), StepOutcome::Held);
    assert_eq!(bank.begin(pay(5, 3, &[(9, 10), (1, 700)])), StepOutcome::Settled);
    // What ends in one partition is free for another in the same epoch.
    let requests = [bank.first(pay(6, 1, &[(9, 25)])), bank.prepare(3, post(5)).unwrap()];
    assert_eq!(bank.race(requests), [Some(StepOutcome::Settled); 2]);
    bank.cap(1, 0);
    assert_eq!(bank.follow(1, POST), Ok(StepOutcome::Settled));
    assert_eq!(bank.follow(4, void()), Ok(StepOutcome::Voided));
    bank.finish();
}

#[test]
fn p14_an_ordered_batch_meets_the_cap_and_goes_on_within_one_epoch() {
    let mut bank = Bank::with_cap(100);
    let batch = [
        transfer(1, 1, 2, 1_000),
        transfer(2, 2, 9, 101),
        transfer(3, 2, 3, 1_900),
        transfer(4, 2, 9, 100),
        transfer(5, 9, 1, 1_100),
        transfer(6, 9, 1, 1),
    ];
    bank.send_ordered(1, &batch);
    bank.run_epoch();
    let unfunded = Some(Declined(InsufficientFunds));
    assert_eq!(batch.map(|it| bank.outcome(it)), [OK, OVER, OK, OK, OK, unfunded]);
    bank.finish();
    assert_eq!(bank.statement(2), [(1_000, 2_000), (-1_900, 100), (-100, 0)]);
}

#[test]
fn p14_an_ordered_row_has_the_headroom_that_earlier_rows_have_paid_to_its_member() {
    let mut bank = Bank::with_cap(0);
    let batch = [
        transfer(1, 9, 1, 100),
        transfer(2, 9, 1, 5_000),
        transfer(3, 1, 2, 500),
        transfer(4, 2, 9, 101),
        transfer(5, 2, 9, 100),
        transfer(6, 3, 9, 1),
        transfer(7, 9, 3, 1),
    ];
    bank.send_ordered(1, &batch);
    bank.run_epoch();
    let unfunded = Some(Declined(InsufficientFunds));
    assert_eq!(batch.map(|it| bank.outcome(it)), [OK, unfunded, OK, OVER, OK, OVER, OK]);
    assert_eq!(bank.submit_all([transfer(8, 1, 9, 2), transfer(9, 1, 9, 1)]), [OVER, OK]);
    bank.finish();
}

#[test]
fn only_a_debit_beyond_its_partitions_slice_waits_for_the_third_pass() {
    let mut bank = Bank::with_cap(400);
    let within = [transfer(1, 1, 9, 100), transfer(2, 1, 9, 5_000), transfer(3, 9, 2, 1)];
    assert_eq!(bank.early_outcomes(within), [OK, Some(Declined(InsufficientFunds)), OK]);
    let beyond = [transfer(4, 1, 9, 101), transfer(5, 9, 2, 1)];
    assert_eq!(bank.early_outcomes(beyond), [None, OK]);
    assert_eq!(bank.outcome(beyond[0]), OK);
    // The 200 that were left have been shared out again, and that is in the checkpoints.
    let checkpoints = bank.checkpoints();
    bank.restart(checkpoints);
    bank.exchange();
    assert_eq!(bank.early_outcomes([transfer(6, 1, 9, 50), transfer(7, 3, 9, 50)]), [OK, OK]);
    bank.finish();
}

#[test]
fn a_verification_finds_loans_that_do_not_cancel_out() {
    let mut bank = Bank::with_cap(100);
    bank.submit(transfer(1, 1, 9, 60));
    bank.send_verify(1);
    bank.finish();
    let (_, mut legs) = judge(&mut bank, |_| {});
    assert!(legs.add_up());
    let lender = bank.replica(bank.partition_of(2));
    let image = VerifyImage { id: Default::default(), image: lender.partition().image() };
    let archive = encode(&bank.archive(bank.partition_of(2)));
    legs.add_loans(prove(image, &archive).unwrap().legs.loans.into_iter());
    let finding = "the partitions' shares of the cap of member 1 are off by -15";
    assert_eq!((legs.add_up(), legs.loose_loan().as_deref()), (false, Some(finding)));
}
