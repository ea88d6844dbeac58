//! What must stay the same from one release to the next.
//!
//! During a rolling upgrade two releases execute the same entries, and an upgraded node executes
//! entries whose receipts the earlier release logged. Nothing in a log says which rules apply to an
//! entry, so any difference in their results halts nodes, and may give one transfer two answers.

use meridian_ledger::{AdminAction, Change, Partition, Timestamp};

use crate::bank::{Bank, account, transfer};

/// If this fails, the change cannot be rolled out one node at a time: see "Upgrade" in
/// docs/operations.md. Raise the versions of the peer protocol, the data directory and the log entry
/// together with these numbers, so that the two releases refuse each other.
///
/// A new version of `postcard` can also cause that, because the checksum of a message depends on the
/// pieces in which it is serialized.
#[test]
fn this_release_executes_a_history_exactly_as_the_last_one_did() {
    let mut bank = Bank::with(&[(100, 0), (0, 20), (i64::MAX - 100, 0), (1_000, 0)]);
    bank.clocks = [5, 9, 7, 3].map(Timestamp);
    // A credit that is spent too early, two rivals for an ID, and an account that does not exist.
    bank.submit_all([
        transfer(1, 1, 2, 60),
        transfer(2, 2, 4, 50),
        transfer(1, 4, 1, 1),
        transfer(3, 1, 9, 1),
    ]);
    // A credit that is postponed, with a transfer chained to it, and one that overflows.
    bank.send_chain(&[transfer(4, 4, 3, 70), transfer(5, 4, 1, 5)]);
    bank.submit_all([transfer(6, 2, 3, 40), transfer(7, 4, 3, 101)]);
    let changes = [
        Change::Fund(account(1), 7.try_into().unwrap()),
        Change::SetLimit(account(2), 5.try_into().unwrap()),
        Change::Close(account(4)),
        Change::Block(account(1)),
        Change::Suspend(2.try_into().unwrap()),
    ];
    (1..).zip(changes).for_each(|(id, change)| _ = bank.change(id, change));
    bank.send_op(9, AdminAction::CutOff);
    bank.submit_all([transfer(8, 1, 4, 1), transfer(9, 4, 2, 1), transfer(10, 4, 3, 1)]);
    bank.finish();

    // The logs hold the receipts, and those hold the digests of everything that was archived.
    let logs = postcard::to_stdvec(&bank.logs).unwrap();
    let hash =
        logs.iter().fold(0_u64, |hash, &byte| hash.wrapping_mul(257).wrapping_add(byte.into()));
    assert_eq!((hash, Partition::DEDUP_WINDOW), (10_482_101_634_760_126_894, 32_768));
}
