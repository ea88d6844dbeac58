//! Tracks who is connected, and applies each caller's connection limit and rate limit.
//!
//! Invariant: a connection is served only while it holds a [`ConnectionSlot`], and it keeps the
//! slot only while its certificate is neither expired nor revoked.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::SystemTime;

use config::{Certificate, PolicyFile, Serial, Sighting};
use service::Caller;
use tracing::info;
use wire::{Class, Problem};

use crate::admission::{Capacity, Share};

/// The most connections to one node. A caller may not hold more than are still free, so one caller
/// cannot lock out a new one.
const CONNECTIONS_MAX: usize = 16_384;
const CALLER_CONNECTIONS_MAX: usize = 1_024;

pub(crate) struct Callers {
    pub policy: Arc<PolicyFile>,
    capacity: Arc<Capacity>,
    connections: AtomicUsize,
    connections_max: usize,
    /// Every caller that has ever connected. Entries are never removed, because a member could
    /// otherwise refill its token bucket by reconnecting.
    known: Mutex<BTreeMap<Caller, CallerState>>,
}

struct CallerState {
    share: Arc<Share>,
    connections: usize,
    /// Every certificate with which it has been admitted. Only the authority can add to their number.
    certificates: BTreeMap<Serial, Sighting>,
}

pub(crate) struct ConnectionSlot {
    pub caller: Caller,
    pub certificate: Certificate,
    pub share: Arc<Share>,
    pub callers: Arc<Callers>,
}

impl Callers {
    pub fn new(policy: Arc<PolicyFile>, calls_max: usize, connections_max: usize) -> Self {
        Self {
            policy,
            capacity: Capacity::new(calls_max),
            connections: 0.into(),
            connections_max: connections_max.min(CONNECTIONS_MAX),
            known: Mutex::default(),
        }
    }

    /// How many more connections the node has the open files for.
    pub fn spare_connections(&self) -> usize {
        self.connections_max - self.connections.load(Relaxed)
    }

    pub fn admit(self: Arc<Self>, certificate: &Certificate) -> Result<ConnectionSlot, Problem> {
        let caller = certificate.identity.caller().ok_or_else(Problem::forbidden)?;
        if self.policy.current().is_revoked(certificate.serial) {
            return Err(revoked());
        }
        let mut known = self.known();
        let own = self.state_of(caller, &mut known);
        if own.connections >= CALLER_CONNECTIONS_MAX.min(self.spare_connections()) {
            let message = format!(
                "you already have {} connections to this node; reuse them, or close some",
                own.connections
            );
            return Err(Problem::new(Class::RateLimited, "too_many_connections", message));
        }
        own.connections += 1;
        let first = || Sighting { certificate: certificate.clone(), connections: 0 };
        own.certificates.entry(certificate.serial).or_insert_with(first).connections += 1;
        self.connections.fetch_add(1, Relaxed);
        Ok(ConnectionSlot {
            caller,
            certificate: certificate.clone(),
            share: own.share.clone(),
            callers: self.clone(),
        })
    }

    fn state_of<'a>(
        &self,
        caller: Caller,
        known: &'a mut BTreeMap<Caller, CallerState>,
    ) -> &'a mut CallerState {
        known.entry(caller).or_insert_with(|| {
            let share = Arc::new(Share::new(self.capacity.clone()));
            self.apply_limit(caller, &share);
            CallerState { share, connections: 0, certificates: BTreeMap::new() }
        })
    }

    pub fn operators_share(&self) -> Arc<Share> {
        self.state_of(Caller::Operator, &mut self.known()).share.clone()
    }

    pub fn sightings(&self) -> Vec<Sighting> {
        self.known().values().flat_map(|it| it.certificates.values().cloned()).collect()
    }

    /// For each holder, the latest expiry of its unrevoked certificates, in Unix seconds.
    pub fn expiries(&self) -> BTreeMap<String, i64> {
        let mut seen = Vec::from_iter(self.sightings().into_iter().map(|it| it.certificate));
        seen.retain(|it| !self.policy.current().is_revoked(it.serial));
        let mut latest = BTreeMap::new();
        for Certificate { identity, expires, .. } in seen {
            let at = latest.entry(identity.to_string()).or_default();
            *at = expires.unix_timestamp().max(*at);
        }
        latest
    }

    pub fn apply_policy(&self) {
        self.known().iter().for_each(|(&caller, known)| self.apply_limit(caller, &known.share));
    }

    /// Applies a member's rate limit. Operators are never limited, so that they can always undo a
    /// mistaken limit.
    fn apply_limit(&self, caller: Caller, share: &Share) {
        if let Caller::Member(member) = caller {
            share.limit(self.policy.current().limit_of(member));
        }
    }

    fn known(&self) -> MutexGuard<'_, BTreeMap<Caller, CallerState>> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The class is not `Forbidden`, because that is a final answer, and an earlier attempt at the same
/// transfer may have settled.
pub(crate) fn revoked() -> Problem {
    let message = "this certificate has been revoked; ask an operator for a new one";
    Problem::new(Class::Revoked, "certificate_revoked", message)
}

impl ConnectionSlot {
    /// Returns once the certificate is revoked or has expired. The connection must then be closed.
    pub async fn invalid(&self) {
        let Certificate { identity, serial, .. } = &self.certificate;
        let why = tokio::select! {
            () = self.callers.policy.revocation_of(*serial) => "was revoked",
            () = self.certificate.expiry(SystemTime::now) => "has expired",
        };
        info!(%identity, %serial, "closed a connection whose certificate {why}");
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.callers.known().entry(self.caller).and_modify(|own| {
            own.connections -= 1;
            own.certificates.entry(self.certificate.serial).and_modify(|it| it.connections -= 1);
        });
        self.callers.connections.fetch_sub(1, Relaxed);
    }
}
