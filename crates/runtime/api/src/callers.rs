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
use ledger::MemberId;
use service::Caller;
use telemetry::Expiries;
use tracing::info;
use wire::{Class, Problem};

use crate::admission::{Capacity, Share};
use crate::lanes::Lanes;

/// The most connections to one node. A caller may not hold more than are still free, so one caller
/// cannot lock out a new one.
const CONNECTIONS_MAX: usize = 16_384;
const CALLER_CONNECTIONS_MAX: usize = 1_024;
/// One in this many of the node's connections is for operators alone, so that members cannot lock
/// them out together either.
const OPERATORS_DIVISOR: usize = 64;

/// Whom a connection's use of the node counts against.
///
/// Each operator's certificate counts by itself. A stolen one could otherwise use up the room of
/// the one that is to revoke it, which may have the same name.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Tenant {
    Member(MemberId),
    Operator(Serial),
}

pub(crate) struct Callers {
    pub policy: Arc<PolicyFile>,
    capacity: Arc<Capacity>,
    connections: AtomicUsize,
    connections_max: usize,
    /// Every caller that has ever connected. Entries are never removed, because a member could
    /// otherwise refill its token bucket by reconnecting.
    known: Mutex<BTreeMap<Tenant, CallerState>>,
    members_lanes: Arc<Lanes>,
}

struct CallerState {
    share: Arc<Share>,
    lanes: Arc<Lanes>,
    connections: usize,
    /// Every certificate with which it has been admitted. Only the authority can add to their number.
    certificates: BTreeMap<Serial, Sighting>,
}

pub(crate) struct ConnectionSlot {
    pub caller: Caller,
    pub tenant: Tenant,
    pub lanes: Arc<Lanes>,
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
            members_lanes: Arc::default(),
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
        let (tenant, reserved) = match caller {
            Caller::Member(member) => {
                (Tenant::Member(member), self.connections_max / OPERATORS_DIVISOR)
            }
            Caller::Operator => (Tenant::Operator(certificate.serial), 0),
        };
        let own = self.state_of(tenant, &mut known);
        let spare = self.spare_connections();
        if own.connections >= CALLER_CONNECTIONS_MAX.min(spare) || spare <= reserved {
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
            tenant,
            lanes: own.lanes.clone(),
            certificate: certificate.clone(),
            share: own.share.clone(),
            callers: self.clone(),
        })
    }

    fn state_of<'a>(
        &self,
        tenant: Tenant,
        known: &'a mut BTreeMap<Tenant, CallerState>,
    ) -> &'a mut CallerState {
        known.entry(tenant).or_insert_with(|| {
            let (share, lanes) = match tenant {
                Tenant::Member(_) => {
                    (Share::new(self.capacity.clone()).into(), self.members_lanes.clone())
                }
                Tenant::Operator(_) => (self.new_operators_share(), Arc::default()),
            };
            self.apply_limit(tenant, &share);
            CallerState { share, lanes, connections: 0, certificates: BTreeMap::new() }
        })
    }

    pub fn new_operators_share(&self) -> Arc<Share> {
        Share::of_operator(self.capacity.clone()).into()
    }

    /// Whether one of these numbers would revoke a certificate that this node has admitted.
    pub fn would_shut_out_a_caller(&self, revoking: &[Serial]) -> bool {
        let policy = self.policy.current();
        let seen = self.sightings().into_iter().map(|it| it.certificate.serial);
        seen.filter(|&it| !policy.is_revoked(it)).any(|it| revoking.iter().any(|by| by.covers(it)))
    }

    pub fn sightings(&self) -> Vec<Sighting> {
        self.known().values().flat_map(|it| it.certificates.values().cloned()).collect()
    }

    /// By holder. One of a bank's systems may still use an old certificate while another has the new.
    pub fn expiries(&self) -> BTreeMap<String, Expiries> {
        let mut seen = self.sightings();
        seen.retain(|it| !self.policy.current().is_revoked(it.certificate.serial));
        let mut all = BTreeMap::<_, Expiries>::new();
        for Sighting { certificate, connections } in seen {
            let own = all.entry(certificate.identity.to_string()).or_default();
            let at = certificate.expires.unix_timestamp();
            own.latest = own.latest.max(at);
            if connections > 0 {
                own.in_use = Some(own.in_use.map_or(at, |it| it.min(at)));
            }
        }
        all
    }

    pub fn apply_policy(&self) {
        self.known().iter().for_each(|(&tenant, known)| self.apply_limit(tenant, &known.share));
    }

    /// Applies a member's rate limit. Operators are never limited, so that they can always undo a
    /// mistaken limit.
    fn apply_limit(&self, tenant: Tenant, share: &Share) {
        if let Tenant::Member(member) = tenant {
            share.limit(self.policy.current().limit_of(member));
        }
    }

    fn known(&self) -> MutexGuard<'_, BTreeMap<Tenant, CallerState>> {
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
    /// Returns once the certificate is revoked, has expired or has lost its root. The connection must then be closed.
    pub async fn invalid(&self, trust: Option<Arc<config::Trust>>) {
        let Certificate { identity, serial, root, .. } = &self.certificate;
        let retirement = async {
            trust?.retirement_of(*root).await;
            Some(())
        };
        let why = tokio::select! {
            () = self.callers.policy.revocation_of(*serial) => "was revoked",
            () = self.certificate.expiry(SystemTime::now) => "has expired",
            Some(()) = retirement => "is of a retired root",
        };
        info!(%identity, %serial, "closed a connection whose certificate {why}");
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.callers.known().entry(self.tenant).and_modify(|own| {
            own.connections -= 1;
            own.certificates.entry(self.certificate.serial).and_modify(|it| it.connections -= 1);
        });
        self.callers.connections.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_certificate_does_not_hide_an_old_one_that_is_in_use() {
        let directory = tempfile::TempDir::new().unwrap();
        let policy = Arc::new(PolicyFile::open(directory.path()).unwrap());
        let callers = Arc::new(Callers::new(policy, 16_384, 512));
        let [old, _new] = [1, 2].map(|at| {
            let serial = format!("{at:032}");
            let json = serde_json::json!({ "holder": "member 7", "serial": serial, "expires": at });
            callers.clone().admit(&serde_json::from_value(json).unwrap()).unwrap()
        });
        assert_eq!(callers.expiries()["member 7"], Expiries { latest: 2, in_use: Some(1) });
        drop(old);
        assert_eq!(callers.expiries()["member 7"], Expiries { latest: 2, in_use: Some(2) });
    }

    #[test]
    fn members_cannot_take_the_last_connections_from_the_operators() {
        let directory = tempfile::TempDir::new().unwrap();
        let policy = Arc::new(PolicyFile::open(directory.path()).unwrap());
        let callers = Arc::new(Callers::new(policy, 16_384, 512));
        let connect = |identity: &str| {
            let serial = format!("{:032}", 1);
            let json = serde_json::json!({ "holder": identity, "serial": serial, "expires": 0 });
            callers.clone().admit(&serde_json::from_value(json).unwrap())
        };
        let held = (1..=600).filter_map(|member| connect(&format!("member {member}")).ok());
        let held = Vec::from_iter(held);
        assert_eq!(held.len(), 504);
        assert!(connect("operator alice").is_ok());
    }
}
