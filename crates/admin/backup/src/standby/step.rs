//! What a command does on one of a standby's machines. Each step can be interrupted, and repeated.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use config::{Certificate, Cluster, Node, Policy, PolicyFile, RootName, Site};
use ledger::{AfterLoss, ArchiveOffset, BackupCut, MirrorImage, Partition};
use serde::{Deserialize, Serialize};
use server::Service;
use service::StandbyPosition;
use store::StandbyDir;

use super::Plan;
use super::books::{Books, is_own, read_own, side_by_side};
use super::files::{Blob, Cut, Followed, Halt, Stored, is_of_a_standby, standby_identity};

/// How much of an export travels in one step. Each step reads the survivors' logs again, so steps are few.
const EXPORT_STEP_LEN: usize = 128 << 20;
const CONVERTED: &str =
    "another run of this command has converted it; run this again to finish that one";

#[derive(Clone, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// Changes nothing.
    Inspect,
    /// Starts the standby again.
    Follow,
    Stop,
    /// Returns the machine's cut, with its records from these offsets on.
    Read(Vec<ArchiveOffset>),
    /// Reads the same records only to find damage, and returns none.
    CheckRecords(Vec<ArchiveOffset>),
    /// Writes the node's checkpoints, if the machine has the plan's cut or these records lead to it. A standby
    /// that is started again undoes this.
    Prepare(Box<Plan>, Option<Extension>),
    /// Makes the prepared directory a node's, for good.
    Convert(Box<Plan>),
    Start,
    /// Checks the machine's books, and writes the accounts of its cut to files, for a recovery of the ledger.
    Export,
    /// Returns the next part of those files and of the records, from each partition's place on.
    ReadExport(Vec<Place>),
}

/// How far one partition's export has been read.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct Place {
    pub image: u64,
    pub records: ArchiveOffset,
}

/// The next part of one partition's export. Both are empty once it has all been read.
#[derive(Clone, Deserialize, Serialize)]
pub struct Exported {
    image: Blob,
    records: Blob,
}

impl Exported {
    /// The bytes of the accounts, and those of the records.
    pub fn parts(&self) -> (&[u8], &[u8]) {
        (&self.image.0, &self.records.0)
    }
}

/// What a machine that is a little behind needs to reach another's cut.
#[derive(Clone, Deserialize, Serialize)]
pub struct Extension {
    cut: Cut,
    /// Each partition's records, which end with the cut.
    records: Vec<Blob>,
}

/// A machine as it is after a step.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct Found {
    pub is_running: bool,
    /// Whether its directory is a node's by now.
    pub is_converted: bool,
    pub position: Option<StandbyPosition>,
    /// The age of that cut, by the machine's clock, unless that is behind the cut.
    pub lag_ms: Option<u64>,
    pub halt: Option<Halt>,
    /// Why its data cannot be used.
    pub damage: Option<String>,
    /// Its node's certificate or why that cannot be read, and the roots that the node would trust.
    pub(super) certificate: Option<Result<Certificate, String>>,
    pub(super) roots: Vec<RootName>,
    pub(super) followed: Option<Followed>,
    pub(super) policy: Option<Policy>,
    pub(super) prepared: Option<Prepared>,
    pub(super) extension: Option<Extension>,
    pub(super) exported: Vec<Exported>,
}

#[derive(Clone, Deserialize, Serialize)]
pub(super) struct Prepared {
    pub plan: Plan,
    /// Whether the machine has checkpoints. Without them its node copies what it lacks from its peers.
    pub is_filled: bool,
    /// Whether its own cut is sound, and the plan's records do not continue that.
    pub has_other_history: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("its history differs from that of the promotion's cut")]
struct OtherHistory;

impl Stored for Prepared {
    const NAME: &str = "promotion";
}

/// One machine of a standby.
pub struct Host<'a> {
    /// The cluster file with which its process starts.
    pub cluster: &'a Cluster,
    /// Whether that file is this machine's own. In a lab it is the operator's too, and is changed last.
    pub owns_cluster_file: bool,
    pub node: &'a Node,
    pub data: &'a Path,
    pub service: &'a (dyn Service + Sync),
}

