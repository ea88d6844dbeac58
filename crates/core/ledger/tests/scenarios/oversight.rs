//! The audit log in the archive, operators' payments, and the two-person rule.

use std::collections::BTreeSet;

use meridian_ledger::Change::{Block, Fund, SetLimit, SetTwoPerson, Withdraw};
use meridian_ledger::{
    AdminAction, AdminOp, Approval, ArchiveOffset, Attribution, AuditAction, CallRef, Change,
    Command, Event, FeedItem, KeyedStep, Mandate, Note, PaymentKind, Proposal, ProposalAnswer,
    ProposalRefusal, ProposalStep, Rules, StepOutcome, StepRequest, Timestamp, TransferId, Upgrade,
    Voter,
};

use crate::bank::{ADMIN, Bank, account, opening, transfer};
use crate::payments::{POST, amount, give_back, hold, void};

const CALL: CallRef = CallRef(0);

fn by(name: &str) -> Attribution {
    Attribution { operator: name.parse().unwrap(), at_unix_ms: 5 }
}

fn mandate(approval: Option<Approval>) -> Command {
    let mandate =
        Mandate { origin: CALL, attribution: by("alice"), is_grave: true, approval, round: 0 };
    Command::Mandate(mandate.into())
}

fn propose(act: &str) -> ProposalStep {
    ProposalStep::Propose { acts: BTreeSet::from([act.to_owned()]).into(), seconds: 1 }
}

impl Bank {
    fn with_two_person() -> Self {
        let mut bank = Self::with(&[(100, 10), (0, 0)]);
        assert_eq!(bank.change(900, SetTwoPerson(true)), None);
        bank
    }

    fn proposal_step(
        &mut self,
        name: &str,
        step: ProposalStep,
    ) -> Result<Proposal, ProposalRefusal> {
        self.queue(ADMIN, Command::Proposal(CALL, (by(name), step).into()));
        self.run_epoch();
        match self.replica(ADMIN).events.last() {
            Some(Event::Proposal(_, it)) if let ProposalAnswer::One(it) = &**it => Ok(it.clone()),
            Some(Event::Proposal(_, it)) if let ProposalAnswer::Refused(why) = **it => Err(why),
            other => panic!("the last answer is {other:?}"),
        }
    }

    fn approval_of(&self, acts: &[&str]) -> Option<Approval> {
        let acts = Vec::from_iter(acts.iter().map(ToString::to_string));
        self.replica(ADMIN)
            .partition()
            .approval_of(&acts, &BTreeSet::new())
            .filter(|it| it.len == acts.len())
            .map(|it| it.approval)
    }

    fn approve(&mut self) -> Option<Approval> {
        let number = self.proposal_step("alice", propose("it")).unwrap().number;
        self.proposal_step("bob", ProposalStep::Approve(number)).unwrap();
        self.approval_of(&["it"])
    }

    /// Returns whether the change has an outcome.
    fn change_as_operator(&mut self, id: u128, change: Change, approval: Option<Approval>) -> bool {
        self.send_op(id, AdminAction::Change(change));
        self.queue(ADMIN, mandate(approval));
        self.finish();
        self.refusal(id).is_some()
    }

    fn step_as_operator(&mut self, request: StepRequest, approval: Option<Approval>) {
        self.send_step(request);
        self.queue(self.placement.of_account(request.step.payment.debit), mandate(approval));
        self.finish();
    }

    fn marks(&self, number: u64) -> Vec<bool> {
        let mark = |item| match item {
            FeedItem::Posting(line) => line.by_operator,
            FeedItem::Notice(_, by_operator) => by_operator,
        };
        self.feed(number).into_iter().map(mark).collect()
    }
}

/// A checkpoint is what a partition has in memory.
#[test]
fn old_cutoffs_and_audit_entries_leave_the_memory() {
    let (mut bank, mut ids) = (Bank::with(&[(100, 0)]), 1..);
    let [early, late] = [(); 2].map(|()| {
        for id in ids.by_ref().take(1_000) {
            bank.send_op(id, AdminAction::CutOff);
            bank.run_epoch();
        }
        bank.finish();
        let mut bytes = Vec::new();
        bank.images().remove(ADMIN.index()).write_to(&mut bytes).unwrap();
        bytes.len()
    });
    println!("the checkpoints have {early} and {late} bytes");
    assert!(late < early + early / 2, "every cut-off stays in memory");
    assert!(bank.replica(ADMIN).cutoffs().iter().map(|it| it.number.0).eq(1..=2_000));
    assert!(bank.audit_log().iter().map(|it| it.number).eq(1..=2_001));
}

