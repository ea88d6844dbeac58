//! Checks the double-entry books from the archives alone, once nothing is in flight (P2, P3).
//!
//! Every settled transfer must have exactly two postings and every funding one, each account's
//! postings must lead to its balance, and all balances must add up to zero.

use std::collections::BTreeMap;

use ledger::{
    AccountId, ArchiveOffset, Balance, Change, Opening, Record, StepDecision, StepOutcome,
    Timestamp, TransferId,
};

use super::{Reference, admin};
use crate::failure::check;

/// One posting: the transfer's ID, the account, the change to its balance, and the settlement time
/// unless the posting is a funding.
type Leg = (TransferId, AccountId, i64, Option<Timestamp>);

pub fn check_double_entry(references: &[Reference]) {
    let (mut posted, mut owed) = (Vec::<Leg>::new(), Vec::<Leg>::new());
    for (_, record) in references.iter().flat_map(Reference::records) {
        if let Some((it, _)) = record.posting() {
            posted.push((it.transfer, it.account, it.change, it.counterparty.map(|_| it.time)));
        }
        if let Some(StepDecision { step, outcome: StepOutcome::Settled, time }) = record.decision()
        {
            for leg in step.payment.legs.as_slice() {
                let (id, amount) = (step.payment.id, leg.amount.get() as i64);
                owed.extend([
                    (id, step.payment.debit, -amount, Some(time)),
                    (id, leg.credit, amount, Some(time)),
                ]);
            }
        }
    }
    for (id, change) in admin::changes(references) {
        if let Change::Fund(account, amount) = change {
            owed.push((id, account, amount.get() as i64, None));
        }
    }
    posted.sort();
    owed.sort();
    let odd = (0..=posted.len())
        .map(|at| (posted.get(at), owed.get(at)))
        .find(|(one, other)| one != other);
    check!(odd.is_none(), "P3: the postings and the settled transfers first differ at {odd:?}");
    references.iter().for_each(|reference| check_accounts(reference, references));
    let total: i128 = references.iter().map(|reference| reference.ledger().net_position()).sum();
    check!(total == 0, "P3: all balances add up to {total}");
}

/// Checks that each account's postings form a chain from its opening to its balance, and that no
/// balance on the way is past the highest limit that the account has had.
fn check_accounts(reference: &Reference, references: &[Reference]) {
    let mut accounts = BTreeMap::<AccountId, (Opening, ArchiveOffset, Balance)>::new();
    for (position, record) in reference.records() {
        match record {
            Record::Opened(mut opening) => {
                opening.limit = admin::highest_limit(references, opening.account, opening.limit);
                let earlier =
                    accounts.insert(opening.account, (opening, position, opening.balance));
                check!(earlier.is_none(), "account {} is opened twice", opening.account);
            }
            Record::Posted(posting) | Record::StepPosted(posting, _) => {
                let (opening, last, balance) =
                    accounts.get_mut(&posting.account).expect("it was opened");
                let follows =
                    posting.previous == *last && balance.0 + posting.change == posting.balance.0;
                check!(follows, "P3: {posting:?} does not follow from {balance:?} at {last:?}");
                check!(
                    posting.balance.spendable(opening.limit) >= 0,
                    "P3: {posting:?} passes the limit"
                );
                (*last, *balance) = (position, posting.balance);
            }
            Record::Decided(_)
            | Record::StepDecided(_)
            | Record::Notified(..)
            | Record::Declined(..)
            | Record::ByOperator(_)
            | Record::AdminDecided(_)
            | Record::Piece(_)
            | Record::Index(_)
            | Record::Amended { .. } => {}
        }
    }
    for (id, (.., balance)) in accounts {
        let held = reference.ledger().account(id).map(|account| account.balance);
        check!(
            held == Some(balance),
            "P3: account {id} holds {held:?}, and its postings say {balance:?}"
        );
    }
}
