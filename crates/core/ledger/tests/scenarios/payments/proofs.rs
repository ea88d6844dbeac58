//! A verification understands every step, and names the account of one that is wrong.

use meridian_ledger::{
    AdminAction, CutoffNumber, Discrepancy, HoldEvent, Leg, Legs, PostingCause, Record, StepAction,
    StepOutcome,
};

use super::{amount, give_back, hold, pay, post, void};
use crate::bank::{Bank, account, transfer};
use crate::proofs::{judge, only};

fn verified_bank() -> Bank {
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0), (0, 0)]);
    bank.begin(pay(1, 1, &[(2, 20), (3, 1)]));
    bank.submit(transfer(2, 1, 3, 9));
    (3..=5).for_each(|id| _ = bank.begin(hold(id, 1, &[(2, 10)])));
    for (id, follow_up) in [
        (3, post(7)),
        (4, void()),
        (1, give_back(1, 5)),
        (1, give_back(2, 6)),
        (2, give_back(1, 9)),
        (3, give_back(1, 7)),
    ] {
        bank.follow(id, follow_up).unwrap();
    }
    bank.set_time(1_000);
    bank.expire(1, 9);
    bank.begin(pay(7, 1, &[(2, 99)]));
    bank.submit(transfer(8, 1, 3, 99));
    bank.begin(pay(9, 999, &[(2, 1)]));
    bank.send_verify(1);
    bank.begin(hold(6, 1, &[(2, 33)]));
    bank
}

#[test]
fn sound_books_with_every_kind_of_step_are_proved() {
    assert_eq!(judge(&mut verified_bank(), |_| {}), (vec![], Legs::default()));
}

#[test]
fn a_posting_or_a_notice_that_differs_from_its_decision_names_the_payer() {
    let forgeries: [fn(&mut Record); 4] = [
        |record| match record {
            Record::StepPosted(it, detail) if it.change.abs() == 20 => {
                detail.reference = "INV 8".parse().unwrap()
            }
            _ => {}
        },
        |record| match record {
            Record::StepPosted(it, detail) if it.change.abs() == 1 => {
                detail.cause = PostingCause::Pay { leg: 2 }
            }
            _ => {}
        },
        |record| match record {
            Record::Notified(_, it, _) if it.account == account(2) && it.hold.transfer.0 == 4 => {
                it.hold.total = amount(11)
            }
            _ => {}
        },
        // Hold 4 ends twice, and hold 5 is neither open nor ended. The notices agree with that.
        |record| match record {
            Record::StepDecided(it) if it.outcome == StepOutcome::Expired => {
                it.step.payment.id.0 = 4
            }
            Record::Notified(_, it, _) if it.hold.event == HoldEvent::Expired => {
                it.hold.transfer.0 = 4
            }
            _ => {}
        },
    ];
    for forge in forgeries {
        let (discrepancies, legs) = judge(&mut verified_bank(), forge);
        assert_eq!((discrepancies, legs.undecided.remainder()), (vec![], Some(only(1))));
    }
}

#[test]
fn a_listed_decline_that_differs_from_its_decision_names_the_payer() {
    for id in [7, 8] {
        let (discrepancies, legs) = judge(&mut verified_bank(), |record| match record {
            Record::Declined(_, it) if { it.key.id.0 } == id => it.total = amount(98),
            _ => {}
        });
        assert_eq!((discrepancies, legs.undecided.remainder()), (vec![], Some(only(1))));
    }
}

#[test]
fn an_open_hold_must_be_the_one_that_was_granted() {
    let other = Leg { credit: account(2), amount: amount(34) };
    let judged = judge(&mut verified_bank(), |record| match record {
        Record::StepDecided(it) if it.step.payment.id.0 == 6 => it.step.payment.legs = other.into(),
        Record::Notified(_, it, _) if it.hold.transfer.0 == 6 => {
            (it.hold.first, it.hold.total) = (other, other.amount)
        }
        _ => {}
    });
    assert_eq!(judged, (vec![Discrepancy::Hold(account(1))], Legs::default()));
}

#[test]
fn p11_a_return_must_follow_from_the_step_before_it() {
    let forgeries: [fn(&mut StepAction); 2] = [
        |action| {
            if let StepAction::Return { left, .. } = action {
                *left = amount(20);
            }
        },
        |action| {
            if let StepAction::Return { previous, .. } = action {
                *previous = postcard::from_bytes(&[0; 8]).unwrap();
            }
        },
    ];
    for forge in forgeries {
        let judged = judge(&mut verified_bank(), |record| match record {
            Record::StepDecided(it) if it.step.key().number == 3 => forge(&mut it.step.action),
            _ => {}
        });
        assert_eq!(judged, (vec![Discrepancy::Return(account(2))], Legs::default()));
    }
}

#[test]
fn a_cutoff_whose_totals_are_not_those_of_its_postings_is_named() {
    let moved_to = |cutoff| {
        let mut bank = Bank::with_payments(&[(100, 0), (0, 0)]);
        for id in 1..=3 {
            bank.submit(transfer(id, 1, 2, 9));
            bank.send_op(10 + id, AdminAction::CutOff);
            bank.run_epoch();
        }
        bank.send_verify(1);
        bank.run_epoch();
        let (discrepancies, legs) = judge(&mut bank, |record| match record {
            Record::Posted(it) if it.transfer.0 == 3 => it.cutoff = CutoffNumber(cutoff),
            _ => {}
        });
        assert_eq!(discrepancies, []);
        (legs.add_up(), legs.uncounted.first_cutoff().map(|it| it.0))
    };
    assert_eq!([2, 3, 4].map(moved_to), [(false, Some(2)), (true, None), (false, Some(3))]);
}
