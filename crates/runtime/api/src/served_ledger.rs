//! Puts this node's ledger ID in every response, and refuses a request that names a different
//! ledger.
//!
//! A recovery or a restore may lose acknowledged transfers. Without this check, a member could keep
//! paying as if those transfers still existed, or could be answered by a machine of the old ledger
//! that has come back. A node's ledger ID never changes while it runs, so the check is made once
//! for each HTTP request or gRPC stream, and not for each call on a stream.

use axum::response::Response;
use config::{Cluster, LEDGER_HEADER, LOSS_HEADER, LedgerChanged, Loss, Predecessor};
use framing::{Fields, Header};
use uuid::Uuid;
use uuid::fmt::Hyphenated;
use wire::Problem;

pub(crate) const LEDGER_CHANGED: &str = "ledger_changed";

/// The ledger that a node serves.
#[derive(Clone, Debug)]
pub struct ServedLedger {
    id: Uuid,
    predecessor: Option<Predecessor>,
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
        Self { id: cluster.id, predecessor: cluster.predecessor, text }
    }

    pub(crate) fn id(&self) -> Uuid {
        self.id
    }

    pub(crate) fn header(&self) -> Header<'_> {
        (LEDGER_HEADER, &self.text)
    }

    /// A request without the header passes. If the header is repeated, every value must match.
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
