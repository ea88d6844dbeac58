//! An epoch that a disaster recovery executes with what its requests' senders were told.

use std::sync::Arc;

use meridian_ledger::{
    AdminAction, Answers, CallRef, Change, Command, Event, Intent, Opening, OwnBlock, OwnOpening,
    Told,
};

use crate::bank::{ADMIN, Bank, account, opening, transfer};
use crate::payments::{POST, amount, give_back, hold, pay, void};

type Queue = fn(&mut Bank);

/// Each queues one request, which has this outcome. Account 3 is blocked.
const REQUESTS: [(Queue, Told); 15] = [
    (|it| it.send(&[transfer(1, 1, 2, 5)]), Told::Succeeded),
    (|it| it.send(&[transfer(1, 1, 2, 500)]), Told::Declined),
    (|it| it.send_ordered(3, &[transfer(1, 1, 2, 5)]), Told::Succeeded),
    (|it| it.send_ordered(3, &[transfer(1, 1, 3, 5)]), Told::Declined),
    (|it| it.send_step(it.first(pay(1, 1, &[(2, 5), (2, 1)]))), Told::Succeeded),
    (|it| it.send_step(it.first(pay(1, 1, &[(2, 5), (3, 1)]))), Told::Declined),
    (|it| it.send_step(it.first(hold(1, 1, &[(2, 5)]))), Told::Succeeded),
    (|it| it.send_step(it.first(hold(1, 1, &[(2, 500)]))), Told::Declined),
    (|it| it.send_step(it.prepare(7, POST).unwrap()), Told::Succeeded),
    (|it| it.send_step(it.prepare(8, POST).unwrap()), Told::Declined),
    (|it| it.send_step(it.prepare(7, void()).unwrap()), Told::Succeeded),
    (|it| it.send_step(it.prepare(9, give_back(1, 1)).unwrap()), Told::Succeeded),
    (|it| it.send_step(it.prepare(10, give_back(1, 1)).unwrap()), Told::Declined),
    (
        |it| it.send_op(1, AdminAction::Change(Change::Withdraw(account(1), amount(5)))),
        Told::Succeeded,
    ),
    (|it| it.send_op(1, AdminAction::Change(Change::Close(account(1)))), Told::Declined),
];

fn bank() -> Bank {
    let mut bank = Bank::with(&[(100, 0), (0, 0), (0, 0)]);
    bank.begin(hold(7, 1, &[(2, 20)]));
    bank.begin(hold(8, 1, &[(3, 20)]));
    bank.submit_all([transfer(9, 1, 2, 10), transfer(10, 1, 3, 10)]);
    bank.change(11, Change::Block(account(3)));
    bank
}

/// In the second, the slices are so small that the debits become bids.
fn requests_and_banks() -> impl Iterator<Item = (&'static (Queue, Told), fn() -> Bank)> {
    let capped = || {
        let mut bank = bank();
        bank.cap(1, 66);
        bank.cap(2, 0);
        bank
    };
    REQUESTS.iter().flat_map(move |request| [bank, capped as fn() -> Bank].map(|it| (request, it)))
}

/// Executes what is queued, with these answers in the order of the logs. Returns the outcomes in that order.
fn execute(bank: &mut Bank, told: &[Option<Told>]) -> Vec<Option<Told>> {
    let epoch = bank.commit_epoch();
    let commands = bank.logs.iter().flat_map(|log| &log.last().unwrap().commands);
    let requests = Vec::from_iter(commands.flat_map(Command::intents));
    let keys = requests.iter().map(|it| it.key(bank.placement.sites_key()));
    let answers =
        Arc::new(Answers::from_iter(keys.zip(told).filter_map(|(key, &it)| Some((key, it?)))));
    for partition in bank.placement.all() {
        bank.replica_mut(partition).executor.note_answers(epoch, answers.clone());
    }
    bank.exchange();
    bank.finish();
    let outcome = |request| match request {
        Intent::Payment(step) => {
            let mut stored = bank.home(step.payment.id.0).steps();
            stored.find(|it| it.1.step == step).map(|it| Told::of(it.1.outcome))
        }
        Intent::Opening(Opening { account, .. })
        | Intent::OwnOpening(OwnOpening { account, .. }) => {
            let home = bank.replica(bank.partition_of(account.get())).partition();
            home.account(account).map(|_| Told::Succeeded)
        }
        Intent::OwnBlock(OwnBlock { account, revision, .. }) => {
            let home = bank.replica(bank.partition_of(account.get())).partition();
            (home.block_revision(account) == revision).then_some(Told::Succeeded)
        }
        Intent::Change(..) => {
            bank.refusal(1).map(|it| it.map_or(Told::Succeeded, |_| Told::Declined))
        }
    };
    requests.into_iter().map(outcome).collect()
}

