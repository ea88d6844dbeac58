//! Lets the witness carry the policy and the topology across a cut link, without being trusted.
//!
//! A data node signs both in a *statement* whenever it tells them to the witness. The witness keeps
//! the statements and passes them on, and a data node believes nothing else that it says of either.
//! Replaying an old statement changes nothing, because policies only merge and topologies only rise.
//!
//! Invariant: the witness stores a statement before it acts on it. After a crash it could otherwise
//! have a topology that it cannot prove, and a site that lacks that topology would ignore it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use config::{Cluster, Identity, Notary, Policy, Signed, Site};
use replication::{NODES_MAX, Topology};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use uuid::Uuid;

#[derive(Deserialize, Serialize)]
pub(crate) struct Statement {
    /// A restored or recovered ledger keeps the certificate authority.
    ledger: Uuid,
    pub policy: Arc<Policy>,
    pub topology: Option<Arc<Topology>>,
}

impl Statement {
    fn covers(&self, other: &Self) -> bool {
        let version = |it: &Self| it.topology.as_ref().map(|topology| topology.version());
        version(self) >= version(other) && self.policy.covers(&other.policy)
    }
}

pub(crate) struct Statements {
    notary: Notary,
    ledger: Uuid,
    /// The witness's name, which no change of machines alters.
    pub witness: String,
    file: PathBuf,
    /// What this node carries, if it is the witness.
    carried: watch::Sender<Arc<[Signed]>>,
}

impl Statements {
    pub fn open(cluster: &Cluster, me: &config::Node, data: &Path) -> Result<Self, config::Error> {
        let witness = cluster.nodes.iter().find(|node| node.site == Site::Witness);
        let file = data.join("statements");
        Ok(Self {
            notary: Notary::new(cluster, me)?,
            ledger: cluster.id,
            witness: witness.expect("a cluster file has a witness").name.clone(),
            carried: watch::Sender::new(Signed::load_all(&file)?.into()),
            file,
        })
    }

    pub fn sign(&self, policy: Arc<Policy>, topology: Option<Arc<Topology>>) -> Signed {
        let statement = Statement { ledger: self.ledger, policy, topology };
        self.notary.sign(serde_json::to_string(&statement).expect("it is plain data"))
    }

    /// Returns the statement, if a data node of this ledger has signed it with a certificate that
    /// `policy` does not revoke.
    ///
    /// Of an earlier ledger's statement it returns the revocations and the rate limits. After a disaster
    /// recovery the witness may be the only survivor that has them.
    pub fn verify(&self, signed: &Signed, policy: &Policy) -> Option<Statement> {
        let (signer, text) = self.notary.verify(signed)?;
        let is_data_node = matches!(&signer.identity, Identity::Node(it) if *it != self.witness);
        if !is_data_node || policy.is_revoked(signer.serial) {
            return None;
        }
        let statement: Statement = serde_json::from_str(text).ok()?;
        if statement.ledger >= self.ledger {
            return (statement.ledger == self.ledger).then_some(statement);
        }
        let Policy { revoked, limits, .. } = Arc::unwrap_or_clone(statement.policy);
        let policy = Policy { revoked, limits, ..Policy::default() }.into();
        Some(Statement { ledger: statement.ledger, policy, topology: None })
    }

    pub fn verify_all(&self, signed: &[Signed], policy: &Policy) -> Vec<Statement> {
        signed.iter().take(NODES_MAX).filter_map(|it| self.verify(it, policy)).collect()
    }

    pub fn carried(&self) -> Arc<[Signed]> {
        self.carried.borrow().clone()
    }

    /// Stores a statement, unless it adds nothing, and drops those that it makes needless. `policy`
    /// must include the statement's own, so that a signer who is being revoked displaces nobody.
    pub fn carry(&self, signed: &Signed, policy: &Policy) {
        let Some(new) = self.verify(signed, policy) else { return };
        self.carried.send_if_modified(|carried| {
            let mut kept = vec![signed.clone()];
            for signed in carried.iter() {
                match self.verify(signed, policy) {
                    Some(old) if old.covers(&new) => return false,
                    Some(old) if !new.covers(&old) => kept.push(signed.clone()),
                    _ => {}
                }
            }
            // A disk that is really failing will stop the node at its next log write.
            if let Err(error) = Signed::save_all(&kept, &self.file) {
                tracing::warn!("{error}");
            }
            *carried = kept.into();
            true
        });
    }
}