impl Host<'_> {
    pub fn perform(&self, step: &Step) -> Result<Found> {
        let found = self.inspect()?;
        if !found.is_converted && !matches!(step, Step::Inspect | Step::Follow | Step::Start) {
            self.service.stop()?;
        }
        let (mut extension, mut exported, mut damage) = (None, Vec::new(), None);
        match step {
            Step::Inspect => return Ok(found),
            Step::Start => {
                ensure!(found.is_converted, "it has not been converted");
                self.service.start()?;
            }
            Step::Convert(plan) => {
                if !found.is_converted {
                    self.as_owner(|| self.convert(plan))?;
                } else if let Some(prepared) = &found.prepared {
                    ensure!(prepared.plan.ledger == plan.ledger, "{CONVERTED}");
                }
                if self.owns_cluster_file && self.cluster.follows.is_some() {
                    plan.applied_to(self.cluster).save()?;
                }
            }
            Step::Stop => {}
            _ if found.is_converted => {
                anyhow::bail!(CONVERTED)
            }
            Step::Follow => self.service.start()?,
            Step::Read(from) => match self.as_owner(|| Ok(self.read(&self.claim()?, from)))? {
                Ok(read) => extension = Some(read),
                Err(error) => damage = Some(format!("{error:#}")),
            },
            Step::CheckRecords(from) => {
                let checked = self.as_owner(|| Ok(self.check_records(&self.claim()?, from)))?;
                damage = checked.err().map(|error| format!("{error:#}"));
            }
            Step::Export => {
                let export = self.as_owner(|| Ok(self.export(self.claim()?)))?;
                damage = export.err().map(|error| format!("{error:#}"));
            }
            Step::ReadExport(places) => {
                exported = self.as_owner(|| self.read_export(&self.claim()?, places))?;
            }
            Step::Prepare(plan, extension) => {
                damage = self.as_owner(|| self.prepare(plan, extension.as_ref()))?;
            }
        }
        let found = self.inspect()?;
        Ok(Found { extension, exported, damage: damage.or(found.damage.clone()), ..found })
    }

    fn inspect(&self) -> Result<Found> {
        let certificate = Some(Certificate::load(&self.node.cert).map_err(|it| it.to_string()));
        let roots = self.cluster.roots()?;
        let found = self.as_owner(|| self.describe())?;
        Ok(Found { certificate, roots: roots.names(), ..found })
    }

    fn as_owner<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        store::as_owner_of(self.data, work)?
    }

    fn claim(&self) -> Result<StandbyDir> {
        Ok(StandbyDir::claim(self.data, &standby_identity(self.cluster, self.node)?)?)
    }

    fn describe(&self) -> Result<Found> {
        let (identity, is_running) = StandbyDir::look_at(self.data)?;
        let is_promoted = self.cluster.follows.is_none();
        let Some(identity) = identity else {
            return Ok(Found { is_running, is_converted: is_promoted, ..Found::default() });
        };
        let mut damage = None;
        let prepared = load::<Prepared>(self.data, &mut damage);
        let is_converted = !is_of_a_standby(&identity);
        let is_ours = if is_converted {
            let ledger = prepared.as_ref().map(|prepared| &prepared.plan);
            let ledger = ledger.filter(|plan| Some(plan.standby) == self.cluster.standby_id());
            is_promoted || ledger.is_some_and(|plan| plan.ledger.to_string() == identity.cluster)
        } else {
            identity == standby_identity(self.cluster, self.node)?
        };
        ensure!(is_ours, "{} belongs to {identity}, and not to this standby", self.data.display());
        let position = load::<Cut>(self.data, &mut damage).map(|cut| cut.position());
        let now_ms = telemetry::unix_time().as_millis() as u64;
        Ok(Found {
            is_running,
            is_converted,
            lag_ms: position.as_ref().and_then(|position| position.age_ms(now_ms)),
            position,
            halt: load(self.data, &mut damage),
            followed: load(self.data, &mut damage),
            policy: load(self.data, &mut damage),
            prepared,
            damage,
            ..Found::default()
        })
    }

    fn read(&self, dir: &StandbyDir, from: &[ArchiveOffset]) -> Result<Extension> {
        let cut = Cut::load(self.data)?.context("it has no cut")?;
        let read = |(part, &from)| read_records(dir, part, from, usize::MAX);
        Ok(Extension { records: side_by_side(cut.0.iter().zip(from), read)?, cut })
    }

    fn check_records(&self, dir: &StandbyDir, from: &[ArchiveOffset]) -> Result<()> {
        let Cut(parts) = Cut::load(self.data)?.context("it has no cut")?;
        let check = |(part, &(mut next)): (&BackupCut, &ArchiveOffset)| {
            let archive = dir.archive(part.partition(), part.archive_end())?;
            while next < part.archive_end() {
                next = read_own(&archive, part, next)?.end();
            }
            Ok(())
        };
        side_by_side(parts.iter().zip(from), check).map(drop)
    }

    fn export(&self, dir: StandbyDir) -> Result<()> {
        let mut books = Books::load(Arc::new(dir), self.cluster.placement()?)?;
        ensure!(books.cut.is_some(), "it has no cut");
        let images = books.images()?.into_iter().map(MirrorImage::complete);
        Ok(books.dir.save_images(images)?)
    }

    fn read_export(&self, dir: &StandbyDir, places: &[Place]) -> Result<Vec<Exported>> {
        let Cut(parts) = Cut::load(self.data)?.context("it has no cut")?;
        let share = EXPORT_STEP_LEN / parts.len();
        side_by_side(parts.iter().zip(places), |(part, place)| {
            let image = dir.image_bytes(part.partition(), place.image, share)?;
            let records = read_records(dir, part, place.records, share - image.len())?;
            Ok(Exported { image: Blob(image), records })
        })
    }

    /// Returns what is wrong with the machine's data, if that keeps it from being filled.
    fn prepare(&self, plan: &Plan, extension: Option<&Extension>) -> Result<Option<String>> {
        let dir = Arc::new(self.claim()?);
        dir.remove(Prepared::NAME)?;
        dir.remove_files_of_node()?;
        let books = self.books_at(&plan.position, extension, dir.clone());
        let damage = books.as_ref().err().map(|error| format!("{error:#}"));
        let is_filled = matches!(books, Ok(Some(_)));
        let has_other_history = books.as_ref().is_err_and(|error| error.is::<OtherHistory>());
        if let Ok(Some(mut books)) = books {
            let images = books.images()?;
            side_by_side(images.into_iter().zip(&*books.archives), |(image, archive)| {
                let mut partition = Partition::from(image.complete());
                if plan.predecessor.loss != config::Loss::Nothing {
                    let keeps_two_person = plan.keeps_two_person;
                    partition
                        .begin_after_loss(AfterLoss { keeps_two_person, pauses_payments: true });
                }
                let log = server::restored_log(self.cluster, partition.id())?;
                Ok(dir.write_checkpoint(log, partition.image(), archive)?)
            })?;
        }
        Prepared { plan: plan.clone(), is_filled, has_other_history }.save(&dir)?;
        Ok(damage)
    }

    fn books_at(
        &self,
        wanted: &StandbyPosition,
        extension: Option<&Extension>,
        dir: Arc<StandbyDir>,
    ) -> Result<Option<Books>> {
        if self.node.site == Site::Witness {
            return Ok(None);
        }
        let Some(own) = Cut::load(self.data)?.map(|cut| cut.position()) else { return Ok(None) };
        let extension = extension.filter(|_| own.epoch < wanted.epoch);
        if own != *wanted && extension.is_none() {
            return Ok(None);
        }
        let mut books = Books::load(dir, self.cluster.placement()?)?;
        if let Some(Extension { cut, records }) = extension {
            let sources = records.iter().map(|Blob(records)| {
                move |from: ArchiveOffset, to: ArchiveOffset| {
                    let start = records.len().checked_sub((to.0 - from.0) as usize);
                    let batch =
                        start.map(|start| store::sound_records(from, records[start..].to_vec()));
                    batch
                        .filter(|batch| batch.end() == to)
                        .context("the newest cut does not continue its own")
                }
            });
            let advanced = books.advance(cut.clone(), sources);
            advanced.map_err(
                |error| if is_own(&error) { error } else { error.context(OtherHistory) },
            )?;
        }
        Ok(Some(books)
            .filter(|books| books.cut.as_ref().is_some_and(|cut| cut.position() == *wanted)))
    }

    fn convert(&self, plan: &Plan) -> Result<()> {
        let dir = self.claim()?;
        let prepared =
            Prepared::load(self.data)?.filter(|prepared| prepared.plan.ledger == plan.ledger);
        let prepared = prepared.context(
            "it has been started, or another run of this command has prepared it; run this again",
        )?;
        if !prepared.is_filled {
            // They may be the only copy of transfers that the new ledger lacks.
            dir.set_archives_aside()?;
        }
        // The policy comes first, so that no node serves without the revocations.
        let policy = PolicyFile::open(self.data)?;
        policy.add_note(plan.note());
        policy.change(|policy| policy.merge(plan.policy.clone()))?;
        dir.set_identity(&server::identity_of(&plan.applied_to(self.cluster), self.node)?)?;
        Ok(dir.remove_images()?)
    }
}

/// The records of this part of a cut from an offset on. It stops once it has `len` bytes or a few more.
fn read_records(
    dir: &StandbyDir,
    part: &BackupCut,
    from: ArchiveOffset,
    len: usize,
) -> Result<Blob> {
    let (archive, mut records) = (dir.archive(part.partition(), part.archive_end())?, Vec::new());
    while let next = ArchiveOffset(from.0 + records.len() as u64)
        && next < part.archive_end()
        && records.len() < len
    {
        records.extend(read_own(&archive, part, next)?.bytes);
    }
    Ok(Blob(records))
}

fn load<T: Stored>(data: &Path, damage: &mut Option<String>) -> Option<T> {
    T::load(data).unwrap_or_else(|error| {
        *damage = Some(format!("{error:#}"));
        None
    })
}
