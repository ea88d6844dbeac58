//! Linked legs, references, and steps in an ordered batch.

use meridian_ledger::DeclineReason::{InsufficientFunds, Overflow, UnknownAccount};
use meridian_ledger::StepOutcome::{Declined, Held, Settled};
use meridian_ledger::{
    AdminAction, BadStep, FeedItem, Foregone, Line, PostingCause, Scan, ScanResult,
    StatementRequest,
};

use super::{POST, give_back, hold, pay, post};
use crate::bank::{Bank, account, transfer};

#[test]
fn p12_linked_legs_settle_together_with_one_time_and_in_one_cutoff_or_not_at_all() {
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0), (0, 0)]);
    assert_eq!(bank.begin(pay(1, 1, &[(2, 100), (3, 1)])), Declined(InsufficientFunds));
    assert_eq!(bank.begin(pay(2, 1, &[(9, 50), (3, 1)])), Declined(UnknownAccount));
    assert_eq!(bank.begin(pay(3, 1, &[(2, 50), (3, 1), (9, 1), (3, 1)])), Declined(UnknownAccount));
    bank.set_time(7);
    bank.send_op(50, AdminAction::CutOff);
    assert_eq!(bank.begin(pay(4, 1, &[(2, 50), (3, 1), (3, 2)])), Settled);
    bank.finish();
    assert_eq!(bank.statement(1), [(-50, 50), (-1, 49), (-2, 47)]);
    assert_eq!(bank.positions(1), Some(vec![47, 50, 3]));
    let stamps = (1..=3).flat_map(|it| bank.postings(it)).map(|it| (it.time.0, it.cutoff.0));
    assert_eq!(Vec::from_iter(stamps), [(7, 1); 6]);
}

#[test]
fn p12_linked_legs_are_held_together_and_posted_only_whole() {
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0), (0, 0)]);
    assert_eq!((bank.begin(hold(1, 1, &[(2, 50), (3, 1)])), bank.funds(1)), (Held, (100, 51)));
    assert_eq!(bank.follow(1, post(49)), Err(Foregone::Invalid(BadStep::Legs)));
    assert_eq!(bank.follow(1, post(50)), Ok(Settled));
    assert_eq!([1, 2, 3].map(|it| bank.funds(it)), [(49, 0), (50, 0), (1, 0)]);
}

fn nearly_full() -> Bank {
    Bank::with_payments(&[(100, 0), (i64::MAX - 10, 0), (i64::MAX - 10, 0), (100, 0)])
}

#[test]
fn two_payments_that_want_the_same_room_in_two_accounts_do_not_postpone_each_other() {
    let mut bank = nearly_full();
    let twins = [pay(1, 1, &[(2, 9), (3, 2)]), pay(2, 1, &[(2, 2), (3, 9)])];
    assert_eq!(bank.race(twins.map(|it| bank.first(it))), [Some(Settled), None]);
    assert_eq!(bank.begin(twins[1]), Declined(Overflow));
    bank.finish();
}

#[test]
fn legs_that_overflow_one_account_together_are_declined_and_not_postponed() {
    assert_eq!(nearly_full().begin(pay(1, 1, &[(2, 6), (4, 1), (2, 5)])), Declined(Overflow));
}

#[test]
fn one_postponed_leg_leaves_the_whole_step_undecided_unless_another_is_declined() {
    for (legs, outcome) in [
        ([(4, 1), (2, 8)], None),
        ([(2, 8), (4, 1)], None),
        ([(2, 8), (9, 1)], Some(Declined(UnknownAccount))),
        ([(9, 1), (2, 8)], Some(Declined(UnknownAccount))),
    ] {
        let mut bank = nearly_full();
        let rivals = [pay(1, 1, &legs), transfer(2, 1, 2, 3).into()];
        assert_eq!(bank.race(rivals.map(|it| bank.first(it))), [outcome, Some(Settled)]);
        assert_eq!((bank.balance(1), bank.balance(4)), (97, 100));
    }
}

#[test]
fn neither_a_step_nor_a_transfer_of_a_chain_overtakes_one_of_the_other_kind() {
    let as_kind = |is_plain, id, credit, amount| {
        if is_plain {
            transfer(id, 1, credit, amount).into()
        } else {
            pay(id, 1, &[(credit, amount)])
        }
    };
    for is_plain in [false, true] {
        let mut bank = nearly_full();
        for step in
            [as_kind(is_plain, 1, 2, 3), as_kind(!is_plain, 2, 2, 8), as_kind(is_plain, 3, 4, 1)]
        {
            bank.queue(bank.partition_of(1), bank.first(step).into_command(true));
        }
        bank.finish();
        assert_eq!([1, 2, 3].map(|id| bank.history(id)), [&[Settled][..], &[], &[]]);
    }
}

#[test]
fn p9_both_parties_see_the_reference_on_every_step_in_their_feeds_and_statements() {
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0), (0, 0)]);
    let (mut step, reference) = (hold(1, 1, &[(2, 50), (3, 1)]), " =SUM(A1), \"x\" <b>\\ ");
    step.payment.reference = reference.parse().unwrap();
    bank.begin(step);
    bank.follow(1, POST).unwrap();
    bank.follow(1, give_back(7, 20)).unwrap();
    let describe = |item: &FeedItem| match item {
        FeedItem::Notice(it, _) => {
            assert_eq!(it.hold.reference.get(), Some(reference));
            format!("{} of {} held", it.hold.first.amount.get(), it.hold.total.get())
        }
        FeedItem::Posting(Line { movement, detail, .. }) => {
            let detail = detail.as_ref().unwrap();
            assert_eq!(detail.reference.get(), Some(reference));
            match detail.cause {
                PostingCause::Return(it) => format!("{} by {:?}", movement.change, it.code.get()),
                cause => format!("{} by {cause:?}", movement.change),
            }
        }
    };
    let feeds = [
        &[
            "50 of 51 held",
            "-50 by Post { leg: 0 }",
            "-1 by Post { leg: 1 }",
            "20 by Some(\"MD06\")",
        ][..],
        &["50 of 51 held", "50 by Post { leg: 0 }", "-20 by Some(\"MD06\")"],
        &["1 by Post { leg: 1 }"],
    ];
    for (number, expected) in (1..).zip(feeds) {
        let mut feed = bank.feed(number);
        assert_eq!(Vec::from_iter(feed.iter().map(describe)), expected);

        let (replica, period) = (bank.replica(bank.partition_of(number)), Default::default());
        let request = StatementRequest {
            account: account(number),
            span: Default::default(),
            period,
            from: None,
            limit: 9,
        };
        let plan = replica.partition().plan_statement(request).unwrap();
        let ScanResult::Statement(page) = replica.scan(Scan::Statement(plan)) else { panic!() };
        feed.retain(|item| item.movement().is_some());
        assert_eq!(Vec::from_iter(page.lines.into_iter().rev().map(FeedItem::Posting)), feed);
    }
}
