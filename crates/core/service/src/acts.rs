//! Which calls need two operators, and the line of text that stands for each such act in a proposal.
//!
//! Invariant: two calls that could have different effects never share a line. A line is printable ASCII,
//! so that it cannot hide a part of itself on a terminal.

use std::fmt::Write;
use std::time::{Duration, UNIX_EPOCH};

use model::{
    AccountId, AdminAction, AdminOp, Attribution, Change, FollowUp, OpenedSums, Opening, Payment,
    PaymentStep, ProposalQuery, ProposalStep, ReasonCode, StepAction, TransferId,
};
use serde::Serialize;
use sha2::{Digest, Sha256};
use uuid::Uuid;

use crate::{Call, PaymentCall};

/// The most acts in a proposal, and the most bytes in one act and in all of them.
pub const ACTS_MAX: usize = 10_000;
pub const ACT_BYTES_MAX: usize = 512;
pub const PROPOSAL_BYTES_MAX: usize = 2_000_000;
/// How long a proposal lasts unless it says otherwise, and how long it may.
pub const PROPOSAL_SECONDS: u32 = 24 * 60 * 60;
pub const PROPOSAL_SECONDS_MAX: u32 = 7 * PROPOSAL_SECONDS;

const DIGEST_WORDS: &str = ", whose rows have the SHA-256 ";

#[derive(Clone, Debug, Eq, PartialEq, Serialize)]
pub enum ProposalCall {
    /// The node that takes the call fills in who asked, and when.
    Step(Attribution, ProposalStep),
    Read(ProposalQuery),
}

impl From<ProposalStep> for Call {
    fn from(step: ProposalStep) -> Self {
        Self::Proposal(ProposalCall::Step(Attribution::default(), step).into())
    }
}

impl From<ProposalQuery> for Call {
    fn from(query: ProposalQuery) -> Self {
        Self::Proposal(ProposalCall::Read(query).into())
    }
}

impl Call {
    /// Whether an operator needs an approval for this call while the two-person rule is on. A new limit
    /// or cap counts, but the ledger lets one through that is no higher than the old.
    pub fn is_grave(&self) -> bool {
        match self {
            Self::OpenAccounts(openings, _) => {
                openings.iter().any(|it| it.balance.0 != 0 || it.limit.get() > 0)
            }
            Self::AdminOp(op) => match op.action {
                AdminAction::CutOff => false,
                AdminAction::Change(change) => match change {
                    Change::Fund(..) | Change::Withdraw(..) | Change::SetLimit(..) => true,
                    Change::SetTwoPerson(is_on) => !is_on,
                    Change::ResumeDebits(_) => true,
                    Change::StopDebits(_) => false,
                    Change::SetCap(..) | Change::ClearCap(_) => true,
                    Change::Block(_) | Change::Unblock(_) | Change::Close(_) => false,
                    Change::Suspend(_) | Change::Reinstate(_) | Change::SetQuota(..) => false,
                },
            },
            _ => self.step_count() > 0,
        }
    }

    /// What a proposal must have to allow this call: an act for each transfer or step, or else one.
    pub fn acts(&self) -> Vec<String> {
        match self {
            _ if !self.is_grave() => Vec::new(),
            Self::OpenAccounts(openings, _) => vec![of_openings(openings)],
            Self::AdminOp(op) => Vec::from_iter(of_change(op)),
            Self::Payment(call) if let PaymentCall::FollowUp(id, step) = **call => {
                vec![of_follow_up(id, step)]
            }
            _ => {
                let plain = self.transfers().iter().map(|&transfer| transfer.into());
                plain.chain(self.first_steps().iter().copied()).map(of_first_step).collect()
            }
        }
    }
}

/// Whether the act has only a digest of its accounts, so that an approver must compare it with a file.
pub fn is_import(act: &str) -> bool {
    act.starts_with("open ") && act.contains(DIGEST_WORDS)
}

