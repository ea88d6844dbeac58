//! The kept epochs that the lost machines may have replaced, and the requests in them.
//!
//! Their senders must say [what they were told](ledger::Told). Which epochs they are depends on all the
//! logs, and a folder's report cannot hold every request, so these are read in a step of their own.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use ledger::{
    AccountId, Answers, Command, Epoch, Intent, IntentKey, Opening, OwnOpening, StepAction,
    StepKey, Told, TransferId,
};
use node::fallbacks::StoredFallback;
use replication::disk::StoredLog;
use replication::{GroupId, LogCut};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Doubt {
    pub(crate) epochs: RangeInclusive<Epoch>,
    pub(crate) logs: Vec<KeptLog>,
    pub(crate) earlier_cuts: Vec<LogCut>,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct KeptLog {
    pub machine: String,
    pub group: GroupId,
    /// Its number, if the log is a fallback's.
    pub fallback: Option<u64>,
}

impl Doubt {
    /// The requests to ask about, in those kept logs that are on the machine `name`.
    pub fn requests(
        &self,
        name: &str,
        log: &StoredLog,
        fallbacks: &[StoredFallback],
    ) -> Vec<Intent> {
        let present = log.groups.iter().map(|it| (it, None));
        let copies = present.chain(fallbacks.iter().map(|it| (&it.log, Some(it.id.number))));
        let kept = copies.filter(|&(log, fallback)| {
            self.logs.contains(&KeptLog { machine: name.into(), group: log.group, fallback })
        });
        let stored = kept.flat_map(|(log, _)| &log.entries).filter(|it| !it.data.is_empty());
        let entries = stored.map(|it| node::entry::decode(&it.data, it.term, &self.earlier_cuts));
        let entries = Vec::from_iter(entries.filter(|it| self.epochs.contains(&it.epoch)));
        let requests = entries.iter().flat_map(|it| &it.commands).flat_map(Command::intents);
        requests.filter(Intent::needs_its_answer).collect()
    }
}

/// What a sender says of its request.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Said {
    Told(Told),
    /// It had no final answer.
    Nothing,
    /// The sender has not been heard, so the request may have been acknowledged.
    Unknown,
}

/// What only one request can have.
#[derive(Eq, Ord, PartialEq, PartialOrd)]
enum Claim {
    Key(StepKey),
    /// A return may be tried under several step numbers.
    Return(TransferId, [u8; 16]),
    Number(AccountId),
}

impl Claim {
    fn of(request: &Intent) -> Option<Self> {
        Some(match *request {
            Intent::Payment(step) => match step.action {
                StepAction::Return { label, .. } => {
                    Self::Return(step.payment.id, label.return_id.0)
                }
                _ => Self::Key(step.key()),
            },
            Intent::Change(id, _) => Self::Key(StepKey::of_admin_op(id)),
            Intent::Opening(Opening { account, .. })
            | Intent::OwnOpening(OwnOpening { account, .. }) => Self::Number(account),
            Intent::OwnBlock(_) => return None,
        })
    }
}

/// Whether `request` gets the outcome of `earlier`, which has the same [`Claim`], and not a conflict.
fn repeats(request: &Intent, earlier: &Intent) -> bool {
    match (*request, *earlier) {
        (Intent::OwnOpening(own), Intent::Opening(it)) => own.member == it.member,
        (Intent::Opening(it), Intent::OwnOpening(own)) => {
            own.member == it.member && (it.balance, it.limit) == Default::default()
        }
        (Intent::Payment(one), Intent::Payment(other)) => match (one.action, other.action) {
            (StepAction::Return { label, .. }, StepAction::Return { label: earlier, .. }) => {
                (one.payment, label.code) == (other.payment, earlier.code)
            }
            _ => one == other,
        },
        _ => request == earlier,
    }
}

/// The account that the request opens or unblocks. No refusal of such a request is stored.
fn account_enabled_by(request: &Intent) -> Option<AccountId> {
    match *request {
        Intent::Opening(it) => Some(it.account),
        Intent::OwnOpening(it) => Some(it.account),
        Intent::OwnBlock(it) => Some(it.account),
        Intent::Payment(_) | Intent::Change(..) => None,
    }
}

fn accounts_of(request: &Intent) -> Vec<AccountId> {
    match request {
        Intent::Payment(step) => {
            let credits = step.payment.legs.as_slice().iter().map(|it| it.credit);
            credits.chain([step.payment.debit]).collect()
        }
        Intent::Change(_, change) => Vec::from_iter(change.account()),
        _ => Vec::from_iter(account_enabled_by(request)),
    }
}

