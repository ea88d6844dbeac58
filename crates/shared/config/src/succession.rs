//! Creates the files of a cluster that takes over another's ledger, from a backup.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use ledger::Placement;

use crate::authority::{Authority, CERTIFICATE_DAYS};
use crate::error::OfFile;
use crate::files::{PUBLIC, SECRET, replace};
use crate::{Cluster, Credentials, Error, Identity, NodePlan, Predecessor, new_ledger_id};

impl Cluster {
    /// Like [`Self::create`], with a given placement key. With a `predecessor` it has a copy of
    /// that one's authority, operators and members, so only the nodes' certificates are new.
    ///
    /// `origin` is the ledger that was backed up. The `predecessor` may be a later one, if there
    /// has been a recovery since the backup. Clients may know either ID, so the new ID is greater
    /// than both.
    pub fn create_successor(
        file: &Path,
        placement: Placement,
        nodes: Vec<NodePlan>,
        origin: Predecessor,
        predecessor: Option<&Self>,
    ) -> Result<Self, Error> {
        let inherited = predecessor
            .map(|it| Authority::load(it).map(|authority| (it, authority)))
            .transpose()?;
        let mut cluster = Self::reserve(file, placement.partitions, nodes)?;
        cluster.id = new_ledger_id(predecessor.map(|it| it.id).max(Some(origin.ledger)));
        cluster.predecessor = Some(origin);
        match inherited {
            Some((predecessor, authority)) => {
                cluster.inherit(predecessor)?;
                let operator = (!cluster.operator.key.exists())
                    .then(|| Identity::Operator(Default::default()));
                for holder in cluster
                    .nodes
                    .iter()
                    .map(|node| Identity::Node(node.name.clone()))
                    .chain(operator)
                {
                    cluster.issue_by(&authority, &holder, CERTIFICATE_DAYS)?;
                }
            }
            None => cluster.found_authority()?,
        }
        cluster.complete(placement.key)
    }

    /// Keys that have been handed to their holders are not there to copy, and after a disaster more
    /// may not be.
    fn inherit(&mut self, predecessor: &Self) -> Result<(), Error> {
        copy(&predecessor.ca, &self.ca, PUBLIC)?;
        // A key that is kept in a vault stays there.
        match predecessor.ca_key.parent().filter(|it| it.is_symlink()).zip(self.ca_key.parent()) {
            Some((theirs, ours)) => {
                theirs.canonicalize().and_then(|it| symlink(it, ours)).of_file("link", ours)?
            }
            None => copy(&predecessor.ca_key, &self.ca_key, SECRET)?,
        }
        let issued =
            if predecessor.register().exists() { predecessor.issued()? } else { Vec::new() };
        for certificate in issued {
            let name = format!("{}.pem", certificate.serial);
            copy(&predecessor.register().join(&name), &self.register().join(name), PUBLIC)?;
            if matches!(certificate.identity, Identity::Node(_)) {
                continue;
            }
            let (theirs, ours) = (
                predecessor.files_of(&certificate.identity)?,
                self.files_of(&certificate.identity)?,
            );
            let Credentials { cert, key } = &ours;
            for (from, to, mode) in [(&theirs.cert, cert, PUBLIC), (&theirs.key, key, SECRET)] {
                if from.exists() {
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

fn copy(from: &Path, to: &Path, mode: u32) -> Result<(), Error> {
    replace(to, &fs::read_to_string(from).of_file("copy", from)?, mode)
}
