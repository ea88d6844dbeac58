//! The status report, pacs.002, and the codes for the ledger's outcomes.

use model::{
    Amount, DeclineReason, HoldEvent, ReasonCode, ReturnId, StepOutcome, Timestamp, TransferId,
};
use service::{PaymentHistory, StepKind, StepResult};

use super::{Written, Xml, clearing_reference};
use crate::read::Labels;
use crate::{Currency, ids};

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Status {
    Pending,
    Settled,
    /// The payee has posted less than this amount, which only the ledger's own API allows.
    PartOf(Amount),
    Declined(DeclineReason),
    Voided(ReasonCode),
    Expired,
    /// It was declined because it was sent to the reject account.
    UnknownPayee,
}

impl Status {
    /// `code` counts only for a void.
    pub fn of(outcome: StepOutcome, code: ReasonCode) -> Self {
        match outcome {
            StepOutcome::Held => Self::Pending,
            StepOutcome::Settled => Self::Settled,
            StepOutcome::Declined(reason) => Self::Declined(reason),
            StepOutcome::Voided => Self::Voided(code),
            StepOutcome::Expired => Self::Expired,
        }
    }

    pub fn code(self) -> &'static str {
        match self {
            Self::Pending => "PDNG",
            Self::Settled => "ACSC",
            Self::PartOf(_) => "ACWC",
            Self::Declined(_) | Self::Voided(_) | Self::Expired | Self::UnknownPayee => "RJCT",
        }
    }

    pub fn reason(&self) -> Option<&str> {
        const UNSPECIFIED: &str = "MS03";
        Some(match self {
            Self::Pending | Self::Settled => return None,
            Self::Voided(code) => code.get().unwrap_or(UNSPECIFIED),
            Self::PartOf(_) => "AM09",
            Self::Expired => "AB05",
            Self::UnknownPayee => "RC01",
            Self::Declined(reason) => match reason {
                DeclineReason::InsufficientFunds | DeclineReason::CapExceeded => "AM04",
                DeclineReason::UnknownAccount => "AC01",
                DeclineReason::AccountClosed => "AC04",
                DeclineReason::AccountBlocked | DeclineReason::DebitsStopped => "AC06",
                DeclineReason::DeadlinePassed => "AB01",
                DeclineReason::Overflow | DeclineReason::TooManyHolds | DeclineReason::Other => {
                    UNSPECIFIED
                }
            },
        })
    }

    /// An event of a later release has no status.
    pub fn of_event(event: HoldEvent) -> Option<Self> {
        Some(match event {
            HoldEvent::Held { .. } => Self::Pending,
            HoldEvent::Voided(code) => Self::Voided(code),
            HoldEvent::Expired => Self::Expired,
            HoldEvent::PostDeclined(reason) => Self::Declined(reason),
            HoldEvent::Other => return None,
        })
    }
}

/// An outcome that the ledger has stored.
#[derive(Clone, Copy, Debug)]
pub struct Report {
    pub id: TransferId,
    /// Without one, it is the outcome of the payment itself.
    pub of_return: Option<ReturnId>,
    pub status: Status,
    pub amount: Amount,
    pub time: Timestamp,
}

impl Report {
    pub fn of_step(id: TransferId, result: StepResult, code: ReasonCode) -> Self {
        let StepResult { amount, outcome, time, .. } = result;
        Self { id, of_return: None, status: Status::of(outcome, code), amount, time }
    }

    pub fn of_present_state(history: &PaymentHistory) -> Self {
        let void = |(kind, _): &(StepKind, _)| {
            if let StepKind::Void(code) = *kind { Some(code) } else { None }
        };
        let code = history.steps.iter().find_map(void).unwrap_or_default();
        let mut report = Self::of_step(history.terms.payment.id, history.state(), code);
        // A hold without a pacs.008 may be meant to be posted in part.
        let (held, reference) = (history.steps[0].1.amount, &history.terms.payment.reference);
        if report.status == Status::Settled
            && report.amount != held
            && ids::key_in(reference).is_some()
        {
            report.status = Status::PartOf(held);
        }
        report
    }

    pub fn write(&self, labels: &Labels, currency: &Currency) -> Written {
        let Self { id, of_return, status, amount, time } = *self;
        let reference = clearing_reference(id);
        // A restore can give a step another outcome, and its number to another return. A hub drops a
        // message whose `MsgId` it knows, so that follows from what the report says.
        let subject = match (of_return, status) {
            (None, Status::Settled) => format!("{reference} 1"),
            _ => {
                let returned = of_return.map(wire::text::of_return_id).unwrap_or_default();
                let (code, reason) = (status.code(), status.reason().unwrap_or_default());
                format!("{reference} {returned} {code} {reason} {}", amount.get())
            }
        };
        Xml::message(
            "pacs.002.001.10",
            "FIToFIPmtStsRpt",
            (&subject, time),
            |_| {},
            |xml| {
                xml.within("TxInfAndSts", |xml| {
                    xml.original(id, labels);
                    xml.text("TxSts", status.code());
                    if let Some(reason) = status.reason() {
                        xml.within("StsRsnInf", |xml| {
                            xml.text("Rsn/Cd", reason);
                            if let Status::PartOf(held) = status {
                                let [part, held] = [amount, held].map(|it| currency.text(it.get()));
                                xml.text("AddtlInf", &format!("Only {part} of {held} has settled"));
                            }
                        });
                    }
                    if let Status::Settled | Status::PartOf(_) = status {
                        xml.time("FctvIntrBkSttlmDt/DtTm", time);
                    }
                    xml.text("ClrSysRef", &reference);
                    xml.within("OrgnlTxRef", |xml| {
                        xml.money("IntrBkSttlmAmt", currency, amount.get())
                    });
                });
            },
        )
    }
}
