//! What must hold for any two stores, `a` and `b`, that keep their objects as files in these folders.

use std::fs;
use std::path::PathBuf;

use meridian_objects::Fault::{Conflict, Damaged, Missing};
use meridian_objects::{CONTENT_LEN, Name, Series, Stores};
use uuid::Uuid;

use crate::{SERIES, at, faults, segment};

pub struct Pair {
    pub stores: Stores,
    pub folders: [PathBuf; 2],
}

impl Pair {
    pub fn files(&self, name: Name) -> [PathBuf; 2] {
        self.folders.each_ref().map(|folder| folder.join(name.to_string()))
    }
}

/// Makes a test of each promise, given a function that returns a guard and a [`Pair`].
macro_rules! tests {
    ($(#[$attribute:meta])? $setup:ident) => {
        crate::contract::tests!($(#[$attribute])? $setup, any_part_reads_as_it_was_uploaded);
        crate::contract::tests!($(#[$attribute])? $setup, a_spoilt_object_is_never_data_and_is_mended);
        crate::contract::tests!($(#[$attribute])? $setup, another_history_is_never_overwritten);
        crate::contract::tests!($(#[$attribute])? $setup, copies_that_are_damaged_apart_mend_each_other);
        crate::contract::tests!($(#[$attribute])? $setup, a_wiped_store_is_refilled);
    };
    ($(#[$attribute:meta])? $setup:ident, $promise:ident) => {
        #[test]
        $(#[$attribute])?
        fn $promise() {
            let (_guard, pair) = $setup();
            crate::contract::$promise(&pair);
        }
    };
}
pub(crate) use tests;

pub fn any_part_reads_as_it_was_uploaded(pair @ Pair { stores, .. }: &Pair) {
    let (name, bytes) = (SERIES.name(0), segment(0));
    assert_eq!(faults(stores.read(name, 0..1)), [at("a", Missing), at("b", Missing)]);
    stores.upload(name, &bytes).unwrap();
    let written = || pair.files(name).map(|file| fs::metadata(file).unwrap().modified().unwrap());
    let first = written();
    stores.upload(name, &bytes).unwrap();
    assert_eq!(written(), first, "a repeated upload wrote again");
    stores.probe(name).unwrap();
    let end = CONTENT_LEN;
    for range in [0..0, 0..1, 0..8192, 8191..8193, 8192..8193, 5000..300_000, end - 1..end, 0..end]
    {
        let expected = &bytes[range.start as usize..range.end as usize];
        assert!(stores.read(name, range.clone()).unwrap() == expected, "{range:?}");
    }
}

pub fn a_spoilt_object_is_never_data_and_is_mended(pair @ Pair { stores, .. }: &Pair) {
    const BLOCK: usize = 8208;
    let (name, bytes) = (SERIES.name(0), segment(0));
    let sealed_as = |name| {
        stores.upload(name, &bytes).unwrap();
        fs::read(&pair.files(name)[0]).unwrap()
    };
    let (right, [a, b]) = (sealed_as(name), pair.files(name));
    let check = |how: &str, spoil: &dyn Fn(&mut Vec<u8>)| {
        let mut spoilt = right.clone();
        spoil(&mut spoilt);
        [&a, &b].into_iter().for_each(|file| fs::write(file, &spoilt).unwrap());
        let both = [at("a", Damaged), at("b", Damaged)];
        assert_eq!(faults(stores.read(name, 9000..9100)), both, "{how}");
        assert_eq!(stores.take_suspects(), [name], "{how}");
        assert_eq!(faults(stores.mend(name)), both, "{how}");
        fs::write(&b, &right).unwrap();
        assert_eq!(stores.read(name, 9000..9100).unwrap(), bytes[9000..9100], "{how}");
        assert_eq!(stores.mend(name), Ok(1), "{how}");
        assert!(fs::read(&a).unwrap() == right, "{how}");
    };
    check("a bit of a block", &|it| it[BLOCK + 5] ^= 1);
    check("a bit of a tag", &|it| it[2 * BLOCK - 1] ^= 1);
    check("blocks swapped", &|it| it[..2 * BLOCK].rotate_left(BLOCK));
    check("emptied", &|it| it.clear());
    check("cut before the part", &|it| it.truncate(BLOCK));
    check("cut within the part", &|it| it.truncate(BLOCK + 900));
    check("cut after the part", &|it| it.truncate(2 * BLOCK));
    check("lengthened", &|it| it.push(0));
    check("another segment", &|it| *it = sealed_as(SERIES.name(1)));
    check("another partition's", &|it| *it = sealed_as(Series { partition: 4, ..SERIES }.name(0)));
    let successor = Series { ledger: Uuid::from_u128(2), ..SERIES };
    check("another ledger's", &|it| *it = sealed_as(successor.name(0)));
}

pub fn copies_that_are_damaged_apart_mend_each_other(pair @ Pair { stores, .. }: &Pair) {
    let (name, mut bytes) = (SERIES.name(0), segment(0));
    let files = pair.files(name);
    let sealed = |bytes: &[u8]| {
        stores.upload(name, bytes).unwrap();
        let object = fs::read(&files[0]).unwrap();
        files.iter().for_each(|file| fs::remove_file(file).unwrap());
        object
    };
    let right = sealed(&bytes);
    bytes[1_000_000] ^= 1;
    let other_history = sealed(&bytes);
    let spoil = |mut copies: [Vec<u8>; 2]| {
        for ((file, copy), at) in files.iter().zip(&mut copies).zip([5_000_000, 5_200_000]) {
            copy[at] ^= 1;
            fs::write(file, copy).unwrap();
        }
        copies
    };
    let stored = || files.each_ref().map(|file| fs::read(file).unwrap());

    let spoilt = spoil([right.clone(), other_history]);
    assert_eq!(faults(stores.mend(name)), [at("a", Damaged), at("b", Conflict)]);
    assert!(stored() == spoilt, "two histories were mixed");

    spoil([right.clone(), right.clone()]);
    assert_eq!(stores.mend(name), Ok(2));
    assert!(stored().iter().all(|copy| *copy == right));
}

pub fn another_history_is_never_overwritten(pair @ Pair { stores, .. }: &Pair) {
    let (name, mut bytes) = (SERIES.name(0), segment(0));
    stores.upload(name, &bytes).unwrap();
    bytes[20_000_000] ^= 1;
    assert_eq!(faults(stores.upload(name, &bytes)), [at("a", Conflict), at("b", Conflict)]);

    let [a, b] = pair.files(name);
    let mut damaged = fs::read(&b).unwrap();
    damaged[0] ^= 1;
    fs::write(&b, &damaged).unwrap();
    fs::remove_file(&a).unwrap();
    assert_eq!(faults(stores.upload(name, &bytes)), [at("a", Missing), at("b", Conflict)]);
    assert!(!a.exists() && fs::read(&b).unwrap() == damaged);
}

pub fn a_wiped_store_is_refilled(pair @ Pair { stores, folders }: &Pair) {
    // They lie in two directories.
    let segments = || 999..1002;
    segments().for_each(|it| stores.upload(SERIES.name(it), &segment(it)).unwrap());
    let lacking = || [999..1000, 1000..1002].map(|it| stores.lacking(SERIES, it)).concat();
    assert_eq!(lacking(), []);
    for (store, folder) in ["a", "b"].into_iter().zip(folders) {
        fs::remove_dir_all(folder.join("v1")).unwrap();
        fs::remove_file(folder.join("label")).unwrap();
        assert_eq!(faults(stores.probe(SERIES.name(999))), [at(store, Missing)]);
        assert!(stores.faults().iter().all(|(_, fault)| fault.is_none()));
        for left in [3, 2, 1] {
            assert_eq!(lacking().len(), left);
            assert_eq!(stores.mend(lacking()[0]), Ok(1));
        }
    }
    for it in segments() {
        assert!(stores.read(SERIES.name(it), 0..CONTENT_LEN).unwrap() == segment(it));
    }

    let [lost, cut] = [999, 1001].map(|it| SERIES.name(it));
    pair.files(lost).into_iter().for_each(|file| fs::remove_file(file).unwrap());
    fs::write(&pair.files(cut)[0], "truncated").unwrap();
    assert_eq!(lacking(), [lost, cut]);
    assert_eq!(faults(stores.mend(lost)), [at("a", Missing), at("b", Missing)]);
    assert_eq!(stores.mend(cut), Ok(1));
}
