//! Holds, their three endings and the races between those, and deadlines.

use meridian_ledger::DeclineReason::{
    AccountBlocked, AccountClosed, DeadlinePassed, InsufficientFunds, Overflow, TooManyHolds,
    UnknownAccount,
};
use meridian_ledger::Foregone::{Conflict, Invalid, Replay};
use meridian_ledger::StepOutcome::{Declined, Expired, Held, Settled, Voided};
use meridian_ledger::{BadStep, Change, HoldEvent, Refusal, Rules, Timestamp};

use super::{POST, before, hold, pay, post, switch, void};
use crate::bank::{ADMIN, Bank, DEDUP_WINDOW, account, transfer};

/// Account 1 has 100, of which 60 are held for account 2 until the time 1,000.
fn holding() -> Bank {
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0), (100, 0)]);
    assert_eq!(bank.begin(hold(1, 1, &[(2, 60)])), Held);
    bank
}

const HELD: HoldEvent = HoldEvent::Held { expires: Timestamp(1_000) };

#[test]
fn p3_held_funds_cannot_be_spent_by_a_transfer_a_pay_or_another_hold() {
    let mut bank = holding();
    assert_eq!((bank.funds(1), bank.funds(2)), ((100, 60), (0, 0)));
    for step in [transfer(2, 1, 3, 41).into(), pay(3, 1, &[(3, 41)]), hold(4, 1, &[(3, 41)])] {
        assert_eq!(bank.begin(step), Declined(InsufficientFunds));
    }
    assert_eq!(bank.begin(transfer(5, 1, 3, 40).into()), Settled);
    assert_eq!(bank.follow(1, POST), Ok(Settled));
    assert_eq!((bank.funds(1), bank.funds(2)), ((0, 0), (60, 0)));
    assert_eq!([bank.notices(1), bank.notices(2), bank.notices(3)], [&[HELD][..], &[HELD], &[]]);
    bank.finish();
}

#[test]
fn p6_what_a_post_or_a_void_releases_can_be_spent_earlier_in_the_same_entry() {
    for (ending, outcome, free) in [(post(25), Settled, 75), (void(), Voided, 100)] {
        let mut bank = holding();
        let requests =
            [bank.first(transfer(2, 1, 3, free).into()), bank.prepare(1, ending).unwrap()];
        assert_eq!(bank.race(requests), [Some(Settled), Some(outcome)]);
        assert_eq!(bank.funds(1), (0, 0));
        bank.finish();
    }
}

#[test]
fn p10_of_posts_voids_and_their_copies_only_the_first_in_the_log_counts() {
    for (first, outcome, paid) in [(POST, Settled, 60), (post(9), Settled, 9), (void(), Voided, 0)]
    {
        let mut bank = holding();
        let rivals = [first, POST, post(9), void()].map(|it| bank.prepare(1, it).unwrap());
        assert_eq!(bank.race(rivals), [Some(outcome), None, None, None]);
        assert_eq!(bank.race(rivals), [None; 4]);
        bank.age(1);
        assert_eq!(bank.race(rivals), [None; 4]);
        for late in [POST, post(9), void()] {
            assert_eq!(bank.follow(1, late), Err(if late == first { Replay } else { Conflict }));
        }
        assert_eq!(bank.history(1), [Held, outcome]);
        assert_eq!((bank.funds(1), bank.balance(2)), ((100 - paid, 0), paid));
        bank.finish();
    }
}

#[test]
fn a_post_of_the_whole_amount_is_the_same_whether_or_not_it_names_it() {
    let mut bank = holding();
    assert_eq!(bank.follow(1, POST), Ok(Settled));
    assert_eq!(bank.follow(1, post(60)), Err(Replay));
}

#[test]
fn p10_a_hold_expires_exactly_at_its_time_whether_or_not_its_leader_has_noticed() {
    for (ending, in_time) in [(POST, Settled), (void(), Voided)] {
        for (time, is_noticed) in [(999, false), (999, true), (1_000, false), (1_000, true)] {
            let mut bank = holding();
            // Any log's clock will do, and `Expire` comes first wherever it is in the entry.
            bank.clocks[3] = Timestamp(time);
            bank.send_step(bank.prepare(1, ending).unwrap());
            bank.expire(1, is_noticed.into());
            bank.set_time(5_000);
            bank.expire(1, 9);
            assert_eq!(bank.history(1), [Held, if time < 1_000 { in_time } else { Expired }]);
            assert_eq!((bank.follow(1, ending), bank.funds(1).1), (Err(Replay), 0));
            bank.finish();
        }
    }
}

#[test]
fn expiries_go_earliest_first_and_no_faster_than_the_leader_asks() {
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0)]);
    let next_expiry = |bank: &Bank| bank.replica(bank.partition_of(1)).partition().next_expiry();
    for (id, deadline) in [(1, 30), (2, 10), (4, 20), (8, 40)] {
        bank.begin(before(deadline, hold(id.into(), 1, &[(2, id)])));
    }
    bank.set_time(30);
    bank.expire(1, 2);
    assert_eq!((bank.funds(1), next_expiry(&bank)), ((100, 9), Some(Timestamp(30))));
    bank.expire(1, 2);
    assert_eq!((bank.funds(1), next_expiry(&bank)), ((100, 8), Some(Timestamp(40))));
}

