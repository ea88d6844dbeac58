//! Reading one partition's archive back, and what that costs.

use std::mem;

use meridian_ledger::{
    AdminAction, AdminOp, ArchiveBatch, ArchiveOffset, Balance, CallRef, Command, CutTag,
    CutoffNumber, FeedCursor, FeedNews, FeedRequest, FeedTail, Line, Movement, Partition,
    PartitionId, Period, Placement, Rebuild, Record, Request, Rest, Scan, ScanResult,
    StatementRequest, TimeSpan, Timestamp, TransferId,
};

use crate::bank::{opening, transfer};
use crate::replica::execute_alone;

/// A ledger of one partition, in which member n has account n.
struct Ledger {
    partition: Partition,
    archive: Vec<u8>,
}

impl Ledger {
    fn new() -> Self {
        let placement = Placement { key: [1; 16], partitions: 1.try_into().unwrap() };
        // No epoch becomes stable here, so nothing would be decided once a decision had left the window.
        let partition = Partition::with_dedup_window(PartitionId(0), placement, 1 << 18);
        let mut ledger = Self { partition, archive: Vec::new() };
        ledger.execute((1..=3).map(|number| opening(number, 1 << 40, 0)).collect());
        ledger
    }

    fn execute(&mut self, commands: Vec<Command>) {
        let empty = Partition::new(PartitionId(0), self.partition.placement());
        self.partition = execute_alone(mem::replace(&mut self.partition, empty), commands);
        self.archive.extend(self.partition.take_records().unwrap_or_default().bytes);
    }

    /// Pays in epochs of up to a thousand transfers.
    fn pay(&mut self, ids: impl IntoIterator<Item = u128>, debit: u64, credit: u64) {
        for ids in Vec::from_iter(ids).chunks(1_000) {
            let (origin, absent_below) = (CallRef(0), self.partition.archive_end());
            let request =
                |&id| Request { transfer: transfer(id, debit, credit, 1), origin, absent_below };
            self.execute(ids.iter().map(request).map(Command::Transfer).collect());
        }
    }

    fn cut_off(&mut self, id: u128) {
        let op = AdminOp::new(TransferId(id), AdminAction::CutOff);
        self.execute(vec![Command::AdminOp(CallRef(0), op.into())]);
    }

    /// What a restore of a backup taken now would hold.
    fn restored(&mut self) -> Self {
        self.execute(vec![Command::Cut(CutTag(1))]);
        let mut rebuild = Rebuild::new(*self.partition.take_backup_cut().unwrap());
        rebuild.read(&self.archive).unwrap();
        Self { partition: rebuild.finish().unwrap(), archive: self.archive.clone() }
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

    /// As a replica answers.
    fn feed(&self, member: u64, after: FeedCursor, room: u16) -> (ScanResult, usize) {
        let (member, completed) = (member.try_into().unwrap(), CutoffNumber(0));
        self.answer(FeedRequest { member, after, completed, room, share: room })
    }

    fn answer(&self, request: FeedRequest) -> (ScanResult, usize) {
        self.partition
            .plan_feed(request)
            .map_or((ScanResult::CursorLost, 0), |plan| self.run(Scan::Feed(plan)))
    }

    fn turn_page(&self, member: u64, place: &mut FeedCursor, room: u16) -> (Vec<Movement>, usize) {
        let (ScanResult::Feed(excerpt), visits) = self.feed(member, *place, room) else {
            panic!("it is lost")
        };
        excerpt.items.iter().for_each(|item| place.pass(item));
        (excerpt.items.iter().map(|item| item.movement().unwrap()).collect(), visits)
    }
}

fn ids(movements: &[Movement]) -> Vec<u128> {
    movements.iter().map(|movement| movement.transfer.0).collect()
}

fn line_ids(lines: &[Line]) -> Vec<u128> {
    lines.iter().map(|line| line.movement.transfer.0).collect()
}

/// Member 2's feed, read from a tail.
struct Follower {
    tail: FeedTail,
    /// How much of the archive the tail has been given.
    sent: usize,
    place: FeedCursor,
}

impl Follower {
    fn new(ledger: &Ledger, bytes_max: usize) -> Self {
        let (member, partition) = (2.try_into().unwrap(), &ledger.partition);
        let (mut tail, place) =
            (FeedTail::new(PartitionId(0), bytes_max), partition.feed_end(member));
        tail.take(FeedNews::Stable(partition.epoch_end().into()), &mut Vec::new());
        let end = (member, place, partition.archive_end());
        tail.take(FeedNews::Followed(end.into()), &mut Vec::new());
        Self { tail, sent: ledger.archive.len(), place }
    }

