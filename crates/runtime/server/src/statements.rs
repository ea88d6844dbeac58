//! Lets the witness carry the policy and the topology across a cut link, without being trusted.
//!
//! A data node signs both in a *statement* whenever it tells them to the witness. The witness keeps
//! the statements and passes them on, and a data node believes nothing else that it says of either.
//! Replaying an old statement changes nothing, because policies only merge and topologies only rise.
//! A running node ignores another ledger's statements, because a site that a recovery has given up may
//! run on and sign more. The recovery itself passes on those that the witness has: see [`inherit`].
//!
//! Invariant: the witness stores a statement before it adopts a topology. After a crash it could otherwise
//! have a topology that it cannot prove, and a site that lacks that topology would ignore it. Nothing else
//! waits for that write, because a lone site needs the witness's answers even while its disk hangs.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use config::{Certificate, Cluster, Identity, Notary, Policy, PolicyFile, Signed, Site};
use replication::{NODES_MAX, Topology};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use uuid::Uuid;

const FILE: &str = "statements";

#[derive(Deserialize, Serialize)]
pub(crate) struct Statement {
    /// A restored or recovered ledger keeps the certificate authority.
    ledger: Uuid,
    pub policy: Arc<Policy>,
    pub topology: Option<Arc<Topology>>,
}

impl Statement {
    fn of(
        (signer, text): (Certificate, &str),
        ledger: Uuid,
        witness: &str,
        policy: &Policy,
    ) -> Option<Self> {
        let is_data_node = matches!(&signer.identity, Identity::Node(it) if it != witness);
        if !is_data_node || policy.is_revoked(signer.serial) {
            return None;
        }
        serde_json::from_str(text).ok().filter(|it: &Self| it.ledger == ledger)
    }

    fn covers(&self, other: &Self) -> bool {
        let version = |it: &Self| it.topology.as_ref().map(|topology| topology.version());
        version(self) >= version(other) && self.policy.covers(&other.policy)
    }
}

pub(crate) struct Statements {
    pub notary: Notary,
    pub ledger: Uuid,
    /// The witness's name, which no change of machines alters.
    pub witness: String,
    file: PathBuf,
    /// What this node carries, if it is the witness.
    carried: watch::Sender<Arc<[Signed]>>,
    /// What is in the file. This lock is never held during a write.
    saved: Mutex<Arc<[Signed]>>,
    saving: Mutex<()>,
}

