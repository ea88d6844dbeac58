//! The status report, pacs.002, and the codes for the ledger's outcomes.

use model::{Amount, DeclineReason, HoldEvent, ReasonCode, StepOutcome, Timestamp, TransferId};
use service::{PaymentHistory, StepKind, StepResult};

use super::{Written, Xml, clearing_reference};
use crate::Currency;
use crate::read::Labels;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Status {
    Pending,
    Settled,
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
            Self::Declined(_) | Self::Voided(_) | Self::Expired | Self::UnknownPayee => "RJCT",
        }
    }

    pub fn reason(&self) -> Option<&str> {
        const UNSPECIFIED: &str = "MS03";
        Some(match self {
            Self::Pending | Self::Settled => return None,
            Self::Voided(code) => code.get().unwrap_or(UNSPECIFIED),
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
    /// The number of the step that had it.
    pub step: u8,
    pub status: Status,
    pub amount: Amount,
    pub time: Timestamp,
}

impl Report {
    pub fn of_step(id: TransferId, result: StepResult, code: ReasonCode) -> Self {
        let StepResult { number: step, amount, outcome, time, .. } = result;
        Self { id, step, status: Status::of(outcome, code), amount, time }
    }

    pub fn of_present_state(history: &PaymentHistory) -> Self {
        let void = |(kind, _): &(StepKind, _)| {
            if let StepKind::Void(code) = *kind { Some(code) } else { None }
        };
        let code = history.steps.iter().find_map(void).unwrap_or_default();
        Self::of_step(history.terms.payment.id, history.state(), code)
    }

    pub fn write(&self, labels: &Labels, currency: &Currency) -> Written {
        let Self { id, step, status, amount, time } = *self;
        let reference = clearing_reference(id);
        let subject = format!("{reference} {step}");
        Xml::message(
            "pacs.002.001.10",
            "FIToFIPmtStsRpt",
            (&subject, time),
            |_| {},
            |xml| {
                xml.within("TxInfAndSts", |xml| {
                    xml.original(id, labels);
                    xml.text("TxSts", status.code());
                    xml.optional("StsRsnInf/Rsn/Cd", status.reason());
                    if status == Status::Settled {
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
