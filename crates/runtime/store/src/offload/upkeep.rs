//! Finds the objects that a store has lost or damaged, and copies them from another.
//!
//! A node lists the objects of the partitions that it leads, one group after another, round and round. It
//! also reads each of them whole once a month, and mends whatever its own reads have found bad. It keeps nothing on
//! the disk, and several nodes may mend one object at once.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use ledger::{PartitionId, Watermark};
use objects::{GROUP_LEN, Name, OBJECT_LEN, Series, Stores};
use parking_lot::Mutex;
use service::{ObjectsStatus, StoreStatus};

use crate::archive::series;
use crate::control::Pacer;
use crate::partitions::Storage;

/// A round over ten years of full load takes 17 hours.
const LIST_GAP: Duration = Duration::from_secs(1);
/// The calendar is cut into slots, and an object is read in those whose number is its segment's, modulo `SLOTS`. So
/// each is read every 30 days, and neither a restart nor a new leader needs a bookmark.
const SLOT: Duration = Duration::from_secs(600);
const SLOTS: u64 = 30 * 24 * 6;
/// With the pause between two listings, this is about 40 MB/s from each store. If more is due, a round takes longer.
const READS_PER_TURN: usize = 2;
const MEND_BYTES_PER_SECOND: u64 = 64_000_000;
const MEND_RETRY_GAP: Duration = Duration::from_secs(10);
/// The most bad objects that are remembered. Others are found again once these have been mended.
const SHORT_MAX: usize = 10_000;

#[derive(Default)]
pub struct Upkeep {
    led: Mutex<Vec<(PartitionId, Watermark)>>,
    /// The objects that may lack a copy, each with its last attempt at mending, if there has been one.
    short: Mutex<BTreeMap<Name, Option<(Instant, objects::Error)>>>,
}

impl Upkeep {
    pub(super) fn inspect(
        &self,
        stores: &Stores,
        led: Vec<(PartitionId, Watermark)>,
        unindexed_bytes: u64,
    ) -> ObjectsStatus {
        *self.led.lock() = led;
        let status = |(name, fault): (_, Option<objects::Fault>)| StoreStatus {
            name,
            fault: fault.map(|it| it.to_string()),
        };
        let stores: Vec<_> = stores.faults_to_report().into_iter().map(status).collect();
        let short = self.short.lock();
        let attempts = || short.values().flatten().map(|(_, error)| error);
        // A throttled read shows no lack of a copy. The store's own status tells of it.
        let errors = || attempts().filter(|error| !error.is_only_throttling());
        let throttled = attempts().count() - errors().count();
        let losses = || errors().filter(|it| it.is_loss_in(stores.len()));
        let example = losses().chain(errors()).next().map(ToString::to_string);
        ObjectsStatus {
            short: (short.len() - throttled) as u64,
            lost: losses().count() as u64,
            example,
            stores,
            unindexed_bytes,
        }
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

    /// The objects to read in this slot. If there is none, any one will do, so that a short history is read often.
    fn due_in(&self, slot: u64) -> Vec<Name> {
        let (led, mut all) = (self.led.lock(), Vec::new());
        for (partition, watermark) in led.iter() {
            all.extend(watermark.series().map(|(ledger, it)| (series(ledger, *partition), it)));
        }
        let of_slot = |(series, segments): &(Series, Range<u64>)| {
            let first = segments.start + (slot + SLOTS - segments.start % SLOTS) % SLOTS;
            Vec::from_iter((first..segments.end).step_by(SLOTS as usize).map(|it| series.name(it)))
        };
        let due: Vec<_> = all.iter().flat_map(of_slot).collect();
        if !due.is_empty() || all.is_empty() {
            return due;
        }
        let (series, segments) = all.swap_remove(rand::random_range(0..all.len()));
        vec![series.name(rand::random_range(segments))]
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
    let mut pacer = Pacer::new(&storage.control, MEND_BYTES_PER_SECOND);
    let (mut slot, mut due) = (present_slot(), Vec::new());
    // A node that restarts more often than a round takes would otherwise never reach the last groups.
    for turn in rand::random::<u32>() as usize.. {
        storage.control.pause(LIST_GAP)?;
        upkeep.note(stores.take_suspects());
        if let Some((series, segments)) = upkeep.group(turn) {
            upkeep.note(stores.lacking(series, segments));
        }
        if due.is_empty() && slot != present_slot() {
            // Slots that have passed meanwhile are made up for, unless the clock has jumped.
            let is_behind = (slot..slot + SLOTS).contains(&present_slot());
            slot = if is_behind { slot + 1 } else { present_slot() };
            due = upkeep.due_in(slot);
        }
        // A store that is down would make every object count as short.
        if !due.is_empty() && stores.faults().iter().all(|(_, it)| it.is_none()) {
            let turn = due.drain(due.len().saturating_sub(READS_PER_TURN)..);
            turn.for_each(|name| upkeep.mend(stores, name));
        }
        for name in upkeep.to_mend() {
            upkeep.mend(stores, name);
            pacer.spend(OBJECT_LEN as usize)?;
        }
    }
    Ok(())
}

fn present_slot() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / SLOT.as_secs()
}

#[cfg(test)]
mod tests {
    use ledger::{ArchiveOffset, Uploaded};

    use super::*;

    #[test]
    fn every_object_is_read_once_in_any_thirty_days() {
        let (upkeep, mut watermark) = (Upkeep::default(), Watermark::default());
        for segment in 0..20_000 {
            let (from, to) = (ArchiveOffset(segment), ArchiveOffset(segment + 1));
            watermark.raise(Uploaded::new(if segment < 777 { 1 } else { 2 }, from, to));
        }
        *upkeep.led.lock() = vec![(PartitionId(3), watermark.clone())];
        let slots = Duration::from_hours(30 * 24).as_secs() / SLOT.as_secs();
        let mut read: Vec<_> = (0..slots).flat_map(|it| upkeep.due_in(3_000_001 + it)).collect();
        read.sort();
        let name = |it| crate::archive::object_name(&watermark, PartitionId(3), it).unwrap();
        assert!(read.into_iter().eq((0..20_000).map(name)));
    }
}
