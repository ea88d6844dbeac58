//! Questions about recent records read none that is only in object storage.

use meridian_ledger::{
    ArchiveOffset, Balance, Change, Command, DeclinesRequest, FeedCursor, FeedRequest, Period,
    Rest, Scan, ScanResult, StatementRequest, TimeSpan, Timestamp, Uploaded,
};

use crate::bank::{Bank, account, transfer};

const TODAY: TimeSpan = TimeSpan { from: Timestamp(3_000), to: None };

/// Account 1 has made this many payments of 1 and has had as many declined, all before the watermark.
fn with_old_records(count: u128) -> Bank {
    let mut bank = Bank::with(&[(1_000, 0), (0, 0)]);
    for id in 0..count {
        bank.submit_all([transfer(id, 1, 2, 1), transfer(1_000 + id, 1, 2, 9_999)]);
    }
    bank.finish();
    let log = bank.partition_of(1);
    let end = bank.replica(log).partition().archive_end();
    bank.queue(log, Command::Uploaded(Uploaded::new(7, ArchiveOffset(0), end).into()));
    bank.set_time(2_000);
    let neighbour = (4..).find(|&it| bank.partition_of(it) == log).unwrap();
    bank.open(neighbour, 0, 0);
    bank.change(5_000, Change::Fund(account(neighbour), 1.try_into().unwrap()));
    bank.set_time(3_000);
    bank.finish();
    bank
}

fn act_today(bank: &mut Bank) {
    bank.submit_all([transfer(2_000, 1, 2, 5), transfer(2_001, 1, 2, 9_999)]);
    bank.finish();
}

fn run_without_the_stores(bank: &Bank, scan: Scan) -> ScanResult {
    let replica = bank.replica(bank.partition_of(1));
    let local =
        || replica.archive.iter().filter(|it| it.0 >= replica.partition().watermark().offset());
    scan.run(&mut |at| Some(local().find(|it| it.0 == at)?.1)).expect("it reads an old record")
}

#[test]
fn a_feed_that_is_up_to_date_needs_no_old_record_and_still_checks_its_cursor() {
    for count in [1, 15, 16, 17] {
        let (mut bank, mut after, mut lost) =
            (with_old_records(count), FeedCursor::default(), FeedCursor::default());
        let old = bank.feed(1);
        old.iter().for_each(|item| after.pass(item));
        act_today(&mut bank);
        let new = bank.feed(1).pop().unwrap();
        old.iter().skip(1).chain([&new]).for_each(|item| lost.pass(item));
        let page = |after, room| {
            let request = FeedRequest {
                member: 1.try_into().unwrap(),
                after,
                completed: Default::default(),
                room,
                share: room,
            };
            let plan = bank.replica(bank.partition_of(1)).partition().plan_feed(request).unwrap();
            match run_without_the_stores(&bank, Scan::Feed(plan)) {
                ScanResult::Feed(page) => Some(page.items),
                _ => None,
            }
        };
        assert_eq!([page(after, 9), page(after, 0)], [Some(vec![new.clone()]), Some(Vec::new())]);
        assert_eq!([page(lost, 9), page(lost, 0)], [None, None]);
    }
}

#[test]
fn todays_declines_need_no_old_record() {
    for count in [1, 15, 16, 17, 255] {
        let mut bank = with_old_records(count);
        act_today(&mut bank);
        let request =
            DeclinesRequest { member: 1.try_into().unwrap(), span: TODAY, from: None, limit: 9 };
        let plan = bank.replica(bank.partition_of(1)).partition().plan_declines(request);
        let ScanResult::Declines(page) = run_without_the_stores(&bank, Scan::Declines(plan)) else {
            panic!()
        };
        assert_eq!(Vec::from_iter(page.declines.iter().map(|it| it.key.id.0)), [2_001]);
        assert_eq!(u128::from(page.first), count);
    }
}

#[test]
fn neither_todays_statement_nor_a_full_page_needs_an_old_record() {
    let statement = |bank: &Bank, span, limit| {
        let request = StatementRequest {
            account: account(1),
            period: Period::default(),
            span,
            from: None,
            limit,
        };
        let plan = bank.replica(bank.partition_of(1)).partition().plan_statement(request).unwrap();
        let ScanResult::Statement(page) = run_without_the_stores(bank, Scan::Statement(plan))
        else {
            panic!()
        };
        let opening = if let Rest::OpeningBalance(it) = page.rest { Some(it) } else { None };
        (page.lines.len(), opening)
    };
    let mut bank = with_old_records(3);
    assert_eq!(statement(&bank, TODAY, 9), (0, Some(Balance(997))));
    act_today(&mut bank);
    assert_eq!(statement(&bank, TODAY, 9), (1, Some(Balance(997))));
    assert_eq!(statement(&bank, TimeSpan::default(), 1), (1, None));
}
