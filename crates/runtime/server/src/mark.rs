//! Reads and raises the mark on a thread of its own, so that no payment waits for a store. The crate `replication` says
//! what the mark is for, and when to raise it.
//!
//! A store that could not be written for some time has a mark that is too low. It would let disks pass that have gone
//! back to any moment of that time. So a node lists on its own disk the stores that are taking its mark, and every
//! copy of that disk then says which may be relied on. It lists the witness too, unless that has been cut off.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::Result;
use config::Cluster;
use ledger::Rules;
use node::ReplicationStage;
use objects::{MarkCopy, Stores};
use replication::{Mark, MarkFound};
use uuid::Uuid;

use crate::object_stores::open_mark_stores;

/// The file in the data directory that lists the places which are current, one on each line.
const NOTE: &str = "places-with-the-mark";
/// How long a store may fail before it counts as behind. One that loses its power just before the nodes do must not.
const BEHIND_AFTER: Duration = Duration::from_secs(5);

/// The event loop's end of the thread.
pub(crate) struct Marker {
    /// What to write, and what the witness has.
    requests: Sender<(Option<Mark>, Mark)>,
    answers: Receiver<MarkFound>,
}

impl Marker {
    /// `has_data` says whether the data directory had any log at this start.
    pub fn start(stores: Option<Stores>, ledger: Uuid, data: &Path, has_data: bool) -> Self {
        let mut keeper = Keeper::new(stores, ledger, data, has_data);
        let ((requests, asked), (answer, answers)) = (mpsc::channel(), mpsc::channel());
        crate::spawn("mark", move || {
            for (own, of_witness) in asked {
                let _ = answer.send(keeper.raise(own, of_witness, Instant::now()));
            }
        });
        Self { requests, answers }
    }

    pub fn follow(&self, stage: &mut ReplicationStage) {
        self.answers.try_iter().for_each(|found| stage.mark_raised(found));
        if let Some(own) = stage.mark_to_raise() {
            let _ = self.requests.send((own, stage.mark_of_witness()));
        }
    }
}

/// A store or the witness, after one attempt to raise the mark.
struct Place {
    name: String,
    found: Option<Mark>,
    /// What to tell operators, unless it is known to have the mark of this attempt.
    fault: Option<String>,
}

impl Place {
    fn of_store(MarkCopy { store, found, fault }: &MarkCopy) -> Self {
        let fault =
            fault.as_ref().map(|it| format!("cannot raise the mark in the store {store}: it {it}"));
        Self { name: store.clone(), found: found.as_deref().and_then(decode), fault }
    }

    fn of_witness(has: Mark, own: &Mark) -> Self {
        let fault =
            "the witness has not heard of the latest commits, so a full stop would need the mark";
        let fault = (!has.covers(own)).then(|| fault.into());
        Self { name: MarkFound::WITNESS.into(), found: Some(has), fault }
    }
}

struct Keeper {
    stores: Option<Stores>,
    ledger: Uuid,
    note: PathBuf,
    /// What the note says. It is `None` if there is no note.
    current: Option<BTreeSet<String>>,
    /// Whether the disk is from a release that kept no mark, and this is its first start since. No store can have a
    /// mark then, and waiting for one would make every upgrade that stops all the nodes need a vouch.
    is_first_run: bool,
    /// Whether any store has shown this process a mark.
    has_found_one: bool,
    /// For each store, the oldest mark that it has failed to take and has not been seen to have since, and when that was.
    owed: BTreeMap<String, (Instant, Mark)>,
}

impl Keeper {
    fn new(stores: Option<Stores>, ledger: Uuid, data: &Path, has_data: bool) -> Self {
        let (note, current) = (data.join(NOTE), read_note(data));
        Self {
            stores,
            ledger,
            note,
            is_first_run: has_data && current.is_none(),
            current,
            has_found_one: false,
            owed: BTreeMap::new(),
        }
    }

    fn raise(&mut self, own: Option<Mark>, of_witness: Mark, now: Instant) -> MarkFound {
        let raise = |stored: Option<&[u8]>| {
            let mut mark = match stored.and_then(decode) {
                // The node has yet to compare it with its logs, and it may be the only evidence of a loss.
                Some(_) if !self.has_found_one => return None,
                stored => stored.unwrap_or_default(),
            };
            mark.raise_to(own.as_ref()?);
            Some(serde_json::to_vec(&mark).expect("a mark is plain data"))
        };
        let copies = self.stores.as_ref().map(|stores| stores.raise_mark(self.ledger, raise));
        let copies = copies.unwrap_or_default();
        let mut found = summarise(&copies, |store| self.is_behind(store));
        found.was_witness_behind = self.is_behind(MarkFound::WITNESS);
        self.has_found_one |= found.mark.is_some();
        // These may be copies from before the upgrade, which only a store that answers can rule out.
        if self.is_first_run && found.fault.is_none() {
            (found.is_current, found.mark) = (true, found.mark.or(Some(Mark::default())));
        }
        // Until this node has commits to write, it only reads, or gives a new ledger its empty mark.
        if let Some(own) = own.filter(|own| *own != Mark::default()) {
            let places = copies.iter().map(Place::of_store);
            self.note_who_is_behind(places.chain([Place::of_witness(of_witness, &own)]), &own, now);
            // Operators need not hear of a moment's trouble.
            found.fault.take_if(|_| !copies.iter().any(|it| self.is_behind(&it.store)));
        }
        found
    }

    /// An empty disk has no note. Its site must still be able to give the word, or it could never be refilled.
    fn is_behind(&self, place: &str) -> bool {
        self.current.as_ref().is_some_and(|current| !current.contains(place))
    }

