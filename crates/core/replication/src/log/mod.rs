//! One replica's Raft log, as far as it is held in memory.
//!
//! ```text
//! base           window_start         applied            handed_out                    last
//!  | on disk only | kept for followers | held by the caller | waiting to be handed out    |
//! ```
//!
//! The caller is handed an entry as soon as it is known to be committed. The entry counts as
//! applied only once it is also on this disk, and the leader's commit index has reached it.
//!
//! The term and hash of every entry are known without the disk, so only a follower that is far behind causes
//! a read.
//!
//! Invariant: the window holds every entry that has not been applied.

pub mod config;
pub mod entry_id;
pub mod history;
pub mod marks;
pub mod samples;

use std::collections::VecDeque;

use bytes::Bytes;
use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use crate::log::config::{Applied, Control, LogConfig};
use crate::log::entry_id::EntryId;
use crate::log::history::{Fingerprint, History};
use crate::log::samples::{LastSamples, Sample, Samples};
use crate::log_id::LogId;
use crate::topology::voters::NodeSet;

/// What an entry costs beyond its payload, so that bounds in bytes hold for tiny entries too.
const ENTRY_OVERHEAD: u64 = 64;

/// The size of an entry in bytes, for flow control and memory limits.
pub fn weight(entry: &Entry) -> u64 {
    entry.data.len() as u64 + ENTRY_OVERHEAD
}

#[derive(Clone)]
pub struct Log {
    /// The entries up to and including this one have been compacted away.
    base: LogId,
    last: LogId,
    applied: LogId,
    /// The configuration as of `applied`.
    applied_config: LogConfig,
    handed_out: u64,
    history: History,
    /// Those of the entries through `applied`.
    samples: Box<Samples>,
    /// The hash of each entry from `base` on.
    hashes: VecDeque<Fingerprint>,
    window: VecDeque<Entry>,
    /// The control entries that have not been applied.
    controls: VecDeque<(LogId, Control)>,
    applied_bytes: u64,
    unapplied_bytes: u64,
    /// The total size of all the entries appended since this `Log` was created.
    appended_bytes: u64,
    /// The configuration that raft-rs reads when it starts.
    pub configuration: ConfState,
}

impl Log {
    /// An empty log that follows a checkpoint.
    pub fn after(applied: Applied) -> Self {
        let base = applied.log_id();
        Self {
            base,
            last: base,
            applied: base,
            applied_config: applied.log_config,
            handed_out: base.index,
            history: applied.history,
            samples: applied.samples,
            hashes: [applied.hash].into(),
            window: VecDeque::new(),
            controls: VecDeque::new(),
            applied_bytes: 0,
            unapplied_bytes: 0,
            appended_bytes: 0,
            configuration: ConfState::default(),
        }
    }

    pub fn base(&self) -> LogId {
        self.base
    }

    pub fn last(&self) -> LogId {
        self.last
    }

    pub fn applied(&self) -> LogId {
        self.applied
    }

    /// The index of the last entry that `hand_out_next` has returned.
    pub fn handed_out(&self) -> u64 {
        self.handed_out
    }

    pub fn unapplied_bytes(&self) -> u64 {
        self.unapplied_bytes
    }

    pub fn appended_bytes(&self) -> u64 {
        self.appended_bytes
    }

    pub fn position(&self, index: u64) -> Option<LogId> {
        let within = (self.base.index..=self.last.index).contains(&index);
        Some(LogId { term: self.history.term_at(index).filter(|_| within)?, index })
    }

    pub fn holds(&self, position: LogId) -> bool {
        self.position(position.index) == Some(position)
    }

    pub fn entry_id(&self, index: u64) -> Option<EntryId> {
        Some(EntryId { position: self.position(index)?, hash: self.hash_at(index)? })
    }

    pub fn hash_at(&self, index: u64) -> Option<Fingerprint> {
        self.hashes.get(usize::try_from(index.checked_sub(self.base.index)?).ok()?).copied()
    }

    pub fn last_entry(&self) -> EntryId {
        self.entry_id(self.last.index).expect("a log reaches its own end")
    }

    /// Whether it has this very entry, and not just one with the same term and index.
    pub fn has(&self, entry: EntryId) -> bool {
        self.entry_id(entry.position.index) == Some(entry)
    }

    /// Whether it has another entry with the same term and index.
    pub fn contradicts(&self, entry: EntryId) -> bool {
        self.entry_id(entry.position.index).is_some_and(|own| own.contradicts(entry))
    }

    /// The index of the oldest entry in memory.
    pub fn window_start(&self) -> u64 {
        self.last.index + 1 - self.window.len() as u64
    }

    /// The entries from `index` on, which must be in the window.
    pub fn entries_from(&self, index: u64) -> impl Iterator<Item = &Entry> {
        assert!(index >= self.window_start(), "the entry is no longer in memory");
        self.window.range((index - self.window_start()) as usize..)
    }

    /// It is `None` unless the entry is in memory, and still fits its running hash. A bit that has flipped in one
    /// copy must not look like another history.
    pub fn payload_fingerprint(&self, index: u64) -> Option<Fingerprint> {
        let entry = self.window.get(index.checked_sub(self.window_start())? as usize)?;
        self.entry_id(index - 1)?.precedes(entry).then(|| Fingerprint::of_payload(&entry.data))
    }

    fn sample(&self, index: u64) -> Sample {
        if index <= self.applied.index {
            return self.samples.get(self.applied.index, index);
        }
        self.payload_fingerprint(index).map(Fingerprint::sample).unwrap_or_default()
    }

    pub fn last_samples(&self, through: u64) -> LastSamples {
        LastSamples::through(through, |index| self.sample(index))
    }