/// The answers that bind the new ledger. A request that had none is executed, because an acknowledged one may
/// depend on it. Two kinds are left out, because they could undo what somebody else was told:
///
/// - The rival of a request that had an outcome. The old ledger cannot have committed both.
/// - An opening or an unblock on which no other request can depend. The lost machines may have given that
///   number to another member, or have blocked the account again.
pub(crate) fn binding_answers(
    requests: &[(IntentKey, Intent)],
    said: impl Fn(IntentKey, &Intent) -> Said,
) -> Answers {
    let mut rows = Vec::from_iter(requests.iter().map(|(key, it)| (*key, it, said(*key, it))));
    let decided =
        rows.iter().filter(|it| matches!(it.2, Said::Told(Told::Succeeded | Told::Declined)));
    let winners = BTreeMap::from_iter(decided.filter_map(|it| Some((Claim::of(it.1)?, it.1))));
    for (_, request, said) in rows.iter_mut().filter(|it| !matches!(it.2, Said::Told(_))) {
        let winner = Claim::of(request).and_then(|it| winners.get(&it));
        if winner.is_some_and(|winner| !repeats(winner, request)) {
            *said = Said::Told(Told::Preempted);
        }
    }
    let effective = rows.iter().filter(|(_, request, said)| match said {
        Said::Told(told) => *told == Told::Succeeded,
        Said::Nothing => account_enabled_by(request).is_none(),
        Said::Unknown => true,
    });
    let needed = BTreeSet::from_iter(effective.flat_map(|it| accounts_of(it.1)));
    let answer = |(key, request, said)| match (said, account_enabled_by(request)) {
        // It would bind nothing, and an import's answers would swell the topology.
        (Said::Told(Told::Succeeded), Some(_)) => None,
        (Said::Told(told), _) => Some((key, told)),
        (Said::Nothing, Some(account)) if !needed.contains(&account) => {
            Some((key, Told::Preempted))
        }
        _ => None,
    };
    rows.into_iter().filter_map(answer).collect()
}

#[cfg(test)]
mod tests {
    use ledger::{Change, OwnBlock, PaymentStep, Transfer};

    use super::*;

    const DONE: Said = Said::Told(Told::Succeeded);
    const DECLINED: Said = Said::Told(Told::Declined);

    fn account(number: u64) -> AccountId {
        number.try_into().unwrap()
    }

    fn opening(member: u64) -> Intent {
        Intent::OwnOpening(OwnOpening { member: member.try_into().unwrap(), account: account(77) })
    }

    fn step(debit: u64, credit: u64) -> PaymentStep {
        let amount = 9.try_into().unwrap();
        Transfer::new(TransferId(1), account(debit), account(credit), amount).unwrap().into()
    }

    fn pay(debit: u64, credit: u64) -> Intent {
        Intent::Payment(step(debit, credit))
    }

    fn left_out<const N: usize>(rows: [(Intent, Said); N]) -> [bool; N] {
        let requests = rows.map(|(it, _)| (it.key([1; 16]), it));
        let said = |_, request: &Intent| rows.iter().find(|it| it.0 == *request).unwrap().1;
        let answers = binding_answers(&requests, said);
        requests.map(|it| answers.get(&it.0) == Some(&Told::Preempted))
    }

    #[test]
    fn the_unanswered_rival_of_a_decided_request_is_left_out() {
        let ending = |action| Intent::Payment(PaymentStep { action, ..step(3, 4) });
        let change = |it| Intent::Change(TransferId(1), it);
        for (rival, winner) in [
            (opening(3), opening(2)),
            (pay(3, 4), pay(5, 6)),
            (ending(StepAction::Post), ending(StepAction::Void(Default::default()))),
            (change(Change::Close(account(3))), change(Change::Block(account(3)))),
        ] {
            for said in [Said::Nothing, Said::Unknown] {
                assert_eq!(left_out([(rival, said), (winner, DONE)]), [true, false]);
            }
        }
        assert_eq!(left_out([(pay(3, 4), Said::Nothing), (pay(5, 6), DECLINED)]), [true, false]);
        assert_eq!(left_out([(pay(3, 4), Said::Nothing), (pay(5, 6), Said::Nothing)]), [false; 2]);
    }

    #[test]
    fn an_opening_that_another_may_have_repeated_is_kept() {
        let (member, balance) = (2.try_into().unwrap(), ledger::Balance(5));
        let funded = Opening::new(account(77), member, balance, Default::default()).unwrap();
        let rows = [(Intent::Opening(funded), Said::Nothing), (opening(2), DONE)];
        assert_eq!(left_out(rows), [false; 2]);
    }

    #[test]
    fn an_unanswered_opening_or_unblock_is_kept_only_if_a_request_may_depend_on_it() {
        let unblock = OwnBlock { member: 3.try_into().unwrap(), account: account(77), revision: 2 };
        for request in [opening(3), Intent::OwnBlock(unblock)] {
            assert_eq!(left_out([(request, Said::Unknown)]), [false]);
            for (other, is_left_out) in [
                ((pay(3, 4), DONE), true),
                ((pay(77, 4), DECLINED), true),
                ((pay(77, 4), DONE), false),
                ((pay(3, 77), Said::Nothing), false),
            ] {
                assert_eq!(left_out([(request, Said::Nothing), other]), [is_left_out, false]);
            }
        }
    }
}
