//! The ledger's rules, one scenario each. The simulator tries them in random orders and under
//! faults.

mod admin;
mod bank;
mod feeds;
mod one_round;
mod proofs;

use meridian_ledger::DeclineReason::{InsufficientFunds, Overflow, UnknownAccount};
use meridian_ledger::Outcome::{Declined, Settled};
use meridian_ledger::{
    ArchiveBatch, ArchiveOffset, Balance, CallRef, Command, CutoffNumber, Opening, OpeningResult,
    Partition, PartitionId, Placement, Posting, Record, TransferId,
};

use crate::bank::{Bank, transfer};

#[test]
fn p2_a_repeated_transfer_moves_money_once() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    let payment = transfer(1, 1, 2, 30);
    for _ in 0..3 {
        assert_eq!(bank.submit(payment), Some(Settled));
        bank.finish();
    }
    assert_eq!((bank.statement(1), bank.statement(2)), (vec![(-30, 70)], vec![(30, 30)]));
}

#[test]
fn p2_a_decline_stands_even_once_the_transfer_would_fit() {
    let mut bank = Bank::with(&[(10, 0), (100, 0)]);
    let too_much = transfer(1, 1, 2, 50);
    assert_eq!(bank.submit(too_much), Some(Declined(InsufficientFunds)));
    assert_eq!(bank.submit(transfer(2, 2, 1, 100)), Some(Settled));
    bank.submit(too_much);
    bank.finish();
    assert_eq!(bank.outcome(too_much), Some(Declined(InsufficientFunds)));
    assert_eq!(bank.balance(1), 110);
}

#[test]
fn p2_of_two_transfers_with_one_id_only_the_first_claimed_takes_effect() {
    let mut bank = Bank::with(&[(100, 0), (0, 0), (0, 0)]);
    let (first, second) = (transfer(1, 1, 2, 30), transfer(1, 1, 3, 40));
    bank.reserve(second);
    bank.claim(first);
    bank.claim(second);
    bank.finish();
    assert_eq!((bank.outcome(first), bank.outcome(second)), (Some(Settled), None));
    assert_eq!([1, 2, 3].map(|account| bank.balance(account)), [70, 30, 0]);
}

#[test]
fn p2_a_claim_delayed_for_longer_than_the_home_remembers_does_not_settle_again() {
    let mut bank = Bank::with(&[(1000, 0), (0, 0)]);
    let payment = transfer(1, 1, 2, 500);
    let absent = bank.look_up(payment);
    bank.submit(payment);
    for id in 2..=100 {
        bank.submit(transfer(id, 1, 2, 1));
        bank.submit(transfer(1000 + id, 2, 1, 1));
        bank.claim_with(payment, absent);
        bank.reserve(payment);
        bank.finish();
        assert_eq!(bank.balance(1), 500);
    }
}

#[test]
fn p3_either_half_of_a_transfer_is_enough_to_finish_it() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    bank.claim(transfer(1, 1, 2, 10));
    bank.reserve(transfer(2, 1, 2, 20));
    bank.finish();
    assert_eq!((bank.balance(1), bank.balance(2)), (70, 30));
}

#[test]
fn p3_debits_in_flight_together_cannot_pass_the_limit() {
    let mut bank = Bank::with(&[(50, 50), (0, 0)]);
    let payments = [1, 2, 3].map(|id| transfer(id, 1, 2, 50));
    payments.into_iter().for_each(|payment| bank.reserve(payment));
    bank.finish();
    assert_eq!(
        payments.map(|it| bank.outcome(it).unwrap()),
        [Settled, Settled, Declined(InsufficientFunds)]
    );
    assert_eq!(bank.balance(1), -50);
}

#[test]
fn p3_a_credit_that_cannot_land_releases_the_debit() {
    let mut bank = Bank::with(&[(10, 0), (i64::MAX - 5, 0)]);
    assert_eq!(bank.submit(transfer(1, 1, 2, 6)), Some(Declined(Overflow)));
    assert_eq!(bank.submit(transfer(2, 1, 99, 10)), Some(Declined(UnknownAccount)));
    assert_eq!(bank.submit(transfer(3, 99, 1, 10)), Some(Declined(UnknownAccount)));
    assert_eq!(bank.submit(transfer(4, 1, 2, 5)), Some(Settled));
    bank.finish();
    assert_eq!((bank.balance(1), bank.balance(2)), (5, i64::MAX));
}

