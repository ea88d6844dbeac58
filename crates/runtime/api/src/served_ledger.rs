//! Puts this node's ledger ID in every response, and refuses a request that names a different
//! ledger.
//!
//! A recovery or a restore may lose acknowledged transfers. Without this check, a member could keep
//! paying as if those transfers still existed, or could be answered by a machine of the old ledger
//! that has come back. A node's ledger ID never changes while it runs, so the check is made once
//! for each HTTP request or gRPC stream, and not for each call on a stream.

use axum::http::{HeaderMap, HeaderValue};
use axum::response::Response;
use config::{Cluster, LEDGER_HEADER, LOSS_HEADER, LedgerChanged, Loss, Predecessor};
use uuid::Uuid;
use wire::Problem;

pub(crate) const LEDGER_CHANGED: &str = "ledger_changed";

/// The ledger that a node serves.
#[derive(Clone, Debug)]
pub struct ServedLedger {
    id: Uuid,
    predecessor: Option<Predecessor>,
    header: HeaderValue,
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
        let header = cluster.id.to_string().try_into().expect("a UUID is ASCII");
        Self { id: cluster.id, predecessor: cluster.predecessor, header }
    }

    pub(crate) fn id(&self) -> Uuid {
        self.id
    }

    pub(crate) fn add_header(&self, mut response: Response) -> Response {
        response.headers_mut().insert(LEDGER_HEADER, self.header.clone());
        response
    }

    /// A request without the header passes. If the header is repeated, every value must match.
    pub(crate) fn check(&self, request: &HeaderMap) -> Result<(), Mismatch> {
        for value in request.get_all(LEDGER_HEADER) {
            let named = Uuid::try_parse_ascii(value.as_bytes()).map_err(|_| {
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
