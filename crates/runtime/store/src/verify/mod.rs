//! Reads a replica's checkpoint and archive back for `meridian verify`, in a running store or a
//! stopped one.
//!
//! Files are opened again by name, read-only, so that the check sees what a restart would see.

mod clue_sorter;
mod old_records;

use std::io::{self, Read, Seek};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use fs_err::File;
use ledger::{ArchiveOffset, CheckpointImage, DamagedRecord, ImageLayers, PartitionId, Proof};
use service::{Damage, ReplicaCheck, StoredPart};

use crate::Error;
use crate::archive::{Access, Archive, Remote, Segments};
use crate::checkpoint::{self, Header, Stack};
use crate::control::{Control, Pacer};
use crate::data_dir::DataDir;
use crate::error::{failed_read, is_bad_copy};
use crate::frame::{self, FrameReader};
use crate::partitions::Storage;
pub use clue_sorter::{ClueSearch, Scratch};
use old_records::OldRecords;

/// The image to verify may be a little ahead of the archive. If it stays ahead for all these steps,
/// the disk is stuck.
const APPEND_WAIT_STEP: Duration = Duration::from_millis(20);
const APPEND_WAIT_STEPS_MAX: usize = 1500;

/// Called for each step that is read. Returning an error cancels the check.
pub type OnStep<'a> = dyn FnMut(StoredPart, usize) -> io::Result<()> + 'a;

pub fn running(
    storage: &Storage,
    proof: Proof,
    bytes_per_second: u64,
    on_step: &mut OnStep,
) -> ReplicaCheck {
    let mut pacer = Pacer::new(&storage.control, bytes_per_second);
    let partition = proof.partition();
    let find_files =
        || storage.get(partition).ok_or_else(|| io::Error::other("it is no longer here"));
    // A replica that moves away waits until its files are let go, and the whole check can take hours.
    let on_step = &mut |part, len| {
        pacer.spend(len).and_then(|()| on_step(part, len)).and_then(|()| find_files().map(drop))
    };
    Reader::new(&storage.data_dir, partition, on_step).check(|reader| {
        let partition_files = find_files()?;
        let (held, files) = partition_files.checkpoints.open_afresh();
        for (place, (file, held)) in
            files.into_iter().zip(held.iter().flat_map(Stack::files)).enumerate()
        {
            let known = reader.check.damage.len();
            reader.read_checkpoint_file(place, file, |_, images| {
                io::copy(images, &mut io::sink()).map(drop)
            })?;
            if reader.check.damage.len() > known {
                held.note_damage(&"a verification cannot read it");
            }
        }
        wait_for_appends(&storage.control, &partition_files.archive, proof.archive_end())?;
        // The last records may be only in memory.
        partition_files.archive.sync(proof.archive_end())?;
        let damaged = reader.read_archive(proof, &storage.remote, true)?;
        if let Some(at) = damaged {
            partition_files.archive.check(at..ArchiveOffset(at.0 + 1), &storage.control);
        }
        Ok(())
    })
}

fn wait_for_appends(control: &Control, archive: &Archive, end: ArchiveOffset) -> io::Result<()> {
    for _ in 0..APPEND_WAIT_STEPS_MAX {
        if archive.confirmed() >= end {
            return Ok(());
        }
        control.pause(APPEND_WAIT_STEP)?;
    }
    Err(io::Error::other("its archive is not being written"))
}

/// Checks each partition of a stopped node up to its checkpoint, since a start produces the rest
/// again from the log. It changes nothing, and keeps the node from starting meanwhile. Also returns
/// the node's name.
pub fn check_folder(
    dir: &Path,
    stores: Option<Arc<objects::Stores>>,
    on_step: &mut OnStep,
) -> Result<(String, Vec<ReplicaCheck>), Error> {
    let (data_dir, identity) = DataDir::visit(dir)?;
    let partitions = data_dir.partitions().map_err(|cause| Error::disk(dir, cause))?;
    let remote = Remote::new(stores);
    let check = |partition| {
        Reader::new(&data_dir, partition, on_step).check(|reader| {
            match reader.read_checkpoint()? {
                _ if !reader.check.damage.is_empty() => Ok(()),
                Some(image) => {
                    reader.read_archive(Proof::begin(image, || {}), &remote, false).map(drop)
                }
                None => {
                    Err(io::Error::other("it has no checkpoint yet, and so no balances on disk"))
                }
            }
        })
    };
    Ok((identity.node, partitions.into_iter().map(check).collect()))
}

/// The directory of a partition's archive, within the data directory.
pub fn archive_within(partition: PartitionId) -> PathBuf {
    DataDir::archive_within(partition)
}

/// The file that holds a byte of an archive, and the offset there. For a packed byte, that is where its block begins.
pub fn place_in_archive(dir: &Path, partition: PartitionId, at: ArchiveOffset) -> (PathBuf, u64) {
    Segments::at(DataDir::unlocked(dir).archive(partition)).place_of(at.0)
}

/// Some bytes of an archive, unchecked, as far as its files reach. A damaged block gives zeros.
pub fn read_archive(dir: &Path, partition: PartitionId, range: Range<u64>) -> io::Result<Vec<u8>> {
    Segments::at(DataDir::unlocked(dir).archive(partition)).read_what_exists(range)
}

struct Reader<'a, 'b> {
    data_dir: &'a DataDir,
    on_step: &'a mut OnStep<'b>,
    check: ReplicaCheck,
}

