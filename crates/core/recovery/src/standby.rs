//! How a recovery goes on from a standby's cut, if that is later than what the survivors know to be committed.
//!
//! A standby has no log, so nothing can be added to the survivors' logs. Instead each survivor is sent the cut's accounts,
//! and the records since its own checkpoint. Its conversion puts those in the place of its checkpoint and its log.
//! The plan is therefore that of a restored ledger which has lost the same machines. A cut has only stable epochs, so no
//! request is in doubt.
//!
//! Invariant: a survivor has checked and fsynced its whole delivery before the plan is stored, and uses none of it until
//! then. So a run that fails earlier has destroyed nothing, and one that resumes the plan needs no standby.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ledger::{Answers, ArchiveOffset, Epoch, Watermark};
use replication::offline::{DiskSummary, LogSummary, NodeSet};
use replication::{Applied, GroupId, NodeId};
use serde::{Deserialize, Serialize};

use crate::lineage::Lineage;
use crate::plan::Survivors;
use crate::{CutPart, Epochs, Folder, Folders, Plan, Reason, Refusal, Risk, Roster};

/// The newest cut that a standby has.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct StandbyCut {
    pub epoch: Epoch,
    /// As in [`Risk::since`].
    pub since: Option<u64>,
    /// By partition.
    pub parts: Vec<CutPart>,
}

/// The part of a replica's archive that its checkpoint confirms.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct ArchiveExtent {
    /// The records below this have left the disk.
    #[serde(with = "encoded")]
    pub watermark: Watermark,
    pub end: ArchiveOffset,
}

/// What a plan takes from the standby.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct FromStandby {
    pub epoch: Epoch,
    /// By partition.
    pub deliveries: Vec<Delivery>,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Delivery {
    /// The survivors that get it. The other replicas are emptied, and copy from these.
    pub takers: NodeSet,
    /// Where the records begin that some taker lacks.
    pub start: ArchiveOffset,
    /// A cut has none, and no taker may have deleted more than the new checkpoint says.
    #[serde(with = "encoded")]
    pub watermark: Watermark,
}

/// Consecutive bytes of one partition's delivery.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Piece {
    pub group: GroupId,
    /// Whether they are of the accounts, and not of the records.
    pub is_image: bool,
    /// How many bytes of that kind come before them.
    pub at: u64,
    /// JSON would take four times the space for plain bytes.
    base64: String,
}

impl Piece {
    pub fn new(group: GroupId, is_image: bool, at: u64, bytes: &[u8]) -> Self {
        Self { group, is_image, at, base64: STANDARD.encode(bytes) }
    }

    /// A piece that was garbled has no bytes, which the check of the whole delivery finds.
    pub fn bytes(&self) -> Vec<u8> {
        STANDARD.decode(&self.base64).unwrap_or_default()
    }
}

impl Plan {
    /// What this survivor takes from the standby.
    pub fn deliveries_to(&self, name: &str) -> impl Iterator<Item = (GroupId, &Delivery)> {
        let (topology, all) = (&self.start.topology, self.from_standby.iter());
        let me = topology.find(name);
        let all = topology.groups().zip(all.flat_map(|it| &it.deliveries));
        all.filter(move |(_, delivery)| me.is_some_and(|me| delivery.takers.has(me)))
    }

    /// Whether the cut has anything that this plan could lose or change. A plan without a risk keeps all its
    /// epochs as they were answered, so only a later epoch shows that it has understated its risk.
    pub(crate) fn is_behind(&self, cut: &StandbyCut) -> bool {
        match self.risk {
            Some(_) => cut.epoch > self.certain,
            None => cut.epoch > self.last && !self.awaits_witness_entries,
        }
    }

    /// Whether a plan that is not behind the cut must go on from it all the same. Fails if neither choice is safe.
    pub(crate) fn yields_to(&self, cut: &StandbyCut, lineage: Lineage) -> Result<bool, Refusal> {
        let stable = self.start.topology.log_cuts().last().map_or(0, |it| it.stable_epoch);
        match (lineage, &self.risk) {
            (Lineage::Same, _) => Ok(false),
            (Lineage::Other, _) => Err(Refusal::StandbyOfOtherHistory),
            // The receipts may be among those entries, and the real plan asks again.
            _ if self.awaits_witness_entries => Ok(false),
            // No receipt can prove an epoch that is to be executed again. What follows it is within the announced time.
            (_, Some(_)) if cut.epoch.0 > stable => Ok(true),
            (_, Some(Risk { since: None, .. })) => Ok(false),
            _ => Err(Refusal::StandbyUnproved),
        }
    }

