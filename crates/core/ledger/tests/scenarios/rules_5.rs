//! What rules 5 correct. Each scenario also runs by rules 4, whose logs must replay as they did.

use std::collections::BTreeSet;

use meridian_ledger::DeclineReason::{AccountBlocked, AccountClosed, InsufficientFunds, Overflow};
use meridian_ledger::StepOutcome::{Declined, Held, Settled, Voided};
use meridian_ledger::{
    AdminAction, AdminOp, Attribution, Balance, CallRef, Change, Command, Event, FeedItem,
    FollowUp, Mandate, Opening, OpeningResult, Outcome, OwnBlock, OwnChange, OwnOpening, Refusal,
    Rules, StepRequest, TransferId,
};

use crate::bank::{ADMIN, Bank, account, transfer};
use crate::payments::{POST, amount, hold, pay, post, void};
use crate::receipts::replay;

/// What the scenario returns by rules 4 and by rules 5. Each partition's log must also replay alone.
fn by_both<T>(accounts: &[(i64, u64)], scenario: impl Fn(&mut Bank) -> T) -> [T; 2] {
    [Rules::V4, Rules::V5].map(|rules| {
        let mut bank = Bank::under(rules, accounts);
        let result = scenario(&mut bank);
        bank.finish();
        for partition in bank.placement.all() {
            let alone = replay(&bank, partition, &bank.logs[partition.index()]).unwrap();
            assert_eq!(alone.archive, bank.replica(partition).archive);
        }
        result
    })
}

impl Bank {
    fn block_as(&mut self, member: u64, number: u64) {
        let block =
            OwnBlock { member: member.try_into().unwrap(), account: account(number), revision: 1 };
        self.queue(self.partition_of(number), Command::BlockOwn(CallRef(0), block));
        self.run_epoch();
    }

    fn open_for(&mut self, member: u64, number: u64) {
        let (member, limit) = (member.try_into().unwrap(), Default::default());
        let opening = Opening::new(account(number), member, Balance(0), limit).unwrap();
        self.queue(
            self.partition_of(number),
            Command::Open(CallRef(0), vec![opening], Default::default()),
        );
        self.run_epoch();
    }
}

#[test]
fn an_ordered_debit_is_not_declined_if_what_is_booked_before_it_may_cover_it() {
    type Gain = fn(&mut Bank);
    // The batch is in log 3. The gain is in an earlier log, earlier in that log, or the end of a hold.
    let gains: [Gain; 6] = [
        |bank| bank.send(&[transfer(9, 1, 2, 50)]),
        |bank| bank.send(&[transfer(9, 3, 2, 50)]),
        |bank| bank.send_step(bank.first(pay(9, 1, &[(3, 1), (2, 50)]))),
        |bank| bank.send_step(bank.first(pay(9, 3, &[(2, 50)]))),
        |bank| bank.send_step(bank.prepare(8, void()).unwrap()),
        |bank| {
            bank.set_time(1_000);
            bank.queue(bank.partition_of(2), Command::Expire(1));
        },
    ];
    for gain in gains {
        let outcomes = by_both(&[(100, 0), (150, 0), (100, 0)], |bank| {
            assert_eq!(bank.begin(hold(8, 2, &[(1, 50)])), Held);
            gain(bank);
            let batch = [transfer(1, 3, 1, 1), transfer(2, 2, 1, 40), transfer(3, 2, 1, 70)];
            bank.send_ordered(3, &batch);
            bank.run_epoch();
            bank.outcome(batch[2]).or_else(|| bank.submit(batch[2]))
        });
        assert_eq!(outcomes, [Outcome::Declined(InsufficientFunds), Outcome::Settled].map(Some));
    }
}

#[test]
fn an_ordered_debit_that_only_a_later_row_or_nothing_could_cover_is_declined_in_one_round() {
    let outcomes = by_both(&[(100, 0), (0, 0), (100, 0)], |bank| {
        bank.send(&[transfer(9, 1, 2, 50)]);
        let batch = [transfer(1, 2, 1, 51), transfer(2, 3, 2, 100)];
        bank.send_ordered(3, &batch);
        bank.run_epoch();
        batch.map(|it| bank.outcome(it).unwrap())
    });
    assert_eq!(outcomes, [[Outcome::Declined(InsufficientFunds), Outcome::Settled]; 2]);
}

