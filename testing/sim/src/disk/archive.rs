//! One node's copy of a partition's archive, which follows the same rules as the real store's.
//!
//! A byte is *confirmed* once the node has written it in a batch of its own, or once a checkpoint
//! covers it. A confirmed byte never changes. Any other bytes were left behind by a crash or an
//! interrupted state transfer. No reader sees those, and they are truncated when different bytes
//! arrive.
//!
//! A *gap* is a range that a state transfer has left for later. Its bytes are kept here all along, and are
//! shown to no reader until a peer that has them has been reached.
//!
//! Nothing here consults the reference archive. If two nodes' histories diverge, their answers
//! diverge too, and the checks can see that.

use std::collections::HashMap;
use std::ops::Range;
use std::rc::Rc;

use ledger::{ArchiveBatch, ArchiveOffset, Record, StepKey};
use node::disk::LookupResult;

/// A clone shares the bytes until one side changes them, so snapshots and copies are cheap.
#[derive(Clone, Default)]
pub struct Archive {
    records: Rc<Records>,
    confirmed: ArchiveOffset,
    /// Lookups see only the bytes below this offset. It lags behind `confirmed`, as it does in the
    /// real store.
    searchable: ArchiveOffset,
    pub gap: Option<Gap>,
}

#[derive(Clone)]
pub struct Gap {
    pub bytes: Range<ArchiveOffset>,
    /// The index of the checkpoint that came with it.
    pub checkpoint: u64,
    /// Whether the index of its IDs has been copied.
    pub is_indexed: bool,
}

#[derive(Clone, Default)]
struct Records {
    bytes: Vec<u8>,
    decisions: HashMap<StepKey, ArchiveOffset>,
}

/// The bytes that were offered differ from bytes that are confirmed here.
#[derive(Debug, Eq, PartialEq)]
pub struct OtherHistory;

impl Archive {
    /// The end of all the bytes, confirmed or not.
    pub fn end(&self) -> ArchiveOffset {
        ArchiveOffset(self.records.bytes.len() as u64)
    }

    pub fn confirmed(&self) -> &[u8] {
        &self.records.bytes[..self.confirmed.0 as usize]
    }

    pub fn searchable(&self) -> ArchiveOffset {
        self.searchable
    }

    /// The length of the gap, once a checkpoint beyond it has been confirmed.
    pub fn missing(&self) -> u64 {
        let gap = self.gap.as_ref().filter(|gap| gap.bytes.end <= self.confirmed);
        gap.map_or(0, |gap| gap.bytes.end.0 - gap.bytes.start.0)
    }

    /// Whether a peer could copy these bytes from here.
    pub fn has(&self, bytes: Range<ArchiveOffset>) -> bool {
        let is_apart = |gap: &Gap| bytes.end <= gap.bytes.start || gap.bytes.end <= bytes.start;
        bytes.is_empty() || bytes.end <= self.confirmed && self.gap.as_ref().is_none_or(is_apart)
    }

    /// The store cuts an archive back to a gap that no checkpoint has confirmed, as it writes there.
    pub fn drop_unconfirmed_gap(&mut self) {
        if self.gap.take_if(|gap| gap.bytes.end > self.confirmed).is_some() {
            self.truncate(self.confirmed);
        }
    }

    /// Appends a batch that this node has produced. The batch must start within the confirmed bytes
    /// or at their end.
    pub fn append(&mut self, batch: &ArchiveBatch) -> Result<(), OtherHistory> {
        let held = &self.confirmed()[batch.start.0 as usize..];
        let overlap = held.len().min(batch.bytes.len());
        if held[..overlap] != batch.bytes[..overlap] {
            return Err(OtherHistory);
        }
        self.put_after_confirmed(&batch.bytes[overlap..]);
        self.confirmed = self.confirmed.max(batch.end());
        Ok(())
    }

    /// Copies a peer's complete records up to `to`, and leaves them unconfirmed.
    ///
    /// Like the real store, it compares only the last of the bytes that are confirmed here with the
    /// peer's.
    pub fn copy(&mut self, peer: &Self, to: ArchiveOffset) -> Result<(), OtherHistory> {
        let theirs = &peer.confirmed()[..to.0 as usize];
        let shared = self.confirmed().len().min(theirs.len());
        let compared = shared.saturating_sub(Record::LEN_MAX)..shared;
        if self.confirmed()[compared.clone()] != theirs[compared] {
            return Err(OtherHistory);
        }
        self.put_after_confirmed(&theirs[shared..]);
        Ok(())
    }

    /// Confirms the bytes below `end`, and lets lookups see them.
    pub fn publish(&mut self, end: ArchiveOffset) {
        assert!(
            end <= self.end(),
            "a checkpoint or a batch counts on bytes that the archive lacks"
        );
        (self.confirmed, self.searchable) = (self.confirmed.max(end), self.searchable.max(end));
    }