    /// The plan that goes on from the cut instead.
    pub(crate) fn with_standby(
        self,
        cut: StandbyCut,
        announces_a_loss: bool,
        roster: &Roster,
        folders: &Folders,
    ) -> Result<Self, Refusal> {
        let survivors = Survivors::new(roster, folders)?;
        let groups = || survivors.topology.groups();
        let deliveries = Vec::from_iter(groups().map(|it| survivors.delivery(it, cut.epoch)));
        let from_standby = FromStandby { epoch: cut.epoch, deliveries };
        let filled = |(name, folder): (&String, _)| {
            let node = survivors.topology.find(name);
            (name.clone(), self.filled(folder, node, &survivors, &from_standby))
        };
        let filled = folders.iter().map(filled).collect();
        let mut plan = Self::announcing(true, false, Answers::new(), roster, &filled, self.ledger)?;
        for ((group, start), delivery) in
            groups().zip(&mut plan.start.groups).zip(&from_standby.deliveries)
        {
            let present = survivors.topology.group_config(group).data() & survivors.those(|_| true);
            start.emptied = present - delivery.takers;
        }
        let (backed_up, reached) = roster.operator.backed_up;
        let risk = match self.risk {
            Some(risk @ Risk { reason: Reason::TwoHistories, .. }) => risk,
            _ if announces_a_loss => Risk { reason: Reason::Announced, since: None },
            _ if backed_up == self.old_ledger && cut.epoch < reached => {
                Risk { reason: Reason::BehindBackup, since: cut.since }
            }
            _ => Risk { reason: Reason::StandbyLag, since: cut.since },
        };
        (plan.risk, plan.from_standby) = (Some(risk), Some(from_standby));
        (plan.survivors, plan.incomplete) = (self.survivors, self.incomplete);
        Ok(plan.signed(roster.key(folders)?))
    }

    /// The folder as it will be once its deliveries have replaced all its logs and checkpoints.
    fn filled(
        &self,
        folder: &Folder,
        node: Option<NodeId>,
        Survivors { topology, .. }: &Survivors,
        FromStandby { epoch, deliveries }: &FromStandby,
    ) -> Folder {
        let taken = topology.groups().zip(deliveries);
        let taken = taken.filter(|(_, it)| node.is_some_and(|node| it.takers.has(node)));
        let log = |group| LogSummary {
            // The new ledger's numbers must exceed those of the logs that are given up.
            term: self.start.term,
            grant_number: self.start.grant.number,
            topology: self.start.topology.version(),
            ..LogSummary::of(topology, group, Some(Applied::restored(topology, group)), None)
        };
        let logs: std::collections::BTreeMap<_, _> =
            taken.map(|(group, _)| (group, log(group))).collect();
        Folder {
            ledger: folder.ledger,
            key: folder.key,
            statements: folder.statements.clone(),
            epochs: logs.iter().map(|(&it, log)| (it, Epochs::of(*epoch, log, &[], &[]))).collect(),
            disk: DiskSummary {
                grant: folder.disk.grant,
                topology: Some(topology.clone()),
                logs,
                ..DiskSummary::default()
            },
            ..Folder::default()
        }
    }
}

impl Survivors<'_> {
    /// A replica that has the archive as far as a checkpoint before the cut needs only the rest. If there is none, as
    /// in a site that was catching up, every replica is sent the whole archive.
    fn delivery(&self, group: GroupId, cut: Epoch) -> Delivery {
        let extent_of = |node| {
            let folder = self.folder(node);
            let is_near = folder.epochs.get(&group)?.checkpoint <= cut
                && !folder.archive_gaps.contains_key(&group);
            is_near.then(|| folder.archives.get(&group).cloned().unwrap_or_default())
        };
        let near = self.replicas(group).filter_map(|it| Some((it.node, extent_of(it.node)?)));
        let (takers, extents): (Vec<_>, Vec<_>) = near.unzip();
        let watermarks = extents.iter().map(|it| &it.watermark);
        let watermark = watermarks.max_by_key(|it| it.offset()).cloned().unwrap_or_default();
        match extents.iter().map(|it| it.end).min() {
            Some(start) => Delivery { takers: takers.into_iter().collect(), start, watermark },
            None => {
                let with_logs = self.those(|folder| folder.disk.logs.contains_key(&group));
                let takers = self.topology.group_config(group).data() & with_logs;
                Delivery { takers, start: ArchiveOffset(0), watermark }
            }
        }
    }
}

/// A watermark has numbers that are too large for JSON.
mod encoded {
    use ledger::Watermark;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(watermark: &Watermark, out: S) -> Result<S::Ok, S::Error> {
        postcard::to_stdvec(watermark).expect("plain data always encodes").serialize(out)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Watermark, D::Error> {
        postcard::from_bytes(&Vec::deserialize(from)?).map_err(D::Error::custom)
    }
}
