//! A member whose debits are stopped (P15), and the list of all members.

use meridian_ledger::DeclineReason::{AccountBlocked, DebitsStopped};
use meridian_ledger::MemberStatus::{self, Active, Suspended};
use meridian_ledger::StepOutcome::{Declined, Held, Settled, Voided};
use meridian_ledger::{
    CallRef, Change, Command, Event, MemberId, MemberList, Outcome, Refusal, Rules,
};

use crate::bank::{ADMIN, Bank, account, transfer};
use crate::payments::{POST, amount, give_back, hold, pay, void};

fn member(number: u64) -> MemberId {
    number.try_into().unwrap()
}

impl Bank {
    /// Asks for the list in the epoch of whatever has been sent.
    pub fn members(&mut self) -> MemberList {
        self.queue(ADMIN, Command::ListMembers(CallRef(5)));
        self.run_epoch();
        self.run_epoch();
        let Some(Event::Members(_, list)) = self.replica(ADMIN).events.last() else { panic!() };
        (**list).clone()
    }
}

#[test]
fn stopped_debits_decline_new_payments_and_nothing_else_also_after_a_restart() {
    let mut bank = Bank::with(&[(100, 0), (100, 0)]);
    assert_eq!([1, 2].map(|id| bank.begin(hold(id, 1, &[(2, 10)]))), [Held; 2]);
    assert_eq!(bank.change(50, Change::StopDebits(member(1))), None);
    let checkpoints = bank.checkpoints();
    bank.restart(checkpoints);
    bank.exchange();

    assert_eq!(bank.submit(transfer(3, 1, 2, 1)), Some(Outcome::Declined(DebitsStopped)));
    assert_eq!(bank.begin(pay(4, 1, &[(2, 1)])), Declined(DebitsStopped));
    assert_eq!(bank.begin(hold(5, 1, &[(2, 1)])), Declined(DebitsStopped));
    assert_eq!(bank.begin(pay(6, 2, &[(1, 7)])), Settled);
    assert_eq!(bank.follow(6, give_back(1, 7)), Ok(Declined(DebitsStopped)));
    let ordered = transfer(7, 1, 2, 1);
    bank.queue(ADMIN, Command::Ordered(bank.request(ordered)));
    bank.run_epoch();
    assert_eq!(bank.outcome(ordered), Some(Outcome::Declined(DebitsStopped)));

    assert_eq!([bank.follow(1, POST), bank.follow(2, void())], [Ok(Settled), Ok(Voided)]);
    assert_eq!(bank.change(51, Change::Fund(account(1), amount(30))), None);
    assert_eq!(bank.change(52, Change::Withdraw(account(1), amount(20))), None);
    assert_eq!(bank.balance(1), 107);

    bank.change(53, Change::ResumeDebits(member(1)));
    assert_eq!(bank.submit(transfer(8, 1, 2, 1)), Some(Outcome::Settled));
}

#[test]
fn a_suspension_hides_stopped_debits_and_does_not_end_them() {
    let mut bank = Bank::with(&[(100, 0), (100, 0)]);
    let steps = [
        (Change::StopDebits as fn(_) -> _, MemberStatus::DebitsStopped, DebitsStopped),
        (Change::Suspend, Suspended, AccountBlocked),
        (Change::Reinstate, MemberStatus::DebitsStopped, DebitsStopped),
        (Change::Suspend, Suspended, AccountBlocked),
        (Change::ResumeDebits, Suspended, AccountBlocked),
    ];
    for (id, (change, status, reason)) in (1..).zip(steps) {
        bank.change(50 + id, change(member(1)));
        assert_eq!(bank.members().members[&member(1)].status, status);
        assert_eq!(bank.submit(transfer(id, 1, 2, 1)), Some(Outcome::Declined(reason)));
    }
}

#[test]
fn earlier_rules_refuse_to_stop_debits() {
    let mut bank = Bank::under(Rules::V8, &[(100, 0)]);
    assert_eq!(bank.change(50, Change::StopDebits(member(1))), Some(Refusal::NotEnabled));
}

#[test]
fn the_list_has_every_member_with_an_account_or_a_restriction_at_one_instant() {
    let mut bank = Bank::with(&[(100, 0), (0, 5), (0, 0)]);
    bank.change(50, Change::Suspend(member(9)));
    bank.begin(hold(1, 1, &[(2, 10)]));
    bank.send(&[transfer(2, 1, 2, 30), transfer(3, 2, 3, 4)]);
    let list = bank.members().members.into_iter();
    assert_eq!(
        Vec::from_iter(list.map(|(member, it)| (member.get(), it.net_debit(), it.status))),
        [(1, 40, Active), (2, -26, Active), (3, -4, Active), (9, 0, Suspended)]
    );
}