/// The accounts whose money or limit the act would change. An opening has none, since it names its owner.
pub fn accounts_of_act(act: &str) -> impl Iterator<Item = AccountId> {
    let terms = act.split(", ").next().filter(|_| !act.starts_with("open ")).unwrap_or_default();
    terms
        .split("account ")
        .skip(1)
        .filter_map(|rest| rest.split(' ').next()?.parse::<u64>().ok()?.try_into().ok())
}

/// A payment's amounts, accounts and reference, in words.
pub fn describe_payment(Payment { debit, legs, reference, .. }: &Payment) -> String {
    let first = legs.first();
    let mut text =
        format!("{} from account {debit} to account {}", first.amount.get(), first.credit);
    for leg in &legs.as_slice()[1..] {
        _ = write!(text, " and {} to account {}", leg.amount.get(), leg.credit);
    }
    reference.get().into_iter().for_each(|it| _ = write!(text, ", reference {it:?}"));
    text
}

fn uuid(id: TransferId) -> Uuid {
    Uuid::from_u128(id.0)
}

fn of_change(op: &AdminOp) -> Option<String> {
    let AdminAction::Change(change) = op.action else { return None };
    Some(format!("{change}, ID {}", uuid(op.id)))
}

fn of_first_step(step: PaymentStep) -> String {
    let payment = describe_payment(&step.payment);
    let mut text = match step.action {
        StepAction::Hold(_, seconds) => format!("hold {payment}, for {} s", seconds.get()),
        _ => format!("pay {payment}"),
    };
    if let Some(deadline) = step.deadline() {
        let deadline = UNIX_EPOCH + Duration::from_millis(deadline.0);
        _ = write!(text, ", before {}", humantime::format_rfc3339_millis(deadline));
    }
    format!("{text}, ID {}", uuid(step.payment.id))
}

fn of_follow_up(id: TransferId, step: FollowUp) -> String {
    let code = |code: ReasonCode| code.get().map(|it| format!(", code {it}")).unwrap_or_default();
    let id = uuid(id);
    match step {
        FollowUp::Post(None) => format!("post all of hold {id}"),
        FollowUp::Post(Some(amount)) => format!("post {} of hold {id}", amount.get()),
        FollowUp::Void(why) => format!("void hold {id}{}", code(why)),
        FollowUp::Return(return_id, amount, why) => {
            let (amount, return_id) = (amount.get(), Uuid::from_bytes(return_id.0));
            format!("return {amount} of payment {id}{}, return ID {return_id}", code(why))
        }
    }
}