#[test]
fn a_chain_of_payments_and_plain_transfers_is_credited_in_its_order() {
    let credits = by_both(&[(1_000, 0), (0, 0)], |bank| {
        let log = bank.partition_of(1);
        bank.send_step(bank.first(pay(1, 1, &[(2, 100), (2, 7)])));
        bank.queue(log, Command::Chained(bank.request(transfer(2, 1, 2, 20))));
        bank.queue(log, bank.first(hold(3, 1, &[(2, 5)])).into_command(true));
        bank.queue(log, bank.first(pay(4, 1, &[(2, 50)])).into_command(true));
        bank.queue(log, Command::Chained(bank.request(transfer(5, 1, 2, 3))));
        bank.queue(log, bank.first(pay(6, 1, &[(2, 1)])).into_command(true));
        bank.finish();
        Vec::from_iter(bank.statement(2).into_iter().map(|(change, _)| change))
    });
    assert_eq!(credits, [[20, 3, 100, 7, 50, 1], [100, 7, 20, 50, 3, 1]]);
}

#[test]
fn only_the_request_that_wins_decides_whether_a_step_is_marked_as_an_operators() {
    let operators = CallRef(7);
    for operator_wins in [false, true] {
        let marks = by_both(&[(100, 0), (0, 0)], |bank| {
            assert_eq!(bank.begin(hold(1, 1, &[(2, 60)])), Held);
            let (log, attribution) = (bank.partition_of(1), Attribution::default());
            let mandate = Mandate {
                origin: operators,
                attribution,
                is_grave: true,
                approval: None,
                round: 0,
            };
            let other_void = bank.prepare(1, FollowUp::Void("BANK".parse().unwrap())).unwrap();
            let mut rivals =
                [bank.prepare(1, void()).unwrap(), StepRequest { origin: operators, ..other_void }];
            rivals.rotate_left(operator_wins.into());
            for StepRequest { origin, .. } in rivals {
                let request = bank.request(transfer(2, 1, 2, 5));
                bank.send_request(meridian_ledger::Request { origin, ..request });
            }
            rivals.into_iter().for_each(|it| bank.send_step(it));
            bank.queue(log, Command::Mandate(mandate.into()));
            bank.finish();
            let mark = |item| match item {
                FeedItem::Posting(line) => line.by_operator,
                FeedItem::Notice(_, by_operator) => by_operator,
            };
            [1, 2].map(|it| Vec::from_iter(bank.feed(it).into_iter().skip(1).map(mark)))
        });
        assert_eq!(marks, [[[true; 2]; 2], [[operator_wins; 2]; 2]]);
    }
}

#[test]
fn p10_a_payer_cannot_cancel_its_hold_by_filling_the_account_that_takes_a_fee() {
    let most = i64::MAX as u64;
    for is_in_one_epoch in [false, true] {
        let outcomes = by_both(&[(200, most), (0, 0), (0, 0)], |bank| {
            let filling = transfer(2, 1, 3, most);
            if is_in_one_epoch {
                bank.send(&[filling]);
            }
            assert_eq!(bank.begin(hold(1, 1, &[(2, 100), (3, 1)])), Held);
            let checkpoints = bank.checkpoints();
            bank.restart(checkpoints);
            let filled = bank.outcome(filling).or_else(|| bank.submit(filling));
            (filled.unwrap(), bank.follow(1, POST).unwrap())
        });
        assert_eq!(
            outcomes,
            [(Outcome::Settled, Declined(Overflow)), (Outcome::Declined(Overflow), Settled)]
        );
    }
}

#[test]
fn p10_neither_a_funding_nor_a_closing_stops_a_post() {
    let changes = [
        (Change::Close(account(2)), AccountClosed, Refusal::FundsHeld),
        (Change::Close(account(3)), AccountClosed, Refusal::FundsHeld),
        (Change::Fund(account(3), amount(i64::MAX as u64)), Overflow, Refusal::Overflow),
    ];
    for (change, reason, refusal) in changes {
        let outcomes = by_both(&[(200, 0), (0, 0), (0, 0)], |bank| {
            assert_eq!(bank.begin(hold(1, 1, &[(2, 100), (3, 1)])), Held);
            (bank.change(9, change), bank.follow(1, POST).unwrap())
        });
        assert_eq!(outcomes, [(None, Declined(reason)), (Some(refusal), Settled)]);
    }
}