#[cfg(test)]
mod tests {
    use config::{Amendment, Eviction, NodePlan, Serial, Stamp};

    use super::*;

    /// A ledger, and the one that is recovered from it.
    fn two_ledgers(dir: &Path) -> [Cluster; 2] {
        let plan = |name: &str| NodePlan {
            name: name.into(),
            site: name[..1].parse().unwrap_or(Site::Witness),
            api: format!("{name}:7400"),
            peer: format!("{name}:7401"),
        };
        let plans = ["a1", "a2", "a3", "b1", "b2", "b3", "witness"].map(plan).into();
        let old = Cluster::create(&dir.join("cluster.json"), 1.try_into().unwrap(), plans).unwrap();
        let new = Cluster { id: config::new_ledger_id(Some(old.id)), ..old.clone() };
        [old, new]
    }

    fn start(cluster: &Cluster, name: &str) -> Statements {
        let data = cluster.file.with_file_name(name);
        Statements::open(cluster, cluster.node(name).unwrap(), &data).unwrap()
    }

    #[test]
    fn a_revocation_that_only_the_witness_has_outlasts_a_recovery() {
        let dir = tempfile::tempdir().unwrap();
        let [old, new] = two_ledgers(dir.path());
        let (stolen, none): (Serial, _) =
            (format!("{:032}", 7).parse().unwrap(), Policy::default());
        let mut policy = none.clone();
        policy.amend(
            Amendment { revoke: vec![stolen], evict: Some(Eviction::B), ..Amendment::default() },
            Stamp { at_ms: 0, by: Default::default() },
        );
        let topology = Arc::new(crate::setup::initial_topology(&old).unwrap());
        let signed = start(&old, "a1").sign(policy.clone().into(), Some(topology.clone()));
        start(&old, "witness").carry(&signed, &policy);

        let (witness, b1) = (start(&new, "witness"), start(&new, "b1"));
        let own = b1.sign(none.clone().into(), Some(topology));
        witness.carry(&own, &policy);
        let told = b1.verify_all(&witness.carried(), &none);
        let told = told.iter().find(|it| it.policy.is_revoked(stolen));
        let told = told.expect("the stolen certificate works again");
        assert!(told.topology.is_none() && told.policy.evicted.is_none());
        assert!(start(&old, "a1").verify(&own, &none).is_none());
    }

    mod known_issues {
        use super::*;

        /// Site A runs on after the recovery, and has not heard which operators have been revoked since.
        /// One of them revokes a certificate there, and a false witness passes that on.
        #[test]
        #[should_panic(expected = "the obsolete site has revoked")]
        fn a_false_witness_brings_no_revocation_that_an_obsolete_site_made_after_the_recovery() {
            let dir = tempfile::tempdir().unwrap();
            let [old, new] = two_ledgers(dir.path());
            let serial_of =
                |name| config::Certificate::load(&new.node(name).unwrap().cert).unwrap().serial;
            let revoking = |name| {
                let at_ms = telemetry::unix_time().as_millis() as u64 + 3_600_000;
                let stamp = Stamp { at_ms, by: Default::default() };
                Policy { revoked: [(serial_of(name), stamp)].into(), ..Policy::default() }
            };
            let signed = start(&old, "a1").sign(revoking("b2").into(), None);
            let takes_it = |own: Policy| {
                let told = start(&new, "b1").verify(&signed, &own);
                told.is_some_and(|it| it.policy.is_revoked(serial_of("b2")))
            };
            assert!(!takes_it(revoking("a1")), "revoking the lost machines is no way out");
            assert!(!takes_it(Policy::default()), "the obsolete site has revoked b2's certificate");
        }
    }
}
