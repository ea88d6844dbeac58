//! The ledger's rules, one scenario each, and `random`, which tries them together against a naive
//! ledger. The simulator tries them under Raft, and with faults of disks and networks.

mod admin;
mod answers;
mod bank;
mod caps;
mod checkpoints;
mod epochs;
mod feeds;
mod malformed;
mod members;
mod old_records;
mod ordered;
mod ordered_payments;
mod oversight;
mod pause;
mod payments;
mod proofs;
mod random;
mod receipts;
mod replica;
mod rules_5;
mod rules_7;
mod stopped_debits;
mod times;
mod transfers;
mod upgrades;

use meridian_ledger::{
    ArchiveBatch, ArchiveOffset, Balance, CallRef, Change, Command, CutoffNumber, Event, Opening,
    OpeningBatch, OpeningResult, Placement, Posting, Record, Timestamp, TransferId,
};

use crate::bank::{Bank, transfer};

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
fn a_resent_batch_of_openings_gets_its_first_answer_and_is_audited_once() {
    use OpeningResult::{AlreadyOpen, Conflict, Opened};
    let mut bank = Bank::with(&[(0, 0)]);
    let partition = bank.partition_of(1);
    let new: Vec<_> = (2..).filter(|&it| bank.partition_of(it) == partition).take(2).collect();
    let mut send = |id: u64, terms: &[(u64, i64)]| {
        let opening = |&(number, balance): &(u64, i64)| {
            let (account, member) = (number.try_into().unwrap(), number.try_into().unwrap());
            Opening::new(account, member, Balance(balance), Default::default()).unwrap()
        };
        let batch = OpeningBatch { id: id.try_into().ok(), ..Default::default() };
        bank.queue(
            partition,
            Command::Open(CallRef(0), terms.iter().map(opening).collect(), batch),
        );
        bank.run_epoch();
        match bank.replica(partition).events.last() {
            Some(Event::Opened(_, results)) => results.clone(),
            other => panic!("the last answer is {other:?}"),
        }
    };
    let batch = [(1, 0), (new[0], 5), (new[0], 5), (new[0], 6)];
    assert_eq!(send(7, &batch), [AlreadyOpen, Opened, AlreadyOpen, Conflict]);
    assert_eq!(send(8, &[(new[0], 5), (new[1], 0)]), [AlreadyOpen, Opened]);
    assert_eq!(send(7, &batch), [AlreadyOpen, Opened, AlreadyOpen, Conflict]);
    assert_eq!(send(8, &[(new[0], 5), (new[1], 0)]), [AlreadyOpen, Opened]);
    assert_eq!(send(0, &batch), [AlreadyOpen, AlreadyOpen, AlreadyOpen, Conflict]);
    assert_eq!(bank.audit_log().len(), 3);
}

#[test]
fn an_opening_balance_moves_no_money_to_or_from_a_suspended_member() {
    let mut bank = Bank::with(&[(100, 0)]);
    for member in [2_u64, 3] {
        bank.change(member.into(), Change::Suspend(member.try_into().unwrap()));
    }
    assert_eq!(bank.open(2, 500, 0), OpeningResult::MemberSuspended);
    assert_eq!(bank.open(2, -5, 10), OpeningResult::MemberSuspended);
    assert_eq!(bank.open(3, 0, 10), OpeningResult::Opened);

    bank.change(4, Change::Reinstate(2.try_into().unwrap()));
    assert_eq!(bank.open(2, 500, 0), OpeningResult::Opened);
    // A retry of an opening that took effect must not say that it was refused.
    bank.change(5, Change::Suspend(2.try_into().unwrap()));
    assert_eq!(bank.open(2, 500, 0), OpeningResult::AlreadyOpen);
}

#[test]
fn a_partition_takes_no_more_members_than_a_cutoff_can_report() {
    const MEMBERS_MAX: u64 = (1 << 17) / 4;
    let mut bank = Bank::with(&[]);
    let partition = bank.partition_of(1);
    let numbers = (1..).filter(|&number| bank.partition_of(number) == partition);
    // One member too many asks for an account, and then the first asks for another.
    let open = |(number, member): (u64, u64)| {
        let (account, member) = (number.try_into().unwrap(), member.try_into().unwrap());
        Opening::new(account, member, Balance(0), Default::default()).unwrap()
    };
    let openings = numbers.zip((1..=MEMBERS_MAX + 1).chain([1])).map(open).collect();
    bank.queue(partition, Command::Open(CallRef(0), openings, Default::default()));
    bank.run_epoch();
    let Some(Event::Opened(_, results)) = bank.replica(partition).events.last() else { panic!() };
    use OpeningResult::{Opened, TooManyMembers};
    assert_eq!(results[MEMBERS_MAX as usize - 1..], [Opened, TooManyMembers, Opened]);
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
        time: Timestamp(u64::MAX),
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