#[test]
fn every_end_of_a_hold_releases_all_the_room_that_it_reserved() {
    type End = fn(&mut Bank);
    let ends: [End; 5] = [
        |bank| assert_eq!(bank.follow(1, void()), Ok(Voided)),
        |bank| assert_eq!(bank.follow(1, POST), Ok(Settled)),
        |bank| {
            assert_eq!(bank.follow(1, void()), Ok(Voided));
            assert_eq!(bank.begin(hold(2, 1, &[(2, 100)])), Held);
            assert_eq!(bank.follow(2, post(1)), Ok(Settled));
        },
        |bank| {
            bank.change(8, Change::Block(account(1)));
            assert_eq!(bank.follow(1, POST), Ok(Declined(AccountBlocked)));
        },
        |bank| {
            bank.set_time(1_000);
            bank.expire(1, 1);
        },
    ];
    for end in ends {
        let refusals = by_both(&[(200, 0), (0, 0), (0, 0)], |bank| {
            assert_eq!(bank.begin(hold(1, 1, &[(2, 100), (3, 1), (3, 2)])), Held);
            end(bank);
            [2, 3].map(|it| {
                let room = amount((i64::MAX - bank.balance(it)) as u64);
                bank.change(100 + u128::from(it), Change::Fund(account(it), room))
            })
        });
        assert_eq!(refusals, [[None; 2]; 2]);
    }
}

#[test]
fn a_hold_from_before_the_switch_is_posted_after_it() {
    let mut bank = Bank::under(Rules::V4, &[(200, 0), (0, 0)]);
    assert_eq!(bank.begin(hold(1, 1, &[(2, 100)])), Held);
    bank.queue(ADMIN, Command::Upgrade(meridian_ledger::Upgrade::of_new_ledger(Rules::V5).into()));
    bank.finish();
    assert_eq!(bank.follow(1, POST), Ok(Settled));
    assert_eq!(bank.change(9, Change::Fund(account(2), amount(i64::MAX as u64 - 100))), None);
}

#[test]
fn the_payees_block_of_any_legs_account_stops_a_post_and_no_other_members_does() {
    for (owner, expected) in [(2, Declined(AccountBlocked)), (1, Settled), (3, Settled)] {
        let outcomes = by_both(&[(200, 0), (0, 0), (0, 0)], |bank| {
            bank.open_for(owner, 4);
            assert_eq!(bank.begin(hold(1, 1, &[(2, 100), (3, 1), (4, 9)])), Held);
            bank.block_as(owner, 4);
            bank.follow(1, POST).unwrap()
        });
        assert_eq!(outcomes, [Settled, expected]);
    }
}

#[test]
fn a_closed_account_is_not_reported_as_open_already() {
    let answers = by_both(&[(0, 0)], |bank| {
        assert_eq!(bank.change(1, Change::Close(account(1))), None);
        let mut open_as = |member: u64| {
            let opening = OwnOpening { member: member.try_into().unwrap(), account: account(1) };
            bank.queue(ADMIN, Command::OpenOwn(CallRef(0), opening));
            bank.run_epoch();
            let Some(&Event::ChangedOwn(_, answer, _)) = bank.replica(ADMIN).events.last() else {
                panic!()
            };
            answer
        };
        (open_as(1), open_as(2), bank.open(1, 0, 0))
    });
    let (earlier, stranger) = (OwnChange::AlreadyMade, OwnChange::NotYours);
    assert_eq!(answers[0], (earlier, stranger, OpeningResult::AlreadyOpen));
    assert_eq!(answers[1], (OwnChange::AccountClosed, stranger, OpeningResult::Conflict));
}