#[test]
fn both_parties_are_told_once_of_a_hold_that_ends_without_a_posting_wherever_its_home_is() {
    let voided = HoldEvent::Voided("AC04".parse().unwrap());
    for id in 1..20 {
        let mut bank = Bank::with_payments(&[(100, 0), (0, 0), (0, 0)]);
        bank.begin(hold(id, 1, &[(2, 5), (3, 1), (2, 1)]));
        bank.begin(hold(id + 100, 1, &[(2, 5), (3, 1)]));
        bank.follow(id + 100, void()).unwrap();
        bank.set_time(1_000);
        bank.expire(1, 9);
        assert_eq!(
            [bank.notices(1), bank.notices(2)],
            [[HELD, HELD, voided, HoldEvent::Expired]; 2]
        );
        assert_eq!((bank.feed(3), bank.history(id)), (vec![], vec![Held, Expired]));
    }
}

#[test]
fn a_step_that_comes_too_early_or_asks_for_too_much_is_invalid_and_uses_nothing_up() {
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0)]);
    assert_eq!(bank.follow(1, POST), Err(Invalid(BadStep::UnknownTransfer)));
    assert_eq!(bank.begin(hold(1, 1, &[(2, 60)])), Held);
    assert_eq!(bank.follow(1, post(61)), Err(Invalid(BadStep::ExceedsHold)));
    assert_eq!(bank.follow(1, POST), Ok(Settled));

    assert_eq!(bank.begin(hold(2, 1, &[(9, 1)])), Declined(UnknownAccount));
    assert_eq!(bank.begin(transfer(3, 1, 2, 1).into()), Settled);
    assert_eq!([bank.follow(2, POST), bank.follow(3, void())], [Err(Invalid(BadStep::NotHeld)); 2]);
}

#[test]
fn a_post_is_not_decided_in_the_epoch_of_its_own_hold() {
    let early = holding().prepare(1, POST).unwrap();
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0), (100, 0)]);
    assert_eq!(bank.race([bank.first(hold(1, 1, &[(2, 60)])), early]), [Some(Held), None]);
    assert_eq!(bank.race([early]), [Some(Settled)]);
}

/// From rules 5, the hold keeps the payee's account from being closed.
#[test]
fn by_rules_4_the_payees_closure_declines_the_post_but_stops_no_void_or_expiry() {
    for (ending, time, outcome) in
        [(POST, 0, Declined(AccountClosed)), (void(), 0, Voided), (POST, 1_000, Expired)]
    {
        for rules_at_the_end in [Rules::V4, Rules::V5] {
            let mut bank = Bank::under(Rules::V4, &[(100, 0), (0, 0), (100, 0)]);
            assert_eq!(bank.begin(hold(1, 1, &[(2, 60)])), Held);
            assert_eq!(bank.change(50, Change::Close(account(2))), None);
            let upgrade = meridian_ledger::Upgrade::of_new_ledger(rules_at_the_end);
            bank.queue(crate::bank::ADMIN, meridian_ledger::Command::Upgrade(upgrade.into()));
            assert_eq!(bank.change(51, Change::Block(account(3))), None);
            assert_eq!(bank.replica(bank.partition_of(2)).partition().rules(), rules_at_the_end);
            bank.set_time(time);
            bank.race([bank.prepare(1, ending).unwrap()]);
            assert_eq!((bank.history(1), bank.funds(1)), (vec![Held, outcome], (100, 0)));
            if outcome == Declined(AccountClosed) {
                let told = [HELD, HoldEvent::PostDeclined(AccountClosed)];
                assert_eq!([bank.notices(1), bank.notices(2)], [told; 2]);
            }
            bank.finish();
        }
    }
}

#[test]
fn a_block_declines_the_post_but_stops_no_void_or_expiry() {
    let member = |number: u64| number.try_into().unwrap();
    for (change, reason) in [
        (Change::Block(account(1)), AccountBlocked),
        (Change::Block(account(2)), AccountBlocked),
        (Change::Suspend(member(1)), AccountBlocked),
        (Change::Suspend(member(2)), AccountBlocked),
    ] {
        for (ending, time, outcome) in
            [(POST, 0, Declined(reason)), (void(), 0, Voided), (POST, 1_000, Expired)]
        {
            let mut bank = holding();
            assert_eq!(bank.change(50, change), None);
            bank.set_time(time);
            bank.race([bank.prepare(1, ending).unwrap()]);
            assert_eq!((bank.history(1), bank.funds(1)), (vec![Held, outcome], (100, 0)));
            if outcome == Declined(reason) {
                let told = [HELD, HoldEvent::PostDeclined(reason)];
                assert_eq!([bank.notices(1), bank.notices(2)], [told; 2]);
            }
            bank.finish();
        }
        let mut bank = holding();
        bank.send_op(50, meridian_ledger::AdminAction::Change(change));
        assert_eq!(bank.follow(1, POST), Ok(Settled), "a change applies after its epoch's steps");
        bank.finish();
    }
}

