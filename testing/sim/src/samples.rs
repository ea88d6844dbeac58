//! Samples of all that a run has sent and stored, with which one release checks another.
//!
//! The newer release runs under the older one's version and writes them. The older reads them, and must get the
//! same bytes from each message, and the same receipts, records, checkpoint and backup cuts from each log.
//! `./test.sh compat` does both. Two releases must read a sample alike, so its form never changes.

use std::collections::BTreeMap;
use std::panic::{self, AssertUnwindSafe};
use std::path::Path;
use std::{fs, io};

use ledger::{Partition, PartitionId, Placement, decode_exact};
use node::Message;
use replication::LogCut;
use replication::disk::Entry;
use serde::{Deserialize, Serialize};

use crate::disk::bytes_of;
use crate::failure::{Failure, check, fail};
use crate::invariants::{Reference, execute};
use crate::world::World;

/// A run sends too many messages to keep. Those of one kind and length are much alike.
const ALIKE_MAX: usize = 4;

/// The encoded messages, by their kind and length.
#[derive(Default, Deserialize, Serialize)]
pub struct Messages(BTreeMap<(u8, usize), Vec<Vec<u8>>>);

impl Messages {
    pub fn note(&mut self, message: &Message) {
        let bytes = encoded(message);
        let alike = self.0.entry((bytes[0], bytes.len())).or_default();
        if alike.len() < ALIKE_MAX {
            alike.push(bytes);
        }
    }
}

#[derive(Deserialize, Serialize)]
struct Sample {
    placement: Placement,
    dedup_window: u64,
    log_cuts: Vec<LogCut>,
    messages: Messages,
    /// For each partition, every committed entry's term and payload.
    logs: Vec<Vec<(u64, Vec<u8>)>>,
    results: Vec<Results>,
}

#[derive(Deserialize, Serialize)]
struct Results {
    archive: Vec<u8>,
    checkpoint: Vec<u8>,
    backup_cuts: Vec<Vec<u8>>,
}

impl Results {
    fn of(reference: &Reference) -> Self {
        Self {
            archive: reference.archive.clone(),
            checkpoint: bytes_of(reference.ledger().image()),
            backup_cuts: reference.backup_cuts.values().map(|cut| cut.to_bytes()).collect(),
        }
    }
}

fn encoded(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it can be encoded")
}

impl World<'_> {
    /// Call it once the run has ended.
    pub fn write_sample(&mut self, file: &Path) {
        let references = self.invariants.references();
        let log = |reference: &Reference| {
            let entries = (0..=reference.last_index()).filter_map(|index| reference.entry(index));
            entries.map(|entry| (entry.term, entry.data.to_vec())).collect()
        };
        let sample = Sample {
            placement: self.setup.placement,
            dedup_window: self.setup.tuning.dedup_window as u64,
            log_cuts: references[0].log_cuts.clone(),
            messages: self.trace.messages.take().unwrap_or_default(),
            logs: references.iter().map(log).collect(),
            results: references.iter().map(Results::of).collect(),
        };
        if let Err(error) = fs::write(file, encoded(&sample)) {
            fail!(SetupFailed, "cannot write {}: {error}", file.display());
        }
    }
}

/// Returns what this release would have sent or stored differently, if anything.
pub fn read_sample(file: &Path) -> io::Result<Option<Failure>> {
    let sample: Sample = decode_exact(&fs::read(file)?)?;
    Ok(panic::catch_unwind(AssertUnwindSafe(|| sample.check())).err().map(Failure::from_unwind))
}

impl Sample {
    fn check(self) {
        for bytes in self.messages.0.values().flatten() {
            let is_same = decode_exact::<Message>(bytes).is_ok_and(|it| encoded(&it) == *bytes);
            check!(is_same, "a message of kind {} has another encoding: {bytes:02x?}", bytes[0]);
        }
        let replay = |(id, log): (PartitionId, Vec<(u64, Vec<u8>)>)| {
            let empty = Partition::with_dedup_window(id, self.placement, self.dedup_window as _);
            let mut reference = Reference::new(empty);
            reference.log_cuts.clone_from(&self.log_cuts);
            for (term, payload) in log {
                let (index, data) = (reference.last_index() + 1, payload.into());
                reference.commit(Entry { term, index, data, ..Entry::default() }, term);
            }
            reference
        };
        let mut references = Vec::from_iter(self.placement.all().zip(self.logs).map(replay));
        execute(&mut references);
        for (p, (own, theirs)) in references.iter().map(Results::of).zip(self.results).enumerate() {
            check!(own.archive == theirs.archive, "p{p}: the archive's records differ");
            check!(own.checkpoint == theirs.checkpoint, "p{p}: the checkpoint differs");
            check!(own.backup_cuts == theirs.backup_cuts, "p{p}: a backup's cut differs");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Detail, Plan, Script};

    #[test]
    fn a_sample_is_accepted_as_it_was_written_and_not_with_a_byte_more_anywhere() {
        let dir = tempfile::tempdir().unwrap();
        let script = Script::named("mixed_releases_serve_on_when_the_older_site_is_lost");
        let plan = Plan { script, samples: Some(Box::leak(dir.path().into())), ..Plan::default() };
        assert_eq!(plan.run(1, Detail::Nothing).failure, None);
        let file = dir.path().read_dir().unwrap().next().unwrap().unwrap().path();
        assert_eq!(read_sample(&file).unwrap(), None);

        let bytes = fs::read(&file).unwrap();
        let complaint = |part: fn(&mut Sample) -> &mut Vec<u8>| {
            let mut sample = decode_exact(&bytes).unwrap();
            part(&mut sample).push(0);
            fs::write(&file, encoded(&sample)).unwrap();
            read_sample(&file).unwrap().expect("it is refused").message
        };
        let message = complaint(|it| &mut it.messages.0.values_mut().next().unwrap()[0]);
        assert!(message.contains("another encoding"), "{message}");
        assert!(complaint(|it| &mut it.results[1].archive).contains("records differ"));
        assert!(complaint(|it| &mut it.results[1].checkpoint).contains("checkpoint differs"));
    }
}
