//! What a verification reads.

use ledger::{
    ArchiveOffset, CallRef, Command, FollowUp, Preparation, Proof, ReturnId, Rules, Upgrade,
};
use node::disk::Job;
use service::StoredPart;

use crate::books::PLACEMENT;
use crate::machine::{Machine, PARTITION};

/// A search for the step before a return would need a second reading, and one more for each few million returns.
#[test]
fn a_sound_archive_is_read_once_although_it_has_a_return() {
    let (machine, mut books, settled) = Machine::with_history(1_000);
    books.execute(vec![Command::Upgrade(Upgrade::of_new_ledger(Rules::PAYMENTS).into())]);
    let (original, absent_below) = (settled[0].0, books.ledger.archive_end());
    let whole = FollowUp::Return(ReturnId([1; 16]), original.transfer.amount, Default::default());
    let mut preparation = Preparation::new(original.transfer.id, whole);
    preparation.found(original.into(), None);
    let request = preparation.absent(absent_below, CallRef(0), &PLACEMENT).unwrap();
    books.execute(vec![Command::Step(request.into())]);
    books.execute(Vec::new());
    let batch = books.ledger.take_records().unwrap();
    assert_eq!(batch.decisions.len(), 1);
    machine.submit(Job::Archive(PARTITION, batch.into()));

    let (proof, mut read) = (Proof::begin(books.ledger.image(), || {}), 0);
    let check = machine.store().check(proof, u64::MAX, &mut |part, len| {
        read += if part == StoredPart::Archive { len as u64 } else { 0 };
        Ok(())
    });
    assert_eq!(check.evidence.unwrap().discrepancies, []);
    assert_eq!(ArchiveOffset(read), books.ledger.archive_end());
}