#[test]
fn a_members_own_block_stops_no_funding_or_withdrawal_but_an_operators_does() {
    let refusals = by_both(&[(10, 0)], |bank| {
        bank.block_as(1, 1);
        let changes = [Change::Fund, Change::Withdraw].map(|it| it(account(1), amount(5)));
        let mut ids = 1..;
        let own = BTreeSet::from(changes.map(|it| bank.change(ids.next().unwrap(), it).is_none()));
        bank.change(9, Change::Block(account(1)));
        let refusals = changes.map(|it| bank.change(ids.next().unwrap(), it));
        assert_eq!(refusals, [Some(Refusal::AccountBlocked); 2]);
        Vec::from_iter(own)
    });
    assert_eq!(refusals, [[false], [true]]);
}

#[test]
fn a_late_unblock_does_not_lift_a_block_that_was_asked_for_again() {
    let outcomes = by_both(&[(10, 0), (0, 0)], |bank| {
        bank.block_as(1, 1);
        let (member, log) = (1.try_into().unwrap(), bank.partition_of(1));
        let making = |revision| OwnBlock { member, account: account(1), revision };
        bank.queue(log, Command::RenewOwn(CallRef(0), making(3)));
        bank.queue(log, Command::BlockOwn(CallRef(0), making(2)));
        bank.run_epoch();
        bank.submit(transfer(1, 1, 2, 10))
    });
    assert_eq!(outcomes, [Outcome::Settled, Outcome::Declined(AccountBlocked)].map(Some));
}

#[test]
fn a_late_repeat_of_a_block_does_not_undo_an_unblock() {
    let mut bank = Bank::with(&[(10, 0), (0, 0)]);
    bank.block_as(1, 1);
    let (member, log) = (1.try_into().unwrap(), bank.partition_of(1));
    let making = |revision| OwnBlock { member, account: account(1), revision };
    bank.queue(log, Command::BlockOwn(CallRef(0), making(2)));
    bank.queue(log, Command::RenewOwn(CallRef(0), making(3)));
    bank.run_epoch();
    assert_eq!(bank.replica(log).partition().block_revision(account(1)), 2);
    assert_eq!(bank.submit(transfer(1, 1, 2, 10)), Some(Outcome::Settled));
}

#[test]
fn a_hold_lasts_until_the_clocks_reach_its_end_although_the_ledgers_time_has() {
    let held = by_both(&[(10, 0), (0, 0)], |bank| {
        assert_eq!(bank.begin(hold(1, 1, &[(2, 7)])), Held);
        [60_000, 999, 1_000].map(|time| {
            bank.set_time(time);
            bank.expire(1, u8::from(time < 60_000));
            bank.funds(1).1
        })
    });
    assert_eq!(held, [[7, 0, 0], [7, 7, 0]]);
}

/// No ledger serves under these rules any more, but their logs must replay as they ran.
#[test]
fn a_late_funding_with_a_transfers_id_replays_as_rules_3_made_it() {
    let mut bank = Bank::under(Rules::V3, &[(200, 0), (0, 0)]);
    assert_eq!(bank.begin(pay(1, 1, &[(2, 100)])), Settled);
    let funding = AdminAction::Change(Change::Fund(account(2), amount(30)));
    bank.queue(ADMIN, Command::AdminOp(CallRef(0), AdminOp::new(TransferId(1), funding).into()));
    bank.finish();
    assert_eq!(bank.balance(2), 130);
}

mod known_issues {
    use super::*;

    /// The post would have to move money into a closed account.
    #[test]
    #[should_panic(expected = "FundsHeld")]
    fn an_empty_account_can_be_closed_although_anothers_hold_will_credit_it() {
        let mut bank = Bank::under(Rules::NEWEST, &[(200, 0), (0, 0)]);
        assert_eq!(bank.begin(hold(1, 1, &[(2, 100)])), Held);
        assert_eq!(bank.change(9, Change::Close(account(2))), None);
    }

    /// The post would then overflow.
    #[test]
    #[should_panic(expected = "Declined(Overflow)")]
    fn a_credit_that_fits_settles_although_anothers_hold_will_credit_the_account() {
        let most = i64::MAX as u64;
        let mut bank = Bank::under(Rules::NEWEST, &[(200, 0), (0, 0), (0, most)]);
        assert_eq!(bank.begin(hold(1, 1, &[(2, 100)])), Held);
        assert_eq!(bank.submit(transfer(2, 3, 2, most)), Some(Outcome::Settled));
    }
}
