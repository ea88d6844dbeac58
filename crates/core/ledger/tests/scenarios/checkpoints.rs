//! What a checkpoint holds.

use meridian_ledger::Change::{Block, Fund, SetLimit};
use meridian_ledger::{
    Balance, CallRef, CheckpointImage, Command, Opening, Partition, PartitionId, Placement,
};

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

/// Each image that can still be read after one bit of an account's row has flipped.
fn corrupt_images() -> Vec<Vec<u8>> {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    bank.submit_all([transfer(1, 1, 2, 30), transfer(2, 1, 2, 1)]);
    bank.change(1, SetLimit(account(1), 50.try_into().unwrap()));
    bank.change(2, Fund(account(1), 5.try_into().unwrap()));
    bank.change(3, Block(account(1)));
    let mut bytes = Vec::new();
    bank.images().remove(1).write_to(&mut bytes).unwrap();
    // The version and the header come first. The row's `amended` lies before its last four bytes.
    let rows = 9 + u64::from_le_bytes(bytes[1..9].try_into().unwrap()) as usize + 8;
    let places = (rows..bytes.len()).filter(|&place| place != bytes.len() - 5);
    let flipped =
        places.flat_map(|place| (0..8).map(move |bit| (place, bit))).map(|(place, bit)| {
            let mut flipped = bytes.clone();
            flipped[place] ^= 1 << bit;
            flipped
        });
    let is_readable = |bytes: &Vec<u8>| CheckpointImage::read_over(None, &mut &bytes[..]).is_ok();
    let images: Vec<_> = flipped.filter(is_readable).collect();
    assert!(images.len() > 64, "{}", images.len());
    images
}

#[test]
fn p3_a_checkpoint_with_a_corrupt_account_is_not_loaded() {
    for bytes in corrupt_images() {
        assert!(Partition::read_from(&mut &bytes[..]).is_err());
    }
}

#[test]
fn p3_a_replica_with_a_corrupt_account_writes_no_checkpoint_even_of_the_other_accounts() {
    for bytes in corrupt_images() {
        let image = CheckpointImage::read_over(None, &mut &bytes[..]).unwrap();
        for since in [Default::default(), image.extent()] {
            assert!(image.clone().write_changes(since, &mut Vec::new()).is_err());
        }
    }
}
