//! What must stay the same from one release to the next, and the switch to later rules.
//!
//! An upgraded node executes entries whose receipts an earlier release logged. Any difference in their
//! results halts nodes, and may give one transfer two answers.

use std::fmt::Debug;

use meridian_ledger::{
    AdminAction, Attribution, AuditAction, BackupCut, CallRef, Change, Command, CutTag, Entry,
    Epoch, OwnBlock, Partition, Receipt, Rules, Timestamp, Upgrade,
};

use crate::bank::{ADMIN, Bank, account, transfer};
use crate::members::own_opening;
use crate::payments::{POST, amount, before, give_back, hold, pay, post, void};
use crate::receipts::replay;

/// If this fails, a change has altered the first rules. Make it depend on `Partition::rules`.
#[test]
fn this_release_executes_a_history_exactly_as_the_last_one_did() {
    let mut bank = Bank::under(Rules::V1, &[(100, 0), (0, 20), (i64::MAX - 100, 0), (1_000, 0)]);
    bank.clocks = [5, 9, 7, 3].map(Timestamp);
    // A credit that is spent too early, two rivals for an ID, and an account that does not exist.
    bank.submit_all([
        transfer(1, 1, 2, 60),
        transfer(2, 2, 4, 50),
        transfer(1, 4, 1, 1),
        transfer(3, 1, 9, 1),
    ]);
    // A credit that is postponed, with a transfer chained to it, and one that overflows.
    bank.send_chain(&[transfer(4, 4, 3, 70), transfer(5, 4, 1, 5)]);
    bank.submit_all([transfer(6, 2, 3, 40), transfer(7, 4, 3, 101)]);
    let changes = [
        Change::Fund(account(1), 7.try_into().unwrap()),
        Change::SetLimit(account(2), 5.try_into().unwrap()),
        Change::Close(account(4)),
        Change::Block(account(1)),
        Change::Suspend(2.try_into().unwrap()),
    ];
    (1..).zip(changes).for_each(|(id, change)| _ = bank.change(id, change));
    bank.send_op(9, AdminAction::CutOff);
    bank.submit_all([transfer(8, 1, 4, 1), transfer(9, 4, 2, 1), transfer(10, 4, 3, 1)]);
    bank.finish();

    // The logs hold the receipts, and those hold the digests of everything that was archived.
    let frozen = include_bytes!("first_release.logs");
    let hash =
        frozen.iter().fold(0_u64, |hash, &byte| hash.wrapping_mul(257).wrapping_add(byte.into()));
    assert_eq!((hash, Partition::DEDUP_WINDOW), (10_482_101_634_760_126_894, 32_768));
    let frozen: Vec<Vec<Entry>> = postcard::from_bytes(frozen).unwrap();
    for (id, old) in bank.placement.all().zip(frozen) {
        let new = &bank.logs[id.index()];
        assert_eq!(without_messages(&old), without_messages(new));
        for log in [&old, new] {
            let alone = replay(&bank, id, log).unwrap();
            assert_eq!(alone.partition().epoch(), bank.epoch().previous());
            assert_eq!(alone.archive, bank.replica(id).archive);
        }
    }
}

/// Everything in a log but the form in which its receipts hold their messages.
fn without_messages(log: &[Entry]) -> Vec<impl Debug + PartialEq> {
    let receipt = |receipt: &Receipt| {
        let bytes = postcard::to_stdvec(receipt).unwrap();
        (postcard::from_bytes::<(Epoch, [u8; 16])>(&bytes).unwrap(), receipt.time())
    };
    let entry = |Entry { epoch, time, commands, receipts }: &Entry| {
        (*epoch, *time, commands.clone(), Vec::from_iter(receipts.iter().map(receipt)))
    };
    log.iter().map(entry).collect()
}

