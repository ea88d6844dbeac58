//! A member chooses its transfers' IDs, and so 16 bytes of each record. No ID passes for a record.

use ledger::{ArchiveBatch, Record, Transfer, TransferId};
use node::disk::Job;

use crate::books::{Books, PLACEMENT};
use crate::fetching::newcomer_at;
use crate::machine::{Machine, PARTITION, flip, open_books, overwrite, wait_until};
use crate::unknown_formats::archive_record;

const SEGMENT: &str = "archive/0/000000000000.segment";
/// The body of `Record::ByOperator` begins with this.
const BY_OPERATOR: u8 = 9;

/// Books of `count` transfers. The one at `place` has an ID that begins with these bytes.
fn books_with(count: usize, place: usize, start: &[u8]) -> (Books, Vec<ArchiveBatch>, [u8; 16]) {
    let (mut books, opened) = open_books();
    let mut transfers: Vec<Transfer> = (0..count).map(|_| books.fresh_transfer()).collect();
    let ids = (0..=u8::MAX).map(|filler| {
        let mut bytes = [filler; 16];
        bytes[..start.len()].copy_from_slice(start);
        TransferId(u128::from_le_bytes(bytes))
    });
    transfers[place].id = ids.rev().find(|&id| PLACEMENT.of_id(id) == PARTITION).unwrap();
    let id = transfers[place].id.0.to_le_bytes();
    let settled = books.settle_these(transfers).0;
    (books, vec![opened, settled], id)
}

fn replica(books: &Books, batches: &[ArchiveBatch]) -> Machine {
    let machine = Machine::founder(&[PARTITION]);
    batches.iter().for_each(|batch| machine.submit(Job::Archive(PARTITION, batch.clone().into())));
    machine.checkpoint(books, 10);
    machine
}

/// Where the last record has this ID.
fn place_of(id: [u8; 16], batches: &[ArchiveBatch]) -> usize {
    batches[1].start.0 as usize + batches[1].bytes.windows(16).rposition(|it| it == id).unwrap()
}

/// Each record near the end of the archive gets its turn, and so does the one that a fetch begins to compare in.
#[test]
fn an_id_that_looks_like_an_unknown_record_does_not_stop_the_source_of_a_fetch() {
    const COUNT: usize = 8;
    let mut was_in_the_way = false;
    for place in 0..COUNT {
        let (_, batches, id) = books_with(COUNT, place, b"a first try");
        let at = place_of(id, &batches);
        let forgery = [archive_record(&[BY_OPERATOR, 0], at), archive_record(&[127], at + 7)];
        let (books, batches, id) = books_with(COUNT, place, &forgery.concat());
        assert_eq!(place_of(id, &batches), at);
        let compared_from = books.ledger.archive_end().0 as usize - Record::LEN_MAX;
        was_in_the_way |= (at..at + 30).contains(&compared_from);

        let (source, third) = (replica(&books, &batches), replica(&books, &batches));
        assert!(newcomer_at(&source).fetch().is_some());
        // Whatever the source has noted, it has judged by the time that it repairs this.
        flip(&source.path(SEGMENT), 100);
        source.connect_to(&third);
        wait_until("it is repaired", || {
            source.expect_no_failure();
            source.archive_bytes() == third.archive_bytes()
        });
    }
    assert!(was_in_the_way);
}

/// The ID holds the start of a record whose checksum is zero, so a lost sector after it completes that record.
#[test]
fn an_id_that_a_lost_sector_turns_into_a_record_does_not_prevent_the_repair() {
    // The archive is shorter than a block, so nothing is packed.
    let (_, batches, id) = books_with(50, 25, b"a first try");
    let at = place_of(id, &batches);
    // A CRC is linear, so some of these flips together give any checksum.
    let body = |flips: u64| {
        let digits = (0..8).map(|digit| (flips >> (7 * digit)) as u8 | 0x80);
        Vec::from_iter([BY_OPERATOR].into_iter().chain(digits).chain([1]))
    };
    let checksum =
        |flips| u32::from_le_bytes(*archive_record(&body(flips), at).last_chunk().unwrap());
    let mut basis = Vec::<(u32, u64)>::new();
    let reduce = |basis: &[(u32, u64)], start: (u32, u64)| {
        basis.iter().fold(start, |it, by| it.min((it.0 ^ by.0, it.1 ^ by.1)))
    };
    for flip in (0..56).map(|bit| 1 << bit) {
        let rest = reduce(&basis, (checksum(flip) ^ checksum(0), flip));
        basis.extend(Some(rest).filter(|it| it.0 != 0));
    }
    let forgery = archive_record(&body(reduce(&basis, (checksum(0), 0)).1), at);
    let (start, zeros) = forgery.split_at(11);
    assert_eq!(zeros, [0; 4]);

    let (books, batches, id) = books_with(50, 25, start);
    assert_eq!(place_of(id, &batches), at);
    let (machine, peer) = (replica(&books, &batches), replica(&books, &batches));
    overwrite(&machine.path(SEGMENT), (at + start.len()) as u64, &[0; 512]);
    assert!(machine.archive_bytes() != peer.archive_bytes());
    machine.connect_to(&peer);
    wait_until("it is repaired", || machine.archive_bytes() == peer.archive_bytes());
}
