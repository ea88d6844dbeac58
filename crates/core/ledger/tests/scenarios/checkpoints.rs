//! What a checkpoint holds.

use meridian_ledger::{Balance, CallRef, Command, Opening, Partition, PartitionId, Placement};

use crate::bank::{Bank, account, transfer};
use crate::replica::{execute_alone, reload};

#[test]
fn p3_a_checkpoint_being_written_neither_sees_nor_hides_later_transfers() {
    let mut bank = Bank::with(&[(100, 0), (0, 0), (0, 0)]);
    let first = bank.images();
    bank.submit(transfer(1, 1, 2, 30));
    let second = bank.images();
    bank.submit(transfer(2, 2, 3, 10));
    assert_eq!([1, 2, 3].map(|number| bank.balance(number)), [70, 20, 10]);
    let [early, late] = [first, second].map(|images| {
        let partitions: Vec<_> = images.into_iter().map(reload).collect();
        [1, 2, 3].map(|it| partitions[it as usize].account(account(it)).unwrap().balance.0)
    });
    bank.submit(transfer(3, 1, 3, 1));
    bank.submit(transfer(4, 3, 2, 2));
    let now = [1, 2, 3].map(|number| bank.balance(number));
    assert_eq!([early, late, now], [[100, 0, 0], [70, 30, 0], [69, 22, 9]]);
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
    partition = execute_alone(
        partition,
        vec![Command::Open(CallRef(0), (1..=3000).map(opening).collect(), Default::default())],
    );
    partition.take_records();
    let image = partition.image();
    partition = execute_alone(
        partition,
        vec![Command::Open(CallRef(0), (3001..=5000).map(opening).collect(), Default::default())],
    );
    let mut bytes = Vec::new();
    image.write_to(&mut bytes).unwrap();
    let restored = Partition::read_from(&mut &bytes[..]).unwrap();
    assert_eq!((restored.account_count(), partition.account_count()), (3000, 5000));
    assert!((1..=3000).all(|number| restored.account(opening(number).account).is_some()));
    assert!(Partition::read_from(&mut &bytes[..bytes.len() - 1]).is_err());
}
