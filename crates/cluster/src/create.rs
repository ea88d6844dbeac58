//! Creates a cluster's files, in folders named for who gets them.
//!
//! ```text
//! cluster.json  ca.pem    everyone; no secrets
//! nodes/NAME/             that machine alone: its certificate, its key and its data
//! sites/placement.key     the machines of the two sites, and not the witness
//! operator/               operators
//! members/N.pem  N.key    that member alone
//! authority/ca.key        nobody: it can make any certificate, so it belongs offline
//! ```

use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::num::NonZeroU16;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{self, Path};

use ledger::MemberId;
use uuid::Uuid;

use crate::authority::{Authority, Issued};
use crate::error::OfFile;
use crate::node::check_layout;
use crate::{Cluster, Credentials, Error, Identity, Node, Site};

const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;

/// What must be chosen about a node before its cluster is created.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct NodePlan {
    pub name: String,
    pub site: Site,
    pub api: String,
    pub peer: String,
}

impl Cluster {
    /// Writes the cluster file `file`, and beside it the certificates and keys. It overwrites nothing.
    /// The nodes' data folders are named, and left for the caller to found.
    pub fn create(file: &Path, partitions: NonZeroU16, nodes: Vec<NodePlan>) -> Result<Self, Error> {
        let cluster = Self::lay_out(&path::absolute(file).of_file("create", file)?, partitions, nodes);
        check_layout(&cluster)?;
        let own =
            [&cluster.file, &cluster.ca, &cluster.ca_key, &cluster.placement_key, &cluster.operator.key];
        let of_nodes = cluster.nodes.iter().flat_map(|node| [&node.key, &node.data]);
        if let Some(taken) = own.into_iter().chain(of_nodes).find(|path| path.exists()) {
            return Err(Error::Exists(taken.clone()));
        }

        let (authority, issued) = Authority::generate(cluster.id)?;
        issued.write(&cluster.ca, &cluster.ca_key)?;
        authority
            .issue(&Identity::Operator(Default::default()), Vec::new())?
            .write(&cluster.operator.cert, &cluster.operator.key)?;
        for node in &cluster.nodes {
            let issued = authority.issue(&Identity::Node(node.name.clone()), node.certified_names())?;
            issued.write(&node.cert, &node.key)?;
        }
        write(&cluster.placement_key, &format!("{:032x}\n", rand::random::<u128>()), SECRET)?;
        // A certificate can be issued again after a power loss. These cannot.
        for path in [&cluster.ca, &cluster.ca_key, &cluster.placement_key] {
            path.ancestors()
                .take(2)
                .try_for_each(|path| File::open(path)?.sync_all())
                .of_file("sync", path)?;
        }
        cluster.save()?;
        Ok(cluster)
    }

    /// Gives a certificate to each of `members` that has none, and saves the cluster file.
    pub fn issue_members(&mut self, members: impl IntoIterator<Item = MemberId>) -> Result<(), Error> {
        let authority = Authority::load(self)?;
        for member in members {
            if !self.members.contains_key(&member) {
                let credentials = credentials(&self.folder().join("members"), &member.to_string());
                let issued = authority.issue(&Identity::Member(member), Vec::new())?;
                issued.write(&credentials.cert, &credentials.key)?;
                self.members.insert(member, credentials);
            }
        }
        self.save()
    }

    fn lay_out(file: &Path, partitions: NonZeroU16, nodes: Vec<NodePlan>) -> Self {
        let beside = |name: &str| file.with_file_name(name);
        let node = |NodePlan { name, site, api, peer }| {
            let folder = beside("nodes").join(&name);
            let Credentials { cert, key } = credentials(&folder, "node");
            Node { name, site, api, peer, cert, key, data: folder.join("data"), pid: None }
        };
        Self {
            file: file.to_owned(),
            id: Uuid::new_v4(),
            partitions,
            ca: beside("ca.pem"),
            ca_key: beside("authority").join("ca.key"),
            placement_key: beside("sites").join("placement.key"),
            operator: credentials(&beside("operator"), "operator"),
            nodes: nodes.into_iter().map(node).collect(),
            members: Default::default(),
        }
    }
}

impl Issued {
    fn write(&self, cert: &Path, key: &Path) -> Result<(), Error> {
        write(key, &self.key, SECRET)?;
        write(cert, &self.cert, PUBLIC)
    }
}

fn credentials(folder: &Path, name: &str) -> Credentials {
    Credentials { cert: folder.join(format!("{name}.pem")), key: folder.join(format!("{name}.key")) }
}

fn write(path: &Path, text: &str, mode: u32) -> Result<(), Error> {
    let write = || {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(mode)
            .open(path)?
            .write_all(text.as_bytes())
    };
    write().of_file("write", path)
}
