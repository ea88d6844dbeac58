//! Reads and raises the mark on a thread of its own, so that no payment waits for a store. The crate `replication` says
//! what the mark is for, and when to raise it.
//!
//! A store that could not be written for some time has a mark that is too low. It would let disks pass that have gone
//! back to any moment of that time. So a node notes such stores on its own disk, and every copy of that disk from that
//! time then says that they are not to be relied on.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::Result;
use config::Cluster;
use node::ReplicationStage;
use objects::{MarkCopy, Stores};
use replication::{Mark, MarkFound};
use uuid::Uuid;

use crate::object_stores::open_mark_stores;

/// The file in the data directory that lists the stores which are behind, one on each line.
const NOTE: &str = "stores-behind-the-mark";
/// How long a store may fail before it counts as behind. One that loses its power just before the nodes do must not.
const BEHIND_AFTER: Duration = Duration::from_secs(5);

/// The event loop's end of the thread.
pub(crate) struct Marker {
    requests: Sender<Option<Mark>>,
    answers: Receiver<MarkFound>,
}

impl Marker {
    /// `has_data` says whether the data directory had any log at this start.
    pub fn start(stores: Option<Stores>, ledger: Uuid, data: &Path, has_data: bool) -> Self {
        let mut keeper = Keeper::new(stores, ledger, data, has_data);
        let ((requests, asked), (answer, answers)) = (mpsc::channel(), mpsc::channel());
        crate::spawn("mark", move || {
            asked.iter().for_each(|own| drop(answer.send(keeper.raise(own, Instant::now()))));
        });
        Self { requests, answers }
    }

    pub fn follow(&self, stage: &mut ReplicationStage) {
        self.answers.try_iter().for_each(|found| stage.mark_raised(found));
        stage.mark_to_raise().into_iter().for_each(|own| drop(self.requests.send(own)));
    }
}

struct Keeper {
    stores: Option<Stores>,
    ledger: Uuid,
    note: PathBuf,
    /// What the note says. It is `None` if there is no note, or it cannot be read.
    behind: Option<BTreeSet<String>>,
    is_note_unreadable: bool,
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
        let (note, behind) = (data.join(NOTE), stores_behind(data));
        let has_no_note = behind.as_ref().is_err_and(|it| it.kind() == ErrorKind::NotFound);
        Self {
            stores,
            ledger,
            note,
            is_note_unreadable: behind.is_err() && !has_no_note,
            behind: behind.ok(),
            is_first_run: has_data && has_no_note,
            has_found_one: false,
            owed: BTreeMap::new(),
        }
    }

    fn raise(&mut self, own: Option<Mark>, now: Instant) -> MarkFound {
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
        // An empty disk has no note. Its site must still be able to give the word, or it could never be refilled.
        let is_behind = |store: &String| {
            self.behind.as_ref().map_or(self.is_note_unreadable, |it| it.contains(store))
        };
        let mut found = summarise(&copies, is_behind);
        self.has_found_one |= found.mark.is_some();
        // These may be copies from before the upgrade, which only a store that answers can rule out.
        if self.is_first_run && found.fault.is_none() {
            (found.is_current, found.mark) = (true, found.mark.or(Some(Mark::default())));
        }
        // Until this node has commits to write, it only reads, or gives a new ledger its empty mark.
        if let Some(own) = own.filter(|own| *own != Mark::default()) {
            self.note_who_is_behind(&copies, &own, now);
            // Operators need not hear of a moment's trouble.
            found.fault.take_if(|_| self.behind.iter().all(BTreeSet::is_empty));
        }
        found
    }

    /// A write that has timed out may still arrive, and so may another node's. So a store is judged by what it has.
    fn note_who_is_behind(&mut self, copies: &[MarkCopy], own: &Mark, now: Instant) {
        let mut behind = BTreeSet::new();
        for MarkCopy { store, found, fault } in copies {
            let found = found.as_deref().and_then(decode);
            let has_caught_up =
                |(_, owed): &(_, Mark)| found.as_ref().is_some_and(|it| it.covers(owed));
            let has_caught_up = fault.is_none() || self.owed.get(store).is_some_and(has_caught_up);
            if has_caught_up {
                self.owed.remove(store);
            }
            let Some(fault) = fault else { continue };
            let (since, _) = self.owed.entry(store.clone()).or_insert_with(|| (now, own.clone()));
            if self.behind.iter().any(|it| it.contains(store)) && !has_caught_up {
                behind.insert(store.clone());
            } else if now >= *since + BEHIND_AFTER {
                tracing::warn!(%fault, "cannot raise the mark in the store {store}");
                behind.insert(store.clone());
            }
        }
        let text = String::from_iter(behind.iter().map(|store| format!("{store}\n")));
        // A disk that fails here will also fail the log, which stops the node.
        if self.behind.as_ref() != Some(&behind) && config::save_public(&self.note, &text).is_ok() {
            (self.behind, self.is_first_run) = (Some(behind), false);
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

/// The stores that the node of this data directory has last noted to be behind.
pub(crate) fn stores_behind(data: &Path) -> std::io::Result<BTreeSet<String>> {
    Ok(std::fs::read_to_string(data.join(NOTE))?.lines().map(str::to_owned).collect())
}

fn summarise(copies: &[MarkCopy], is_behind: impl Fn(&String) -> bool) -> MarkFound {
    let (mut found, mut faults) = (MarkFound::default(), Vec::new());
    for MarkCopy { store, found: stored, fault } in copies {
        if let Some(mark) = stored.as_deref().and_then(decode) {
            found.mark.get_or_insert_default().raise_to(&mark);
            found.is_current |= !is_behind(store);
        }
        faults.extend(fault.iter().map(|fault| format!("the mark's store {store} {fault}")));
    }
    MarkFound { fault: (!faults.is_empty()).then(|| faults.join("; ")), ..found }
}

fn decode(stored: &[u8]) -> Option<Mark> {
    serde_json::from_slice(stored).ok()
}

#[cfg(test)]
mod tests {
    use objects::Fault;

    use super::*;

    #[test]
    fn a_store_whose_writes_time_out_is_behind_only_if_they_do_not_arrive() {
        let mark = |index: u32| {
            let commit =
                format!(r#"{{"position": {{"term": 2, "index": {index}}}, "fingerprint": 7}}"#);
            format!(r#"{{"commits": {{"0": {commit}}}}}"#).into_bytes()
        };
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
            keeper.note_who_is_behind(&[copy("slow", second), copy("stuck", 1)], &own, now);
            let expected = BTreeSet::from_iter((second > 5).then(|| "stuck".to_owned()));
            assert_eq!(stores_behind(data.path()).unwrap(), expected, "after {second} s");
        }
    }
}
