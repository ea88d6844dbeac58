//! A node's knowledge that a recovery or a restore has replaced its ledger.
//!
//! A site that was given up may still have a quorum of its own, and would settle transfers with money
//! that the new ledger spends too. A node that meets the new ledger therefore stores that, drops its
//! links, and answers nothing but its status. Its peers dial it again at once, and each handshake
//! passes the news on.
//!
//! A standby may reach both ledgers when they do not reach each other. It carries a recovered node's signed word,
//! which counts as that node's handshake would.
//!
//! Invariant: the news counts only while it rests on data nodes' certificates that are not revoked.
//! The witness's key could otherwise stop the cluster. So could a revoked key, by way of a node that
//! had missed the revocation.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::{Context, Result};
use config::{Certificate, Cluster, Identity, Notary, Policy, PolicyFile, Serial, Signed, Site};
use serde::{Deserialize, Serialize};
use service::{Standing, Status};
use uuid::Uuid;

/// The news that another ledger has replaced this node's.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Superseded {
    pub by: Uuid,
    /// The certificates through which the news has come, in order.
    pub told_by: Vec<Serial>,
}

impl Superseded {
    pub fn load(data: &Path) -> Result<Option<Self>> {
        let stored = store::offline::superseded(data).context(
            "this node was told that its ledger had been replaced; see docs/recovery.md",
        )?;
        let parsed = stored.map(|json| serde_json::from_slice(&json)).transpose();
        parsed.context("the file `superseded` in the data directory is damaged")
    }

    pub fn add_to(&self, status: &mut Status) {
        status.waiting_for.clear();
        status.make_unavailable(format!("an operator, because {}", self.explain()));
    }

    fn explain(&self) -> String {
        let serials: Vec<_> = self.told_by.iter().map(Serial::to_string).collect();
        format!(
            "ledger {} has replaced this one, as told by the holders of the certificates {}",
            self.by,
            serials.join(", ")
        )
    }
}

/// What a node of a recovered ledger signs for a standby to carry.
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct Word {
    successor: Uuid,
}

pub(crate) struct Supersession {
    ledger: Uuid,
    recoveries: BTreeMap<Uuid, Uuid>,
    witness: Vec<String>,
    data: PathBuf,
    policy: Arc<PolicyFile>,
    known: Mutex<Option<Superseded>>,
}

impl Supersession {
    pub fn open(cluster: &Cluster, data: &Path, policy: Arc<PolicyFile>) -> Result<Self> {
        let witness = cluster.nodes.iter().filter(|node| node.site == Site::Witness);
        // A recovery may have converted the directory to a later ledger since the news was stored.
        let known = Superseded::load(data)?.filter(|it| it.by > cluster.id);
        known.iter().for_each(announce);
        Ok(Self {
            ledger: cluster.id,
            recoveries: cluster.recoveries.clone(),
            witness: witness.map(|node| node.name.clone()).collect(),
            data: data.to_owned(),
            policy,
            known: known.into(),
        })
    }

    pub fn known(&self) -> Option<Superseded> {
        self.lock().clone()
    }

    /// The ledger's standing under this policy.
    pub fn standing(&self, policy: &Policy) -> Standing {
        if self.lock().is_some() { Standing::Superseded } else { policy.standing_of(self.ledger) }
    }

    /// Takes the news from the holder of this certificate, if it is to be believed.
    pub fn hear(&self, mut news: Superseded, Certificate { identity, serial, .. }: Certificate) {
        news.told_by.push(serial);
        let is_data_node =
            matches!(identity, Identity::Node(name) if !self.witness.contains(&name));
        let mut known = self.lock();
        if known.is_none() && is_data_node && news.by > self.ledger && !self.is_void(&news) {
            self.store(Some(&news));
            announce(&news);
            *known = Some(news);
        }
    }

    /// The word that this node's ledger has replaced every earlier one. The caller must know that to be so.
    pub fn sign(&self, notary: &Notary) -> Signed {
        let word = Word { successor: self.ledger };
        notary.sign(serde_json::to_string(&word).expect("it is plain data"))
    }