    /// What a checkpoint at `index` keeps, which must not be below the applied index.
    pub fn samples_at(&self, index: u64) -> Box<Samples> {
        let mut samples = self.samples.clone();
        (self.applied.index + 1..=index).for_each(|it| samples.push(it, self.sample(it)));
        samples
    }

    /// What a checkpoint at `index` stores of this log. It must not be below the applied index.
    pub fn applied_at(&self, index: u64) -> Applied {
        let entry = self.entry_id(index).expect("only what is applied is compacted");
        Applied {
            index,
            term: entry.position.term,
            hash: entry.hash,
            log_config: self.config_at(index),
            history: self.history_at(index),
            samples: self.samples_at(index),
        }
    }

    pub fn history_at(&self, index: u64) -> History {
        self.history.through(index, &self.samples.pinned())
    }

    /// Keeps what it takes to compare a log that ends near `index`, however long this one grows.
    pub fn pin(&mut self, index: u64, is_needed: impl Fn(u64) -> bool) {
        self.samples.pin(self.applied.index, index, is_needed);
    }

    pub fn controls_after(&self, index: u64) -> impl Iterator<Item = (LogId, Control)> {
        self.controls.iter().filter(move |(position, _)| position.index > index).cloned()
    }

    /// The configuration as of `index`, which must not be below the applied index.
    pub fn config_at(&self, index: u64) -> LogConfig {
        let mut log_config = self.applied_config;
        for (position, control) in
            self.controls.iter().take_while(|(position, _)| position.index <= index)
        {
            log_config.note(position.index, control);
        }
        log_config
    }

    /// Every node that some replica may regard as a voter, given that the log is committed through
    /// `committed`.
    pub fn possible_voters(&self, committed: u64) -> NodeSet {
        let proposed = self.controls_after(committed).filter_map(|(_, control)| match control {
            Control::Voters(voters) => Some(voters),
            _ => None,
        });
        proposed
            .fold(self.config_at(committed).possible_voters, |possible, voters| possible | voters)
    }

    /// Whether some replica may go by voters that have an heir, given that the log is committed through `committed`.
    pub fn may_have_heir(&self, committed: u64) -> bool {
        self.config_at(committed).voters.has_heir
            || self.controls_after(committed).any(|(_, control)| control == Control::Heir(true))
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    /// Replaces whatever the log holds from this entry's index on.
    pub fn append(&mut self, entry: Entry) {
        assert!(self.handed_out < entry.index, "a committed entry is being replaced");
        assert!(entry.index <= self.last.index + 1, "a gap in the log");
        if entry.index <= self.last.index {
            let replaced = self.window.drain((entry.index - self.window_start()) as usize..);
            self.unapplied_bytes -= replaced.map(|entry| weight(&entry)).sum::<u64>();
            self.controls.retain(|(position, _)| position.index < entry.index);
        }
        self.last = LogId::of(&entry);
        self.hashes.truncate((entry.index - self.base.index) as usize);
        self.hashes.push_back(EntryId::of(&entry).hash);
        match Control::of(&entry) {
            Some(Control::Elected { incarnation }) => self.history.append(self.last, incarnation),
            control => {
                self.history.append(self.last, 0);
                self.controls.extend(control.map(|control| (self.last, control)));
            }
        }
        self.unapplied_bytes += weight(&entry);
        self.appended_bytes += weight(&entry);
        self.window.push_back(entry);
    }

    /// Returns the payload of the next entry, which must be committed. Control entries and Raft's
    /// no-op entries have an empty payload.
    pub fn hand_out_next(&mut self) -> Bytes {
        self.handed_out += 1;
        self.entries_from(self.handed_out).next().expect("the entry is in the log").data.clone()
    }

    /// Counts one more entry as applied, after which it may leave memory.
    pub fn apply_next(&mut self, window_bytes: u64) {
        assert!(self.applied.index < self.handed_out, "there is no entry to apply");
        self.samples.push(self.applied.index + 1, self.sample(self.applied.index + 1));
        let entry = &self.window[(self.applied.index + 1 - self.window_start()) as usize];
        self.applied = LogId::of(entry);
        self.unapplied_bytes -= weight(entry);
        self.applied_bytes += weight(entry);
        if let Some((position, control)) =
            self.controls.pop_front_if(|(at, _)| at.index == entry.index)
        {
            self.applied_config.note(position.index, &control);
        }
        while let Some(oldest) = self.window.pop_front_if(|_| self.applied_bytes > window_bytes) {
            self.applied_bytes -= weight(&oldest);
        }
    }

    /// Compacts the log up to `index`, which must have been applied.
    pub fn compact(&mut self, index: u64) {
        assert!(index <= self.applied.index, "compacting what is not applied");
        let base = self.position(index).expect("compacting backwards");
        self.hashes.drain(..(index - self.base.index) as usize);
        self.base = base;
        self.history.compact(index, &self.samples.pinned());
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(HardState::default(), self.configuration.clone()))
    }

    /// raft-rs asks only for entries that it has not applied, because it sends none to followers.
    fn entries(
        &self,
        low: u64,
        high: u64,
        _: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        Ok(self.entries_from(low).take((high - low) as usize).cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.position(index).ok_or(StorageError::Unavailable)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last.index)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payload_in_which_a_bit_has_flipped_gives_no_sample() {
        let mut entry = Entry { term: 1, index: 11, data: "paid".into(), ..Entry::default() };
        entry_id::stamp(&mut entry, Fingerprint::default());
        let [sound, flipped] = ["paid", "pain"].map(|data| {
            let mut log = Log::after(Applied::placeholder(10));
            log.append(Entry { data: data.into(), ..entry.clone() });
            log.hand_out_next();
            log.apply_next(0);
            log.last_samples(11)
        });
        assert!(sound != LastSamples::default() && !sound.differ_from(&flipped));
    }
}
