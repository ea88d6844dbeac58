//! Keeps the items that a call has gathered from the partitions, and cuts them into pages.

use std::collections::VecDeque;

use ledger::{FeedCursor, FeedItem, Line, Notice, PartitionId, Timestamp};

use crate::Sealed;

/// The partitions' responses, in the order in which they came. None is empty.
#[derive(Default)]
pub(super) struct Gathered(Vec<Sealed<(PartitionId, Vec<FeedItem>)>>);

/// The items that are in no page yet.
pub(super) struct Pages {
    /// No list is empty, and no two are of the same partition.
    items: Vec<(PartitionId, VecDeque<FeedItem>)>,
    limit: usize,
}

impl Gathered {
    /// The items must follow those that the partition has given before.
    pub fn add(&mut self, partition: PartitionId, items: Vec<FeedItem>) {
        if !items.is_empty() {
            self.0.push((partition, items).into());
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn into_pages(self, limit: u16) -> Pages {
        let mut items = Vec::<(_, VecDeque<_>)>::new();
        for (partition, more) in self.0.into_iter().map(Sealed::open) {
            match items.iter_mut().find(|(known, _)| *known == partition) {
                Some((_, earlier)) => earlier.extend(more),
                None => items.push((partition, more.into())),
            }
        }
        Pages { items, limit: limit.max(1).into() }
    }
}

impl Pages {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn oldest_time(&self) -> Option<Timestamp> {
        self.items.iter().map(|(_, items)| items[0].time()).min()
    }

    /// Takes the oldest items, because their holds expire first, and moves each partition's place past its own.
    pub fn next_page(&mut self, places: &mut [FeedCursor]) -> (Vec<Notice>, Vec<Line>) {
        let (mut notices, mut postings) = (Vec::new(), Vec::new());
        while notices.len() + postings.len() < self.limit
            && let Some((partition, item)) = self.take_oldest()
        {
            places[partition.index()].pass(&item);
            match item {
                FeedItem::Posting(line) => postings.push(line),
                FeedItem::Notice(notice, by_operator) => {
                    notices.push(Notice { by_operator, ..*notice })
                }
            }
        }
        (notices, postings)
    }

    fn take_oldest(&mut self) -> Option<(PartitionId, FeedItem)> {
        let index = (0..self.items.len()).min_by_key(|&index| self.items[index].1[0].time())?;
        let (partition, items) = &mut self.items[index];
        let oldest = (*partition, items.pop_front()?);
        if items.is_empty() {
            self.items.remove(index);
        }
        Some(oldest)
    }
}
