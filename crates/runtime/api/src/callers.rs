//! Who is connected, and on what terms.
//!
//! Invariant: a connection is served only while it has a [`ConnectionSlot`], and a seat is kept
//! only while its certificate is in date and not revoked.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::SystemTime;

use config::{Certificate, PolicyFile};
use service::Caller;
use tracing::info;
use wire::{Class, Problem};

use crate::admission::{Capacity, Share};

/// A caller may take no more seats than are still free, so there is always one for a newcomer.
const SEATS: usize = 16_384;
const CALLER_SEATS_MAX: usize = 1_024;

pub(crate) struct Callers {
    policy: Arc<PolicyFile>,
    room: Arc<Capacity>,
    seated: AtomicUsize,
    /// Nobody is forgotten, or a member could refill its bucket by connecting anew.
    known: Mutex<BTreeMap<Caller, Known>>,
}

struct Known {
    share: Arc<Share>,
    seated: usize,
}

pub(crate) struct ConnectionSlot {
    pub caller: Caller,
    pub certificate: Certificate,
    pub share: Arc<Share>,
    callers: Arc<Callers>,
}

impl Callers {
    pub fn new(policy: Arc<PolicyFile>, calls_max: usize) -> Self {
        Self { policy, room: Capacity::new(calls_max), seated: 0.into(), known: Mutex::default() }
    }

    pub fn seat(self: Arc<Self>, certificate: &Certificate) -> Result<ConnectionSlot, Problem> {
        let caller = certificate.identity.caller().ok_or_else(Problem::forbidden)?;
        if self.policy.current().is_revoked(certificate.serial) {
            let message = "this certificate has been revoked; ask an operator for a new one";
            // Not `Forbidden`, which is final: an earlier attempt at the same transfer may have
            // settled.
            return Err(Problem::new(Class::Revoked, "certificate_revoked", message));
        }
        let mut known = self.known();
        let own = known.entry(caller).or_insert_with(|| {
            let share = Arc::new(Share::new(self.room.clone()));
            self.apply_limit(caller, &share);
            Known { share, seated: 0 }
        });
        if own.seated >= CALLER_SEATS_MAX.min(SEATS - self.seated.load(Relaxed)) {
            let message = format!(
                "you have {} connections to this node; use those, or close some",
                own.seated
            );
            return Err(Problem::new(Class::RateLimited, "too_many_connections", message));
        }
        own.seated += 1;
        self.seated.fetch_add(1, Relaxed);
        Ok(ConnectionSlot {
            caller,
            certificate: certificate.clone(),
            share: own.share.clone(),
            callers: self.clone(),
        })
    }

    pub fn follow_policy(&self) {
        self.known().iter().for_each(|(&caller, known)| self.apply_limit(caller, &known.share));
    }

    /// An operator has no limit, or one could not undo a mistaken one.
    fn apply_limit(&self, caller: Caller, share: &Share) {
        if let Caller::Member(member) = caller {
            share.limit(self.policy.current().limit_of(member));
        }
    }

    fn known(&self) -> MutexGuard<'_, BTreeMap<Caller, Known>> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl ConnectionSlot {
    /// Cuts the conversation short if the certificate is revoked or expires.
    pub async fn keep_during(self, conversation: impl Future<Output = ()>) {
        let Certificate { identity, serial, expires } = &self.certificate;
        let lifetime =
            SystemTime::from(*expires).duration_since(SystemTime::now()).unwrap_or_default();
        let why = tokio::select! {
        () = conversation => return,
                   () = self.callers.policy.revocation_of(*serial) => "was revoked",
                   () = tokio::time::sleep(lifetime) => "has expired",
               };
        info!(%identity, %serial, "closed a connection whose certificate {why}");
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.callers.known().entry(self.caller).and_modify(|own| own.seated -= 1);
        self.callers.seated.fetch_sub(1, Relaxed);
    }
}
