//! Answers the lookups that memory alone could not, on two threads of their own.
//!
//! Once a history has outgrown the memory for its filters, that is every lookup, and each needs a page from
//! each old run. So all the reads of a round are started before any is waited for, and overlap.

use std::io;
use std::sync::mpsc::{Receiver, Sender};

use node::disk::{Done, Finding, Lookup};

use super::{Leads, Place};
use crate::shelves::Shelves;

/// Enough to keep a disk busy, and few enough that the log's sync does not wait long behind them.
const ROUND_LOOKUPS_MAX: usize = 32;

pub type Recalls = Vec<(Lookup, Leads)>;

/// New IDs are answered here. Old ones go on to `recall`, so that no new transfer waits while a retry's
/// record is read from a cold segment.
pub fn look_up(shelves: &Shelves, jobs: Receiver<Vec<Lookup>>, recalls: &Sender<Recalls>) -> io::Result<()> {
    while let Ok(mut lookups) = jobs.recv() {
        lookups.extend(jobs.try_iter().flatten());
        for round in lookups.chunks(ROUND_LOOKUPS_MAX) {
            shelves.control.check()?;
            let doubtful = sift(shelves, round);
            let found = find(shelves, doubtful);
            if !found.is_empty() {
                // The queue is closed only if the store has halted.
                drop(recalls.send(found));
            }
        }
    }
    Ok(())
}

/// Answers those that the filters rule out, and returns the rest.
fn sift(shelves: &Shelves, round: &[Lookup]) -> Vec<Lookup> {
    round.iter().for_each(|lookup| shelves.of(lookup.partition).archive.prefetch(lookup.id));
    let (mut answered, mut doubtful) = (Vec::with_capacity(round.len()), Vec::new());
    for &lookup in round {
        match shelves.of(lookup.partition).archive.sift_out(lookup.id) {
            Some(position) => answered.push((lookup, Finding::AbsentBelow(position))),
            None => doubtful.push(lookup),
        }
    }
    tell(shelves, answered);
    doubtful
}

/// Answers those for which the index has no lead, and returns the rest.
fn find(shelves: &Shelves, lookups: Vec<Lookup>) -> Recalls {
    let (mut answered, mut found) = (Vec::new(), Vec::new());
    for lookup in lookups {
        match shelves.of(lookup.partition).archive.find(lookup.id) {
            Place::At(leads) => found.push((lookup, leads)),
            Place::NotBelow(position) => answered.push((lookup, Finding::AbsentBelow(position))),
            Place::Unknown => answered.push((lookup, Finding::Unreadable)),
        }
    }
    tell(shelves, answered);
    found
}

pub fn recall(shelves: &Shelves, jobs: Receiver<Recalls>) -> io::Result<()> {
    for found in jobs {
        let recall = |(lookup, leads): (Lookup, _)| {
            (lookup, shelves.of(lookup.partition).archive.recall(lookup.id, leads))
        };
        tell(shelves, found.into_iter().map(recall).collect());
    }
    Ok(())
}

fn tell(shelves: &Shelves, findings: Vec<(Lookup, Finding)>) {
    if !findings.is_empty() {
        shelves.control.done(Done::LookedUp(findings));
    }
}
