//! Founds a new cluster on a backup that has been checked.
//!
//! It keeps the placement key, so IDs and cursors mean what they did. With the authority it keeps
//! members' and operators' certificates too. Old nodes are kept out twice over: the cluster has a
//! new ID, which peers and data directories are held to, and their certificates are revoked in it.

use std::path::Path;

use anyhow::{Result, ensure};
use config::{Amendment, Cluster, Identity, Loss, NodePlan, PolicyFile, Predecessor, Site, Stamp};
use ledger::Partition;
use server::RestoreTarget;

use crate::archive::Archive;
use crate::crew::Crew;
use crate::manifest::checksum;
use crate::{Checked, Manifest, Progress};

pub struct Destination<'a> {
    /// The new cluster file. Nothing is overwritten.
    pub file: &'a Path,
    pub nodes: Vec<NodePlan>,
    /// Whose authority and certificates to keep. With none, everyone needs a new certificate.
    pub predecessor: Option<&'a Cluster>,
    /// The nodes that get the data, if not all. The others start empty, and copy it from these.
    pub fill: Vec<String>,
}

impl Manifest {
    /// Under another authority, its revocations would be void and its members strangers.
    pub fn ensure_is_of(&self, predecessor: &Cluster) -> Result<()> {
        ensure!(
            checksum(fs_err::read(&predecessor.ca)?) == self.authority,
            "{} has another authority than the cluster {} that was backed up",
            predecessor.file.display(),
            self.cluster
        );
        Ok(())
    }

    /// The register knows of more than answered the backup, but it may have been lost with the
    /// operator's desk.
    fn revoke_former_nodes(&mut self, predecessor: Option<&Cluster>) {
        let issued = predecessor.and_then(|it| it.issued().ok()).unwrap_or_default();
        let registered =
            issued.iter().filter(|it| matches!(it.identity, Identity::Node(_))).map(|it| it.serial);
        let revoke = registered.chain(self.nodes.iter().copied()).collect();
        let at_ms = telemetry::unix_time().as_millis() as u64;
        self.policy.amend(
            Amendment { revoke, ..Amendment::default() },
            Stamp { at_ms, by: Default::default() },
        );
    }
}

impl Checked {
    pub fn restore(mut self, destination: Destination, progress: Progress) -> Result<Cluster> {
        let Destination { file, nodes, predecessor, fill } = destination;
        for name in &fill {
            ensure!(nodes.iter().any(|node| node.name == *name), "there is no node {name} to fill");
        }
        predecessor.map_or(Ok(()), |it| self.manifest.ensure_is_of(it))?;

        let loss = Loss::since(humantime::parse_rfc3339(&self.manifest.begun_at)?);
        let origin = Predecessor { ledger: self.manifest.cluster, loss };
        let cluster = Cluster::create_successor(
            file,
            self.ledgers[0].placement(),
            nodes,
            origin,
            predecessor,
        )?;
        self.manifest.revoke_former_nodes(predecessor);
        let is_filled = |node: &&config::Node| {
            fill.is_empty() || node.site == Site::Witness || fill.contains(&node.name)
        };
        let filled: Vec<_> = cluster.nodes.iter().filter(is_filled).collect();
        let beds = filled
            .iter()
            .map(|node| RestoreTarget::new(&cluster, node))
            .collect::<Result<Vec<_>>>()?;
        // Before the data, so that no directory can serve without it.
        for node in filled {
            PolicyFile::open(&node.data)?
                .change(|policy| policy.merge(self.manifest.policy.clone()))?;
        }
        self.plant(&beds, progress)?;
        Ok(cluster)
    }

    fn plant(&self, beds: &[RestoreTarget], progress: Progress) -> Result<()> {
        let mut jobs = Vec::new();
        for (ledger, archive) in self.ledgers.iter().zip(&self.archives) {
            let holders: Vec<_> = beds.iter().filter(|bed| bed.holds(ledger.id())).collect();
            ensure!(
                !holders.is_empty(),
                "none of the nodes to fill holds partition {}; name more",
                ledger.id().0
            );
            jobs.extend(holders.into_iter().map(|bed| (bed, ledger, archive)));
        }
        let total = jobs.iter().map(|(_, ledger, _)| ledger.archive_end().0).sum();
        let plant = |(bed, ledger, archive): (&RestoreTarget, &Partition, &Archive),
                     crew: &Crew| {
            let batches = archive.batches().map(|batch| {
                let batch = batch?;
                crew.advance(batch.bytes.len()).map(|()| batch)
            });
            bed.plant(ledger, batches)
        };
        Crew::new("writing the nodes' data", total).run(jobs, progress, plant).map(drop)
    }
}