#[test]
fn a_funding_that_has_left_the_memory_is_not_paid_again_on_an_old_lookup() {
    let (mut bank, funding) = (Bank::with(&[(0, 0), (0, 0)]), Fund(account(1), amount(30)));
    bank.change(1, funding);
    (2..30).for_each(|id| _ = bank.change(id, Block(account(2))));
    bank.send_op(1, AdminAction::Change(funding));
    bank.finish();
    assert_eq!(bank.statement(1), [(30, 30)]);
    assert!(matches!(bank.replica(ADMIN).events.last(), Some(Event::AdminOpUndecided(..))));
}

#[test]
fn the_log_and_the_cutoffs_go_on_across_the_switch_and_earlier_ids_stay_used() {
    let (mut bank, funding) = (Bank::under(Rules::V3, &[(0, 0)]), Fund(account(1), amount(1)));
    bank.change(1, funding);
    bank.send_op(2, AdminAction::CutOff);
    bank.finish();
    // These are logged under the old rules and recorded under the new, and they overflow the window.
    (10..40).chain([10]).for_each(|id| bank.send_op(id, AdminAction::Change(funding)));
    bank.queue(ADMIN, Command::Upgrade(Upgrade::of_new_ledger(Rules::V4).into()));
    bank.finish();
    bank.change(1, funding);
    for id in [3, 4] {
        bank.send_op(id, AdminAction::CutOff);
        bank.finish();
    }
    assert!(bank.audit_log().iter().map(|it| it.number).eq(1..=35));
    let cutoffs = bank.replica(ADMIN).cutoffs();
    let previous = cutoffs.iter().flat_map(|it| it.previous_balances.values().copied());
    assert_eq!(Vec::from_iter(previous), [0, 1, 31]);
}

#[test]
fn a_note_is_recorded_once_even_if_an_operation_has_taken_its_id() {
    let mut bank = Bank::with(&[(0, 0)]);
    bank.change(1, Block(account(1)));
    let (kind, what): (Box<str>, Box<str>) = ("drain".into(), "drain a1".repeat(100).into());
    let note =
        Note { id: TransferId(1), attribution: by("bob"), kind: kind.clone(), what: what.clone() };
    for _ in 0..2 {
        bank.queue(ADMIN, Command::Note(CALL, note.clone().into(), ArchiveOffset(0)));
        bank.finish();
    }
    assert_eq!(bank.audited_after(2), [AuditAction::Noted { kind, what }]);
}

#[test]
fn an_operators_steps_are_audited_once_and_marked_in_both_feeds_and_a_members_are_not() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    for _ in 0..2 {
        bank.step_as_operator(bank.first(transfer(1, 1, 2, 10).into()), None);
    }
    bank.step_as_operator(bank.first(transfer(2, 1, 2, 999).into()), None);
    bank.begin(hold(3, 1, &[(2, 5)]));
    bank.step_as_operator(bank.prepare(3, POST).unwrap(), None);
    bank.step_as_operator(bank.first(hold(4, 1, &[(2, 5)])), None);
    bank.follow(4, void()).unwrap();
    // A member's transfer shares the entry with the operator's return.
    bank.send_step(StepRequest { origin: CallRef(7), ..bank.first(transfer(5, 2, 1, 1).into()) });
    bank.step_as_operator(bank.prepare(1, give_back(1, 1)).unwrap(), None);

    let marks = [true, false, true, true, false, false, true];
    assert_eq!([bank.marks(1).len(), bank.marks(1).iter().filter(|it| **it).count()], [7, 4]);
    assert_eq!(bank.marks(2), marks);
    let paid = bank.audit_log().into_iter().skip(2).map(|entry| match entry.action {
        AuditAction::Paid(kind, payment, outcome) if entry.attribution == by("alice") => {
            (kind, payment.legs.total().get(), matches!(outcome, StepOutcome::Declined(_)))
        }
        other => panic!("the audit log has {other:?}"),
    });
    use PaymentKind::{Hold, Pay, Post, Return};
    assert_eq!(
        Vec::from_iter(paid),
        [
            (Pay, 10, false),
            (Pay, 999, true),
            (Post, 5, false),
            (Hold, 5, false),
            (Return, 1, false)
        ]
    );
}