#[test]
fn p3_the_largest_amounts_are_exact() {
    let most = i64::MAX as u64;
    let mut bank = Bank::with(&[(i64::MAX, most), (0, 0), (0, 0)]);
    let payments = [transfer(1, 1, 2, most), transfer(2, 1, 3, most), transfer(3, 1, 2, 1)];
    payments.into_iter().for_each(|payment| bank.reserve(payment));
    bank.finish();
    assert_eq!(
        payments.map(|it| bank.outcome(it).unwrap()),
        [Settled, Settled, Declined(InsufficientFunds)]
    );
    assert_eq!(bank.balance(1), -i64::MAX);
}

#[test]
fn p4_a_read_waits_for_the_debits_it_found_and_leaves_out_later_credits() {
    let mut bank = Bank::with(&[(100, 0), (500, 0)]);
    bank.reserve(transfer(1, 1, 2, 30));
    bank.reserve(transfer(2, 1, 99, 20));
    bank.begin_read("statement", 1);
    assert_eq!(bank.submit(transfer(3, 2, 1, 500)), Some(Settled));
    assert_eq!(bank.submit(transfer(4, 1, 2, 7)), Some(Settled));
    assert_eq!(bank.balances_read, []);
    bank.finish();
    assert_eq!(bank.balances_read, [("statement", 70)]);
}

#[test]
fn p4_reads_that_overlap_each_count_just_the_debits_they_found() {
    let mut bank = Bank::with(&[(1000, 0), (0, 0)]);
    let debits =
        [(1, 100), (2, 20), (3, 3), (4, 400)].map(|(id, amount)| transfer(id, 1, 2, amount));
    bank.reserve(debits[0]);
    bank.begin_read("first", 1);
    bank.reserve(debits[1]);
    bank.begin_read("second", 1);
    bank.submit(debits[1]);
    bank.begin_read("third", 1);
    bank.submit(debits[2]);
    bank.reserve(debits[3]);
    bank.begin_read("fourth", 1);
    bank.submit(debits[0]);
    assert_eq!(bank.balances_read, [("first", 900), ("second", 880), ("third", 880)]);
    bank.finish();
    assert_eq!(bank.balances_read[3..], [("fourth", 477)]);
}

#[test]
fn p6_a_debit_is_not_declined_for_a_reservation_that_is_then_released() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    bank.reserve(transfer(1, 1, 99, 100));
    let payment = transfer(2, 1, 2, 100);
    assert_eq!(bank.submit(payment), None);
    bank.finish();
    assert_eq!(bank.outcome(payment), Some(Settled));
}

#[test]
fn p6_a_large_debit_is_neither_declined_nor_starved_by_small_ones_that_pass_it() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    let doomed = [1, 2, 3].map(|id| transfer(id, 1, 99, 10));
    let large = transfer(9, 1, 2, 100);
    bank.reserve(doomed[0]);
    bank.submit(large);
    bank.reserve(doomed[1]);
    bank.submit(doomed[0]);
    assert_eq!(bank.outcome(large), None);
    // All that it found has ended, so this one may not pass it.
    bank.reserve(doomed[2]);
    bank.submit(doomed[1]);
    assert_eq!(bank.outcome(large), Some(Settled));
    bank.finish();
}

#[test]
fn p7_transfers_in_flight_finish_after_a_restart_from_checkpoints() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    let (reserved, parked) = (transfer(1, 1, 2, 70), transfer(2, 1, 2, 70));
    bank.reserve(reserved);
    bank.submit(parked);
    bank.claim(reserved);
    bank.restore(bank.images());
    bank.finish();
    assert_eq!(
        (bank.outcome(reserved), bank.outcome(parked)),
        (Some(Settled), Some(Declined(InsufficientFunds)))
    );
}

