//! This node's part in `meridian verify`: it checks the images that its replicas yield.
//!
//! While an image is alive, every account that changes costs memory. One thread therefore does
//! nothing but visit the images' accounts, and another then reads the disk at the rate that the
//! operator chose. Both run at a low priority.
//!
//! Invariant: work continues only while an operator has recently asked about it. Otherwise a
//! restart would repeat every verification that it found in the old log.

use std::collections::BTreeSet;
use std::io;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use ledger::{CheckpointImage, PartitionId, Proof, VerifyId, VerifyImage};
use service::{StoredPart, Verification, VerifyRefusal, VerifyRequest};
use store::Store;

/// After this long without being asked about, a verification may be displaced by another. Later it
/// is dropped.
const YIELD_AFTER: Duration = Duration::from_secs(5);
const ABANDON_AFTER: Duration = Duration::from_secs(60);
/// The pause after each thousand accounts. A low priority alone did not keep this work from
/// delaying transfers.
const REST: Duration = Duration::from_micros(400);
const NICENESS: i32 = 10;

#[derive(Clone)]
pub(crate) struct Verifier {
    store: Arc<Store>,
    job: Arc<Mutex<Option<Job>>>,
    /// It holds at most one for each partition for longer than it takes to drop it.
    samples: Sender<Box<VerifyImage>>,
}

struct Job {
    order: VerifyRequest,
    asked_at: Instant,
    /// Whether the operator has been given all that there is to give.
    delivered: bool,
    sampled: BTreeSet<PartitionId>,
    progress: Verification,
}

impl Job {
    fn skips_old(&self, image: &CheckpointImage) -> bool {
        self.order.skip_old.contains(&image.partition())
    }
}

impl Verifier {
    pub fn start(store: Arc<Store>) -> Self {
        let ((samples, to_visit), (proofs, to_read)) = (mpsc::channel(), mpsc::channel());
        let verifier = Self { store, job: Arc::default(), samples };
        let (visitor, reader) = (verifier.clone(), verifier.clone());
        in_background("verify-accounts", move || {
            to_visit
                .into_iter()
                .filter_map(|it| visitor.visit(*it))
                .for_each(|it| drop(proofs.send(it)));
        });
        in_background("verify-disk", move || {
            to_read.into_iter().for_each(|(id, proof)| reader.read(id, proof))
        });
        verifier
    }

    /// Never blocks.
    pub fn take(&self, sample: Box<VerifyImage>) {
        self.samples.send(sample).expect("its thread lives as long as the process");
    }

    /// Starts the requested verification if it is new, and returns its progress.
    pub fn ask(&self, order: VerifyRequest) -> Result<Verification, VerifyRefusal> {
        let (held, mut slot) = (self.store.partitions(), self.lock());
        if order.begin && slot.as_ref().is_none_or(|job| job.order.id != order.id) {
            return Err(VerifyRefusal::Interrupted);
        }
        slot.take_if(|job| {
            job.order.id != order.id && (job.delivered || job.asked_at.elapsed() > YIELD_AFTER)
        });
        let job = slot.get_or_insert_with(|| {
            let (sampled, progress) = Default::default();
            Job {
                order: order.clone(),
                asked_at: Instant::now(),
                delivered: false,
                sampled,
                progress,
            }
        });
        if job.order.id != order.id {
            return Err(VerifyRefusal::Busy);
        }
        let awaited: Vec<_> = held.into_iter().filter(|it| !job.sampled.contains(it)).collect();
        let is_idle = job.progress.under_way == 0;
        (job.asked_at, job.delivered) = (Instant::now(), is_idle && awaited.is_empty());
        let replicas = if is_idle { job.progress.replicas.clone() } else { Vec::new() };
        Ok(Verification { awaited, replicas, ..job.progress })
    }

    fn visit(&self, sample: VerifyImage) -> Option<(VerifyId, Proof)> {
        let id = sample.id;
        let skips_old = self.with_job(id, |job| {
            let is_new = job.sampled.insert(sample.image.partition());
            if is_new {
                job.progress.under_way += 1;
                let skipped =
                    job.skips_old(&sample.image).then(|| sample.image.watermark().offset().0);
                job.progress.archive_bytes += sample.image.archive_end().0 - skipped.unwrap_or(0);
            }
            is_new.then(|| job.skips_old(&sample.image))
        });
        let begin = if skips_old?? { Proof::begin_at_watermark } else { Proof::begin };
        Some((id, begin(sample.image, || thread::sleep(REST))))
    }

    fn read(&self, id: VerifyId, proof: Proof) {
        let Some(mb_per_s) = self.with_job(id, |job| job.order.mb_per_s.get()) else { return };
        let check = self.store.check(proof, u64::from(mb_per_s) * 1_000_000, &mut |part, len| {
            let len = if part == StoredPart::Archive { len as u64 } else { 0 };
            self.with_job(id, |job| job.progress.archive_bytes_read += len)
                .ok_or(io::ErrorKind::Other.into())
        });
        self.with_job(id, |job| {
            job.progress.under_way -= 1;
            job.progress.replicas.push(check);
        });
    }

    /// Returns `None` unless this verification is still wanted.
    fn with_job<T>(&self, id: VerifyId, work: impl FnOnce(&mut Job) -> T) -> Option<T> {
        let mut slot = self.lock();
        slot.take_if(|job| job.asked_at.elapsed() > ABANDON_AFTER);
        slot.as_mut().filter(|job| job.order.id == id).map(work)
    }

    fn lock(&self) -> MutexGuard<'_, Option<Job>> {
        self.job.lock().expect("a panic stops the process")
    }
}

fn in_background(name: &str, work: impl FnOnce() + Send + 'static) {
    crate::spawn(name, || {
        // On Linux this concerns the calling thread alone.
        let _ = rustix::process::nice(NICENESS);
        work();
    });
}
