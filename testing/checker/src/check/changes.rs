//! Checks an operator's change against its account. If the change was made, the account must have
//! allowed it. If it was refused, the reason must have been true.

use model::{AccountStatus, Change, Refusal};

use super::accounts::Account;
use super::admin::ChangeOutcome;
use super::settings::Span;
use crate::{Promise, Time, Verdict};

/// `account` is `None` if the account does not exist.
pub(super) fn judge(
    change_outcome: &ChangeOutcome,
    account: Option<&Account<'_>>,
    verdict: &mut Verdict,
) {
    let &ChangeOutcome { change, span, refusal } = change_outcome;
    let is_possible = match (account, refusal) {
        _ if span.to == Time::NEVER => true,
        (None, _) => refusal == Some(Refusal::UnknownAccount),
        (Some(account), None) => account.allows(change, span),
        (Some(account), Some(reason)) => account.may_refuse(change, reason, span),
    };
    if !is_possible {
        verdict.report(
            Promise::Changes,
            format_args!("{change_outcome}, which cannot be true of that account"),
        );
    }
}

impl Account<'_> {
    fn allows(&self, change: Change, span: Span) -> bool {
        let (least, most) = self.balance_bounds(span);
        match change {
            Change::Close(_) => least <= 0 && 0 <= most,
            Change::SetLimit(_, limit) if most + i128::from(limit.get()) < 0 => false,
            // A funding is a leg like any credit, and is judged as one.
            _ => !self.is_closed_before(span.from),
        }
    }

    fn may_refuse(&self, change: Change, reason: Refusal, span: Span) -> bool {
        let (least, most) = self.balance_bounds(span);
        match (reason, change) {
            (Refusal::AccountClosed, _) => self.may_be(AccountStatus::Closed, span),
            (Refusal::AccountBlocked, Change::Fund(..)) => self
                .settings
                .may_be_blocked_or_suspended(self.opening.account, self.opening.member, span),
            (Refusal::FundsHeld, Change::Close(_)) => {
                self.most_held(span) + self.most_reserved(span) > 0
            }
            (Refusal::FundsHeld, Change::SetLimit(..)) => self.most_held(span) > 0,
            (Refusal::NotEmpty, Change::Close(_)) => (least, most) != (0, 0),
            (Refusal::LimitInUse, Change::SetLimit(_, limit)) => {
                least + i128::from(limit.get()) < 0
            }
            (Refusal::Overflow, Change::Fund(_, amount)) => self.overflows(
                self.timeline.possible_by(span.to).1.credits
                    + self.most_reserved(span)
                    + i128::from(amount.get()),
            ),
            _ => false,
        }
    }

    fn is_closed_before(&self, time: Time) -> bool {
        let closes =
            |it: &ChangeOutcome| matches!(it.change, Change::Close(_)) && it.refusal.is_none();
        self.change_outcomes
            .iter()
            .any(|change_outcome| closes(change_outcome) && change_outcome.span.to < time)
    }

    fn balance_bounds(&self, span: Span) -> (i128, i128) {
        let ((_, certain), (_, possible)) =
            (self.timeline.certain_before(span.from), self.timeline.possible_by(span.to));
        let opening = i128::from(self.opening.balance.0);
        (opening + certain.credits - possible.debits, opening + possible.credits - certain.debits)
    }
}
