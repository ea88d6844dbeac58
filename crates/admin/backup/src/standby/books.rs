//! One machine's copy of the ledger: the archives on its disk, and the accounts and holds that follow from them.

use std::io;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result, ensure};
use ledger::{
    ArchiveBatch, ArchiveOffset, BackupCut, BadCut, Mirror, MirrorImage, PartitionId, Placement,
};
use service::StandbyStop;
use store::{StandbyArchive, StandbyDir};

use super::files::{Cut, Stored};
use crate::source::OtherHistory;

/// A restart reads the archives again from the last images. New ones are written once that would be as
/// much as they take themselves, which is about this for each account, or else this minimum.
const IMAGE_BYTES_PER_ACCOUNT: u64 = 32;
const BYTES_BETWEEN_IMAGES_MIN: u64 = 32 << 20;

pub(super) struct Books {
    pub dir: Arc<StandbyDir>,
    pub archives: Arc<[StandbyArchive]>,
    mirrors: Vec<Mirror>,
    /// The last cut that was stored. The mirrors may have read records beyond it.
    pub cut: Option<Cut>,
    /// The length of all archives at the last images.
    imaged_len: u64,
}

impl Books {
    /// Recomputes the books of the stored cut, and checks them. Fails if that cut cannot be promoted.
    pub fn load(dir: Arc<StandbyDir>, placement: Placement) -> Result<Self> {
        let cut = Cut::load(dir.path())?;
        let part = |id: PartitionId| cut.as_ref().map(|Cut(parts)| &parts[id.index()]);
        ensure!(
            part(PartitionId(0)).is_none_or(|part| part.placement() == placement),
            "its cut is of another ledger"
        );
        let end = |id| part(id).map(BackupCut::archive_end).unwrap_or(ArchiveOffset(0));
        let archives = side_by_side(placement.all(), |id| Ok(dir.archive(id, end(id))?))?;
        // The images only save time, since the archives have everything.
        let images =
            side_by_side(placement.all(), |id| Ok(dir.image(id)?)).unwrap_or_else(|error| {
                tracing::warn!("reading the whole history, because an image is damaged: {error:#}");
                Vec::new()
            });
        let images = Vec::from_iter(images.into_iter().flatten().filter(|_| cut.is_some()));
        let imaged_len = images.iter().map(|image| image.archive_end().0).sum();
        let mut mirrors = match images.is_empty() {
            true => placement.all().map(|id| Mirror::new(id, placement)).collect(),
            false => {
                let holds = Mirror::holds_of(&images);
                side_by_side(images, |image| Ok(Mirror::resume(image, &holds)))?
            }
        };
        if let Some(Cut(parts)) = &cut {
            side_by_side(
                mirrors.iter_mut().zip(parts).zip(&archives),
                |((mirror, part), archive)| {
                    while mirror.end() < part.archive_end() {
                        mirror.read(&read_own(archive, part, mirror.end())?.bytes)?;
                    }
                    Ok(mirror.reach(part.clone())?)
                },
            )?;
            Mirror::check_together(&mirrors)?;
        }
        Ok(Self { dir, archives: archives.into(), mirrors, cut, imaged_len })
    }

    /// Reads the records up to a later cut, checks them, and makes both durable. Each of `sources` gives its
    /// partition's next records between two offsets.
    ///
    /// After an error of a source this may be called again. After any other, the books must be loaded again.
    pub fn advance<Fetch>(&mut self, cut: Cut, sources: impl Iterator<Item = Fetch>) -> Result<()>
    where
        Fetch: FnMut(ArchiveOffset, ArchiveOffset) -> Result<ArchiveBatch> + Send,
    {
        let lanes = self.mirrors.iter_mut().zip(&*self.archives).zip(&cut.0).zip(sources);
        side_by_side(lanes.collect::<Vec<_>>(), |(((mirror, archive), part), mut fetch)| {
            while mirror.end() < part.archive_end() {
                let batch = fetch(mirror.end(), part.archive_end())?;
                mirror.read(&batch.bytes)?;
                archive.append(&batch)?;
            }
            mirror.reach(part.clone())?;
            Ok(archive.sync()?)
        })?;
        Mirror::check_together(&self.mirrors)?;
        cut.save(&self.dir)?;
        self.cut = Some(cut);
        Ok(())
    }

    /// Whether a restart would have much to read.
    pub fn needs_images(&self) -> bool {
        let accounts: usize = self.mirrors.iter().map(Mirror::account_count).sum();
        let worth = BYTES_BETWEEN_IMAGES_MIN.max(accounts as u64 * IMAGE_BYTES_PER_ACCOUNT);
        self.len() >= self.imaged_len + worth
    }

    /// Every partition at the cut that has just been loaded or stored.
    pub fn images(&mut self) -> Result<Vec<MirrorImage>> {
        self.imaged_len = self.len();
        Ok(Mirror::images(&mut self.mirrors)?)
    }

    fn len(&self) -> u64 {
        self.mirrors.iter().map(|mirror| mirror.end().0).sum()
    }
}

/// The next records of an archive that must reach this part of a cut.
pub(super) fn read_own(
    archive: &StandbyArchive,
    part: &BackupCut,
    from: ArchiveOffset,
) -> Result<ArchiveBatch> {
    let batch = Some(archive.read(from, part.archive_end())?).filter(|batch| batch.end() > from);
    batch.with_context(|| {
        format!("the archive of partition {} is damaged at byte {}", part.partition().0, from.0)
    })
}

/// What an error of [`Books::advance`] says of the ledger, if anything.
pub(super) fn finding(error: &anyhow::Error) -> Option<StandbyStop> {
    match error.downcast_ref() {
        // The records of another history break the chain of some account before the digest is compared.
        Some(BadCut::OtherRecords | BadCut::Damaged(_) | BadCut::Account(_)) => {
            Some(StandbyStop::OtherHistory)
        }
        Some(BadCut::Unbalanced) => Some(StandbyStop::Unsound),
        Some(BadCut::CorruptMemory) => None,
        None => error.is::<OtherHistory>().then_some(StandbyStop::OtherHistory),
    }
}

/// Whether the error is this machine's own, and not the ledger's or the link's.
pub(super) fn is_own(error: &anyhow::Error) -> bool {
    error.is::<io::Error>() || error.downcast_ref() == Some(&BadCut::CorruptMemory)
}

/// Whether [`Books::advance`] may be called again after this error.
pub(super) fn is_passing(error: &anyhow::Error) -> bool {
    !is_own(error) && finding(error).is_none()
}

/// Does the work for each job on a thread of its own. Of several errors it returns the gravest.
pub(super) fn side_by_side<Job: Send, Done: Send>(
    jobs: impl IntoIterator<Item = Job>,
    work: impl Fn(Job) -> Result<Done> + Sync,
) -> Result<Vec<Done>> {
    let mut results: Vec<_> = thread::scope(|scope| {
        let threads = Vec::from_iter(jobs.into_iter().map(|job| scope.spawn(|| work(job))));
        threads.into_iter().map(|thread| thread.join().expect("no job panics")).collect()
    });
    results.sort_by_key(|result| {
        result.as_ref().err().map(|error| (is_passing(error), !is_own(error)))
    });
    results.into_iter().collect()
}