    /// A write that has timed out may still arrive, and so may another node's. So a store is judged by what it has.
    fn note_who_is_behind(
        &mut self,
        places: impl Iterator<Item = Place>,
        own: &Mark,
        now: Instant,
    ) {
        let mut current = BTreeSet::new();
        for Place { name, found, fault } in places {
            let has_caught_up =
                |(_, owed): &(_, Mark)| found.as_ref().is_some_and(|it| it.covers(owed));
            let has_caught_up = fault.is_none() || self.owed.get(&name).is_some_and(has_caught_up);
            if has_caught_up {
                self.owed.remove(&name);
            }
            if let Some(fault) = fault {
                let stays_behind = self.is_behind(&name) && !has_caught_up;
                let (since, _) =
                    self.owed.entry(name.clone()).or_insert_with(|| (now, own.clone()));
                if stays_behind {
                    continue;
                } else if now >= *since + BEHIND_AFTER {
                    tracing::warn!("{fault}");
                    continue;
                }
            }
            current.insert(name);
        }
        let text = String::from_iter(current.iter().map(|place| format!("{place}\n")));
        // A disk that fails here will also fail the log, which stops the node.
        if self.current.as_ref() != Some(&current) && config::save_public(&self.note, &text).is_ok()
        {
            (self.current, self.is_first_run) = (Some(current), false);
        }
    }
}

/// Reads the mark for a disaster recovery, and changes nothing. It also returns the stores that have one.
pub fn read_mark(cluster: &Cluster) -> Result<(MarkFound, Vec<String>)> {
    let copies = open_mark_stores(cluster)?.map(|it| it.raise_mark(cluster.id, |_| None));
    let copies = copies.unwrap_or_default();
    let having = copies.iter().filter(|it| it.found.is_some()).map(|it| it.store.clone());
    Ok((summarise(&copies, |_| false), having.collect()))
}

/// The places on which a recovery may rely, by the word of this data directory. It is `None` if that has no word.
///
/// Until a disk has version 10, release 9 may have run on it. That raises no mark, and leaves the note as it was.
pub(crate) fn current_places(data: &Path, version: Option<Rules>) -> Option<BTreeSet<String>> {
    let noted = read_note(data);
    if version.is_none_or(|it| it >= Rules::V10) {
        return noted;
    }
    let has_witness = noted.is_none_or(|it| it.contains(MarkFound::WITNESS));
    Some(BTreeSet::from_iter(has_witness.then(|| MarkFound::WITNESS.into())))
}

/// It is `None` if there is no note. One that cannot be read lists nothing.
fn read_note(data: &Path) -> Option<BTreeSet<String>> {
    match std::fs::read_to_string(data.join(NOTE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        read => Some(read.unwrap_or_default().lines().map(str::to_owned).collect()),
    }
}

fn summarise(copies: &[MarkCopy], is_behind: impl Fn(&str) -> bool) -> MarkFound {
    let (mut found, mut faults) = (MarkFound::default(), Vec::new());
    for MarkCopy { store, found: stored, fault } in copies {
        if let Some(mark) = stored.as_deref().and_then(decode) {
            found.mark.get_or_insert_default().raise_to(&mark);
            found.is_current |= !is_behind(store);
        }
        faults.extend(fault.iter().map(|fault| format!("the mark's store {store} {fault}")));
    }
    let fault = (!faults.is_empty()).then(|| faults.join("; "));
    MarkFound { fault, has_places: !copies.is_empty(), ..found }
}

fn decode(stored: &[u8]) -> Option<Mark> {
    serde_json::from_slice(stored).ok()
}

#[cfg(test)]
mod tests {
    use objects::Fault;

    use super::*;

    fn mark(index: u32) -> Vec<u8> {
        let commit =
            format!(r#"{{"position": {{"term": 2, "index": {index}}}, "fingerprint": 7}}"#);
        format!(r#"{{"commits": {{"0": {commit}}}}}"#).into_bytes()
    }

    #[test]
    fn a_copy_of_the_disk_says_that_the_witness_was_behind_once_it_has_stood_still_for_some_seconds()
     {
        let (data, began) = (tempfile::tempdir().unwrap(), Instant::now());
        let start = || Keeper::new(None, Uuid::nil(), data.path(), true);
        let mut keeper = start();
        for second in 1..=30 {
            // It is always a little behind, and hears nothing from the tenth second to the twentieth.
            let heard = if (10..20).contains(&second) { 9 } else { second };
            let [own, has] = [second + 1, heard].map(|it| decode(&mark(it)).unwrap());
            keeper.raise(Some(own), has, began + second * Duration::from_secs(1));
            let found = start().raise(None, Mark::default(), began);
            assert_eq!(found.was_witness_behind, (14..20).contains(&second), "after {second} s");
        }
    }

    #[test]
    fn a_store_whose_writes_time_out_is_behind_only_if_they_do_not_arrive() {
        let (data, began) = (tempfile::tempdir().unwrap(), Instant::now());
        let mut keeper = Keeper::new(None, Uuid::nil(), data.path(), false);
        for second in 1..=15 {
            let copy = |store: &str, has| MarkCopy {
                store: store.into(),
                found: Some(mark(has)),
                fault: Some(Fault::Slow),
            };
            let (own, now) =
                (decode(&mark(second + 2)).unwrap(), began + second * Duration::from_secs(1));
            let copies = [copy("slow", second), copy("stuck", 1)];
            keeper.note_who_is_behind(copies.iter().map(Place::of_store), &own, now);
            let noted = ["slow", "stuck"].map(|it| read_note(data.path()).unwrap().contains(it));
            assert_eq!(noted, [true, second <= 5], "after {second} s");
        }
        assert!(keeper.is_behind("one that this node has never raised"));
    }
}