/// The digest is that of the rows of an import's file, in plain decimals and without the header.
fn of_openings(openings: &[Opening]) -> String {
    let OpenedSums { count, balance, limit } = openings.iter().map(OpenedSums::from).sum();
    if let [Opening { account, member, .. }] = openings {
        return format!(
            "open account {account} for member {member} with a balance of {balance} and a limit of {limit}"
        );
    }
    let mut rows = String::new();
    for Opening { account, member, balance, limit, .. } in openings {
        _ = writeln!(rows, "{account},{member},{},{}", balance.0, limit.get());
    }
    let digest = Sha256::digest(rows);
    format!(
        "open {count} accounts with balances of {balance} and limits of {limit}{DIGEST_WORDS}{digest:x}"
    )
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use model::{Amount, Balance, Deadline, HoldSeconds, Leg, ReturnId, Timestamp};

    use super::*;

    #[test]
    fn an_act_names_the_accounts_that_it_changes_and_no_other() {
        let account = |number: u64| AccountId::try_from(number).unwrap();
        let (id, amount) = (TransferId(1), Amount::try_from(9).unwrap());
        let op = |change| Call::AdminOp(AdminOp::new(id, AdminAction::Change(change)).into());
        let legs =
            [2, 3].map(|it| Leg { credit: account(it), amount }).to_vec().try_into().unwrap();
        let payment =
            Payment { id, debit: account(1), legs, reference: "account 4 ".parse().unwrap() };
        let hold = PaymentStep::first(payment, Deadline::LATEST, Some(HoldSeconds::MAX)).unwrap();
        let opening =
            Opening::new(account(8), 1.try_into().unwrap(), Balance(1), Default::default());
        let calls = [
            (PaymentCall::Begin(hold).into(), &[1, 2, 3][..]),
            (op(Change::Fund(account(5), amount)), &[5]),
            (op(Change::Withdraw(account(6), amount)), &[6]),
            (op(Change::SetLimit(account(u64::MAX), 9.try_into().unwrap())), &[u64::MAX]),
            (Call::open_accounts(vec![opening.unwrap()]), &[]),
        ];
        for (call, expected) in calls {
            assert_eq!(
                Vec::from_iter(accounts_of_act(&call.acts()[0]).map(AccountId::get)),
                expected
            );
        }
    }

    #[test]
    fn calls_that_differ_in_any_field_have_different_acts_that_fit_a_proposal() {
        let accounts = [0, 1].map(|less| (u64::MAX - less).try_into().unwrap());
        let amounts: [Amount; 2] = [0, 1].map(|more| ((1 << 60) + more).try_into().unwrap());
        let (ids, mut calls) = ([1, 2].map(TransferId), Vec::<Call>::new());
        for bits in 0..1 << 9 {
            let bit = |place: usize| bits >> place & 1;
            let credit = (u64::MAX - 2 - bit(0) as u64).try_into().unwrap();
            let legs = vec![Leg { credit, amount: amounts[bit(1)] }; 1 + 3 * bit(2)];
            let reference = ["", "a", "a\"", &"\\".repeat(35)][bit(3) + 2 * bit(4)].parse();
            let (legs, reference) = (legs.try_into().unwrap(), reference.unwrap_or_default());
            let payment = Payment { id: ids[bit(5)], debit: accounts[bit(6)], legs, reference };
            let deadline = [Deadline::at(Timestamp(1)).unwrap(), Deadline::LATEST][bit(7)];
            let hold = (bit(8) == 1).then_some(HoldSeconds::MAX);
            calls.push(
                PaymentCall::Begin(PaymentStep::first(payment, deadline, hold).unwrap()).into(),
            );
        }
        for bits in 0..1 << 5 {
            let bit = |place: usize| bits >> place & 1;
            let (id, account, amount) = (ids[bit(0)], accounts[bit(1)], amounts[bit(2)]);
            let (code, limit) =
                (["AC04", "AC05"][bit(3)].parse().unwrap(), amount.get().try_into().unwrap());
            let steps = [
                FollowUp::Post(Some(amount).filter(|_| bit(4) == 1)),
                FollowUp::Void(code),
                FollowUp::Return(ReturnId([bit(4) as u8; 16]), amount, code),
            ];
            let changes = [Change::Fund, Change::Withdraw].map(|it| it(account, amount));
            let changes = changes.into_iter().chain([Change::SetLimit(account, limit)]);
            let ops =
                changes.map(|it| Call::AdminOp(AdminOp::new(id, AdminAction::Change(it)).into()));
            let member = (1 + bit(0) as u64).try_into().unwrap();
            let opening = Opening::new(account, member, Balance(bit(3) as i64), limit).unwrap();
            let open = Call::open_accounts(vec![opening; 1 + bit(4)]);
            for call in
                ops.chain(steps.map(|it| PaymentCall::FollowUp(id, it).into())).chain([open])
            {
                if !calls.contains(&call) {
                    calls.push(call);
                }
            }
        }
        let acts: BTreeSet<_> = calls.iter().flat_map(Call::acts).collect();
        assert_eq!(acts.len(), calls.len());
        assert!(acts.iter().all(|act| act.len() <= ACT_BYTES_MAX));
    }
}
