//! Finds the objects that a store has lost or damaged, and copies them from another.
//!
//! A node lists the objects of the partitions that it leads, one group after another, round and round. It
//! also reads a sample of them whole, and mends whatever its own reads have found bad. It keeps nothing on
//! the disk, and several nodes may mend one object at once.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use ledger::{PartitionId, Watermark};
use objects::{GROUP_LEN, Name, OBJECT_LEN, Series, Stores};
use parking_lot::Mutex;
use service::{ObjectsStatus, StoreStatus};

use crate::archive::series;
use crate::control::Pacer;
use crate::partitions::Storage;

/// A round over ten years of full load takes 17 hours.
const LIST_GAP: Duration = Duration::from_secs(1);
/// A sample finds a store that rots. To read every object of ten years once a month would take 800 MB/s.
const SAMPLE_GAP: Duration = Duration::from_secs(600);
const MEND_BYTES_PER_SECOND: u64 = 64_000_000;
const MEND_RETRY_GAP: Duration = Duration::from_secs(10);
/// The most bad objects that are remembered. Others are found again once these have been mended.
const SHORT_MAX: usize = 10_000;

#[derive(Default)]
pub struct Upkeep {
    led: Mutex<Vec<(PartitionId, Watermark)>>,
    /// The objects that lack a copy, each with its last attempt at mending, if there has been one.
    short: Mutex<BTreeMap<Name, Option<(Instant, objects::Error)>>>,
}

impl Upkeep {
    pub(super) fn inspect(
        &self,
        stores: &Stores,
        led: Vec<(PartitionId, Watermark)>,
    ) -> ObjectsStatus {
        *self.led.lock() = led;
        let status = |(name, fault): (_, Option<objects::Fault>)| StoreStatus {
            name,
            fault: fault.map(|it| it.to_string()),
        };
        let stores: Vec<_> = stores.faults().into_iter().map(status).collect();
        let short = self.short.lock();
        let errors = || short.values().flatten().map(|(_, error)| error);
        let losses = || errors().filter(|it| it.is_loss_in(stores.len()));
        let example = losses().chain(errors()).next().map(ToString::to_string);
        ObjectsStatus { short: short.len() as u64, lost: losses().count() as u64, example, stores }
    }

    /// The group with this number, counting round and round.
    fn group(&self, turn: usize) -> Option<(Series, Range<u64>)> {
        let (led, mut groups) = (self.led.lock(), Vec::new());
        for (partition, watermark) in led.iter() {
            for (ledger, Range { start, end }) in watermark.series() {
                groups.extend((start / GROUP_LEN..end.div_ceil(GROUP_LEN)).map(|it| {
                    let segments = start.max(it * GROUP_LEN)..end.min((it + 1) * GROUP_LEN);
                    (series(ledger, *partition), segments)
                }));
            }
        }
        turn.checked_rem(groups.len()).map(|place| groups.swap_remove(place))
    }

    fn note(&self, names: Vec<Name>) {
        let mut short = self.short.lock();
        for name in names {
            if short.len() < SHORT_MAX {
                short.entry(name).or_default();
            }
        }
    }

    /// Every object that has not been tried, and the one that was tried longest ago.
    fn to_mend(&self) -> Vec<Name> {
        let short = self.short.lock();
        let untried = short.iter().filter(|(_, it)| it.is_none()).map(|(&name, _)| name);
        let oldest = short.iter().filter_map(|(&name, it)| Some((it.as_ref()?.0, name))).min();
        let due = oldest.filter(|(tried, _)| tried.elapsed() > MEND_RETRY_GAP);
        untried.chain(due.map(|(_, name)| name)).collect()
    }

    fn mend(&self, stores: &Stores, name: Name) {
        match stores.mend(name) {
            Ok(copies) => {
                self.short.lock().remove(&name);
                if copies > 0 {
                    tracing::warn!(%name, copies, "replaced missing or damaged copies of an object");
                }
            }
            Err(error) => drop(self.short.lock().insert(name, Some((Instant::now(), error)))),
        }
    }
}

pub fn keep_objects_up(storage: &Storage) -> io::Result<()> {
    let (upkeep, stores) = (&storage.upkeep, storage.remote.stores()?);
    let (mut pacer, mut sampled) =
        (Pacer::new(&storage.control, MEND_BYTES_PER_SECOND), Instant::now());
    // A node that restarts more often than a round takes would otherwise never reach the last groups.
    for turn in rand::random::<u32>() as usize.. {
        storage.control.pause(LIST_GAP)?;
        upkeep.note(stores.take_suspects());
        if let Some((series, segments)) = upkeep.group(turn) {
            upkeep.note(stores.lacking(series, segments.clone()));
            if sampled.elapsed() > SAMPLE_GAP && stores.faults().iter().all(|(_, it)| it.is_none())
            {
                sampled = Instant::now();
                upkeep.mend(stores, series.name(rand::random_range(segments)));
            }
        }
        for name in upkeep.to_mend() {
            upkeep.mend(stores, name);
            pacer.spend(OBJECT_LEN as usize)?;
        }
    }
    Ok(())
}