#[test]
fn p3_a_checkpoint_being_written_neither_sees_nor_hides_later_transfers() {
    let mut bank = Bank::with(&[(100, 0), (0, 0), (0, 0)]);
    let balances = |bank: &Bank| [1, 2, 3].map(|account| bank.balance(account));
    let first = bank.images();
    bank.submit(transfer(1, 1, 2, 30));
    let second = bank.images();
    bank.submit(transfer(2, 2, 3, 10));
    assert_eq!(balances(&bank), [70, 20, 10]);
    let (mut early, mut late) = (Bank::with(&[]), Bank::with(&[]));
    early.restore(first);
    late.restore(second);
    bank.submit(transfer(3, 1, 3, 1));
    bank.submit(transfer(4, 3, 2, 2));
    assert_eq!([&early, &late, &bank].map(balances), [[100, 0, 0], [70, 30, 0], [69, 22, 9]]);
}

#[test]
fn opening_an_account_again_changes_nothing_and_tells_whether_the_terms_differ() {
    let mut bank = Bank::with(&[(100, 5), (0, 0)]);
    bank.submit(transfer(1, 1, 2, 30));
    assert_eq!(bank.open(1, 100, 5), OpeningResult::AlreadyOpen);
    assert_eq!(bank.open(1, 70, 5), OpeningResult::Conflict);
    assert_eq!(bank.open(1, 100, 6), OpeningResult::Conflict);
    assert_eq!(bank.balance(1), 70);
}

#[test]
fn a_checkpoint_holds_the_instant_at_which_it_was_taken() {
    let placement = Placement { key: [1; 16], partitions: 1.try_into().unwrap() };
    let mut partition = Partition::new(PartitionId(0), placement);
    let opening = |number: u64| {
        Opening::new(
            number.try_into().unwrap(),
            1.try_into().unwrap(),
            Balance(9),
            Default::default(),
        )
        .unwrap()
    };
    partition.apply(
        Command::Open(CallRef(0), (1..=3000).map(opening).collect(), Default::default()),
        &mut Vec::new(),
    );
    partition.take_records();
    let image = partition.image();
    partition.apply(
        Command::Open(CallRef(0), (3001..=5000).map(opening).collect(), Default::default()),
        &mut Vec::new(),
    );
    let mut bytes = Vec::new();
    image.write_to(&mut bytes).unwrap();
    let restored = Partition::read_from(&mut &bytes[..]).unwrap();
    assert_eq!((restored.account_count(), partition.account_count()), (3000, 5000));
    assert!((1..=3000).all(|number| restored.account(opening(number).account).is_some()));
    assert!(Partition::read_from(&mut &bytes[..bytes.len() - 1]).is_err());
}

#[test]
fn structured_account_numbers_spread_evenly() {
    let placement = Placement { key: [1; 16], partitions: 6.try_into().unwrap() };
    let mut counts = [0; 6];
    (1..=60_000u64).for_each(|n| {
        counts[placement.of_account(((n * 6) << 32).try_into().unwrap()).index()] += 1
    });
    assert!(counts.iter().all(|count| (9_500..10_500).contains(count)), "{counts:?}");
}

#[test]
fn the_longest_record_is_read_back_and_any_damage_to_it_is_found() {
    let at = ArchiveOffset(1 << 40);
    let record = Record::Posted(Posting {
        transfer: TransferId(u128::MAX),
        account: u64::MAX.try_into().unwrap(),
        member: 65_535.try_into().unwrap(),
        change: -i64::MAX,
        balance: Balance(-i64::MAX),
        cutoff: CutoffNumber(u64::MAX),
        late: true,
        counterparty: u64::MAX.try_into().ok(),
        previous: ArchiveOffset(u64::MAX),
        skip_link: u64::MAX,
        mark: Default::default(),
    });
    let mut batch = ArchiveBatch::at(at);
    batch.push(&record);
    assert_eq!(Record::decode(&batch.bytes, at), Ok((record, batch.bytes.len())));
    assert!(Record::decode(&batch.bytes, ArchiveOffset(0)).is_err());
    for place in 0..batch.bytes.len() {
        let mut damaged = batch.bytes.clone();
        damaged[place] ^= 1;
        assert!(Record::decode(&damaged, at).is_err());
        assert!(Record::decode(&batch.bytes[..place], at).is_err());
    }
}
