//! Reading one partition's archive back, and what that costs.

use meridian_ledger::{
    AdminAction, AdminOp, ArchiveLookup, ArchiveOffset, Balance, CallRef, Command, CutTag,
    CutoffNumber, FeedCursor, FeedRequest, Movement, Opening, Partition, PartitionId, Period,
    Placement, Rebuild, Record, Request, Rest, Scan, ScanResult, StatementRequest, TransferId,
};

use crate::bank::transfer;

/// A ledger of one partition, in which member n has account n.
struct Shelf {
    partition: Partition,
    archive: Vec<u8>,
}

impl Shelf {
    fn new() -> Self {
        let placement = Placement { key: [1; 16], partitions: 1.try_into().unwrap() };
        let mut partition = Partition::new(PartitionId(0), placement);
        let opening = |number: u64| {
            let (account, member) = (number.try_into().unwrap(), number.try_into().unwrap());
            Opening::new(account, member, Balance(1 << 40), Default::default()).unwrap()
        };
        partition.apply(
            Command::Open(CallRef(0), (1..=3).map(opening).collect(), Default::default()),
            &mut vec![],
        );
        Self { partition, archive: Vec::new() }
    }

    fn pay(&mut self, ids: impl IntoIterator<Item = u128>, debit: u64, credit: u64) {
        for id in ids {
            let request = Request { transfer: transfer(id, debit, credit, 1), origin: CallRef(0) };
            let claim =
                Command::Claim(request, ArchiveLookup::AbsentBelow(self.partition.archive_end()));
            self.partition.apply(claim, &mut Vec::new());
            self.partition.apply(Command::Reserve(request), &mut Vec::new());
        }
        self.archive.extend(self.partition.take_records().unwrap().bytes);
    }

    fn cut_off(&mut self, id: u128) {
        let order = AdminOp::new(TransferId(id), AdminAction::CutOff);
        self.partition.apply(Command::AdminOp(CallRef(0), order.into()), &mut Vec::new());
    }

    /// What a restore of a backup taken now would hold.
    fn restored(&mut self) -> Self {
        self.partition.apply(Command::Cut(CutTag(1)), &mut Vec::new());
        let mut revival = Rebuild::new((**self.partition.backup_cut().unwrap()).clone());
        revival.read(&self.archive).unwrap();
        let partition = revival.finish().unwrap();
        Self { partition, archive: self.archive.clone() }
    }

    /// Also says how many records it took.
    fn run(&self, reading: Scan) -> (ScanResult, usize) {
        let mut visits = 0;
        let excerpt = reading.run(&mut |at: ArchiveOffset| {
            visits += 1;
            Some(Record::decode(&self.archive[at.0 as usize..], at).unwrap().0)
        });
        (excerpt.unwrap(), visits)
    }

    /// As a leader answers.
    fn feed(&self, member: u64, after: FeedCursor, room: u16) -> (ScanResult, usize) {
        let request = FeedRequest { member: member.try_into().unwrap(), after, room, share: room };
        self.partition
            .plan_feed(request)
            .map_or((ScanResult::CursorLost, 0), |plan| self.run(Scan::Feed(plan)))
    }

    fn turn_page(&self, member: u64, place: &mut FeedCursor, room: u16) -> (Vec<Movement>, usize) {
        let (ScanResult::Feed(excerpt), visits) = self.feed(member, *place, room) else {
            panic!("it is lost")
        };
        excerpt.movements.iter().for_each(|movement| place.pass(movement));
        (excerpt.movements, visits)
    }
}

fn ids(movements: &[Movement]) -> Vec<u128> {
    movements.iter().map(|movement| movement.transfer.0).collect()
}

#[test]
fn a_feed_has_every_posting_once_whatever_the_size_of_its_pages() {
    let mut shelf = Shelf::new();
    shelf.pay(0..4_400, 1, 2);
    for room in [1, 15, 16, 17, 256, 1_000] {
        let mut place = FeedCursor::default();
        let pages = std::iter::repeat_with(|| shelf.turn_page(2, &mut place, room).0);
        let read: Vec<_> = pages.take_while(|page| !page.is_empty()).flatten().collect();
        assert_eq!(ids(&read), Vec::from_iter(0..4_400), "in pages of {room}");
    }
}

#[test]
fn a_follower_gets_each_posting_as_it_comes_and_costs_nothing_in_between() {
    let (mut shelf, mut place) = (Shelf::new(), FeedCursor::default());
    for id in 0..300 {
        shelf.pay([id], 1, 2);
        assert_eq!(ids(&shelf.turn_page(2, &mut place, 10).0), [id]);
        assert_eq!(shelf.turn_page(2, &mut place, 10), (Vec::new(), 0));
    }
}