#[test]
fn no_grave_act_takes_effect_without_an_approval_that_is_in_time_and_none_uses_its_id_up() {
    let mut bank = Bank::with_two_person();
    bank.set_time(1);
    let expired = bank.approve();
    bank.set_time(1_001);
    bank.begin(hold(9, 1, &[(2, 5)]));
    let checkpoints = bank.checkpoints();
    bank.restart(checkpoints);
    bank.exchange();
    let valid = bank.approve();
    for (approval, works) in [(None, false), (expired, false), (valid, true)] {
        bank.step_as_operator(bank.first(transfer(1, 1, 2, 10).into()), approval);
        bank.step_as_operator(bank.prepare(9, POST).unwrap(), approval);
        assert_eq!(bank.balance(2), if works { 15 } else { 0 });

        bank.queue(bank.partition_of(3), opening(3, 50, 0));
        bank.queue(bank.partition_of(3), mandate(approval));
        bank.finish();
        assert_eq!(
            bank.replica(bank.partition_of(3)).partition().account(account(3)).is_some(),
            works
        );

        let (one, limit) = (account(1), 11.try_into().unwrap());
        let changes = [
            Fund(one, amount(7)),
            Withdraw(one, amount(2)),
            SetLimit(one, limit),
            SetTwoPerson(false),
        ];
        for (id, change) in (1..).zip(changes) {
            assert_eq!(bank.change_as_operator(id, change, approval), works, "{change}");
        }
        let ledger = bank.replica(bank.partition_of(1)).partition();
        let state = (
            bank.balance(1),
            ledger.account(one).unwrap().limit.get(),
            ledger.admin().is_two_person(),
        );
        assert_eq!(state, if works { (90, 11, false) } else { (100, 10, true) });
    }
    assert_eq!(bank.audit_log().iter().filter(|entry| entry.approval == valid).count(), 7);
}

#[test]
fn one_operator_may_lower_a_limit_but_not_raise_it_again_in_the_same_epoch() {
    let mut bank = Bank::with_two_person();
    let set = |units: u64| SetLimit(account(1), units.try_into().unwrap());
    bank.send_op(1, AdminAction::Change(set(2)));
    assert!(!bank.change_as_operator(2, set(9), None));
    assert_eq!(bank.refusal(1), Some(None));
    assert_eq!(bank.replica(ADMIN).events.last(), Some(&Event::NeedsApproval(CALL, 0)));
}

#[test]
fn a_barred_operation_takes_neither_the_id_nor_the_entry_of_one_beside_it() {
    let mut bank = Bank::with_two_person();
    bank.send_op(1, AdminAction::Change(Fund(account(1), amount(7))));
    let block = AdminOp::new(TransferId(1), AdminAction::Change(Block(account(2))));
    bank.queue(ADMIN, Command::LookedUpOp(CallRef(1), block.into(), ArchiveOffset(0)));
    bank.queue(ADMIN, mandate(None));
    bank.finish();
    assert_eq!(bank.audit_log().last().unwrap().action.admin_op(), Some((block.id, block.action)));
    assert_eq!(bank.balance(1), 100);
}

#[test]
fn a_proposal_needs_another_operator_allows_only_its_own_acts_and_ends() {
    use ProposalStep::{Approve, Cancel};
    let mut bank = Bank::with_two_person();
    let first = bank.proposal_step("alice", propose("pay 5")).unwrap();
    assert_eq!(bank.proposal_step("bob", propose("pay 5")).as_ref(), Ok(&first));
    assert_eq!(
        bank.proposal_step("alice", Approve(first.number)),
        Err(ProposalRefusal::OwnProposal)
    );
    assert_eq!(bank.approval_of(&["pay 5"]), None);
    for approver in ["bob", "bob", "carol"] {
        let approved = bank.proposal_step(approver, Approve(first.number)).unwrap();
        assert_eq!(approved.approved_by, Some(by("bob").operator));
    }
    assert_eq!(bank.approval_of(&["pay 5"]).map(|it| it.expires), Some(Timestamp(1_000)));
    assert_eq!(bank.approval_of(&["pay 5", "pay 50"]), None);
    assert_eq!(bank.audited_after(first.number as usize), [AuditAction::Approved(first.number)]);

    bank.proposal_step("carol", Cancel(first.number)).unwrap();
    let second = bank.proposal_step("alice", propose("pay 5")).unwrap().number;
    assert_eq!(bank.proposal_step("bob", Approve(first.number)), Err(ProposalRefusal::Unknown));
    assert_eq!(bank.approval_of(&["pay 5"]), None);

    bank.proposal_step("bob", Approve(second)).unwrap();
    bank.set_time(1_000);
    bank.run_epoch();
    assert_eq!(bank.approval_of(&["pay 5"]), None);
    assert_eq!(bank.proposal_step("bob", Approve(second)), Err(ProposalRefusal::Unknown));
}

