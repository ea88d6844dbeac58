//! What rules 7 correct. Each scenario also runs by rules 6, whose logs must replay as they did.

use meridian_ledger::{
    AuditAction, CallRef, Change, Command, Mandate, OwnAct, OwnBlock, OwnChange, Rules,
};

use crate::bank::{Bank, account};

const ORIGIN: CallRef = CallRef(7);

fn unblock_of_an_open_account() -> OwnBlock {
    OwnBlock { member: 1.try_into().unwrap(), account: account(1), revision: 2 }
}

#[test]
fn a_closed_account_is_not_reported_as_unblocked() {
    let changes = [Rules::V6, Rules::V7].map(|rules| {
        let mut bank = Bank::under(rules, &[(0, 0)]);
        assert_eq!(bank.change(9, Change::Close(account(1))), None);
        let unblock = Command::RenewOwn(ORIGIN, unblock_of_an_open_account());
        bank.own_changes(bank.partition_of(1), vec![unblock])
    });
    assert_eq!(changes, [[OwnChange::AlreadyMade], [OwnChange::AccountClosed]]);
}

#[test]
fn an_operator_who_raises_a_blocks_revision_is_in_the_audit_log_once() {
    let unblock = unblock_of_an_open_account();
    let audited = [Rules::V6, Rules::V7].map(|rules| {
        let mut bank = Bank::under(rules, &[(0, 0)]);
        bank.finish();
        let (log, before) = (bank.partition_of(1), bank.audit_log().len());
        let attribution = Default::default();
        let mandate =
            Mandate { origin: ORIGIN, attribution, is_grave: false, approval: None, round: 0 };
        for _ in 0..2 {
            bank.queue(log, Command::RenewOwn(ORIGIN, unblock));
            bank.queue(log, Command::Mandate(mandate.into()));
            bank.finish();
        }
        bank.audited_after(before)
    });
    let entry = AuditAction::ChangedOwn(OwnAct::Unblock, unblock.member, unblock.account);
    assert_eq!(audited, [vec![], vec![entry]]);
}
