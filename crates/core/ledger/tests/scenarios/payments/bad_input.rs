//! Terms that are out of bounds cannot be made or decoded. A step that no gateway would make has no
//! effect, and stops no replica.

use meridian_ledger::StepOutcome::{Held, Settled};
use meridian_ledger::{
    Amount, ArchiveOffset, BadStep, Deadline, HoldSeconds, Leg, LinkedLegs, PaymentStep,
    ReasonCode, Reference, StepAction, StepRequest, Timestamp,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{POST, amount, give_back, hold, pay, payment};
use crate::bank::{Bank, account, transfer};

fn is_decoded<T: DeserializeOwned>(value: impl Serialize) -> bool {
    postcard::from_bytes::<T>(&postcard::to_stdvec(&value).unwrap()).is_ok()
}

#[test]
fn terms_that_are_out_of_bounds_can_be_neither_made_nor_decoded() {
    for text in [&"x".repeat(36), "caf\u{e9}", "a\nb", "\0", "\x7f"] {
        assert_eq!(text.parse::<Reference>(), Err(BadStep::Reference));
        assert!(!is_decoded::<Reference>(text));
    }
    assert_eq!("".parse::<Reference>(), Err(BadStep::Reference));
    for text in ["", "AC4", "AC044", "AC 4", "\u{e9}\u{e9}"] {
        assert_eq!(text.parse::<ReasonCode>(), Err(BadStep::Code));
    }
    assert!(!is_decoded::<ReasonCode>("AC044"));

    let too_late = Deadline::LATEST.get().unwrap().0 + 1;
    assert_eq!([0, too_late].map(|it| Deadline::at(Timestamp(it))), [Err(BadStep::Time); 2]);
    assert_eq!([0, 604_801].map(HoldSeconds::try_from), [Err(BadStep::Time); 2]);
    assert!(!is_decoded::<Deadline>(too_late) && !is_decoded::<HoldSeconds>(604_801_u32));

    let leg = |amount| Leg { credit: account(2), amount };
    let (small, huge) = (leg(amount(1)), leg(Amount::MAX));
    for legs in [vec![], vec![small; 5], vec![huge, small], vec![huge; 3]] {
        assert!(!is_decoded::<LinkedLegs>(&legs));
        assert_eq!(LinkedLegs::try_from(legs), Err(BadStep::Legs));
    }
    let to_itself = payment(1, 1, &[(2, 5), (1, 5)]);
    assert_eq!(PaymentStep::first(to_itself, Deadline::default(), None), Err(BadStep::Legs));
}

#[test]
fn a_step_that_no_gateway_would_make_stays_undecided_and_uses_nothing_up() {
    type Forgery = fn(&mut StepRequest);
    fn set_number(request: &mut StepRequest, number: u8) {
        let StepAction::Return { label, .. } = &mut request.step.action else { panic!() };
        label.number = number;
    }
    let of_a_post: [Forgery; 8] = [
        |it| it.step.payment = payment(1, 1, &[(2, 61)]),
        |it| it.step.payment = payment(1, 1, &[(3, 60)]),
        |it| it.step.payment = payment(1, 3, &[(2, 60)]),
        |it| it.step.payment = payment(1, 1, &[(2, 60), (3, 500)]),
        |it| it.step.payment.reference = Reference::default(),
        |it| it.step.action = StepAction::Expire,
        |it| it.basis = None,
        |it| it.basis.as_mut().unwrap().expires = Some(Timestamp(u64::MAX)),
    ];
    let of_a_return: [Forgery; 7] = [
        |it| it.step.payment = payment(2, 2, &[(1, 11)]),
        |it| it.step.payment = payment(2, 2, &[(2, 5)]),
        |it| it.step.payment = payment(2, 2, &[(u64::MAX, 1); 4]),
        |it| set_number(it, 0),
        |it| set_number(it, 1),
        |it| set_number(it, 66),
        |it| it.basis = None,
    ];
    let mut bank = Bank::with_payments(&[(100, 0), (100, 0), (100, 0)]);
    bank.begin(hold(1, 1, &[(2, 60)]));
    bank.begin(pay(2, 1, &[(2, 10)]));
    for (id, follow_up, forgeries) in
        [(1, POST, &of_a_post[..]), (2, give_back(1, 5), &of_a_return)]
    {
        for forge in forgeries {
            let mut request = bank.prepare(id, follow_up).unwrap();
            forge(&mut request);
            assert_eq!(bank.race([request]), [None], "{request:?}");
        }
        assert_eq!(bank.follow(id, follow_up), Ok(Settled));
    }
    let plain = bank.first(transfer(3, 1, 2, 1).into());
    bank.queue(bank.partition_of(1), meridian_ledger::Command::Step(plain.into()));
    bank.finish();
    assert_eq!((bank.history(3), bank.funds(1)), (vec![], (35, 0)));
}

#[test]
fn a_false_lookup_cannot_open_one_hold_twice() {
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0)]);
    let request = bank.first(hold(1, 1, &[(2, 30)]));
    assert_eq!(bank.race([request]), [Some(Held)]);
    bank.age(1);
    let lie = StepRequest { absent_below: ArchiveOffset(u64::MAX), ..request };
    assert_eq!((bank.race([lie]), bank.funds(1)), ([None], (100, 30)));
}

#[test]
fn a_clock_at_the_end_of_time_stops_no_replica() {
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0)]);
    bank.set_time(u64::MAX);
    assert_eq!(bank.begin(hold(1, 1, &[(2, 30)])), Held);
    bank.expire(1, 1);
    assert_eq!(bank.funds(1), (100, 0));
}
