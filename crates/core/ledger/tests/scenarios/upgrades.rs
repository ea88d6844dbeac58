//! What must stay the same from one release to the next, and the switch to later rules.
//!
//! An upgraded node executes entries whose receipts an earlier release logged. Any difference in their
//! results halts nodes, and may give one transfer two answers.

use std::fmt::Debug;

use meridian_ledger::{
    AdminAction, Attribution, AuditAction, BackupCut, Change, Command, CutTag, Entry, Epoch,
    Partition, Receipt, Rules, Timestamp, Upgrade,
};

use crate::bank::{ADMIN, Bank, account, transfer};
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
    let audited = Vec::from_iter(bank.audit_log().entries_after(0).map(|entry| entry.action));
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
