//! Puts this node's ledger ID in every response, and refuses a request that names a different
//! ledger.
//!
//! A recovery or a restore may lose acknowledged transfers. Without this check, a member could keep
//! paying as if those transfers still existed, or could be answered by a machine of the old ledger
//! that has come back. A node's ledger ID never changes while it runs, so the check is made once
//! for each HTTP request or gRPC stream, and not for each call on a stream.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::response::Response;
use config::{
    Certificate, Cluster, LEDGER_HEADER, LOSS_HEADER, LedgerChanged, Loss, Policy, Predecessor,
};
use framing::{Fields, Header};
use uuid::Uuid;
use uuid::fmt::Hyphenated;
use wire::{Class, Problem};

pub(crate) const LEDGER_CHANGED: &str = "ledger_changed";

/// The ledger that a node serves.
#[derive(Clone, Debug)]
pub struct ServedLedger {
    id: Uuid,
    predecessor: Option<Predecessor>,
    recoveries: Arc<BTreeMap<Uuid, Uuid>>,
    text: [u8; Hyphenated::LENGTH],
}

/// The reason why a request's ledger header was refused.
pub(crate) enum Mismatch {
    Malformed(Problem),
    /// The request names a different ledger. `loss` is `None` if that ledger is newer than this
    /// node's.
    Other {
        ledger: Uuid,
        loss: Option<Loss>,
        message: String,
    },
}

impl ServedLedger {
    pub fn of(cluster: &Cluster) -> Self {
        let mut text = [0; _];
        cluster.id.hyphenated().encode_lower(&mut text);
        let recoveries = cluster.recoveries.clone().into();
        Self { id: cluster.id, predecessor: cluster.predecessor, recoveries, text }
    }

    /// A revocation by name ends at this ledger's generations, and so misses what was issued for a restore that
    /// was abandoned. The refusal is not final, since that restore may have taken over after all.
    pub(crate) fn check_issuer(&self, it: &Certificate, policy: &Policy) -> Result<(), Problem> {
        if policy.has_missed_by_name(it, self.id, &self.recoveries) {
            let message = "your certificate was issued for another ledger, and this one has revoked \
                its holder; call that ledger's nodes, or ask the operator for a new certificate";
            return Err(Problem::new(Class::Retry, "certificate_of_another_ledger", message));
        }
        Ok(())
    }

    pub(crate) fn id(&self) -> Uuid {
        self.id
    }

    pub(crate) fn header(&self) -> Header<'_> {
        (LEDGER_HEADER, &self.text)
    }

    /// A request without the header passes here, and is refused later if it
    /// [may lift a restriction](service::Restriction::may_be_lifted). If the header is repeated, every
    /// value must match.
    pub(crate) fn check(&self, request: &Fields) -> Result<(), Mismatch> {
        for value in request.all(LEDGER_HEADER) {
            let named = Uuid::try_parse_ascii(value).map_err(|_| {
                let message = "the Meridian-Ledger header must be a single UUID, copied from an \
                    earlier response";
                Mismatch::Malformed(Problem::invalid("invalid_ledger", message))
            })?;
            if named != self.id {
                return Err(self.mismatch(named));
            }
        }
        Ok(())
    }

    fn mismatch(&self, named: Uuid) -> Mismatch {
        let ledger = self.id;
        if named > ledger {
            let message = format!(
                "this node serves ledger {ledger}, which is older than {named}; nothing was done, \
                 so try another node"
            );
            return Mismatch::Other { ledger, loss: None, message };
        }
        let change = LedgerChanged::between(named, ledger, self.predecessor);
        let message = format!("{change}; nothing was done for this request");
        Mismatch::Other { ledger, loss: Some(change.loss), message }
    }
}

/// Whether a request that has passed [`ServedLedger::check`] has named the ledger.
pub(crate) fn names_ledger(request: &Fields) -> bool {
    request.get(LEDGER_HEADER).is_some()
}

impl Mismatch {
    pub fn into_grpc(self) -> Response {
        match self {
            Self::Malformed(Problem { reason, message, .. }) => {
                tonic::Status::invalid_argument(format!("{reason}: {message}")).into_http()
            }
            Self::Other { loss, message, .. } => with_loss(
                tonic::Status::failed_precondition(format!("{LEDGER_CHANGED}: {message}"))
                    .into_http(),
                loss,
            ),
        }
    }
}

pub(crate) fn with_loss(mut response: Response, loss: Option<Loss>) -> Response {
    if let Some(loss) = loss {
        response
            .headers_mut()
            .insert(LOSS_HEADER, loss.to_header().try_into().expect("a loss is ASCII"));
    }
    response
}
