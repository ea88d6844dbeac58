//! The pause of payments after a loss. `random` tries it with every kind of step.

use meridian_ledger::Confirmation::{All, Member, Operators, Own};
use meridian_ledger::{
    AdminAction, AfterLoss, AuditAction, CallRef, Change, Command, Confirmation, Event, MemberId,
    Outcome, PartitionId, PausedSide, Transfer,
};

use crate::bank::{ADMIN, Bank, account, transfer};

const SETTLED: Option<Outcome> = Some(Outcome::Settled);

fn member(number: u64) -> MemberId {
    number.try_into().unwrap()
}

impl Bank {
    /// Four members, each with one account of the same number.
    fn after_a_loss() -> Self {
        let mut bank = Self::with(&[(100, 0); 4]);
        bank.lose();
        bank
    }

    fn lose(&mut self) {
        self.finish();
        for partition in (0..4).map(PartitionId) {
            let loss = AfterLoss { keeps_two_person: false, pauses_payments: true };
            self.replica_mut(partition).executor.partition_mut().begin_after_loss(loss);
        }
    }

    fn confirm(&mut self, confirmations: &[Confirmation]) {
        for &confirmation in confirmations {
            self.queue(ADMIN, Command::ConfirmBlocks(CallRef(0), confirmation));
        }
        self.run_epoch();
    }

    /// What the latest attempt at the transfer was told, if that was a pause.
    fn pause_of(&self, transfer: Transfer) -> Option<PausedSide> {
        let events = (0..4).flat_map(|log| &self.replica(PartitionId(log)).events);
        events.rev().find_map(|event| match *event {
            Event::Paused(_, id, side) if id == transfer.id => Some(side),
            _ => None,
        })
    }
}

#[test]
fn a_member_pays_and_is_paid_only_after_its_own_word_and_the_operators() {
    for words in [[Own(member(1)), Operators], [Operators, Own(member(1))]] {
        let mut bank = Bank::after_a_loss();
        bank.confirm(&[Member(member(2)), words[0]]);
        let (debit, credit) = (transfer(1, 1, 2, 5), transfer(2, 2, 1, 7));
        assert_eq!(bank.submit_all([debit, credit]), [None, None]);
        assert_eq!(bank.pause_of(debit), Some(PausedSide::Debit));
        assert_eq!(bank.pause_of(credit), Some(PausedSide::Credit));
        bank.confirm(&words[1..]);
        assert_eq!(
            bank.submit_all([debit, credit, transfer(3, 1, 3, 1)]),
            [SETTLED, SETTLED, None]
        );
        bank.finish();
    }
}

#[test]
fn a_paused_request_uses_up_no_id_even_if_it_would_be_declined() {
    let mut bank = Bank::after_a_loss();
    bank.change(9, Change::Block(account(1)));
    assert_eq!(bank.submit_all([transfer(1, 1, 2, 5), transfer(2, 2, 3, 101)]), [None, None]);
    bank.change(10, Change::Unblock(account(1)));
    bank.confirm(&[All]);
    assert_eq!(bank.submit_all([transfer(1, 1, 2, 5), transfer(2, 2, 3, 1)]), [SETTLED; 2]);
}

#[test]
fn an_ordered_batch_stops_at_a_paused_member_whichever_log_has_it() {
    for (log, paused) in
        (0..4).flat_map(|log| [(log, transfer(2, 3, 1, 5)), (log, transfer(2, 1, 3, 5))])
    {
        let mut bank = Bank::after_a_loss();
        bank.confirm(&[Member(member(1)), Member(member(2))]);
        let batch = [transfer(1, 1, 2, 5), paused, transfer(3, 2, 1, 5)];
        bank.send_ordered(log, &batch);
        bank.run_epoch();
        assert_eq!(batch.map(|transfer| bank.outcome(transfer)), [SETTLED, None, None]);
        assert!(bank.pause_of(paused).is_some() && bank.pause_of(batch[2]).is_none());
        bank.finish();
    }
}

#[test]
fn a_funding_and_a_withdrawal_stay_undecided_while_the_member_is_paused() {
    let amount = 5.try_into().unwrap();
    for (change, after) in
        [(Change::Fund(account(1), amount), 105), (Change::Withdraw(account(1), amount), 95)]
    {
        let mut bank = Bank::after_a_loss();
        bank.send_op(9, AdminAction::Change(change));
        bank.finish();
        assert_eq!((bank.refusal(9), bank.balance(1)), (None, 100));
        bank.confirm(&[All]);
        assert_eq!((bank.change(9, change), bank.balance(1)), (None, after));
    }
}

#[test]
fn the_pause_and_the_words_outlive_a_restart_and_a_second_loss_forgets_the_words() {
    let mut bank = Bank::after_a_loss();
    bank.confirm(&[Operators, Own(member(1)), Member(member(2))]);
    let checkpoints = bank.checkpoints();
    bank.restart(checkpoints);
    bank.exchange();
    assert_eq!(bank.submit_all([transfer(1, 1, 2, 5), transfer(2, 1, 3, 5)]), [SETTLED, None]);
    bank.lose();
    assert_eq!(bank.submit(transfer(3, 1, 2, 5)), None);
}

#[test]
fn only_a_word_that_is_news_is_audited() {
    let mut bank = Bank::after_a_loss();
    let (before, own) = (bank.audit_log().len(), Own(member(1)));
    bank.confirm(&[own, own, All, All, Operators]);
    bank.finish();
    assert_eq!(bank.audited_after(before), [own, All].map(AuditAction::ConfirmedBlocks));
}
