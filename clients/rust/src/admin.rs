//! Admin operations, cut-offs and the audit log.
//!
//! Like a transfer, an admin operation has an ID that makes it idempotent. Store the ID before
//! sending the operation, and after an error send the same operation again.

use futures_util::{Stream, StreamExt, stream};
use model::{
    AdminAction, AdminOp, AdminOpId, AuditEntry, Change, CutoffNumber, CutoffReport, Refusal,
};
use service::{AUDIT_PAGE_MAX, Call, Reply};
use uuid::Uuid;

use crate::{CallError, Client, LedgerChanged, NoAnswer};

const AUDIT_PAGES_IN_FLIGHT: usize = 8;

/// The final answer to a change to an account or a member.
///
/// `replayed` is true if the ID had already been decided and this is the stored outcome. That can
/// also happen within one call, when the client retries after a lost reply.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
#[must_use = "an answered change has not necessarily been made"]
pub enum ChangeAnswer {
    /// The change has been made.
    Done {
        replayed: bool,
        /// Whether the ledger's standby has it, if it is a restriction and there is one. If not, a promotion
        /// could lose it, so send it again later.
        saved_at_standby: Option<bool>,
    },
    /// Nothing changed, and nothing ever will under this ID.
    Refused { reason: Refusal, replayed: bool },
}

/// The reason why an operator's call was not carried out, or has no final answer.
#[derive(Clone, Debug, thiserror::Error)]
pub enum AdminError {
    #[error("only an operator with the right role may do that")]
    Forbidden,
    #[error("{}", wire::Problem::approval_required(.0))]
    NeedsApproval(Box<str>),
    #[error("this ID was already used for a different operation, so this one was not carried out")]
    Conflict,
    /// A refusal for another reason, in the node's words. The call used nothing up.
    #[error("{0}")]
    Other(Box<str>),
    #[error(transparent)]
    NoAnswer(#[from] NoAnswer),
    #[error(transparent)]
    LedgerChanged(#[from] LedgerChanged),
}

impl From<CallError> for AdminError {
    fn from(error: CallError) -> Self {
        error.convert()
    }
}

impl Client {
    /// Takes a cut-off, which includes every transfer that was acknowledged before this call.
    /// Repeating the ID returns the same cut-off.
    pub async fn take_cutoff(&self, id: AdminOpId) -> Result<CutoffReport, AdminError> {
        let accept = |reply| if let Reply::Cutoff(cutoff) = reply { Some(*cutoff) } else { None };
        self.call_as_admin(Call::AdminOp(AdminOp::new(id, AdminAction::CutOff).into()), accept)
            .await
    }

    /// Fetches a cut-off by its number, or the latest if `number` is `None`. Returns `None` if that
    /// cut-off has not been taken. A member sees only its own position.
    pub async fn cutoff(
        &self,
        number: Option<CutoffNumber>,
    ) -> Result<Option<CutoffReport>, CallError> {
        let accept = |reply| match reply {
            Reply::Cutoff(cutoff) => Some(Some(*cutoff)),
            Reply::UnknownCutoff => Some(None),
            _ => None,
        };
        self.retry_until_final(Call::Cutoff(number), accept).await
    }

    /// Changes an account or a member. Once the change is done, it applies to every transfer that
    /// is first sent afterwards.
    ///
    /// `ledger` is the one in which you decided on the change. Store it with the ID: a loss forgets IDs, so a
    /// repeat could undo a newer change, and the call therefore fails in any other ledger.
    pub async fn change(
        &self,
        id: AdminOpId,
        change: Change,
        ledger: Uuid,
    ) -> Result<ChangeAnswer, AdminError> {
        let accept = |reply| match reply {
            Reply::Changed { refusal: None, replayed, saved_at_standby } => {
                Some(ChangeAnswer::Done { replayed, saved_at_standby })
            }
            Reply::Changed { refusal: Some(reason), replayed, .. } => {
                Some(ChangeAnswer::Refused { reason, replayed })
            }
            _ => None,
        };
        self.pinned_to(ledger)
            .call_as_admin(
                Call::AdminOp(AdminOp::new(id, AdminAction::Change(change)).into()),
                accept,
            )
            .await
    }

    /// Returns one page of the audit log's entries after number `after`, oldest first. The page is
    /// empty if there are no more entries yet.
    pub async fn audit_log(&self, after: u64) -> Result<Vec<AuditEntry>, AdminError> {
        self.audit_page(after, AUDIT_PAGE_MAX).await
    }

    /// Returns the audit log's entry after number `after`, if there is one yet.
    pub async fn next_audit_entry(&self, after: u64) -> Result<Option<AuditEntry>, AdminError> {
        Ok(self.audit_page(after, 1).await?.into_iter().next())
    }

    async fn audit_page(&self, after: u64, limit: u32) -> Result<Vec<AuditEntry>, AdminError> {
        let accept = |reply| if let Reply::Audit(entries) = reply { Some(entries) } else { None };
        self.call_as_admin(Call::Audit { after, limit }, accept).await
    }

    /// The audit log after number `after`, oldest first, with at least every entry that was there before this
    /// call. Entries are numbered without gaps, so several pages are fetched at a time. It ends after an error.
    pub fn rest_of_audit_log(
        &self,
        after: u64,
    ) -> impl Stream<Item = Result<Vec<AuditEntry>, AdminError>> {
        const LEN: usize = AUDIT_PAGE_MAX as usize;
        // A node may cut a page short before the log's end.
        let full_page = move |number: usize| async move {
            let mut entries = Vec::new();
            while entries.len() < LEN
                && let page = self.audit_log(after + (number * LEN + entries.len()) as u64).await?
                && !page.is_empty()
            {
                entries.extend(page);
            }
            entries.truncate(LEN);
            Ok(entries)
        };
        let later = stream::iter(1..).map(full_page).buffered(AUDIT_PAGES_IN_FLIGHT);
        let pages = Box::pin(stream::once(full_page(0)).chain(later));
        stream::unfold(Some(pages), |pages| async {
            let mut pages = pages?;
            let page: Result<Vec<_>, _> = pages.next().await?;
            let is_full = page.as_ref().is_ok_and(|it| it.len() == LEN);
            Some((page, is_full.then_some(pages)))
        })
    }

    async fn call_as_admin<T>(
        &self,
        call: Call,
        accept: impl Fn(Reply) -> Option<T>,
    ) -> Result<T, AdminError> {
        let accept = |reply| match reply {
            Reply::Forbidden => Some(Err(AdminError::Forbidden)),
            Reply::NeedsApproval(act) => Some(Err(AdminError::NeedsApproval(act))),
            Reply::Conflict => Some(Err(AdminError::Conflict)),
            Reply::Other(why) => Some(Err(AdminError::Other(why))),
            other => accept(other).map(Ok),
        };
        self.retry_until_final(call, accept).await?
    }
}
