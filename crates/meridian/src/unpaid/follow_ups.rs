//! The notes and the checks for a payee's posts and returns. A void moves no money.
//!
//! As with a transfer, a decline holds under any terms, and a conflict only for its own.

use anyhow::Result;
use client::{BalanceAnswer, CallError, Client};
use ledger::{AccountStatus, FollowUp, StepOutcome, TransferId};
use service::{Finality, Reply, StepKind};
use wire::text;

use super::{PAID, UNUSED, Unpaid, is_paid_or_held, look_up, unless_unanswered};

impl Unpaid {
    /// Fails if the step could pay what an earlier ledger has refused for good.
    pub async fn check_follow_up(
        &mut self,
        client: &Client,
        id: TransferId,
        step: FollowUp,
    ) -> Result<()> {
        let Some([name, with_terms]) = names(id, step) else { return Ok(()) };
        self.gate.add_to_run(with_terms.as_bytes());
        let was_declined = self.earlier.contains(&name);
        let is_noted = was_declined || self.earlier.contains(&with_terms);
        if !is_noted && self.gate.is_open() {
            return Ok(());
        }
        match unless_unanswered(danger(client, id, step, was_declined).await)? {
            Some(danger) if is_noted => self.refuse(vec![format!("{name} {danger}")]),
            Some(UNUSED) => self.gate.refuse(&name),
            _ => Ok(()),
        }
    }

    /// Notes the step if the reply says that it will never be paid.
    pub fn note_follow_up(&mut self, id: TransferId, step: FollowUp, reply: &Reply) {
        if let Some([name, with_terms]) = names(id, step)
            && reply.finality() == Finality::Stored
        {
            self.gate.count_answer();
            if !is_paid_or_held(reply) {
                self.write(if *reply == Reply::Conflict { &with_terms } else { &name });
            }
        }
    }
}

/// The step's line without its terms, and with them.
fn names(id: TransferId, step: FollowUp) -> Option<[String; 2]> {
    let (kind, terms) = match step {
        FollowUp::Void(_) => return None,
        FollowUp::Post(amount) => {
            ("post".into(), amount.map_or("all".into(), |it| it.get().to_string()))
        }
        FollowUp::Return(return_id, amount, code) => (
            format!("return {}", text::of_return_id(return_id)),
            format!("{} {}", amount.get(), code.get().unwrap_or_default()),
        ),
    };
    let name = format!("{} {kind}", text::of_id(id));
    let with_terms = format!("{name} of {}", terms.trim_end());
    Some([name, with_terms])
}

/// With `any_terms`, it counts as paid even if another amount has settled.
async fn danger(
    client: &Client,
    id: TransferId,
    step: FollowUp,
    any_terms: bool,
) -> Result<Option<&'static str>, CallError> {
    let Some(payment) = look_up(client, id).await? else { return Ok(Some(UNUSED)) };
    let leg = payment.terms.payment.first_leg();
    let (kind, amount) = match step {
        FollowUp::Void(_) => return Ok(None),
        FollowUp::Post(amount) => (StepKind::Post, amount.unwrap_or(leg.amount)),
        FollowUp::Return(return_id, amount, code) => (StepKind::Return(return_id, code), amount),
    };
    let is_it = |found| match (found, kind) {
        (StepKind::Return(found, _), StepKind::Return(own, _)) => found == own,
        _ => found == kind,
    };
    if let Some(&(found, result)) = payment.steps.iter().find(|it| is_it(it.0)) {
        let is_same = any_terms || (found, result.amount) == (kind, amount);
        return Ok((is_same && result.outcome == StepOutcome::Settled).then_some(PAID));
    }
    if kind == StepKind::Post {
        return Ok((payment.state().outcome == StepOutcome::Held).then_some(UNUSED));
    }
    // A return of 1 from a blocked account is how its ID is used up.
    let payee = client.balance(leg.credit).await?;
    let is_blocked =
        matches!(payee, BalanceAnswer::Account(it) if it.status != AccountStatus::Open);
    Ok((amount.get() != 1 || !is_blocked).then_some(UNUSED))
}
