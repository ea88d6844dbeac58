//! Reads and writes the cluster file.
//!
//! In the file, a path may be relative to the file itself, so that the directory can be copied
//! anywhere. In memory every path is absolute, so that no caller has to resolve one.
//!
//! Operators edit the file by hand, so every part of it refuses a key that it does not know. A misspelt
//! one would otherwise have no effect, and be erased by the next save.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::num::NonZeroU16;
use std::path::{self, Path, PathBuf};

use model::{MemberId, Placement};
use serde::{Deserialize, Serialize};
use service::Caller;
use uuid::Uuid;

use crate::error::OfFile;
use crate::files::{PUBLIC, replace};
use crate::node::check_layout;
use crate::{Credentials, Error, Follows, History, Loss, Node, Origin, Predecessor, Site, Standby};

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    /// Where this was loaded from, and is saved to.
    #[serde(skip)]
    pub file: PathBuf,
    /// The ledger ID, which distinguishes this cluster's data directories, nodes and responses from
    /// any other's.
    pub id: Uuid,
    /// Present if this ledger was recovered or restored from another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub predecessor: Option<Predecessor>,
    /// Read it with [`Self::lost_ledger`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_ledger: Option<Uuid>,
    /// Whether the program that last changed `id` carried any earlier loss over into `lost_ledger`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub remembers_losses: bool,
    /// For each earlier ledger that was recovered or restored, the one that it became. Any other ledger whose ID lies
    /// between the two was abandoned.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub recoveries: BTreeMap<Uuid, Uuid>,
    /// Present if `meridian restore` made this ledger, and in every successor of a rehearsal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<Origin>,
    /// Whether the ledger's first entry turns the two-person rule on. Changing it later has no effect.
    /// It is absent if the ledger was restored, or began before there was such a rule.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub begins_with_two_person: Option<bool>,
    /// Whether `meridian approvals` last turned the two-person rule on from this host. A restore or a
    /// recovery may lose that act, and then repeats it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_two_person: bool,
    pub partitions: NonZeroU16,
    /// Each node's memory for the ID index's Bloom filters: see [`Self::filter_bytes`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub filter_memory_mib: Option<u32>,
    /// The witness's space for a lone site's entries: see [`Self::witness_bytes`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub witness_space_mib: Option<u32>,
    // No member is named by default, because each one's follower can then keep the ledger waiting after every full
    // stop, until two operators vouch. Naming one gains that no transfer which it has read is ever spent again from
    // earlier disks, however late it reconnects. Name one or two reliable members if machines could be restored from
    // snapshots, and there is no standby. See journal/decisions/1760-wait-for-named-followers.md.
    /// By ledger ID, the members whose followers that ledger waits for after a full stop. A successor does not, because
    /// no follower has a cursor of it yet.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub awaited_followers: BTreeMap<Uuid, Vec<MemberId>>,
    /// The certificate authority's certificate, which has signed all the others.
    pub ca: PathBuf,
    /// The certificate authority's private key, which is needed only to issue certificates.
    pub ca_key: PathBuf,
    /// The secret key of the hash that assigns accounts and IDs to partitions. Only the nodes of
    /// the two sites need it.
    pub placement_key: PathBuf,
    /// The operator that the cluster was created with. Others have their files in `operator/`.
    pub operator: Credentials,
    /// See [`Self::acting_as`].
    #[serde(skip)]
    pub acting_operator: Option<Credentials>,
    /// The object stores for old records. Without it, the nodes' disks keep the whole history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history: Option<History>,
    /// The ledger's latest standby. A node adds it to its policy when it starts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub standby: Option<Standby>,
    /// Present if this cluster is itself a standby, and not a ledger yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<Follows>,
    /// The ID that this cluster had as a standby.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub promoted_from: Option<Uuid>,
    /// The version of the topology that `nodes` reflects. At version 0, the order of `nodes`
    /// determines each node's number and replicas.
    #[serde(default)]
    pub topology_version: u64,
    pub nodes: Vec<Node>,
    /// The members' certificates and keys, which are needed only to act as a member. Nodes trust
    /// the certificate itself, and never read this list.
    #[serde(default)]
    pub members: BTreeMap<MemberId, Credentials>,
}

impl Cluster {
    pub fn load(file: &Path) -> Result<Self, Error> {
        const ACTION: &str = "read the cluster file";
        let text = fs::read_to_string(file).of_file(ACTION, file)?;
        let text = text.trim_start_matches('\u{feff}');
        let mut cluster: Self = serde_json::from_str(text).of_file(ACTION, file)?;
        check_layout(&cluster.nodes, cluster.partitions).of_file(ACTION, file)?;
        cluster.history.iter().try_for_each(History::check).of_file(ACTION, file)?;
        cluster.file = path::absolute(file).of_file(ACTION, file)?;
        let directory = cluster.directory().to_owned();
        cluster.paths().for_each(|path| *path = directory.join(&path));
        cluster.keeps_two_person |= cluster.two_person_file().exists();
        Ok(cluster)
    }

    /// The ledger before this one, if this one is said to have all its transfers.
    pub fn continues(&self) -> Option<Uuid> {
        self.predecessor
            .filter(|earlier| earlier.loss == Loss::Nothing)
            .map(|earlier| earlier.ledger)
    }

