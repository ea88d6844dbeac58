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
    let hints = std::env::var("HINTS").map_or(true, |it| it == "1");
    let threads: usize = std::env::var("THREADS").map_or(1, |it| it.parse().unwrap());
    if threads > 1 {
        std::thread::scope(|scope| {
            let spawn = |_| {
                let (sender, rounds) = std::sync::mpsc::channel::<Vec<Lookup>>();
                scope.spawn(move || rounds.iter().for_each(|round| answer(shelves, &round, recalls, hints)));
                sender
            };
            let pool: Vec<_> = (0..threads).map(spawn).collect();
            let mut turns = pool.iter().cycle();
            for lookups in jobs {
                for share in lookups.chunks(lookups.len().div_ceil(threads)) {
                    turns.next().unwrap().send(share.to_vec()).unwrap();
                }
            }
        });
        return Ok(());
    }
    while let Ok(mut lookups) = jobs.recv() {
        lookups.extend(jobs.try_iter().flatten());
        for round in lookups.chunks(ROUND_LOOKUPS_MAX) {
            shelves.control.check()?;
            answer(shelves, round, recalls, hints);
        }
    }
    Ok(())
}

fn answer(shelves: &Shelves, round: &[Lookup], recalls: &Sender<Recalls>, hints: bool) {
    round.iter().filter(|_| hints).for_each(|lookup| shelves[lookup.partition].archive.prefetch(lookup.id));
    let (mut answered, mut found) = (Vec::with_capacity(round.len()), Vec::new());
    let mut doubtful = Vec::new();
    let sifts = hints && std::env::var("UNSIFTED").is_err();
    for &lookup in round {
        match sifts.then(|| shelves[lookup.partition].archive.sift_out(lookup.id)).flatten() {
            Some(position) => answered.push((lookup, Finding::AbsentBelow(position))),
            None => doubtful.push(lookup),
        }
    }
    for lookup in doubtful {
        match shelves[lookup.partition].archive.find(lookup.id) {
            Place::At(leads) => found.push((lookup, leads)),
            Place::NotBelow(position) => answered.push((lookup, Finding::AbsentBelow(position))),
            Place::Unknown => answered.push((lookup, Finding::Unreadable)),
        }
    }
    if !answered.is_empty() {
        shelves.control.done(Done::LookedUp(answered));
    }
    if !found.is_empty() {
        // The queue is closed only if the store has halted.
        drop(recalls.send(found));
    }
}

pub fn recall(shelves: &Shelves, jobs: Receiver<Recalls>) -> io::Result<()> {
    for found in jobs {
        let recall = |(lookup, leads): (Lookup, _)| {
            (lookup, shelves[lookup.partition].archive.recall(lookup.id, leads))
        };
        shelves.control.done(Done::LookedUp(found.into_iter().map(recall).collect()));
    }
    Ok(())
}
