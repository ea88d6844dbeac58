//! Creates the files of a new cluster that is restored from another cluster's backup.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use model::Placement;
use uuid::Uuid;

use crate::authority::Authority;
use crate::error::OfFile;
use crate::files::{PUBLIC, SECRET, replace};
use crate::{
    Cluster, Credentials, Error, Identity, NodePlan, Origin, Policy, Predecessor, StorePlace,
    new_ledger_id,
};

impl Cluster {
    /// Creates a cluster as [`Self::create`] does, but with the given placement key. If
    /// `predecessor` is given, its certificate authority, operators and members are copied, so only
    /// the nodes' certificates are new.
    ///
    /// A rehearsal only checks that it can read that authority, and gets its own. Its nodes' keys
    /// would otherwise be valid in the real cluster, and members would take it for the real successor.
    ///
    /// `backed_up` is the ledger that was backed up. `predecessor` may be a later ledger, if there has
    /// been a recovery since the backup. Clients may know either ID, so the new ID is greater than
    /// both. `policy` is the backup's, and revokes none of the new certificates.
    pub fn create_successor(
        file: &Path,
        placement: Placement,
        nodes: Vec<NodePlan>,
        backed_up: Predecessor,
        origin: Origin,
        predecessor: Option<&Self>,
        policy: &Policy,
    ) -> Result<Self, Error> {
        predecessor.map(Authority::load).transpose()?;
        let mut cluster = Self::plan(file, placement.partitions, nodes)?;
        cluster.lost_ledger = predecessor.map(|it| it.id).max(Some(backed_up.ledger));
        // A ledger knows its latest standby by the greatest ID.
        let standby = predecessor.and_then(|it| it.standby).map(|standby| standby.id);
        cluster.id = new_ledger_id(cluster.lost_ledger.max(standby));
        (cluster.predecessor, cluster.origin) = (Some(backed_up), Some(origin));
        cluster.keeps_two_person = predecessor.is_some_and(|it| it.keeps_two_person);
        cluster.filter_memory_mib = predecessor.and_then(|it| it.filter_memory_mib);
        cluster.witness_space_mib = predecessor.and_then(|it| it.witness_space_mib);
        // The nodes then warn that these are no longer awaited.
        cluster
            .awaited_followers
            .extend(predecessor.into_iter().flat_map(|it| it.awaited_followers.clone()));
        match predecessor.filter(|_| origin == Origin::Restore) {
            Some(predecessor) => {
                cluster.inherit(predecessor)?;
                // The new ID is above that of any abandoned restore, whose keys would no longer look later.
                cluster.recoveries.clone_from(&predecessor.recoveries);
                cluster.recoveries.extend(cluster.lost_ledger.map(|it| (it, cluster.id)));
                cluster.record_ranges(policy.ranges())?;
                cluster.begin_generation_of_nodes()?;
                let authority = Authority::load(&cluster)?;
                for node in &cluster.nodes {
                    cluster.issue_by(&authority, &Identity::Node(node.name.clone()), None)?;
                }
            }
            None => cluster.create_authority()?,
        }
        cluster.write_key_and_save(placement.key)
    }

    /// This cluster, with the recoveries that a backup knows of and its file may be too old for.
    pub fn with_recoveries(&self, known: &BTreeMap<Uuid, Uuid>) -> Self {
        let recoveries = known.iter().chain(&self.recoveries).map(|(&old, &new)| (old, new));
        Self { recoveries: recoveries.collect(), ..self.clone() }
    }

    /// Gives the operator `operator` a key, unless this directory has any operator's, or `policy` has
    /// revoked that name. Returns whether it did.
    pub fn issue_first_operator(&self, policy: &Policy) -> Result<bool, Error> {
        let holder = Identity::Operator(Default::default());
        let has_key =
            self.operators_files()?.iter().any(|it| it.extension() == Some("key".as_ref()));
        if has_key || policy.ranges().any(|it| it.is_of(&holder)) {
            return Ok(false);
        }
        self.issue_by(&Authority::load(self)?, &holder, None).map(|_| true)
    }

    fn operators_files(&self) -> Result<Vec<PathBuf>, Error> {
        let directory = self.directory().join("operator");
        let entries = match fs::read_dir(&directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries.of_file("list", &directory)?,
        };
        entries.map(|entry| Ok(entry.of_file("list", &directory)?.path())).collect()
    }