#[test]
fn a_page_costs_what_its_own_postings_do_however_busy_others_are_and_however_old_it_is() {
    let mut shelf = Shelf::new();
    for id in 0..5 {
        shelf.pay([id], 1, 3);
        shelf.pay((1..=1_000).map(|other| other << 8 | id), 1, 2);
    }
    let (quiet, visits) = shelf.turn_page(3, &mut FeedCursor::default(), 100);
    assert_eq!((ids(&quiet), visits), (vec![0, 1, 2, 3, 4], 5));
    let (oldest, visits) = shelf.turn_page(2, &mut FeedCursor::default(), 10);
    assert_eq!((oldest.len(), visits), (10, 13));
}

#[test]
fn a_place_in_a_history_that_was_given_up_is_told_so_and_never_skips() {
    let (mut lost, mut kept, mut place) = (Shelf::new(), Shelf::new(), FeedCursor::default());
    lost.pay([1, 2, 3], 1, 2);
    lost.turn_page(2, &mut place, 10);
    for id in [1, 7, 8, 9] {
        kept.pay([id], 1, 2);
        assert!(matches!(kept.feed(2, place, 10).0, ScanResult::CursorLost), "after {id}");
    }
}

#[test]
fn a_place_is_lost_though_its_last_posting_came_about_again_in_the_new_history() {
    let (mut lost, mut kept, mut place) = (Shelf::new(), Shelf::new(), FeedCursor::default());
    lost.pay([1, 2, 3], 1, 2);
    lost.turn_page(2, &mut place, 10);
    kept.pay([1, 7, 3, 4], 1, 2);
    assert!(matches!(kept.feed(2, place, 10).0, ScanResult::CursorLost));
}

#[test]
fn after_a_restore_a_place_within_the_cut_goes_on_and_one_beyond_it_is_lost() {
    let (mut old, mut within) = (Shelf::new(), FeedCursor::default());
    old.pay([1, 2], 1, 2);
    old.turn_page(2, &mut within, 10);
    let (mut new, mut beyond) = (old.restored(), within);
    old.pay([3], 1, 2);
    old.turn_page(2, &mut beyond, 10);

    for id in [7, 8, 9] {
        assert!(
            matches!(new.feed(2, beyond, 10).0, ScanResult::CursorLost),
            "before transfer {id}"
        );
        new.pay([id], 1, 2);
    }
    assert_eq!(ids(&new.turn_page(2, &mut within, 10).0), [7, 8, 9]);
}

#[test]
fn any_place_at_all_gives_only_the_members_own_postings() {
    let mut shelf = Shelf::new();
    shelf.pay(0..40, 1, 2);
    for count in [0, 1, 39, 40, 41, u64::MAX] {
        let place =
            postcard::from_bytes(&postcard::to_stdvec(&(count, [0_u8; 4])).unwrap()).unwrap();
        for (member, postings) in [(2, 40), (3, 0)] {
            match shelf.feed(member, place, 1_000).0 {
                ScanResult::Feed(excerpt) => {
                    assert_eq!((count, excerpt.movements.len()), (0, postings))
                }
                _ => assert_ne!(count, 0),
            }
        }
    }
}

#[test]
fn a_statement_of_an_old_cutoff_passes_over_a_busy_accounts_later_postings() {
    let mut shelf = Shelf::new();
    shelf.pay(0..20, 1, 2);
    shelf.cut_off(1);
    shelf.pay(20..23, 1, 2);
    shelf.cut_off(2);
    shelf.pay(1_000..100_000, 1, 2);
    // Long enough for the account to be forgotten.
    shelf.pay(100_000..150_000, 1, 3);
    shelf.pay(150_000..200_000, 2, 1);
    shelf.cut_off(3);
    shelf.pay(200_000..250_000, 3, 2);
    let period = Period { after: CutoffNumber(1), through: Some(CutoffNumber(2)) };
    let request =
        StatementRequest { account: 2.try_into().unwrap(), period, from: None, limit: 10 };
    let reading = Scan::Statement(shelf.partition.plan_statement(request).unwrap());
    let (ScanResult::Statement(page), visits) = shelf.run(reading) else {
        panic!("it is no statement")
    };
    assert_eq!(
        (ids(&page.movements), page.rest),
        (vec![22, 21, 20], Rest::OpeningBalance(Balance((1 << 40) + 20)))
    );
    assert!(visits < 64, "it read {visits} records");
}

#[test]
fn a_statement_runs_back_from_the_newest_posting_to_the_opening_balance() {
    let mut shelf = Shelf::new();
    shelf.pay(0..5, 1, 2);
    let (mut from, mut pages) = (None, Vec::new());
    let opening = loop {
        let request = StatementRequest {
            account: 2.try_into().unwrap(),
            period: Period::default(),
            from,
            limit: 2,
        };
        let reading = Scan::Statement(shelf.partition.plan_statement(request).unwrap());
        let (ScanResult::Statement(page), _) = shelf.run(reading) else {
            panic!("it is no statement")
        };
        pages.push(ids(&page.movements));
        match page.rest {
            Rest::From(place) => from = Some(place),
            Rest::OpeningBalance(balance) => break balance,
        }
        shelf.pay([100 + pages.len() as u128], 1, 2);
    };
    assert_eq!((pages, opening), (vec![vec![4, 3], vec![2, 1], vec![0]], Balance(1 << 40)));
}