impl Statements {
    pub fn open(cluster: &Cluster, me: &config::Node, data: &Path) -> Result<Self, config::Error> {
        let file = data.join(FILE);
        let saved: Arc<[Signed]> = Signed::load_all(&file)?.into();
        Ok(Self {
            notary: Notary::new(cluster, me)?,
            ledger: cluster.id,
            witness: witness_of(cluster).to_owned(),
            carried: watch::Sender::new(saved.clone()),
            saved: saved.into(),
            saving: Mutex::default(),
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
        Statement::of(self.notary.verify(signed)?, self.ledger, &self.witness, policy)
    }

    pub fn verify_all(&self, signed: &[Signed], policy: &Policy) -> Vec<Statement> {
        signed.iter().take(NODES_MAX).filter_map(|it| self.verify(it, policy)).collect()
    }

    pub fn carried(&self) -> Arc<[Signed]> {
        self.carried.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<[Signed]>> {
        self.carried.subscribe()
    }

    pub fn are_saved(&self) -> bool {
        Arc::ptr_eq(&self.carried(), &self.saved.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// A recovery believes only the statements, so no write of the policy may overtake them, whoever makes it.
    pub fn save_before(self: &Arc<Self>, policy: &PolicyFile) {
        let statements = self.clone();
        policy.save_first(move || statements.save());
    }

    /// Waits for the disk. After a failure the statements stay unsaved, and so does all that they prove.
    pub fn save(&self) -> Result<(), config::Error> {
        let _saving = self.saving.lock().unwrap_or_else(PoisonError::into_inner);
        while !self.are_saved() {
            let carried = self.carried();
            Signed::save_all(&carried, &self.file)?;
            *self.saved.lock().unwrap_or_else(PoisonError::into_inner) = carried;
        }
        Ok(())
    }

    /// Keeps a statement in memory, unless it adds nothing, and drops those that it makes needless. `policy`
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
            *carried = kept.into();
            true
        });
    }
}

fn witness_of(cluster: &Cluster) -> &str {
    let witness = cluster.nodes.iter().find(|node| node.site == Site::Witness);
    &witness.expect("a cluster file has a witness").name
}

/// The statements in the witness's data directory, encoded for [`inherit`].
pub(crate) fn stored(data: &Path) -> Result<String, config::Error> {
    Ok(serde_json::to_string(&Signed::load_all(&data.join(FILE))?).expect("it is plain data"))
}

/// Saves the revocations and rate limits of `old_ledger`'s statements in the policy of a data node that
/// a recovery converts. The witness may be the only survivor that has them.
///
/// What a false witness has made up is passed over, so that it cannot stop the recovery.
pub(crate) fn inherit(
    cluster: &Cluster,
    old_ledger: Uuid,
    stored: &str,
    data: &Path,
) -> Result<(), config::Error> {
    let (file, stored): (_, Vec<Signed>) =
        (PolicyFile::open(data)?, serde_json::from_str(stored).unwrap_or_default());
    let ours = file.current();
    for signed in stored.iter().take(NODES_MAX) {
        let read = |it| Statement::of(it, old_ledger, witness_of(cluster), &ours);
        if let Some(statement) = signed.verify(cluster)?.and_then(read) {
            file.enforce(|ours| ours.merge(Arc::unwrap_or_clone(statement.policy).for_successor()));
        }
    }
    file.save().map(drop)
}

#[cfg(test)]
pub(crate) mod tests {
    use config::{Amendment, Eviction, NodePlan, Serial, Stamp};

    use super::*;

    /// A ledger, and the one that is recovered from it.
    pub(crate) fn two_ledgers(dir: &Path) -> [Cluster; 2] {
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

    /// The event loop carries statements, and must go on answering while the disk hangs.
    #[test]
    fn the_witness_passes_a_statement_on_without_touching_its_disk() {
        let dir = tempfile::tempdir().unwrap();
        let ([cluster, _], policy) = (two_ledgers(dir.path()), Policy::default());
        let witness = start(&cluster, "witness");
        witness.carry(&start(&cluster, "a1").sign(policy.clone().into(), None), &policy);
        assert_eq!(witness.carried().len(), 1);
        assert!(!witness.file.exists() && !witness.are_saved());

        witness.save().unwrap();
        assert!(witness.are_saved());
        assert_eq!(start(&cluster, "witness").carried().len(), 1);
    }

    #[test]
    fn the_witness_saves_no_policy_that_it_could_not_prove_after_a_crash() {
        let dir = tempfile::tempdir().unwrap();
        let [cluster, _] = two_ledgers(dir.path());
        let witness = Arc::new(start(&cluster, "witness"));
        let file = PolicyFile::open(&dir.path().join("witness")).unwrap();
        witness.save_before(&file);
        let stolen = Certificate::load(&cluster.node("b3").unwrap().cert).unwrap().serial;
        let amendment = Amendment { revoke: vec![stolen], ..Amendment::default() };
        file.enforce(|policy| {
            policy.amend(amendment, Stamp { at_ms: 0, by: Default::default() });
        });
        witness.carry(&start(&cluster, "a1").sign(file.current(), None), &file.current());

        assert!(file.save().unwrap().is_revoked(stolen));
        let restarted = start(&cluster, "witness");
        let proven = restarted.verify_all(&restarted.carried(), &Policy::default());
        assert!(proven.into_iter().any(|it| it.policy.is_revoked(stolen)));
    }

    #[test]
    fn statements_that_cannot_be_written_do_not_count_as_saved_and_hold_the_policy_back() {
        let dir = tempfile::tempdir().unwrap();
        let ([cluster, _], data) = (two_ledgers(dir.path()), dir.path().join("witness"));
        let (witness, file) =
            (Arc::new(start(&cluster, "witness")), PolicyFile::open(&data).unwrap());
        witness.save_before(&file);
        std::fs::create_dir_all(&witness.file).unwrap();
        let stolen = Certificate::load(&cluster.node("b3").unwrap().cert).unwrap().serial;
        file.enforce(|it| {
            _ = it.revoked.insert(stolen, Stamp { at_ms: 0, by: Default::default() })
        });
        witness.carry(&start(&cluster, "a1").sign(file.current(), None), &file.current());

        assert!(file.save().is_err(), "a revocation counts as saved without its proof");
        assert!(!witness.are_saved());
        std::fs::remove_dir(&witness.file).unwrap();
        assert!(file.save().unwrap().is_revoked(stolen) && witness.are_saved());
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
        let witness = start(&old, "witness");
        witness.carry(&signed, &policy);
        witness.save().unwrap();

        let stored = stored(&dir.path().join("witness")).unwrap();
        let inherited = |name, from: Uuid| {
            inherit(&new, from, &stored, &dir.path().join(name)).unwrap();
            PolicyFile::open(&dir.path().join(name)).unwrap().current()
        };
        let told = inherited("b1", old.id);
        assert!(told.is_revoked(stolen), "the stolen certificate works again");
        assert!(told.evicted.is_none());
        let own = start(&new, "b1").sign(none.clone().into(), Some(topology));
        assert!(start(&old, "a1").verify(&own, &none).is_none());

        assert_eq!(*inherited("b2", new.id), none, "a second recovery believes the obsolete site");
        let revoke = vec![Certificate::load(&old.node("a1").unwrap().cert).unwrap().serial];
        let (amendment, stamp) = (
            Amendment { revoke, ..Amendment::default() },
            Stamp { at_ms: 0, by: Default::default() },
        );
        PolicyFile::open(&dir.path().join("b3"))
            .unwrap()
            .change(|it| it.amend(amendment, stamp))
            .unwrap();
        assert!(!inherited("b3", old.id).is_revoked(stolen), "a revoked signer is believed");
    }

    /// Site A runs on after the recovery, and has not heard which operators have been revoked since.
    /// One of them revokes a certificate there, and a false witness passes that on.
    #[test]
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
