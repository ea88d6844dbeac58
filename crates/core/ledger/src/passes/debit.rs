//! The one rule that decides whether money may leave an account.
//!
//! A plain transfer, a transfer of an ordered batch, a pay, a hold and a return all come here. They differ only
//! in what they know of the payer's funds, and in how many accounts they credit. A post does not, because its
//! hold has been here.
//!
//! Invariant (P3): a debit succeeds only if the funds that the payer certainly has cover it.
//!
//! Invariant (P6): it is declined for funds only if the most that the payer may have does not.
//!
//! Invariant (P15): none succeeds while its member's debits are stopped.

use model::{Amount, DeclineReason, Outcome, Transfer};

use crate::answers::BindingAnswers;
use crate::books::State;
use crate::books::account_table::{Row, RowMut};
use crate::books::booking::{PostingSource, book};
use crate::books::new_records::NewRecords;
use crate::messages::{CreditVote, Credits, Quote};
use crate::{Intent, Told};

impl From<CreditVote> for Credits {
    #[inline]
    fn from(vote: CreditVote) -> Self {
        match vote {
            CreditVote::Accept => Self::Accept,
            CreditVote::Decline(reason) => Self::Decline(reason),
            CreditVote::Postpone | CreditVote::Paused => Self::Postpone,
            // Only a post gets these votes.
            CreditVote::AcceptForPayee(_) | CreditVote::AcceptUnlessPayeeIs(_) => Self::Postpone,
        }
    }
}

impl Quote {
    /// The funds of an account of this partition, which are known exactly. The epoch's own credits do not
    /// count.
    #[inline]
    pub(super) fn of(row: &Row, held: i128, state: &State) -> Self {
        let funds = row.balance.spendable(row.limit) - held;
        let refusal = row.account(&state.suspended).status.refusal().or_else(|| {
            state.stopped.contains(&row.member).then_some(DeclineReason::DebitsStopped)
        });
        refusal.map_or(Self::Funds { least: funds, most: funds }, Self::Decline)
    }
}

/// Decides a request whose key is new. It has no outcome yet if that depends on other logs, or would contradict
/// what its sender was told.
#[inline]
pub(super) fn decide_debit(
    amount: Amount,
    payer: Quote,
    credits: Credits,
    answers: &BindingAnswers,
    request: impl Fn() -> Intent,
) -> Option<Outcome> {
    let outcome = judge_debit(amount, payer, credits)?;
    answers.allow(request, Told::of(outcome)).then_some(outcome)
}

/// The same, whatever its sender was told. The payer's reasons for a decline come before those of the accounts that it
/// would credit. A net debit cap comes after both, in `pool`.
#[inline]
pub(super) fn judge_debit(amount: Amount, payer: Quote, credits: Credits) -> Option<Outcome> {
    let outcome = match (payer, credits) {
        (Quote::Decline(reason), _) => Outcome::Declined(reason),
        (Quote::Paused, _) => return None,
        (Quote::Funds { most, .. }, _) if amount.wide() > most => {
            Outcome::Declined(DeclineReason::InsufficientFunds)
        }
        (Quote::Funds { least, .. }, _) if amount.wide() > least => return None,
        (_, Credits::Postpone) => return None,
        (_, Credits::Decline(reason)) => Outcome::Declined(reason),
        (_, Credits::Accept) => Outcome::Settled,
    };
    Some(outcome)
}

/// Posts the debit of a transfer that has settled. It tests the funds again, so that no corrupt quote or
/// verdict takes an account past its limit, and returns `None` if they are short.
#[inline]
pub(super) fn post_debit(
    transfer: Transfer,
    (row, held): (&mut RowMut, i128),
    state: &mut State,
    records: &mut NewRecords,
) -> Option<()> {
    let balance = row.after_debit(transfer.amount, held, &state.suspended).ok()?;
    let source = PostingSource::Transfer(transfer.id, transfer.credit);
    book(row, source, (-transfer.amount.signed(), balance), state, records);
    Some(())
}