    /// Gives the tail the ledger's new records. Returns whether the member is woken.
    fn push(&mut self, ledger: &Ledger) -> bool {
        let (start, mut woken) = (mem::replace(&mut self.sent, ledger.archive.len()), Vec::new());
        let bytes = ledger.archive[start..].to_vec();
        let batch = ArchiveBatch { bytes, ..ArchiveBatch::at(ArchiveOffset(start as u64)) };
        self.tail.take(FeedNews::Records(batch.into()), &mut woken);
        self.tail.take(FeedNews::Stable(ledger.partition.epoch_end().into()), &mut woken);
        !woken.is_empty()
    }

    fn request(&self, room: u16) -> FeedRequest {
        let (member, completed) = (2.try_into().unwrap(), CutoffNumber(0));
        FeedRequest { member, after: self.place, completed, room, share: room }
    }

    /// Returns the page's length, unless the tail has none. The page must be the one that a scan gives.
    fn turn_page(&mut self, ledger: &Ledger, room: u16) -> Option<usize> {
        let page = self.tail.read(self.request(room))?;
        let (ScanResult::Feed(scanned), _) = ledger.answer(self.request(room)) else {
            panic!("the tail accepts a cursor that a scan refuses")
        };
        assert_eq!(
            (&page.items, page.complete_through),
            (&scanned.items, scanned.complete_through)
        );
        page.items.iter().for_each(|item| self.place.pass(item));
        Some(page.items.len())
    }
}

#[test]
fn a_tail_gives_the_pages_of_a_scan_and_wakes_only_for_its_members_news() {
    let mut ledger = Ledger::new();
    ledger.pay(0..7, 1, 2);
    let mut follower = Follower::new(&ledger, 1 << 20);
    ledger.pay(10..20, 1, 3);
    assert!(!follower.push(&ledger));
    ledger.pay(20..60, 1, 2);
    assert!(follower.push(&ledger));
    let pages = [0, 1, 30, 30, 30].map(|room| follower.turn_page(&ledger, room).unwrap());
    assert_eq!(pages, [0, 1, 30, 9, 0]);
    ledger.cut_off(1_000);
    assert!(follower.push(&ledger));
    assert_eq!(follower.turn_page(&ledger, 5), Some(0));
}

#[test]
fn a_tail_stays_within_its_memory_and_leaves_a_stalled_follower_to_the_archive() {
    let mut ledger = Ledger::new();
    let mut follower = Follower::new(&ledger, 20_000);
    for round in 0..50 {
        ledger.pay(round * 10..round * 10 + 10, 1, 2);
        follower.push(&ledger);
        assert!(follower.tail.bytes() <= 20_000);
    }
    assert_eq!(follower.turn_page(&ledger, 1_000), None);
    ledger.turn_page(2, &mut follower.place, 470);
    assert_eq!(follower.turn_page(&ledger, 1_000), Some(30));
    (0..2).for_each(|_| follower.tail.sweep(&mut Vec::new()));
    assert_eq!((follower.tail.bytes(), follower.turn_page(&ledger, 1)), (0, None));
}

#[test]
fn a_tail_answers_no_cursor_of_another_history() {
    let [mut ledger, mut other] = [(); 2].map(|()| Ledger::new());
    let mut follower = Follower::new(&ledger, 1 << 20);
    other.pay(0..3, 3, 2);
    other.turn_page(2, &mut follower.place, 3);
    for id in 10..15 {
        ledger.pay([id], 1, 2);
        follower.push(&ledger);
        assert_eq!([0, 9].map(|room| follower.turn_page(&ledger, room)), [None; 2]);
    }
    // Nor one that has completed a cut-off of which this history has later postings.
    ledger.cut_off(1_000);
    follower.push(&ledger);
    follower.place = Follower::new(&Ledger::new(), 0).place;
    assert!(follower.tail.read(follower.request(9)).is_some());
    for completed in [1, 2].map(CutoffNumber) {
        assert!(follower.tail.read(FeedRequest { completed, ..follower.request(9) }).is_none());
    }
}

#[test]
fn a_tail_with_a_flipped_bit_or_a_gap_gives_no_page_and_wakes_its_follower() {
    let mut ledger = Ledger::new();
    let before = Ledger { partition: ledger.restored().partition, archive: ledger.archive.clone() };
    ledger.pay(0..2, 1, 2);
    for bit in before.archive.len() * 8..ledger.archive.len() * 8 {
        let mut follower = Follower::new(&before, 1 << 20);
        ledger.archive[bit / 8] ^= 1 << (bit % 8);
        assert!(follower.push(&ledger));
        ledger.archive[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(follower.turn_page(&ledger, 9), None);
    }
    let mut follower = Follower { sent: ledger.archive.len(), ..Follower::new(&before, 1 << 20) };
    assert!(follower.push(&ledger));
    assert_eq!(follower.turn_page(&ledger, 9), None);
}

#[test]
fn a_feed_that_is_read_until_an_earlier_epoch_is_what_it_was_then() {
    let (mut ledger, mut place, mut ends) = (Ledger::new(), FeedCursor::default(), Vec::new());
    let counts = [0, 0, 1, 15, 16, 17, 255, 256, 257, 300, 511, 513];
    for pair in counts.windows(2) {
        ledger.pay(pair[0]..pair[1], 1, 2);
        if pair[1] == 257 {
            ledger.cut_off(1_000);
        }
        ledger.turn_page(2, &mut place, 1_000);
        ends.push((pair[1], place, ledger.partition.closed_cutoff(), ledger.partition.epoch_end()));
        for &(read, after, completed, _) in &ends {
            // A reader that has everything needs no record, and gets the usual empty page.
            for &(count, _, closed, end) in ends.iter().filter(|it| read < pair[1] || it.0 == read)
            {
                let member = 2.try_into().unwrap();
                let request = FeedRequest { member, after, completed, room: 1_000, share: 1_000 };
                let record = |at: ArchiveOffset, is_later| {
                    assert_eq!(at >= end.offset, is_later);
                    Some(Record::decode(&ledger.archive[at.0 as usize..], at).unwrap().0)
                };
                let plan = ledger.partition.plan_feed_until(end, request, |at| record(at, true));
                let page = plan.map(|it| match Scan::Feed(it).run(&mut |at| record(at, false)) {
                    Some(ScanResult::Feed(page)) => {
                        let ids = page.items.iter().map(|it| it.movement().unwrap().transfer.0);
                        (ids.collect(), page.complete_through)
                    }
                    other => panic!("{other:?}"),
                });
                assert_eq!(
                    page,
                    (read <= count).then(|| (Vec::from_iter(read..count), Some(closed)))
                );
            }
        }
    }
}

#[test]
fn a_feed_has_every_posting_once_whatever_the_size_of_its_pages() {
    let mut ledger = Ledger::new();
    ledger.pay(0..4_400, 1, 2);
    for room in [1, 15, 16, 17, 256, 1_000] {
        let mut place = FeedCursor::default();
        let pages = std::iter::repeat_with(|| ledger.turn_page(2, &mut place, room).0);
        let read: Vec<_> = pages.take_while(|page| !page.is_empty()).flatten().collect();
        assert_eq!(ids(&read), Vec::from_iter(0..4_400), "in pages of {room}");
    }
}

#[test]
fn a_follower_gets_each_posting_as_it_comes_and_costs_nothing_in_between() {
    let (mut ledger, mut place) = (Ledger::new(), FeedCursor::default());
    for id in 0..300 {
        ledger.pay([id], 1, 2);
        assert_eq!(ids(&ledger.turn_page(2, &mut place, 10).0), [id]);
        assert_eq!(ledger.turn_page(2, &mut place, 10), (Vec::new(), 0));
    }
}

#[test]
fn a_page_costs_what_its_own_postings_do_however_busy_others_are_and_however_old_it_is() {
    let mut ledger = Ledger::new();
    for id in 0..5 {
        ledger.pay([id], 1, 3);
        ledger.pay((1..=1_000).map(|other| other << 8 | id), 1, 2);
    }
    let (quiet, visits) = ledger.turn_page(3, &mut FeedCursor::default(), 100);
    assert_eq!((ids(&quiet), visits), (vec![0, 1, 2, 3, 4], 5));
    let (oldest, visits) = ledger.turn_page(2, &mut FeedCursor::default(), 10);
    assert_eq!((oldest.len(), visits), (10, 13));
}

#[test]
fn a_place_in_a_history_that_was_given_up_is_told_so_and_never_skips() {
    let (mut lost, mut kept, mut place) = (Ledger::new(), Ledger::new(), FeedCursor::default());
    lost.pay([1, 2, 3], 1, 2);
    lost.turn_page(2, &mut place, 10);
    for id in [1, 7, 8, 9] {
        kept.pay([id], 1, 2);
        for room in [10, 0] {
            assert!(matches!(kept.feed(2, place, room).0, ScanResult::CursorLost), "after {id}");
        }
    }
}

#[test]
fn a_place_is_lost_though_its_last_posting_came_about_again_in_the_new_history() {
    let (mut lost, mut kept, mut place) = (Ledger::new(), Ledger::new(), FeedCursor::default());
    lost.pay([1, 2, 3], 1, 2);
    lost.turn_page(2, &mut place, 10);
    kept.pay([1, 7, 3, 4], 1, 2);
    assert!(matches!(kept.feed(2, place, 10).0, ScanResult::CursorLost));
}

#[test]
fn after_a_restore_a_place_within_the_cut_goes_on_and_one_beyond_it_is_lost() {
    let (mut old, mut within) = (Ledger::new(), FeedCursor::default());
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
    let mut ledger = Ledger::new();
    ledger.pay(0..40, 1, 2);
    for count in [0, 1, 39, 40, 41, u64::MAX] {
        let place =
            postcard::from_bytes(&postcard::to_stdvec(&(count, [0_u8; 4])).unwrap()).unwrap();
        for (member, postings) in [(2, 40), (3, 0)] {
            match ledger.feed(member, place, 1_000).0 {
                ScanResult::Feed(excerpt) => {
                    assert_eq!((count, excerpt.items.len()), (0, postings))
                }
                _ => assert_ne!(count, 0),
            }
        }
    }
}

#[test]
fn a_statement_of_an_old_cutoff_passes_over_a_busy_accounts_later_postings() {
    let mut ledger = Ledger::new();
    ledger.pay(0..20, 1, 2);
    ledger.cut_off(1);
    ledger.pay(20..23, 1, 2);
    ledger.cut_off(2);
    ledger.pay(1_000..100_000, 1, 2);
    // Long enough for the account to be forgotten.
    ledger.pay(100_000..150_000, 1, 3);
    ledger.pay(150_000..200_000, 2, 1);
    ledger.cut_off(3);
    ledger.pay(200_000..250_000, 3, 2);
    let period = Period { after: CutoffNumber(1), through: Some(CutoffNumber(2)) };
    let request = StatementRequest {
        account: 2.try_into().unwrap(),
        span: Default::default(),
        period,
        from: None,
        limit: 10,
    };
    let reading = Scan::Statement(ledger.partition.plan_statement(request).unwrap());
    let (ScanResult::Statement(page), visits) = ledger.run(reading) else {
        panic!("it is no statement")
    };
    assert_eq!(
        (line_ids(&page.lines), page.rest),
        (vec![22, 21, 20], Rest::OpeningBalance(Balance((1 << 40) + 20)))
    );
    assert!(visits < 64, "it read {visits} records");
}

#[test]
fn a_statement_runs_back_from_the_newest_posting_to_the_opening_balance() {
    let mut ledger = Ledger::new();
    ledger.pay(0..5, 1, 2);
    let (mut from, mut pages) = (None, Vec::new());
    let opening = loop {
        let request = StatementRequest {
            account: 2.try_into().unwrap(),
            span: Default::default(),
            period: Period::default(),
            from,
            limit: 2,
        };
        let reading = Scan::Statement(ledger.partition.plan_statement(request).unwrap());
        let (ScanResult::Statement(page), _) = ledger.run(reading) else {
            panic!("it is no statement")
        };
        pages.push(line_ids(&page.lines));
        match page.rest {
            Rest::From(place) => from = Some(place),
            Rest::OpeningBalance(balance) => break balance,
        }
        ledger.pay([100 + pages.len() as u128], 1, 2);
    };
    assert_eq!((pages, opening), (vec![vec![4, 3], vec![2, 1], vec![0]], Balance(1 << 40)));
}

#[test]
fn a_statement_through_a_cutoff_shows_no_money_in_an_account_that_was_opened_later() {
    let mut ledger = Ledger::new();
    ledger.cut_off(1);
    ledger.execute(vec![opening(4, 500, 0)]);
    ledger.pay([1], 4, 1);
    ledger.cut_off(2);
    ledger.cut_off(3);
    ledger.execute(vec![opening(5, 70, 0)]);
    for ledger in [ledger.restored(), ledger] {
        let closing_balance = |account: u64, through: Option<u64>| {
            let period = Period { after: CutoffNumber(0), through: through.map(CutoffNumber) };
            let request = StatementRequest {
                account: account.try_into().unwrap(),
                span: Default::default(),
                period,
                from: None,
                limit: 9,
            };
            let reading = Scan::Statement(ledger.partition.plan_statement(request).unwrap());
            let (ScanResult::Statement(page), _) = ledger.run(reading) else { panic!() };
            let Rest::OpeningBalance(Balance(opening)) = page.rest else { panic!() };
            opening + page.lines.iter().map(|it| it.movement.change).sum::<i64>()
        };
        let periods = [Some(1), Some(2), Some(3), None];
        assert_eq!(periods.map(|through| closing_balance(3, through)), [1 << 40; 4]);
        assert_eq!(periods.map(|through| closing_balance(4, through)), [0, 499, 499, 499]);
        assert_eq!(periods.map(|through| closing_balance(5, through)), [0, 0, 0, 70]);
    }
}

#[test]
fn a_reader_that_completed_a_cutoff_which_was_then_lost_is_told_so() {
    let (mut original, mut after) = (Ledger::new(), FeedCursor::default());
    original.pay([1], 1, 2);
    let mut restored = original.restored();
    original.cut_off(1);
    original.turn_page(2, &mut after, 10);
    let (member, completed) = (2.try_into().unwrap(), CutoffNumber(1));
    let request = FeedRequest { member, after, completed, room: 10, share: 10 };
    let is_lost = |ledger: &Ledger| matches!(ledger.answer(request).0, ScanResult::CursorLost);

    original.pay([2], 1, 2);
    assert!(!is_lost(&original));
    assert!(is_lost(&restored), "cut-off 1 is open again");
    restored.pay([3], 1, 2);
    restored.cut_off(2);
    assert!(is_lost(&restored), "the new cut-off 1 has a posting that the reader lacks");
    let (without_room, _) = restored.answer(FeedRequest { room: 0, share: 0, ..request });
    assert!(matches!(without_room, ScanResult::CursorLost), "a full page hides the loss");
}

#[test]
fn a_statement_by_time_has_exactly_its_span_and_finds_it_in_a_few_reads() {
    let mut ledger = Ledger::new();
    ledger.pay(0..50, 1, 2);
    ledger.execute(vec![crate::payments::switch()]);
    // Each epoch has a time of its own, and the postings before it.
    let (mut posted, mut epochs) = (50, vec![(Timestamp(0), 0)]);
    for count in (0..2_000).map(|epoch| 1 + epoch * 37 % 200) {
        if epochs.len() == 300 {
            ledger.cut_off(u128::MAX);
        }
        ledger.pay(posted..posted + count, 1, 2);
        epochs.push((ledger.partition.time(), posted));
        posted += count;
    }
    epochs.push((Timestamp(ledger.partition.time().0 + 1), posted));
    for pair in epochs.windows(2) {
        let [(from, first), (to, end)] = *pair else { panic!() };
        let (account, span) = (2.try_into().unwrap(), TimeSpan { from, to: Some(to) });
        let request =
            StatementRequest { account, period: Period::default(), span, from: None, limit: 200 };
        let plan = ledger.partition.plan_statement(request).unwrap();
        let (ScanResult::Statement(page), visits) = ledger.run(Scan::Statement(plan)) else {
            panic!()
        };
        assert_eq!(line_ids(&page.lines), Vec::from_iter((first..end).rev()));
        assert_eq!(page.rest, Rest::OpeningBalance(Balance((1 << 40) + first as i64)));
        assert_eq!(page.is_final, end < posted);
        assert!(visits - page.lines.len() < 450, "it read {visits} records");
    }
}
