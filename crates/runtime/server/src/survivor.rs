//! Carries out the steps of a disaster recovery on one machine. The `recovery` crate says which,
//! and in what order.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use config::{Amendment, Cluster, Loss, Policy, PolicyFile, Predecessor, Site, Stamp};
use ledger::{Partition, PartitionId};
use node::Tuning;
use recovery::{ArchiveExtent, Delivery, Folder, Plan, Roster, SealedEntries, Step};
use replication::{Address, Applied, GroupId, Machine, SitesKey};
use store::Identity;
use store::offline::{Claim, Contents, Incoming};
use uuid::Uuid;

use crate::setup::{self, ClusterIdentity};
use crate::statements;
use crate::supersession::Superseded;

/// Whatever runs the node on this machine, such as systemd.
pub trait Service {
    /// Returns once the process has ended.
    fn stop(&self) -> Result<()>;
    fn start(&self) -> Result<()>;
}

pub struct Survivor<'a> {
    /// The cluster file with which the node starts.
    pub cluster: &'a Cluster,
    /// Whether that file is this machine's own. In a lab it is the operator's too, and is changed
    /// last.
    pub owns_cluster_file: bool,
    pub name: &'a str,
    pub data: &'a Path,
    pub service: &'a dyn Service,
}

impl Survivor<'_> {
    /// Returns the directory as it is afterwards.
    pub fn perform(&self, step: &Step) -> Result<Folder> {
        let mut folder = self.carry_out(step)?;
        // The verdict and the plan are made from the answers to these two steps. They must not rely
        // on a log that the node cannot use, because the checkpoint before it is damaged.
        if let Step::Inspect | Step::Seal { .. } = step {
            store::offline::verify_checkpoints(self.data)?;
            let certificate = config::Certificate::load(&self.cluster.node(self.name)?.cert);
            folder.certificate = certificate.into_iter().map(|it| it.serial.to_string()).next();
            folder.add_fallbacks(store::offline::read_fallbacks(self.data)?);
            // A false witness could otherwise hold every recovery up.
            if let Some(ledger) = folder.ledger
                && !self.is_witness()?
            {
                let policy = store::as_owner_of(self.data, || PolicyFile::open(self.data))??;
                folder.standby = policy.current().standby_of(ledger);
                folder.has_moved = policy.current().closure_of(ledger).is_final;
            }
        }
        if let Step::ListRequests(doubt) = step {
            let log = store::offline::read(self.data)?.log;
            folder.requests =
                doubt.requests(self.name, &log, &store::offline::read_fallbacks(self.data)?);
        }
        if let Step::FindCut(cut) = step {
            let log = store::offline::read(self.data)?.log;
            for (group, part) in cut.parts() {
                let (partition, end) =
                    (PartitionId(group.0), (part.archive_end, part.archive_digest));
                let has_cut = match folder.digest_in(&log, group, cut.epoch) {
                    Some(digest) => Some(digest == part.digest),
                    None => store::offline::continues(self.data, partition, cut.epoch, end)?,
                };
                folder.has_cut.extend(has_cut.map(|it| (group, it)));
            }
        }
        if let Step::ReadSealed(reads) = step {
            let entries = store::offline::read_entries(self.data, reads)?;
            let pieces = entries.iter().map(|entries| SealedEntries::of(entries));
            folder.sealed_entries = reads.iter().map(|read| read.group).zip(pieces).collect();
        }
        if self.is_witness()? {
            folder.statements = statements::stored(self.data)?;
        }
        Ok(folder)
    }

    fn carry_out(&self, step: &Step) -> Result<Folder> {
        let folder = self.describe(store::offline::read(self.data)?)?;
        if !folder.needs(self.name, step)? {
            return Ok(folder);
        }
        if let Step::Start = step {
            return self.service.start().map(|()| folder);
        }
        // A node that has been taken over may run without its lock, and change the directory under root.
        if folder.in_use || matches!(step, Step::Seal { .. } | Step::Fence { .. }) {
            self.service.stop()?;
        }
        // Another run of the command may have changed the directory since it was read without the
        // lock.
        let claim = Claim::new(self.data)?;
        if let Step::Extend { .. } | Step::Replay { .. } | Step::Store(_) | Step::Convert(_) = step
        {
            claim.make_log_durable()?;
        }
        let folder = self.describe(claim.read()?)?;
        if folder.needs(self.name, step)? {
            self.change(&claim, &folder, step)?;
        }
        self.describe(claim.read()?)
    }

    fn change(&self, claim: &Claim, folder: &Folder, step: &Step) -> Result<()> {
        if self.owns_cluster_file {
            step.check_cluster_file(Cluster::load(&self.cluster.file)?.id)?;
        }
        match step {
            Step::Inspect
            | Step::Probe
            | Step::ListRequests(_)
            | Step::FindCut(_)
            | Step::ReadSealed(_)
            | Step::Start => Ok(()),
            Step::Extend { pieces, .. } => {
                let Contents { log, checkpoints, .. } = claim.read()?;
                let checkpoint_of = |group| {
                    checkpoints.iter().find(|(of, ..)| *of == group).map(|(_, at, _)| at.clone())
                };
                Ok(claim.write_log(folder.extension(log, checkpoint_of, pieces))?)
            }
            Step::Replay { replay, .. } => {
                let (placement, window) =
                    (self.cluster.placement()?, Tuning::default().dedup_window);
                Ok(claim.replay(replay.retention(), |log, checkpoint, append| {
                    let id = PartitionId(log.group.0);
                    let empty = || Partition::with_dedup_window(id, placement, window);
                    let replayed = replay.run(folder, log, (checkpoint, empty), append)?;
                    Ok(replayed.map(|it| (it.applied, it.image, it.compaction)))
                })?)
            }
            Step::Deliver { plan, pieces } => {
                for (group, delivery) in plan.deliveries_to(self.name) {
                    for piece in pieces.iter().filter(|piece| piece.group == group) {
                        let of = incoming(plan, group, delivery);
                        claim.receive(of, piece.is_image, piece.at, &piece.bytes())?;
                    }
                }
                Ok(())
            }
            Step::CheckDelivery { plan, policy } => {
                for (group, delivery) in plan.deliveries_to(self.name) {
                    claim.check_delivery(incoming(plan, group, delivery))?;
                }
                let (data, theirs) = (self.data, serde_json::from_str::<Policy>(policy)?);
                let merge =
                    || PolicyFile::open(data)?.change(|it| it.merge(theirs.for_successor()));
                Ok(claim.as_owner(|| Ok(merge().map(drop)))??)
            }
            Step::Seal { ledger, .. } => self.seal(claim, folder, *ledger),
            Step::Adopt { plan, .. } => self.adopt(plan),
            Step::Fence { plan, is_stored } => {
                if let Some(ledger) = folder.ledger {
                    self.seal(claim, folder, ledger)?;
                    if *is_stored {
                        let news = Superseded { by: plan.ledger, told_by: Vec::new() };
                        let (data, news) = (self.data, serde_json::to_vec(&news)?);
                        claim.as_owner(|| store::offline::set_superseded(data, Some(&news)))?;
                    }
                }
                self.adopt(plan)
            }
            Step::Store(plan) => Ok(claim.store_plan(&serde_json::to_vec(plan)?)?),
            Step::Convert(plan) => {
                claim.store_plan(&serde_json::to_vec(plan)?)?;
                if !self.is_witness()? {
                    let Self { cluster, data, .. } = *self;
                    claim.as_owner(|| {
                        Ok(statements::inherit(cluster, plan.old_ledger, &plan.statements, data))
                    })??;
                    claim.as_owner(|| Ok(note_recovery(plan, data)))??;
                }
                let me =
                    plan.start.topology.find(self.name).context("the plan has no such machine")?;
                if !folder.has_written(plan) {
                    for (group, number) in plan.reversions(self.name) {
                        claim.revert(
                            PartitionId(group.0),
                            number,
                            folder.disk.topology.is_none(),
                        )?;
                    }
                    // A folder that has been emptied since the delivery joins as any empty disk does.
                    let deliveries =
                        plan.deliveries_to(self.name).filter(|_| folder.disk.topology.is_some());
                    for (group, delivery) in deliveries {
                        let applied = Applied::restored(&plan.start.topology, group);
                        let of = incoming(plan, group, delivery);
                        claim.install_delivery(of, applied, &delivery.watermark)?;
                    }
                    let disk = self.describe(claim.read()?)?.disk;
                    claim.write_log(disk.conversion(me, &plan.start))?;
                }
                // The older ones stay, for a later recovery that has fewer survivors.
                for (group, number) in plan.reversions(self.name) {
                    claim.remove_fallbacks(PartitionId(group.0), number)?;
                }
                for group in plan.start.emptied_at(me) {
                    claim.remove_fallbacks(PartitionId(group.0), 0)?;
                    claim.remove_checkpoint(PartitionId(group.0))?;
                }
                claim.update_fallbacks()?;
                claim.remove_deliveries()?;
                Ok(claim.unseal_as(&self.identity(plan.ledger)?)?)
            }
        }
    }

    fn seal(&self, claim: &Claim, folder: &Folder, ledger: Uuid) -> Result<()> {
        if folder.has_damaged_plan {
            claim.remove_plan()?;
        }
        Ok(claim.seal(&self.identity(ledger)?)?)
    }

    fn adopt(&self, plan: &Plan) -> Result<()> {
        if self.owns_cluster_file {
            let mut cluster = Cluster::load(&self.cluster.file)?;
            adopt(&mut cluster, plan);
            cluster.save()?;
        }
        Ok(())
    }

    fn describe(&self, contents: Contents) -> Result<Folder> {
        let Contents {
            identity,
            version,
            sealed,
            in_use,
            plan,
            has_damaged_plan,
            up_to_date,
            log,
            checkpoints,
            archive_gaps,
            archives,
        } = contents;
        let ledger = identity.as_ref().map(|it| it.cluster.parse()).transpose()?;
        if let Some((found, ledger)) = identity.zip(ledger) {
            let expected = self.identity(ledger)?;
            ensure!(
                found == expected,
                "the data directory {} belongs to {found} with [{}], and this machine is {} with [{}]",
                self.data.display(),
                found.layout,
                expected.node,
                expected.layout
            );
        }
        let plan = plan.map(|json| serde_json::from_slice(&json)).transpose();
        let plan = plan.context("the file `recovery` in the data directory is damaged")?;
        // A directory that `init` or `restore` made, and that no node has started on, has not
        // stored its topology.
        let has_data = log.bootstrap || !checkpoints.is_empty();
        let has_served = !log.groups.is_empty() && !self.is_witness()?;
        let is_founder = has_data && self.cluster.topology_version == 0;
        let initial_topology =
            is_founder.then(|| setup::initial_topology(self.cluster)).transpose()?;
        let logs = Folder::of_logs(log, &checkpoints, self.is_witness()?, initial_topology);
        let superseded_by = Superseded::load(self.data)?.map(|it| it.by);
        let placement = (!self.is_witness()?).then(|| self.cluster.placement()).transpose()?;
        let key = placement.map(|it| SitesKey(it.sites_key()));
        let extent = |(group, (watermark, end))| (group, ArchiveExtent { watermark, end });
        Ok(Folder {
            ledger,
            sealed,
            in_use,
            plan,
            has_damaged_plan,
            up_to_date,
            superseded_by,
            key,
            archive_gaps,
            places_with_mark: crate::mark::current_places(
                self.data,
                version.filter(|_| has_served),
            ),
            archives: archives.into_iter().map(extent).collect(),
            ..logs
        })
    }

    fn identity(&self, ledger: Uuid) -> Result<Identity> {
        let me = self.cluster.node(self.name)?;
        Ok(Identity {
            cluster: ledger.to_string(),
            ..ClusterIdentity::new(self.cluster, me)?.identity(me)
        })
    }

    fn is_witness(&self) -> Result<bool> {
        Ok(self.cluster.node(self.name)?.site == Site::Witness)
    }
}