    /// Names another cluster's object stores in this one's file, and copies the credentials that lie beside
    /// that cluster's file.
    pub fn adopt_stores_of(&mut self, other: &Self) -> Result<(), Error> {
        let (mut history, mut of_mark) = (other.history.clone(), other.mark_stores()?);
        for store in history.iter_mut().flat_map(|it| &mut it.stores).chain(&mut of_mark) {
            let StorePlace::S3(bucket) = &mut store.place else { continue };
            let authorities = bucket.ca.as_mut().map(|it| (it, PUBLIC));
            for (path, mode) in [(&mut bucket.credentials, SECRET)].into_iter().chain(authorities) {
                if let Ok(relative) = path.strip_prefix(other.directory()) {
                    let ours = self.directory().join(relative);
                    copy(path, &ours, mode)?;
                    *path = ours;
                }
            }
        }
        if !of_mark.is_empty() {
            self.save_mark_stores(of_mark)?;
        }
        self.history = history;
        self.save()
    }

    /// Puts all the new nodes in one generation, so that one range revokes every former node.
    fn begin_generation_of_nodes(&self) -> Result<(), Error> {
        let generations = self.generations([])?;
        let former =
            self.nodes.iter().map(|it| generations.all_of(&Identity::Node(it.name.clone())));
        self.record_ranges(former.map(|it| it.predecessors_of_every_node()).max())
    }

    /// Makes a restored cluster's files durable. Keys and certificates are written without a sync,
    /// and so are the names of the directories that hold them.
    pub fn sync(&self) -> Result<(), Error> {
        let directory = self.directory();
        for name in ["authority", "issued", "members", "nodes", "operator", "sites"] {
            sync_tree(&directory.join(name)).of_file("sync", &directory.join(name))?;
        }
        // The restore made no directory that it cannot open, or that is on another file system.
        let device = |file: &File| file.metadata().map(|it| it.dev()).ok();
        let own = device(&File::open(directory).of_file("sync", directory)?);
        let opened = directory.ancestors().map_while(|it| File::open(it).ok());
        let mut above = opened.take_while(|it| device(it) == own);
        above.try_for_each(|it| it.sync_all()).of_file("sync", directory)
    }

    /// Copies the predecessor's certificate authority, and its operators' and members' files. A
    /// missing certificate or key is skipped, since it may have been given to its holder or lost in
    /// the disaster.
    fn inherit(&mut self, predecessor: &Self) -> Result<(), Error> {
        copy(&predecessor.ca, &self.ca, PUBLIC)?;
        // If the authority's directory is a symlink, for example into a vault, link to the same
        // place instead of copying the key out.
        match predecessor.ca_key.parent().filter(|it| it.is_symlink()).zip(self.ca_key.parent()) {
            Some((theirs, ours)) => {
                theirs.canonicalize().and_then(|it| symlink(it, ours)).of_file("link", ours)?
            }
            None => {
                copy(&predecessor.ca_key, &self.ca_key, SECRET)?;
                // A root that has been added, and does not sign yet, has its key beside that one.
                let newest = predecessor.roots()?.newest();
                if predecessor.key_of_root(newest).exists() {
                    copy(&predecessor.key_of_root(newest), &self.key_of_root(newest), SECRET)?;
                }
            }
        }
        for (_, record) in predecessor.records()? {
            let name = record.file_name().expect("it is named for a serial number");
            copy(&record, &self.issued_dir().join(name), PUBLIC)?;
        }
        // `issued/` need not list an operator whose key is here.
        for file in predecessor.operators_files()? {
            let mode = match file.extension().and_then(|it| it.to_str()) {
                Some("key") => SECRET,
                Some("pem") => PUBLIC,
                _ => continue,
            };
            let name = file.file_name().expect("it has an extension");
            copy(&file, &self.directory().join("operator").join(name), mode)?;
        }
        for certificate in self.issued()? {
            let record = self.issued_file(certificate.serial);
            let was_issued_there = record.try_exists().of_file("find", &record)?;
            if !was_issued_there || matches!(certificate.identity, Identity::Node(_)) {
                continue;
            }
            let (theirs, ours) = (
                predecessor.files_of(&certificate.identity)?,
                self.files_of(&certificate.identity)?,
            );
            let Credentials { cert, key } = &ours;
            for (from, to, mode) in [(&theirs.cert, cert, PUBLIC), (&theirs.key, key, SECRET)] {
                if from.try_exists().of_file("copy", from)? {
                    copy(from, to, mode)?;
                }
            }
            if let Identity::Member(member) = certificate.identity {
                self.members.insert(member, ours);
            }
        }
        Ok(())
    }
}

/// Follows no symbolic link.
fn sync_tree(path: &Path) -> io::Result<()> {
    match fs::symlink_metadata(path) {
        Ok(found) if found.is_dir() => {
            fs::read_dir(path)?.try_for_each(|entry| sync_tree(&entry?.path()))?
        }
        Ok(found) if found.is_file() => {}
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => return Err(cause),
        _ => return Ok(()),
    }
    File::open(path)?.sync_all()
}

fn copy(from: &Path, to: &Path, mode: u32) -> Result<(), Error> {
    replace(to, &fs::read_to_string(from).of_file("copy", from)?, mode)
}
