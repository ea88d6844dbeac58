//! Cut-offs, operators' changes and the audit log.
//!
//! Like a transfer, an order has an ID. Store it before sending, and after an error send the same
//! again.

use ledger::{AdminAction, AdminOp, AdminOpId, AuditEntry, Change, Cutoff, CutoffNumber, Refusal};
use service::{AUDIT_PAGE_MAX, Call, Reply};

use crate::{CallError, Client, LedgerChanged, NoAnswer};

/// `replayed` says that an earlier attempt had brought the outcome about, perhaps one of this very
/// call.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
#[must_use = "a change that was answered has not always been made"]
pub enum ChangeAnswer {
    Done {
        replayed: bool,
    },
    /// Nothing changed, and nothing ever will under this ID.
    Refused {
        reason: Refusal,
        replayed: bool,
    },
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum AdminError {
    #[error("only an operator may do that")]
    Forbidden,
    #[error("this ID was used for another order; nothing was done for this one")]
    Conflict,
    #[error(transparent)]
    NoAnswer(#[from] NoAnswer),
    #[error(transparent)]
    LedgerChanged(#[from] LedgerChanged),
}

impl From<CallError> for AdminError {
    fn from(error: CallError) -> Self {
        error.widen()
    }
}

impl Client {
    /// It includes every transfer that was acknowledged before this call. The same ID gets the same
    /// cut-off.
    pub async fn take_cutoff(&self, id: AdminOpId) -> Result<Cutoff, AdminError> {
        let accept = |reply| if let Reply::Cutoff(cutoff) = reply { Some(*cutoff) } else { None };
        self.ask_office(Call::AdminOp(AdminOp::new(id, AdminAction::CutOff).into()), accept).await
    }

    /// With no number, the latest; `None` if it has not been taken. A member is shown only its own
    /// position.
    pub async fn cutoff(&self, number: Option<CutoffNumber>) -> Result<Option<Cutoff>, CallError> {
        let accept = |reply| match reply {
            Reply::Cutoff(cutoff) => Some(Some(*cutoff)),
            Reply::UnknownCutoff => Some(None),
            _ => None,
        };
        self.persist(Call::Cutoff(number), accept).await
    }

    /// Once it is done, it binds every transfer that is first sent afterwards.
    pub async fn change(&self, id: AdminOpId, change: Change) -> Result<ChangeAnswer, AdminError> {
        let accept = |reply| match reply {
            Reply::Changed { refusal: None, replayed } => Some(ChangeAnswer::Done { replayed }),
            Reply::Changed { refusal: Some(reason), replayed } => {
                Some(ChangeAnswer::Refused { reason, replayed })
            }
            _ => None,
        };
        self.ask_office(Call::AdminOp(AdminOp::new(id, AdminAction::Change(change)).into()), accept)
            .await
    }

    /// One page of the entries after number `after`, oldest first. It is empty when there are no
    /// more yet.
    pub async fn audit_log(&self, after: u64) -> Result<Vec<AuditEntry>, AdminError> {
        let accept = |reply| if let Reply::Audit(entries) = reply { Some(entries) } else { None };
        self.ask_office(Call::Audit { after, limit: AUDIT_PAGE_MAX }, accept).await
    }

    async fn ask_office<T>(
        &self,
        call: Call,
        accept: impl Fn(Reply) -> Option<T>,
    ) -> Result<T, AdminError> {
        let accept = |reply| match reply {
            Reply::Forbidden => Some(Err(AdminError::Forbidden)),
            Reply::Conflict => Some(Err(AdminError::Conflict)),
            other => accept(other).map(Ok),
        };
        self.persist(call, accept).await?
    }
}