#[test]
fn a_funding_that_has_reserved_no_id_takes_effect_only_until_the_switch() {
    let mut bank = Bank::under(Rules::V1, &[(0, 0)]);
    let unreserved = |id| {
        let op = AdminOp::new(TransferId(id), AdminAction::Change(Fund(account(1), amount(30))));
        Command::AdminOp(CALL, op.into())
    };
    bank.queue(ADMIN, unreserved(1));
    bank.queue(ADMIN, Command::Upgrade(Upgrade::of_new_ledger(Rules::V4).into()));
    bank.run_epoch();
    bank.queue(ADMIN, unreserved(2));
    let withdrawal = AdminAction::Change(Withdraw(account(1), amount(1)));
    bank.queue(ADMIN, Command::AdminOp(CALL, AdminOp::new(TransferId(3), withdrawal).into()));
    bank.finish();
    assert_eq!(bank.statement(1), [(30, 30)]);
    assert!(matches!(bank.replica(ADMIN).events.last(), Some(Event::AdminOpUndecided(..))));
}

fn voter(name: &str, key: u8) -> Voter {
    Voter { name: by(name).operator, key: Some([key; 16]) }
}

impl Bank {
    fn vote(&mut self, voter: Voter, step: ProposalStep, revoked: &[Voter]) -> Option<Proposal> {
        let (by, revoked) = (by(&voter.name.to_string()), revoked.iter().copied().collect());
        let step = KeyedStep { by, key: voter.key.unwrap(), step, revoked };
        self.queue(ADMIN, Command::KeyedProposal(CALL, step.into()));
        self.run_epoch();
        let Some(Event::Proposal(_, answer)) = self.replica(ADMIN).events.last() else { panic!() };
        if let ProposalAnswer::One(it) = &**answer { Some(it.clone()) } else { None }
    }
}

#[test]
fn a_proposal_is_void_once_the_key_of_either_of_its_votes_is_revoked() {
    let (alice, bob, carol) = (voter("alice", 1), voter("bob", 2), voter("carol", 3));
    for revoked in [alice, bob] {
        let mut bank = Bank::with_two_person();
        let number = bank.vote(alice, propose("it"), &[]).unwrap().number;
        bank.vote(bob, ProposalStep::Approve(number), &[]).unwrap();
        // A repeat with another key does not take the vote over.
        bank.vote(voter("alice", 4), propose("it"), &[]).unwrap();
        bank.vote(voter("bob", 5), ProposalStep::Approve(number), &[]).unwrap();
        let checkpoints = bank.checkpoints();
        bank.restart(checkpoints);
        bank.finish();
        let admin = bank.replica(ADMIN).partition();
        assert_eq!(admin.voters(), [alice, bob].into());
        let is_approved = |revoked| admin.approval_of(&["it".into()], &[revoked].into()).is_some();
        assert_eq!([carol, revoked].map(is_approved), [true, false]);
        assert_eq!(bank.vote(carol, ProposalStep::Approve(number), &[revoked]), None);
        let anew = bank.vote(carol, propose("it"), &[]).unwrap();
        assert!(anew.number != number && anew.approved_by.is_none());
    }
}

#[test]
fn a_proposal_whose_accounts_were_never_checked_ends_at_the_switch_to_rules_5() {
    let mut bank = Bank::under(Rules::V4, &[(0, 0)]);
    let approval = bank.approve().unwrap();
    bank.queue(ADMIN, Command::Upgrade(Upgrade::of_new_ledger(Rules::V5).into()));
    bank.run_epoch();
    assert_eq!(bank.approval_of(&["it"]), None);
    let again = bank.proposal_step("bob", ProposalStep::Approve(approval.proposal));
    assert_eq!(again, Err(ProposalRefusal::Unknown));
    assert!(bank.approve().is_some());
}

#[test]
fn a_late_copy_of_a_chain_does_not_pass_under_the_approval_of_its_start() {
    let mut bank = Bank::with_two_person();
    let (approval, log) = (bank.approve(), bank.partition_of(1));
    let chain = [transfer(1, 1, 2, 5), transfer(2, 1, 2, 90)];
    let approved =
        Mandate { origin: CALL, attribution: by("alice"), is_grave: true, approval, round: 1 };
    bank.send_chain(&chain);
    bank.queue(log, mandate(None));
    for outcome in [None, Some(meridian_ledger::Outcome::Settled)] {
        bank.send(&chain[..1]);
        bank.queue(log, Command::Mandate(approved.into()));
        bank.finish();
        assert_eq!(chain.map(|it| bank.outcome(it)), [outcome, None]);
    }
}