    /// Resets the archive to what a new process would find. The complete records below `kept`
    /// remain, and those below `checkpointed` are confirmed.
    pub fn reopen(&mut self, checkpointed: ArchiveOffset, kept: ArchiveOffset) {
        (self.confirmed, self.searchable) = (checkpointed, checkpointed);
        if kept < self.end() {
            let gap = self.gap.as_ref().filter(|gap| gap.bytes.end > checkpointed);
            let kept = if gap.is_some() { checkpointed } else { kept };
            let tail = self.records.bytes[checkpointed.0 as usize..kept.0 as usize].to_vec();
            self.truncate(checkpointed);
            self.put_after_confirmed(&tail);
        }
    }

    pub fn find(&self, id: StepKey) -> LookupResult {
        let position =
            self.records.decisions.get(&id).filter(|&&position| position < self.searchable);
        match &self.gap {
            Some(gap) if !gap.is_indexed && position.is_none_or(|&it| it >= gap.bytes.start) => {
                return LookupResult::AbsentBelow(gap.bytes.start.min(self.searchable));
            }
            Some(gap) if position.is_some_and(|it| gap.bytes.contains(it)) => {
                return LookupResult::Unreadable;
            }
            _ => {}
        }
        match position
            .map(|&at| (self.record(at).and_then(|it| LookupResult::of_record(it, at)), at))
        {
            Some((Some((_, found)), _)) => found,
            Some(other) => panic!("the index has {id:?} at {other:?}"),
            None => LookupResult::AbsentBelow(self.searchable),
        }
    }

    /// Returns `None` unless a confirmed record starts there.
    pub fn record(&self, at: ArchiveOffset) -> Option<Record> {
        if self.gap.as_ref().is_some_and(|gap| gap.bytes.contains(&at)) {
            return None;
        }
        Record::decode(self.confirmed().get(at.0 as usize..)?, at).ok().map(|(record, _)| record)
    }

    /// Writes bytes after the confirmed ones. Unconfirmed bytes are kept if they agree with the new
    /// ones. An incomplete record at the end is dropped.
    fn put_after_confirmed(&mut self, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.drop_unconfirmed_gap();
        }
        let start = self.confirmed.0 as usize;
        let unconfirmed = &self.records.bytes[start..];
        if unconfirmed.starts_with(bytes) {
            return;
        }
        if !bytes.starts_with(unconfirmed) {
            self.truncate(self.confirmed);
        }
        let records = Rc::make_mut(&mut self.records);
        while let at = ArchiveOffset(records.bytes.len() as u64)
            && let rest = &bytes[records.bytes.len() - start..]
            && let Ok((record, len)) = Record::decode(rest, at)
        {
            if let Some(key) = record.decided_key() {
                records.decisions.entry(key).or_insert(at);
            }
            records.bytes.extend(&rest[..len]);
        }
    }

    fn truncate(&mut self, to: ArchiveOffset) {
        self.gap.take_if(|gap| gap.bytes.end > to);
        let records = Rc::make_mut(&mut self.records);
        records.bytes.truncate(to.0 as usize);
        records.decisions.retain(|_, &mut position| position < to);
    }
}

#[cfg(test)]
mod tests {
    use ledger::{Decision, DeclineReason, Outcome, Transfer};

    use super::*;

    const ID: StepKey = StepKey { id: ledger::TransferId(1), number: 0 };
    const DECLINED: Outcome = Outcome::Declined(DeclineReason::InsufficientFunds);

    fn decision(outcome: Outcome) -> Decision {
        let [debit, credit] = [1, 2].map(|account: u64| account.try_into().unwrap());
        Decision {
            transfer: Transfer::new(ID.id, debit, credit, 5.try_into().unwrap()).unwrap(),
            outcome,
            time: Default::default(),
        }
    }

    fn found(outcome: Outcome) -> LookupResult {
        LookupResult::Decided(Box::new(decision(outcome).into()), ArchiveOffset(0))
    }

    fn batch(outcome: Outcome) -> ArchiveBatch {
        let mut batch = ArchiveBatch::default();
        batch.push(&Record::Decided(decision(outcome)));
        batch
    }

    fn archive_of(outcome: Outcome) -> Archive {
        let mut archive = Archive::default();
        archive.append(&batch(outcome)).unwrap();
        archive.publish(archive.end());
        archive
    }

    #[test]
    fn forked_archives_give_different_answers_and_refuse_each_others_bytes() {
        let (mut ours, theirs) = (archive_of(Outcome::Settled), archive_of(DECLINED));
        assert_eq!(ours.append(&batch(DECLINED)), Err(OtherHistory));
        assert_eq!(ours.copy(&theirs, theirs.end()), Err(OtherHistory));
        assert_eq!(ours.find(ID), found(Outcome::Settled));
        assert_eq!(theirs.find(ID), found(DECLINED));
    }

    #[test]
    fn unconfirmed_bytes_are_shown_to_nobody_and_give_way_to_different_ones() {
        let (mut ours, theirs) = (Archive::default(), archive_of(DECLINED));
        ours.copy(&theirs, theirs.end()).unwrap();
        assert_eq!(ours.end(), theirs.end());
        assert_eq!(ours.find(ID), LookupResult::AbsentBelow(ArchiveOffset(0)));
        assert!(ours.record(ArchiveOffset(0)).is_none());

        ours.append(&batch(Outcome::Settled)).unwrap();
        ours.publish(ours.end());
        assert_eq!(ours.find(ID), found(Outcome::Settled));
    }
}