#[test]
fn p10_no_closure_or_lower_limit_takes_the_funds_of_a_hold_away() {
    let mut bank = Bank::with_payments(&[(0, 100), (0, 0)]);
    let limit = |units: u64| Change::SetLimit(account(1), units.try_into().unwrap());
    bank.send_op(50, meridian_ledger::AdminAction::Change(Change::Close(account(1))));
    assert_eq!(bank.begin(hold(1, 1, &[(2, 60)])), Held);
    assert_eq!(bank.change(51, limit(59)), Some(Refusal::FundsHeld));
    assert_eq!(bank.refusal(50), Some(Some(Refusal::FundsHeld)));
    assert_eq!(bank.change(52, limit(60)), None);
    assert_eq!((bank.follow(1, POST), bank.funds(1)), (Ok(Settled), (-60, 0)));
}

#[test]
fn by_rules_4_a_hold_takes_no_room_so_its_post_may_be_postponed_and_then_overflow() {
    let mut bank = Bank::under(Rules::V4, &[(100, 0), (i64::MAX - 10, 0), (100, 0)]);
    assert_eq!(bank.begin(hold(9, 1, &[(2, 11)])), Declined(Overflow));
    let together = [hold(1, 1, &[(2, 8)]), hold(2, 1, &[(2, 1)]), transfer(3, 3, 2, 2).into()];
    assert_eq!(bank.race(together.map(|it| bank.first(it))), [Held, Held, Settled].map(Some));
    let rivals = [bank.prepare(1, POST).unwrap(), bank.first(transfer(4, 3, 2, 3).into())];
    assert_eq!((bank.race(rivals), bank.funds(1)), ([None, Some(Settled)], (100, 9)));
    assert_eq!((bank.follow(1, POST), bank.funds(1)), (Ok(Declined(Overflow)), (100, 1)));
    bank.finish();
}

#[test]
fn one_member_cannot_take_every_slot_for_holds() {
    const SLOTS: u128 = 16 * DEDUP_WINDOW as u128;
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0)]);
    let neighbour = (4..).find(|&it| bank.partition_of(it) == bank.partition_of(1)).unwrap();
    bank.open(neighbour, 100, 0);
    for (payer, first_id, share) in [(1, 0, SLOTS / 2), (neighbour, 100, SLOTS / 4)] {
        for id in first_id..first_id + share {
            assert_eq!(bank.begin(hold(id, payer, &[(2, 1)])), Held);
        }
        assert_eq!(bank.begin(hold(first_id + share, payer, &[(2, 1)])), Declined(TooManyHolds));
    }
    assert_eq!(bank.begin(pay(200, neighbour, &[(2, 1)])), Settled);
    bank.follow(100, void()).unwrap();
    assert_eq!(bank.begin(hold(201, neighbour, &[(2, 1)])), Held);
}

#[test]
fn p13_nothing_succeeds_at_its_deadline_but_a_late_retry_keeps_its_first_outcome() {
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0)]);
    bank.set_time(499);
    let in_time = bank.first(before(500, pay(1, 1, &[(2, 1)])));
    assert_eq!(bank.race([in_time]), [Some(Settled)]);
    assert_eq!(bank.begin(before(500, hold(2, 1, &[(2, 1)]))), Held);
    bank.set_time(500);
    assert_eq!(bank.race([in_time, bank.prepare(2, POST).unwrap()]), [None, None]);
    assert_eq!((bank.history(1), bank.history(2)), (vec![Settled], vec![Held, Expired]));
    for late in [pay(3, 1, &[(2, 1)]), hold(4, 1, &[(9, 101)])] {
        assert_eq!(bank.begin(before(500, late)), Declined(DeadlinePassed));
    }
}

#[test]
fn p2_a_plain_transfer_and_a_step_share_their_ids() {
    let (plain, held) = (transfer(1, 1, 2, 5).into(), hold(1, 3, &[(2, 5)]));
    for (first, second) in [(plain, held), (held, plain)] {
        let mut bank = Bank::with_payments(&[(100, 0), (0, 0), (100, 0)]);
        let delayed = bank.first(second);
        let outcome = bank.begin(first);
        assert_eq!(bank.race([delayed]), [None]);
        // Only the window that has the ID moves on.
        let home = bank.placement.of_id(first.payment.id);
        for id in 2..60 {
            let mut other = first;
            other.payment.id.0 = id;
            if bank.placement.of_id(other.payment.id) == home {
                bank.begin(other);
            }
        }
        assert_eq!((bank.race([delayed]), bank.history(1)), ([None], vec![outcome]));
    }
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0), (100, 0)]);
    assert_eq!(bank.race([plain, held].map(|it| bank.first(it))), [Some(Settled), None]);
}

#[test]
fn no_step_is_decided_until_the_epoch_after_the_switch() {
    let mut bank = Bank::under(meridian_ledger::Rules::V2, &[(100, 0), (0, 0)]);
    let request = bank.first(hold(1, 1, &[(2, 60)]));
    bank.queue(ADMIN, switch());
    assert_eq!([bank.race([request]), bank.race([request])], [[None], [Some(Held)]]);
}