/// If this fails, a change has altered rules 3, or the records that they write. Those are never rewritten.
#[test]
fn rules_3_execute_every_kind_of_step_as_they_first_did() {
    let mut bank = Bank::under(Rules::V3, &[(1_000, 0), (0, 20), (0, 0)]);
    bank.set_time(5);
    let firsts =
        [pay(1, 1, &[(2, 60), (3, 1)]), pay(2, 1, &[(9, 1)]), before(4, pay(3, 1, &[(2, 1)]))];
    firsts
        .into_iter()
        .chain([4, 5, 6, 7, 9].map(|id| hold(id, 1, &[(2, 50)])))
        .for_each(|it| _ = bank.begin(it));
    for (id, step) in [(4, post(30)), (5, void()), (1, give_back(1, 10)), (4, give_back(1, 30))] {
        bank.follow(id, step).unwrap();
    }
    bank.submit(transfer(8, 3, 1, 999));
    let member = 1.try_into().unwrap();
    bank.change(20, Change::SetQuota(member, 1));
    bank.change(21, Change::Withdraw(account(1), amount(7)));
    bank.queue(ADMIN, own_opening(1, 50));
    let block = OwnBlock { member, account: account(1), revision: 1 };
    bank.queue(bank.placement.of_account(block.account), Command::BlockOwn(CallRef(0), block));
    bank.send_op(22, AdminAction::CutOff);
    bank.finish();
    // The payer's own block does not stop a post, and an operator's does.
    bank.follow(6, POST).unwrap();
    bank.change(23, Change::Block(account(1)));
    bank.follow(9, POST).unwrap();
    bank.set_time(2_000);
    bank.expire(1, 9);
    bank.finish();
    // A digest covers every message and every record so far.
    let digests = bank.placement.all().map(|id| bank.replica(id).partition().digest());
    let digests = postcard::to_stdvec(&Vec::from_iter(digests)).unwrap();
    assert_eq!(crc32fast::hash(&digests), 2_813_326_125);
}

fn rules(bank: &Bank) -> Vec<Rules> {
    bank.placement.all().map(|id| bank.replica(id).partition().rules()).collect()
}

fn ask_for(rules: Rules, bank: &mut Bank) {
    let upgrade = Upgrade { rules, attribution: Some(Attribution::default()) };
    bank.queue(ADMIN, Command::Upgrade(upgrade.into()));
}

#[test]
fn every_partition_switches_at_the_end_of_one_epoch_and_again_in_a_replay() {
    let mut bank = Bank::under(Rules::V1, &[(100, 0), (0, 0)]);
    let before = bank.checkpoints();
    ask_for(Rules::V2, &mut bank);
    bank.commit_epoch();
    assert_eq!(rules(&bank), [Rules::V1; 4]);
    bank.exchange();
    assert_eq!(rules(&bank), [Rules::V2; 4]);
    bank.finish();
    let after = bank.checkpoints();

    bank.restart(before);
    assert_eq!(rules(&bank), [Rules::V1; 4]);
    // No message passes, so each partition has only the receipts in its own log.
    bank.exchange_only(|_| false);
    assert_eq!(rules(&bank), [Rules::V2; 4]);

    bank.restart(after);
    assert_eq!(rules(&bank), [Rules::V2; 4]);
}

#[test]
fn a_switch_is_audited_once_and_never_goes_back() {
    let mut bank = Bank::under(Rules::V1, &[]);
    for asked in [[Rules::V2, Rules::V2], [Rules::V2, Rules::V1]] {
        asked.into_iter().for_each(|rules| ask_for(rules, &mut bank));
        bank.finish();
    }
    assert_eq!(rules(&bank), [Rules::V2; 4]);
    let audited = bank.audited_after(0);
    assert_eq!(audited, [AuditAction::Upgraded { rules: Rules::V2 }]);
}

#[test]
fn a_backup_cut_has_the_rules_of_the_end_of_its_epoch() {
    let mut bank = Bank::under(Rules::V1, &[]);
    for (tag, rules) in (1..).zip([Rules::V1, Rules::V2]) {
        bank.queue(ADMIN, Command::Cut(CutTag(tag)));
        ask_for(rules, &mut bank);
        bank.run_epoch();
        for id in bank.placement.all() {
            let cut = bank.replica_mut(id).executor.partition_mut().take_backup_cut().unwrap();
            assert_eq!(BackupCut::from_bytes(&cut.to_bytes()).unwrap().rules(), rules);
        }
    }
}

#[test]
fn a_loss_that_takes_the_rules_back_brings_the_two_person_rule_back_with_them() {
    for was_on in [false, true] {
        let mut bank = Bank::under(Rules::V3, &[(0, 0)]);
        bank.finish();
        for partition in bank.placement.all() {
            bank.replica_mut(partition).executor.partition_mut().begin_after_loss(
                meridian_ledger::AfterLoss { keeps_two_person: was_on, pauses_payments: true },
            );
        }
        let checkpoints = bank.checkpoints();
        bank.restart(checkpoints);
        bank.exchange();
        bank.queue(ADMIN, Command::Upgrade(Upgrade::of_new_ledger(Rules::NEWEST).into()));
        bank.run_epoch();
        let is_on = |it| bank.replica(it).partition().admin().is_two_person();
        assert!(bank.placement.all().all(|it| is_on(it) == was_on), "the rule is not as it was");
    }
}