impl<'a, 'b> Reader<'a, 'b> {
    fn new(data_dir: &'a DataDir, partition: PartitionId, on_step: &'a mut OnStep<'b>) -> Self {
        Self {
            data_dir,
            on_step,
            check: ReplicaCheck {
                partition,
                damage: Vec::new(),
                objects: None,
                evidence: None,
                error: None,
            },
        }
    }

    fn check(mut self, work: impl FnOnce(&mut Self) -> io::Result<()>) -> ReplicaCheck {
        self.check.error = work(&mut self).err().map(|error| error.to_string());
        self.check
    }

    /// Returns where the first damaged record is, if there is one.
    fn read_archive(
        &mut self,
        proof: Proof,
        remote: &Remote,
        is_running: bool,
    ) -> io::Result<Option<ArchiveOffset>> {
        let mut old = None;
        if let Some(watermark) = proof.objects_to_read().cloned() {
            let partition = proof.partition();
            old = Some(OldRecords::new(remote.stores()?, partition, watermark, is_running));
        }
        let scratch = match is_running {
            true => Scratch::BesideLog(self.data_dir.dir.clone()),
            false => Scratch::Temporary,
        };
        let damaged = self.prove(
            proof.giving_clues(),
            ClueSearch::new(scratch),
            &remote.without_cache(),
            old.as_mut(),
        );
        self.check.objects = old.map(|it| it.check);
        damaged
    }

    fn prove(
        &mut self,
        mut proof: Proof,
        mut search: ClueSearch,
        remote: &Remote,
        mut old: Option<&mut OldRecords>,
    ) -> io::Result<Option<ArchiveOffset>> {
        let partition = self.check.partition;
        let dir = self.data_dir.archive(partition);
        if Segments::open(dir.clone())?.gap().is_some() {
            return Err(io::Error::other("it has yet to copy the old history"));
        }
        while let Some(range) = proof.wanted() {
            let in_object = old.as_mut().map(|it| it.read(&range)).transpose()?.flatten();
            // The watermark is read after the segments, because it may rise meanwhile.
            let mut bytes = read_archive(&self.data_dir.dir, partition, range.clone());
            let segments = Segments::open(dir.clone())?;
            if segments.is_remote(range.start) {
                let read = || remote.read(partition, &segments, range.clone(), Access::InOrder);
                bytes = in_object.map_or_else(read, Ok);
            }
            let bytes = match bytes {
                Err(error) if is_bad_copy(&error) => Vec::new(),
                bytes => bytes?,
            };
            if let Err(DamagedRecord(at)) = proof.read(&bytes) {
                let (path, offset) = place_in_archive(&self.data_dir.dir, partition, at);
                let file = self.name_of(&path);
                self.check.damage.push(Damage { part: StoredPart::Archive, file, offset });
                return Ok(Some(at));
            }
            let goes_on = &mut || (self.on_step)(StoredPart::Archive, 0);
            if let Err(error) = search.take_from(&mut proof, goes_on) {
                goes_on()?;
                tracing::warn!(partition = partition.0, %error, "this verification is slow without temporary space");
            }
            let further = proof.wanted().filter(|next| next.start > range.start);
            let reached = further.map_or(range.end, |next| next.start);
            (self.on_step)(StoredPart::Archive, (reached - range.start) as usize)?;
        }
        self.check.evidence = Some(proof.finish());
        Ok(None)
    }

    /// Like a start, it passes over what is left of an older stack.
    fn read_checkpoint(&mut self) -> io::Result<Option<CheckpointImage>> {
        let (mut layers, mut below, mut goes_on) = (None, None::<Header>, true);
        for place in 0.. {
            let path = self.checkpoint_path(place);
            if !goes_on || !self.check.damage.is_empty() || !path.try_exists()? {
                break;
            }
            self.read_checkpoint_file(place, File::open(path), |header, images| {
                goes_on = below.replace(header.clone()).is_none_or(|below| header.follows(&below));
                if goes_on {
                    let mut read = layers.take().unwrap_or_default();
                    checkpoint::read_layers(images, &mut read)?;
                    layers = Some(read);
                }
                Ok(())
            })?;
        }
        layers.map(ImageLayers::finish).transpose()
    }

    fn read_checkpoint_file(
        &mut self,
        place: usize,
        file: io::Result<File>,
        read: impl FnOnce(Header, &mut FrameReader<Metered<'_, 'b>>) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut offset = 0;
        let read = file.and_then(|mut file| {
            let header = frame::read_value(&mut file)?;
            offset = file.stream_position()?;
            let mut images = FrameReader::new(Metered { file, on_step: self.on_step })?;
            read(header, &mut images).inspect_err(|_| offset += images.checked_len())
        });
        match read {
            Err(error) if is_bad_copy(&error) => {
                let file = self.name_of(&self.checkpoint_path(place));
                self.check.damage.push(Damage { part: StoredPart::Checkpoint, file, offset });
                Ok(())
            }
            other => other,
        }
    }

    fn name_of(&self, path: &Path) -> String {
        path.strip_prefix(&self.data_dir.dir).unwrap_or(path).display().to_string()
    }

    fn checkpoint_path(&self, place: usize) -> PathBuf {
        checkpoint::path(&self.data_dir.checkpoints(), self.check.partition, place)
    }
}

struct Metered<'a, 'b> {
    file: File,
    on_step: &'a mut OnStep<'b>,
}

impl Read for Metered<'_, '_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.file.read(buffer).map_err(failed_read)?;
        (self.on_step)(StoredPart::Checkpoint, len).map(|()| len)
    }
}
