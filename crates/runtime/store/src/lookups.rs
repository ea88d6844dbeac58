//! Answers the deduplication lookups that memory alone could not, on two threads of their own.
//!
//! Once the Bloom filters have outgrown their memory, every lookup comes here and needs a page from
//! each old run. All the reads of a round are therefore started before any is waited for, so that
//! they overlap.

use std::io;
use std::sync::mpsc::{Receiver, Sender};

use node::disk::{Done, Lookup, LookupResult};

use crate::archive::{Candidates, IndexResult};
use crate::partitions::Storage;

/// Enough to keep a disk busy, and few enough that the log's sync does not wait long behind them.
const ROUND_LOOKUPS_MAX: usize = 32;

pub type DecisionReads = Vec<(Lookup, Candidates)>;

/// Answers the lookups of new IDs. The others go on to `read_decisions`, so that no new transfer
/// waits while a retry's record is read from the disk.
pub fn look_up(
    storage: &Storage,
    jobs: Receiver<Vec<Lookup>>,
    decision_reads: &Sender<DecisionReads>,
) -> io::Result<()> {
    while let Ok(mut lookups) = jobs.recv() {
        lookups.extend(jobs.try_iter().flatten());
        for round in lookups.chunks(ROUND_LOOKUPS_MAX) {
            storage.control.check()?;
            let remaining = check_filters(storage, round);
            let found = find(storage, remaining);
            if !found.is_empty() {
                // The queue is closed only if the store has halted.
                drop(decision_reads.send(found));
            }
        }
    }
    Ok(())
}

/// Answers the lookups that the Bloom filters rule out, and returns the rest.
fn check_filters(storage: &Storage, round: &[Lookup]) -> Vec<Lookup> {
    round.iter().for_each(|lookup| storage.of(lookup.partition).archive.prefetch(lookup.id));
    let (mut answered, mut remaining) = (Vec::with_capacity(round.len()), Vec::new());
    for &lookup in round {
        match storage.of(lookup.partition).archive.rule_out_reading_filters(lookup.id) {
            Some(position) => answered.push((lookup, LookupResult::AbsentBelow(position))),
            None => remaining.push(lookup),
        }
    }
    report(storage, answered);
    remaining
}

/// Answers the lookups for which the index has no candidate, and returns the rest.
fn find(storage: &Storage, lookups: Vec<Lookup>) -> DecisionReads {
    let (mut answered, mut found) = (Vec::new(), Vec::new());
    for lookup in lookups {
        match storage.of(lookup.partition).archive.find(lookup.id) {
            IndexResult::At(candidates) => found.push((lookup, candidates)),
            IndexResult::NotBelow(position) => {
                answered.push((lookup, LookupResult::AbsentBelow(position)))
            }
            IndexResult::Unknown => answered.push((lookup, LookupResult::Unreadable)),
        }
    }
    report(storage, answered);
    found
}

pub fn read_decisions(storage: &Storage, jobs: Receiver<DecisionReads>) -> io::Result<()> {
    for found in jobs {
        let read_decision = |(lookup, candidates): (Lookup, _)| {
            (lookup, storage.of(lookup.partition).archive.read_decision(lookup.id, candidates))
        };
        report(storage, found.into_iter().map(read_decision).collect());
    }
    Ok(())
}

fn report(storage: &Storage, findings: Vec<(Lookup, LookupResult)>) {
    if !findings.is_empty() {
        storage.control.done(Done::LookedUp(findings));
    }
}
