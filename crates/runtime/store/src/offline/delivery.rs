//! What a disaster recovery brings a survivor from a standby: a partition's accounts, and the records that lead to them.
//!
//! It waits under `incoming/`, apart for each recovery, until the conversion. Only that changes the replica.

use std::io;
use std::path::PathBuf;

use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use ledger::{
    ArchiveBatch, ArchiveDigest, ArchiveOffset, CheckpointImage, Epoch, PartitionId, Watermark,
};
use replication::offline::clearing;
use replication::{Applied, GroupId, disk::LogWrite};

use super::{Claim, read_checked};
use crate::archive::{Segments, sound_records};
use crate::checkpoint::Stack;
use crate::data_dir::DataDir;
use crate::error::damage;
use crate::files::{STEP_LEN, create_dir, existing, read_some, replace, sync_dir, with_checksum};
use crate::frame::{read_value, write_value};
use crate::standby::read_image;
use crate::{Error, RestoreTarget};

/// One partition's delivery.
#[derive(Clone, Copy)]
pub struct Incoming {
    /// The ledger that the recovery founds.
    pub ledger: uuid::Uuid,
    pub partition: PartitionId,
    /// That of the standby's cut.
    pub epoch: Epoch,
    /// Where its records begin.
    pub start: ArchiveOffset,
}

/// The end of the replica's own records, which the delivered ones must continue.
type Joint = (ArchiveOffset, ArchiveDigest);

impl Claim {
    /// Durably stores a piece of the accounts, or else of the records.
    pub fn receive(
        &self,
        of: Incoming,
        is_image: bool,
        at: u64,
        bytes: &[u8],
    ) -> Result<(), Error> {
        self.change(|data_dir| {
            create_dir(&data_dir.incoming())?;
            create_dir(&of.dir(data_dir))?;
            let path = of.file(data_dir, if is_image { "image" } else { "records" });
            let file = File::options().write(true).create(true).truncate(false).open(path)?;
            file.write_all_at(bytes, at)?;
            file.sync_all()?;
            sync_dir(&of.dir(data_dir))
        })
    }

    /// Fails unless the delivery is whole, and of the same history as this replica's checkpoint.
    pub fn check_delivery(&self, of: Incoming) -> Result<(), Error> {
        self.change(|data_dir| {
            let own = Stack::open(&data_dir.checkpoints(), of.partition, None)?;
            let has_gap = || Ok(Segments::open(data_dir.archive(of.partition))?.gap().is_some());
            let joint = match own.filter(|own| own.header().epoch <= of.epoch) {
                Some(own) if !(has_gap() as io::Result<_>)? => {
                    own.image().map(|image| (image.archive_end(), image.archive_digest()))?
                }
                _ => Joint::default(),
            };
            of.read(data_dir, joint, |_| Ok(()))?;
            // The conversion deletes that checkpoint, and may be repeated.
            let mut bytes = Vec::new();
            write_value(&mut bytes, &joint)?;
            replace(&of.file(data_dir, "joint"), &with_checksum(&bytes))
        })
    }

    /// Replaces the replica's log, checkpoint and fallbacks with a delivery that has been checked. Each step leaves a
    /// directory that can be read, and the whole can be done again.
    pub fn install_delivery(
        &self,
        of: Incoming,
        applied: Applied,
        watermark: &Watermark,
    ) -> Result<(), Error> {
        let joint: Joint = self.change(|data_dir| {
            let bytes = read_checked(&of.file(data_dir, "joint"))?;
            let bytes = bytes.ok_or_else(|| damage("the standby's records are missing"))?;
            let joint = read_value(&mut &bytes[..])?;
            of.read(data_dir, joint, |_| Ok(())).map(|_| joint)
        })?;
        self.remove_fallbacks(of.partition, 0)?;
        self.change(DataDir::remove_up_to_date)?;
        let groups = vec![clearing(GroupId(of.partition.0))];
        self.write_log(LogWrite { node_state: None, groups })?;
        self.remove_checkpoint(of.partition)?;
        self.change(|data_dir| {
            let target = RestoreTarget::of(DataDir::unlocked(&data_dir.dir));
            let target = target.map_err(io::Error::other)?;
            let archive = target.archive(of.partition, joint.0)?;
            let image = of.read(data_dir, joint, |batch| {
                archive.append(batch)?;
                while archive.maintain_index(0)? {}
                Ok(())
            })?;
            data_dir.raise_version(image.rules())?;
            target.write_checkpoint(applied, image.with_watermark(watermark.clone()), &archive)
        })
    }

    /// Deletes what every recovery has delivered.
    pub fn remove_deliveries(&self) -> Result<(), Error> {
        self.change(|data_dir| {
            existing([data_dir.incoming()])?.into_iter().try_for_each(fs_err::remove_dir_all)
        })
    }
}

impl Incoming {
    fn dir(self, data_dir: &DataDir) -> PathBuf {
        data_dir.incoming().join(self.ledger.to_string())
    }

    fn file(self, data_dir: &DataDir, kind: &str) -> PathBuf {
        self.dir(data_dir).join(format!("{}.{kind}", self.partition.0))
    }

    /// Gives `take` the records after the joint, and returns the accounts. Fails unless the one leads to the other.
    fn read(
        self,
        data_dir: &DataDir,
        (mut end, mut digest): Joint,
        mut take: impl FnMut(&ArchiveBatch) -> io::Result<()>,
    ) -> io::Result<CheckpointImage> {
        let image = read_image(&self.file(data_dir, "image"))?;
        while let Some(place) = end.0.checked_sub(self.start.0)
            && end < image.archive_end()
        {
            let mut bytes = vec![0; STEP_LEN];
            let len = read_some(&File::open(self.file(data_dir, "records"))?, &mut bytes, place)?;
            bytes.truncate(len);
            let batch = sound_records(end, bytes);
            if batch.end() == end {
                break;
            }
            take(&batch)?;
            (end, digest) = (batch.end(), digest.after(&batch.bytes));
        }
        let found = (image.partition(), image.epoch(), image.archive_end(), image.archive_digest());
        if found != (self.partition, self.epoch, end, digest) {
            return Err(io::Error::other(format!(
                "the standby's records of partition {} do not continue this machine's",
                self.partition.0
            )));
        }
        Ok(image)
    }
}
