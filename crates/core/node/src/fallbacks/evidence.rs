//! The facts that let a disk do without a fallback. `fallback_tracker` gathers them.

use std::cmp::Reverse;

use ledger::Epoch;
use serde::{Deserialize, Serialize};

/// Older spans in which a site was behind are forgotten, which can only make a disk keep more.
const BEHIND_SPANS_MAX: usize = 16;

/// Consecutive epochs, of which there is at least one.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub(crate) struct Span {
    first: Epoch,
    last: Epoch,
}

impl Span {
    #[cfg(test)]
    pub fn new(first: u64, last: u64) -> Self {
        Self { first: Epoch(first), last: Epoch(last) }
    }

    pub(crate) fn after(before: Epoch, last: Epoch) -> Option<Self> {
        (before < last).then_some(Self { first: before.next(), last })
    }

    pub fn last(self) -> Epoch {
        self.last
    }

    pub fn has(self, epoch: Epoch) -> bool {
        (self.first..=self.last).contains(&epoch)
    }
}

pub(crate) fn keep_later(known: &mut Option<Span>, heard: Option<Span>) {
    *known = known.iter().copied().chain(heard).max_by_key(|it| (it.last, Reverse(it.first)));
}

/// What a node has heard about one site.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct SiteEvidence {
    /// The epochs in which some leader found the site behind, in order and without overlaps.
    pub(crate) behind: Vec<Span>,
    pub(crate) partitions: Vec<PartitionEvidence>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub(crate) struct PartitionEvidence {
    /// The latest epochs in which the leader found that the site was not behind.
    pub(crate) kept_up: Option<Span>,
    /// The latest epochs to which one replica in the site could go back, by its log or its fallbacks.
    pub(crate) stored: Option<Span>,
}

impl SiteEvidence {
    pub(crate) fn merge(&mut self, heard: Self) {
        self.note_behind(heard.behind);
        for (known, heard) in self.partitions.iter_mut().zip(heard.partitions) {
            keep_later(&mut known.kept_up, heard.kept_up);
            keep_later(&mut known.stored, heard.stored);
        }
    }

    /// Spans that only touch stay apart, because the site may have caught up between them.
    pub(crate) fn note_behind(&mut self, spans: impl IntoIterator<Item = Span>) {
        self.behind.extend(spans);
        self.behind.sort();
        self.behind.dedup_by(|later, earlier| {
            let overlaps = earlier.has(later.first);
            if overlaps {
                earlier.last = earlier.last.max(later.last);
            }
            overlaps
        });
        self.behind.drain(..self.behind.len().saturating_sub(BEHIND_SPANS_MAX));
    }

    /// The last epoch in which the site kept up in every partition, and which it has stored in all.
    pub(crate) fn recoverable(&self) -> Option<Epoch> {
        let spans = || self.partitions.iter().flat_map(|it| [it.kept_up, it.stored]);
        let epoch = spans().map(|span| Some(span?.last)).min().flatten()?;
        spans().flatten().all(|span| span.has(epoch)).then_some(epoch)
    }
}
