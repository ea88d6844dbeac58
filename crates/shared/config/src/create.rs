//! Creates a cluster's files, in one directory for each kind of recipient.
//!
//! ```text
//! cluster.json  ca.pem    everyone; no secrets
//! nodes/NAME/             that machine alone: its certificate, its key and its data
//! sites/placement.key     the machines of the two sites, and not the witness
//! operator/NAME.pem .key  that operator alone
//! issued/                 operators: a copy of every certificate; no secrets
//! members/N.pem  N.key    that member alone
//! authority/ca.key        nobody: it can make any certificate, so it belongs offline
//! ```

use std::num::NonZeroU16;
use std::path::{self, Path};

use crate::authority::Authority;
use crate::error::OfFile;
use crate::files::{PUBLIC, SECRET, replace};
use crate::node::check_layout;
use crate::{Cluster, Credentials, Error, Identity, NodePlan, new_ledger_id};

impl Cluster {
    /// Writes the cluster file `file`, with the certificates and keys next to it. It overwrites
    /// nothing. It chooses the paths of the nodes' data directories, but the caller must bootstrap
    /// them.
    pub fn create(
        file: &Path,
        partitions: NonZeroU16,
        nodes: Vec<NodePlan>,
    ) -> Result<Self, Error> {
        let cluster =
            Self { begins_with_two_person: Some(false), ..Self::plan(file, partitions, nodes)? };
        cluster.create_authority()?;
        cluster.write_key_and_save(rand::random())
    }

    /// Builds the cluster's description without writing anything. Fails if the layout is invalid,
    /// or if one of its files already exists.
    pub(crate) fn plan(
        file: &Path,
        partitions: NonZeroU16,
        nodes: Vec<NodePlan>,
    ) -> Result<Self, Error> {
        let cluster =
            Self::lay_out(&path::absolute(file).of_file("create", file)?, partitions, nodes);
        check_layout(&cluster.nodes, cluster.partitions)?;
        let own = [
            &cluster.file,
            &cluster.ca,
            &cluster.ca_key,
            &cluster.placement_key,
            &cluster.operator.key,
        ];
        let of_nodes = cluster.nodes.iter().flat_map(|node| [&node.key, &node.data]);
        if let Some(taken) = own.into_iter().chain(of_nodes).find(|path| path.exists()) {
            return Err(Error::Exists(taken.clone()));
        }
        Ok(cluster)
    }

    pub(crate) fn create_authority(&self) -> Result<(), Error> {
        let (authority, issued) = Authority::generate(self.id)?;
        replace(&self.ca_key, &issued.key, SECRET)?;
        replace(&self.ca, &issued.cert, PUBLIC)?;
        let nodes = self.nodes.iter().map(|node| Identity::Node(node.name.clone()));
        let mut holders = nodes.chain([Identity::Operator(Default::default())]);
        holders.try_for_each(|holder| self.issue_by(&authority, &holder, None).map(drop))
    }

    pub(crate) fn write_key_and_save(self, placement_key: [u8; 16]) -> Result<Self, Error> {
        replace(
            &self.placement_key,
            &format!("{:032x}\n", u128::from_be_bytes(placement_key)),
            SECRET,
        )?;
        self.save().map(|()| self)
    }

    fn lay_out(file: &Path, partitions: NonZeroU16, nodes: Vec<NodePlan>) -> Self {
        let beside = |name: &str| file.with_file_name(name);
        Self {
            file: file.to_owned(),
            id: new_ledger_id(None),
            predecessor: None,
            lost_ledger: None,
            remembers_losses: false,
            origin: None,
            begins_with_two_person: None,
            keeps_two_person: false,
            recoveries: Default::default(),
            partitions,
            ca: beside("ca.pem"),
            ca_key: beside("authority").join("ca.key"),
            placement_key: beside("sites").join("placement.key"),
            operator: Credentials::named(&beside("operator"), "operator"),
            acting_operator: None,
            history: None,
            standby: None,
            follows: None,
            promoted_from: None,
            topology_version: 0,
            filter_memory_mib: None,
            witness_space_mib: None,
            awaited_followers: Default::default(),
            nodes: nodes.into_iter().map(|plan| plan.lay_out(file)).collect(),
            members: Default::default(),
        }
    }
}
