//! Hands calls to the node, and gets their replies back.
//!
//! Invariant: every call gets exactly one reply, and none reaches the node without a ticket from
//! `admission`. The tickets are also what bounds the channels here.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use config::{Certificate, Identity, Serial};
use ledger::{ArchiveOffset, Attribution, BackupCut, CutTag, OperatorName, PartitionId};
use service::{Call, Caller, OtherVerification, Reply, RetryReason, Verification, VerifyRequest};
use telemetry::Timer;
use tokio::sync::mpsc::{self, UnboundedSender};

use crate::admission::{Allowance, Kind, Permit};
use crate::callers::ConnectionSlot;

/// The node answers far sooner by itself, unless it is stuck.
pub(crate) const REPLY_TIMEOUT: Duration = Duration::from_secs(10);

/// The node behind the front.
pub trait Backend: Send + Sync + 'static {
    /// Starts the calls, in any order. This runs on a network thread, and must not block.
    fn submit(&self, caller: Caller, calls: Vec<(Call, Responder)>);

    /// How many calls it can hold. The front shares that among the callers.
    fn calls_max(&self) -> usize;

    /// Takes up the order if it is new, and says how far it has come. It must not block.
    fn verify(&self, order: VerifyRequest) -> Result<Verification, OtherVerification>;

    /// Asks for a cut, for a backup. It must not block.
    fn begin_cut(&self, tag: CutTag);

    /// Of the latest cut, if this node has it to hand. It may block.
    fn snapshot(&self, partition: PartitionId) -> Option<Arc<BackupCut>>;

    /// A step of sound records, unless this node's archive ends before them. It may block.
    fn records(&self, partition: PartitionId, wanted: Range<ArchiveOffset>) -> Option<Vec<u8>>;
}

/// The way back for one call's reply. It never blocks, and works on any thread. Dropping it answers
/// `retry`.
#[derive(Debug)]
pub struct Responder {
    tag: u64,
    timer: Timer,
    way_back: Option<(UnboundedSender<Answer>, Permit)>,
}

impl Responder {
    pub fn send(mut self, reply: Reply) {
        self.answer(reply);
    }

    fn answer(&mut self, reply: Reply) {
        if let Some((answers, mut allowance)) = self.way_back.take() {
            allowance.answered();
            self.timer.stop(&reply);
            // A client that has gone will ask again.
            let _ = answers.send(Answer { tag: self.tag, reply, _allowance: Some(allowance) });
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        self.answer(Reply::Retry(RetryReason::OutcomeUnknown));
    }
}

pub(crate) struct Answer {
    pub tag: u64,
    pub reply: Reply,
    _allowance: Option<Permit>,
}

/// One connection's access to the backend.
#[derive(Clone)]
pub(crate) struct Session {
    caller: Caller,
    operator: Option<OperatorName>,
    serial: Serial,
    backend: Arc<dyn Backend>,
    allowance: Arc<Allowance>,
}

impl Session {
    pub fn new(seat: &ConnectionSlot, backend: Arc<dyn Backend>) -> Self {
        let Certificate { identity, serial, .. } = &seat.certificate;
        let operator = if let Identity::Operator(name) = *identity { Some(name) } else { None };
        Self {
            caller: seat.caller,
            operator,
            serial: *serial,
            backend,
            allowance: Allowance::new(seat.share.clone()),
        }
    }

    /// That of the caller's certificate.
    pub fn serial(&self) -> Serial {
        self.serial
    }

    /// The name in the caller's certificate, if it is an operator's.
    pub fn operator(&self) -> Option<OperatorName> {
        self.operator
    }

    /// For what only an operator may ask of this node.
    pub fn operators_backend(&self) -> Option<&dyn Backend> {
        self.operator.map(|_| &*self.backend)
    }

    /// Starts tagged calls, whose replies will arrive through `answers`.
    pub fn submit(
        &self,
        calls: impl Iterator<Item = (u64, Call)>,
        answers: &UnboundedSender<Answer>,
    ) {
        let (mut admitted, now) = (Vec::new(), Instant::now());
        for (tag, mut call) in calls {
            if let Some(attribution) = call.attribution_mut() {
                *attribution = self.sign();
            }
            let timer = Timer::start(&call, now);
            match self.admit(&call) {
                Ok(allowance) => {
                    let way_back = Some((answers.clone(), allowance));
                    admitted.push((call, Responder { tag, timer, way_back }));
                }
                Err(reply) => {
                    timer.stop(&reply);
                    let _ = answers.send(Answer { tag, reply, _allowance: None });
                }
            }
        }
        if !admitted.is_empty() {
            self.backend.submit(self.caller, admitted);
        }
    }

    pub async fn call(&self, call: Call) -> Reply {
        let (sender, mut answers) = mpsc::unbounded_channel();
        self.submit([(0, call)].into_iter(), &sender);
        let answer = tokio::time::timeout(REPLY_TIMEOUT, answers.recv()).await.ok().flatten();
        answer.map_or(Reply::Retry(RetryReason::OutcomeUnknown), |answer| answer.reply)
    }

    fn sign(&self) -> Attribution {
        let now = telemetry::unix_time();
        Attribution {
            operator: self.operator.unwrap_or_default(),
            at_unix_ms: now.as_millis() as u64,
        }
    }

    fn admit(&self, call: &Call) -> Result<Permit, Reply> {
        // A large call, or one with a large reply, counts as many small ones.
        let weight = match call {
            Call::Transfer(_) | Call::Balance(_) | Call::Lookup(_) => 1,
            Call::Feed(_) | Call::Statement(_) | Call::Status | Call::Cutoff(_) => 16,
            Call::OpenAccounts(..)
            | Call::ChangeMachines(_)
            | Call::AdminOp(_)
            | Call::Audit { .. } => self.operator.map(|_| 256).ok_or(Reply::Forbidden)?,
        };
        let kind = if matches!(call, Call::Transfer(_)) { Kind::Transfer } else { Kind::Read };
        self.allowance.admit(kind, weight).map_err(Reply::Retry)
    }
}