    /// The latest ledger whose answers this one may lack, however many changes ago that was.
    pub fn lost_ledger(&self) -> Option<Uuid> {
        // In earlier releases, a recovery without loss erased the record of a loss before it.
        let may_have_forgotten = !self.remembers_losses && self.lost_ledger.is_none();
        let predecessor =
            self.predecessor.filter(|it| it.loss != Loss::Nothing || may_have_forgotten);
        self.lost_ledger.max(predecessor.map(|it| it.ledger))
    }

    /// Waits until no other command is changing the cluster's files, and loads this one again. The
    /// caller keeps the result until it has saved, or it could undo another command's change.
    ///
    /// The lock is on the directory, because saving replaces the file.
    pub fn lock_and_reload(&mut self) -> Result<File, Error> {
        let lock = File::open(self.directory()).and_then(|it| it.lock().map(|()| it));
        let lock = lock.of_file("lock", self.directory())?;
        let present = Self::load(&self.file)?;
        *self = Self { acting_operator: self.acting_operator.take(), ..present };
        Ok(lock)
    }

    /// Replaces the file atomically, so that a reader, or a restart after a crash, finds either the
    /// old contents or the new.
    pub fn save(&self) -> Result<(), Error> {
        let mut portable = self.clone();
        for path in portable.paths() {
            if let Ok(relative) = path.strip_prefix(self.directory()) {
                *path = relative.to_owned();
            }
        }
        let json = serde_json::to_string_pretty(&portable).of_file("write", &self.file)?;
        replace(&self.file, &(json + "\n"), PUBLIC)
    }

    /// Saves `keeps_two_person`. It is also kept beside the cluster file, which another host's copy may replace.
    pub fn save_two_person(&mut self, is_on: bool) -> Result<(), Error> {
        let (_lock, path) = (self.lock_and_reload()?, self.two_person_file());
        if is_on {
            replace(&path, "", PUBLIC)?;
        } else if path.exists() {
            fs::remove_file(&path).of_file("remove", &path)?;
        }
        self.keeps_two_person = is_on;
        self.save()
    }

    fn two_person_file(&self) -> PathBuf {
        self.file.with_extension("two-person")
    }

    /// The directory of the cluster file.
    pub fn directory(&self) -> &Path {
        self.file.parent().unwrap_or(&self.file)
    }

    /// Returns the path at which a recovery keeps this file's version for an earlier ledger ID.
    pub fn file_of_earlier_ledger(&self, ledger: Uuid) -> PathBuf {
        self.file.with_extension(format!("{ledger}.json"))
    }

    /// The earliest version of the topology that can have all of `nodes`. It exceeds
    /// `topology_version` if the file lists a witness that was installed for a disaster recovery.
    pub fn latest_version(&self) -> u64 {
        self.nodes.iter().map(|node| node.since).fold(self.topology_version, u64::max)
    }

    /// Without this, each node sizes its filters by the memory that it has to spare.
    pub fn filter_bytes(&self) -> Option<u64> {
        self.filter_memory_mib.map(|mib| u64::from(mib) << 20)
    }

    /// The default is enough for over ten minutes of 40,000 confirmed payments a second.
    pub fn witness_bytes(&self) -> u64 {
        u64::from(self.witness_space_mib.unwrap_or(16 << 10)) << 20
    }

    pub fn node(&self, name: &str) -> Result<&Node, Error> {
        self.nodes.iter().find(|node| node.name == name).ok_or_else(|| Error::UnknownNode {
            name: name.to_owned(),
            known: self.nodes.iter().map(|node| node.name.as_str()).collect::<Vec<_>>().join(", "),
        })
    }

    /// Returns every node except the witness.
    pub fn data_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.site != Site::Witness)
    }

    pub fn credentials(&self, caller: Caller) -> Result<&Credentials, Error> {
        match caller {
            Caller::Operator => Ok(self.acting_operator.as_ref().unwrap_or(&self.operator)),
            Caller::Member(member) => self.members.get(&member).ok_or(Error::UnknownMember(member)),
        }
    }

    /// Reads the secret that places accounts and IDs in partitions.
    pub fn placement(&self) -> Result<Placement, Error> {
        const ACTION: &str = "read the placement key";
        let text = fs::read_to_string(&self.placement_key).of_file(ACTION, &self.placement_key)?;
        let digits = Some(text.trim()).filter(|digits| digits.len() == 32);
        let key = digits.and_then(|digits| u128::from_str_radix(digits, 16).ok());
        let key =
            key.ok_or("it is not 32 hexadecimal digits").of_file(ACTION, &self.placement_key)?;
        Ok(Placement { key: key.to_be_bytes(), partitions: self.partitions })
    }

    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let callers = self.members.values_mut().chain([&mut self.operator]);
        let callers =
            callers.chain(self.follows.iter_mut().map(|follows| &mut follows.credentials));
        [&mut self.ca, &mut self.ca_key, &mut self.placement_key]
            .into_iter()
            .chain(self.history.iter_mut().flat_map(History::paths))
            .chain(callers.flat_map(|caller| [&mut caller.cert, &mut caller.key]))
            .chain(
                self.nodes
                    .iter_mut()
                    .flat_map(|node| [&mut node.cert, &mut node.key, &mut node.data]),
            )
    }
}
