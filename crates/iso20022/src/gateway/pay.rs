//! Turns a pacs.008 into a hold.
//!
//! Invariant: the message is at a relay before its hold is asked for, and `RJCT` reports only a decline that
//! the ledger has stored. Any other refusal is an HTTP error, because another attempt may still settle.

use std::time::UNIX_EPOCH;

use bytes::Bytes;
use client::{PaymentAnswer, Terms};
use model::{
    AccountId, Deadline, ReasonCode, Reference, StepOutcome, Timestamp, Transfer, TransferId,
};
use wire::{Class, Problem};

use super::Gateway;
use crate::http::Failure;
use crate::ids;
use crate::read::{self, Payment};
use crate::write::{Report, Status};

const ANOTHER_BANKS: &str =
    "another member has used this ID, so your payment can never settle under it; give it a new one";

impl Gateway {
    pub(super) async fn pay(&self, payment: &Payment, bytes: &Bytes) -> Result<Report, Failure> {
        let id = payment.name.id(self.member);
        let reference =
            ids::reference(payment.labels.end_to_end.as_deref().unwrap_or_default(), bytes);
        let refusal = match self.hold(payment, id, reference, bytes).await? {
            Ok(Some(report)) => return Ok(report),
            // An earlier attempt was decided, and its hold may have ended since.
            Ok(None) => Problem::unknown_transfer(),
            Err(refusal) => refusal,
        };
        // The same bytes may have been paid with another directory or time-out, or while a relay served.
        if let Some(history) = self.look_up(id).await? {
            let first = history.terms.payment;
            if self.owns(first.debit).await? {
                let is_repeat = first.reference == reference;
                return if is_repeat {
                    Ok(self.present_state(&history))
                } else {
                    Err(refusal.into())
                };
            }
            // The ID belongs to a payment to this bank. Its questions about that are ambiguous from now on,
            // and all its gateways must know so before it hears of the refusal.
            match self.relays.store(&ids::key_of_onward(id), self.member, bytes).await {
                Err(problem) if problem.class != Class::Conflict => return Err(problem.into()),
                _ => {}
            }
        }
        Err(match refusal.class {
            Class::Conflict => Problem { message: ANOTHER_BANKS.into(), ..refusal }.into(),
            _ => refusal.into(),
        })
    }

    /// Returns the outcome, unless the ID was decided before.
    async fn hold(
        &self,
        payment: &Payment,
        id: TransferId,
        reference: Reference,
        bytes: &Bytes,
    ) -> Result<Result<Option<Report>, Problem>, Failure> {
        let amount = self.currency.sum(&payment.sums)?;
        let asked = match self.terms_now(&payment.terms) {
            Ok(terms) => terms,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let Some(payer) =
            self.directory.party(&payment.payer)?.filter(|it| it.member == self.member)
        else {
            let message = format!(
                "by the directory, InstgAgt or else DbtrAgt must give an account of member {}",
                self.member
            );
            return Ok(Err(Problem::new(Class::Forbidden, "forbidden", message)));
        };
        let payee = self.directory.party(&payment.payee)?;
        let credit = payee.map_or(self.reject_account, |payee| payee.account);
        let timed_out =
            payment.accepted_at.map(|it| Timestamp(it.0 + 1_000 * u64::from(self.timeout.get())));
        let deadline = timed_out.into_iter().chain(asked.deadline).min();
        let terms = Terms {
            reference,
            deadline: deadline
                .map(|it| Deadline::at(it).unwrap_or(Deadline::LATEST))
                .unwrap_or_default(),
            hold: Some(self.timeout),
            linked: Vec::new(),
        };
        let step = match Transfer::new(id, payer.account, credit, amount) {
            Ok(transfer) => terms.first_step(transfer).map_err(Problem::from)?,
            Err(invalid) => return Ok(Err(invalid.into())),
        };
        if let Some(payee) = payee {
            match self.relays.store(&ids::key_of(bytes), payee.member, bytes).await {
                // A relay has these bytes for another payee, so the directory has changed. If the ID is still
                // unused, the new payee finds no message, and the hold expires.
                Err(problem) if problem.class == Class::Conflict => {}
                Err(problem) => return Ok(Err(problem)),
                Ok(()) => {}
            }
        }
        Ok(match self.client.pay(step).await? {
            PaymentAnswer::Decided { result, replayed: true }
                if result.outcome == StepOutcome::Held =>
            {
                Ok(None)
            }
            PaymentAnswer::Decided { result, .. } => {
                if result.outcome == StepOutcome::Held {
                    self.remember(step.payment.first_leg(), reference, payment);
                    if credit == self.reject_account {
                        tracing::error!(
                            "the reject account {credit} took a hold; the operator must close it"
                        );
                    }
                }
                Ok(Some(
                    self.with_payee(Report::of_step(id, result, ReasonCode::default()), credit),
                ))
            }
            refused => Err(wire::refusal(refused.into())),
        })
    }

    /// Refuses terms by which the money must not move now.
    pub(super) fn terms_now<'a>(
        &self,
        terms: &'a Result<read::Terms, Problem>,
    ) -> Result<&'a read::Terms, Problem> {
        let terms = terms.as_ref().map_err(Problem::clone)?;
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        terms.require_begun(Timestamp(now)).map(|()| terms)
    }

    pub(super) fn with_payee(&self, report: Report, credit: AccountId) -> Report {
        match report.status {
            Status::Declined(_) if credit == self.reject_account => {
                Report { status: Status::UnknownPayee, ..report }
            }
            _ => report,
        }
    }
}