fn incoming(plan: &Plan, GroupId(partition): GroupId, delivery: &Delivery) -> Incoming {
    let epoch = plan.from_standby.as_ref().map(|it| it.epoch).unwrap_or_default();
    Incoming {
        ledger: plan.ledger,
        partition: PartitionId(partition),
        epoch,
        start: delivery.start,
    }
}

/// Saves the revocations that the operator's host knows of, and leaves a note that the node will bring into
/// the new ledger's audit log.
fn note_recovery(plan: &Plan, data: &Path) -> Result<()> {
    let Plan { ledger, old_ledger, survivors, risk, operator, .. } = plan;
    let standby = plan.from_standby.as_ref().map(|_| "the standby");
    let survivors = Vec::from_iter(survivors.keys().map(String::as_str).chain(standby)).join(", ");
    let loss = if risk.is_some() { "transfers may be lost" } else { "no transfer is lost" };
    let what = format!("recover ledger {old_ledger} as {ledger}, from {survivors}; {loss}");
    let stamp = Stamp { at_ms: plan.made_at_ms(), by: operator.parse().unwrap_or_default() };
    let file = PolicyFile::open(data)?;
    file.add_note(config::note("recover", ledger, stamp, what));
    let revoke = plan.revoked.iter().map(|it| it.parse()).collect::<Result<_, _>>();
    let revoke = revoke.map_err(anyhow::Error::msg).context("the plan revokes no serial number")?;
    file.change(|it| it.amend(Amendment { revoke, ..Amendment::default() }, stamp))?;
    Ok(())
}

/// Makes a cluster file that of the recovered ledger.
pub fn adopt(cluster: &mut Cluster, plan: &Plan) {
    let loss = plan
        .risk
        .as_ref()
        .map_or(Loss::Nothing, |risk| risk.since.map_or(Loss::Unknown, Loss::Since));
    let of = Predecessor { ledger: plan.old_ledger, loss };
    cluster.succeed(plan.ledger, config::Takeover::Recovery { of });
}

pub fn roster(cluster: &Cluster) -> Roster {
    let machine = |node: &config::Node| Machine {
        name: node.name.clone(),
        location: setup::location(node.site),
        since: node.since,
        address: Some(Address { api: node.api.clone(), peer: node.peer.clone() }),
        leaving: false,
    };
    let machines = cluster.nodes.iter().map(machine).collect();
    Roster {
        operator: Default::default(),
        ledger: cluster.id,
        version: cluster.topology_version,
        machines,
    }
}