#[test]
fn a_true_answer_changes_nothing_in_an_epoch_that_was_committed() {
    for (&(send, outcome), bank) in requests_and_banks() {
        let [unanswered, answered] = [None, Some(outcome)].map(|told| {
            let mut bank = bank();
            send(&mut bank);
            assert_eq!(execute(&mut bank, &[told]), [Some(outcome)]);
            Vec::from_iter(bank.placement.all().map(|it| bank.replica(it).partition().digest()))
        });
        assert_eq!(unanswered, answered);
    }
}

#[test]
fn a_request_that_would_contradict_its_answer_has_no_effect_and_can_be_sent_again() {
    for (&(send, outcome), bank) in requests_and_banks() {
        let others = [Told::Succeeded, Told::Declined, Told::Preempted];
        for told in others.into_iter().filter(|&it| it != outcome) {
            let mut bank = bank();
            let changes = |bank: &Bank| {
                let events = bank.replica(ADMIN).events.iter();
                events.filter(|it| matches!(it, Event::AdminOpFinished(..))).count()
            };
            let before = changes(&bank);
            send(&mut bank);
            assert_eq!(execute(&mut bank, &[Some(told)]), [None]);
            assert_eq!([1, 2, 3].map(|it| bank.funds(it)), [(80, 40), (10, 0), (10, 0)]);
            assert_eq!(changes(&bank), before);
            send(&mut bank);
            assert_eq!(execute(&mut bank, &[None]), [Some(outcome)]);
        }
    }
}

#[test]
fn a_declined_post_still_releases_the_funds_of_a_transfer_that_settled() {
    let mut bank = bank();
    bank.send_step(bank.prepare(8, POST).unwrap());
    bank.send(&[transfer(1, 1, 2, 60)]);
    let told = [Some(Told::Declined), Some(Told::Succeeded)];
    assert_eq!(execute(&mut bank, &told), told);
}

#[test]
fn a_declined_transfer_does_not_take_the_funds_of_one_that_overtook_it_in_the_lost_site() {
    let mut bank = bank();
    bank.send(&[transfer(1, 1, 2, 40), transfer(2, 1, 2, 40)]);
    let told = [Some(Told::Declined), Some(Told::Succeeded)];
    assert_eq!(execute(&mut bank, &told), [None, Some(Told::Succeeded)]);
}

#[test]
fn a_bid_that_is_left_out_takes_no_headroom_and_is_not_overtaken_by_its_chain() {
    let mut bank = bank();
    bank.cap(1, 70);
    bank.send_chain(&[transfer(1, 1, 2, 8), transfer(2, 1, 2, 1)]);
    bank.send(&[transfer(3, 1, 2, 10)]);
    let told = [Some(Told::Declined), None, Some(Told::Succeeded)];
    assert_eq!(execute(&mut bank, &told), [None, None, Some(Told::Succeeded)]);
}

#[test]
fn an_opening_that_found_its_number_taken_does_not_take_it() {
    let own = OwnOpening { member: 1.try_into().unwrap(), account: account(77) };
    for (told, outcome) in [(None, Some(Told::Succeeded)), (Some(Told::Preempted), None)] {
        for is_own in [false, true] {
            let mut bank = bank();
            bank.change(12, Change::SetQuota(own.member, 1));
            match is_own {
                true => bank.queue(ADMIN, Command::OpenOwn(CallRef(0), own)),
                false => bank.queue(bank.partition_of(77), opening(77, 5_000, 0)),
            }
            assert_eq!(execute(&mut bank, &[told]), [outcome]);
        }
    }
}

#[test]
fn an_unblock_that_is_left_out_lifts_no_block() {
    for (told, outcome) in [(None, Some(Told::Succeeded)), (Some(Told::Preempted), None)] {
        let mut bank = bank();
        for (revision, told, outcome) in [(1, None, Some(Told::Succeeded)), (2, told, outcome)] {
            let block = OwnBlock { member: 1.try_into().unwrap(), account: account(1), revision };
            bank.queue(bank.partition_of(1), Command::BlockOwn(CallRef(0), block));
            assert_eq!(execute(&mut bank, &[told]), [outcome]);
        }
    }
}