    /// Takes such a word from a standby. The standby's machines have nodes' keys too, so only a key that was issued for
    /// this ledger counts. A recovery's survivors have those.
    pub fn hear_carried(&self, signed: &Signed, notary: &Notary) {
        if let Some((signer, text)) = notary.verify(signed)
            && let Ok(Word { successor }) = serde_json::from_str(text)
            && !self.policy.current().is_of_abandoned_ledger(&signer, self.ledger, &self.recoveries)
        {
            self.hear(Superseded { by: successor, told_by: Vec::new() }, signer);
        }
    }

    /// Forgets the news first, if one of its certificates has been revoked.
    fn lock(&self) -> MutexGuard<'_, Option<Superseded>> {
        let mut known = self.known.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(void) = known.take_if(|it| self.is_void(it)) {
            self.store(None);
            tracing::warn!("after a revocation, no longer believing that {}", void.explain());
        }
        known
    }

    fn is_void(&self, news: &Superseded) -> bool {
        let policy = self.policy.current();
        news.told_by.iter().any(|&serial| policy.is_revoked(serial))
    }

    /// The news is in force even if it cannot be stored.
    fn store(&self, news: Option<&Superseded>) {
        let store = || -> io::Result<()> {
            let json = news.map(serde_json::to_vec).transpose()?;
            store::offline::set_superseded(&self.data, json.as_deref())
        };
        store().unwrap_or_else(|error| tracing::warn!("{error}"));
    }
}

fn announce(news: &Superseded) {
    let why = news.explain();
    tracing::error!(event = "superseded", "serving no more, because {why}; see docs/recovery.md");
}

#[cfg(test)]
mod tests {
    use config::{Amendment, NodePlan, Stamp};

    use super::*;
    use crate::statements::tests::two_ledgers;

    #[test]
    fn a_standby_stops_a_ledger_only_with_the_word_of_a_later_ledgers_data_node() {
        let (dir, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let [mut old, new] = two_ledgers(dir.path());
        let [_, foreign] = two_ledgers(elsewhere.path());
        // Certificates tell two ledgers apart by the milliseconds in their IDs.
        std::thread::sleep(std::time::Duration::from_millis(5));
        let far = |node: &config::Node| NodePlan {
            name: node.name.clone(),
            site: node.site,
            api: format!("far-{}", node.api),
            peer: format!("far-{}", node.peer),
        };
        let (stamp, plans) =
            (Stamp { at_ms: 0, by: Default::default() }, old.nodes.iter().map(far));
        let plans = plans.collect();
        let standby =
            old.create_standby(&elsewhere.path().join("far/c.json"), plans, stamp).unwrap();

        let policy = Arc::new(PolicyFile::open(dir.path()).unwrap());
        let notary = |of: &Cluster, name| Notary::new(of, of.node(name).unwrap()).unwrap();
        let open = |of: &Cluster| Supersession::open(of, dir.path(), policy.clone()).unwrap();
        let word = |of: &Cluster, name| open(of).sign(&notary(of, name));
        let is_stopped_by = |signed: Signed| {
            let node = open(&old);
            node.hear_carried(&signed, &notary(&old, "a1"));
            node.known().is_some()
        };
        let altered = serde_json::to_string(&word(&old, "b1")).unwrap();
        let altered = altered.replace(&old.id.to_string(), &new.id.to_string());
        assert!(!is_stopped_by(serde_json::from_str(&altered).unwrap()), "it was altered");
        assert!(!is_stopped_by(word(&old, "b1")), "it is of this very ledger");
        assert!(!is_stopped_by(word(&foreign, "b1")), "it is of another authority");
        assert!(!is_stopped_by(word(&new, "witness")), "the witness has signed it");
        assert!(!is_stopped_by(word(&standby, "b1")), "the standby has signed it itself");
        let statement = crate::statements::Statements::open(&new, &new.nodes[3], dir.path());
        assert!(
            !is_stopped_by(statement.unwrap().sign(policy.current(), None)),
            "it says something else"
        );

        assert!(is_stopped_by(word(&new, "b1")));
        let revoke = vec![Certificate::load(&new.node("b1").unwrap().cert).unwrap().serial];
        policy.enforce(|it| it.amend(Amendment { revoke, ..Amendment::default() }, stamp));
        assert!(!is_stopped_by(word(&new, "b1")), "its signer is revoked");
    }
}
