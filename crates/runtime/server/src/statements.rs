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
    pub fn verify(&self, signed: &Signed, policy: &Policy) -> Option<Statement> {
        let (signer, text) = self.notary.verify(signed)?;
        let is_data_node = matches!(&signer.identity, Identity::Node(it) if *it != self.witness);
        if !is_data_node || policy.is_revoked(signer.serial) {
            return None;
        }
        serde_json::from_str(text).ok().filter(|it: &Statement| it.ledger == self.ledger)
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
