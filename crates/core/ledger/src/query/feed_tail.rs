//! The newest stable records of one partition, from which live feeds are read without a scan.
//!
//! The records are the very batches that go to the archive. They are walked once, to note where each followed member's
//! items lie, and an item is decoded only when a page takes it.
//!
//! Invariant: a tail is only a cache. It gives exactly what a scan would give, or else nothing, and the caller then
//! scans. So it never refuses a cursor. Every item is compared with the checksum of its feed, and a record that is
//! missing or damaged therefore cannot reach a page or a cursor.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use model::{ArchiveBatch, ArchiveOffset, FeedRole, MemberId, PartitionId, Record, Sealed};

use crate::{EpochEnd, FeedCursor, FeedItem, FeedRequest, FeedScanResult, Map};

/// What a replica tells its own node's [`FeedTail`], in this order.
#[derive(Clone, Debug)]
pub enum FeedNews {
    /// The next stable records.
    Records(Arc<ArchiveBatch>),
    /// The records so far are those of whole epochs.
    Stable(Sealed<EpochEnd>),
    /// A member is being followed. Its feed reaches this cursor at this offset, which need not be stable yet.
    Followed(Sealed<(MemberId, FeedCursor, ArchiveOffset)>),
}

#[derive(Debug)]
pub struct FeedTail {
    partition: PartitionId,
    /// They leave no gap, and reach `end`.
    batches: VecDeque<Arc<ArchiveBatch>>,
    end: Sealed<EpochEnd>,
    /// The memory that the batches take, and may take.
    bytes: usize,
    bytes_max: usize,
    feeds: Map<MemberId, Items>,
    /// The feeds that begin at an offset beyond `end`, in the order of those offsets.
    starting: VecDeque<Sealed<(MemberId, FeedCursor, ArchiveOffset)>>,
}

/// Where the newest items of one feed lie.
#[derive(Debug)]
struct Items {
    /// As the feed's index lists them.
    offsets: VecDeque<ArchiveOffset>,
    /// The number of the first of those, and the number after the last. Having both shows a bit that flips in either.
    first: u64,
    end: u64,
    /// The furthest cursor that is known to be right.
    checked: FeedCursor,
    has_grown: bool,
    was_read: bool,
}

impl FeedTail {
    pub fn new(partition: PartitionId, bytes_max: usize) -> Self {
        Self {
            partition,
            batches: VecDeque::new(),
            end: EpochEnd::default().into(),
            bytes: 0,
            bytes_max,
            feeds: Map::default(),
            starting: VecDeque::new(),
        }
    }

    /// Adds to `woken` the members whose followers should read again.
    pub fn take(&mut self, news: FeedNews, woken: &mut Vec<MemberId>) {
        match news {
            FeedNews::Records(batch) => self.append(batch, woken),
            FeedNews::Stable(end) => {
                if end.offset != self.end.offset {
                    self.clear(woken);
                }
                let has_closed = end.closed != mem::replace(&mut self.end, end).closed;
                for (&member, items) in &mut self.feeds {
                    woken.extend((mem::take(&mut items.has_grown) || has_closed).then_some(member));
                }
            }
            FeedNews::Followed(feed) => {
                if !self.starting.iter().any(|it| it.unchecked().0 == feed.unchecked().0) {
                    self.starting.push_back(feed);
                    self.start_feeds(self.end.offset);
                }
            }
        }
    }

    /// Forgets every feed, and adds their members to `woken`.
    pub fn clear(&mut self, woken: &mut Vec<MemberId>) {
        woken.extend(self.feeds.keys());
        *self = Self { end: self.end, ..Self::new(self.partition, self.bytes_max) };
    }

    /// Forgets the feeds that nobody has read since the last call, and adds their members to `woken`.
    pub fn sweep(&mut self, woken: &mut Vec<MemberId>) {
        let start = self.start();
        self.feeds.retain(|&member, items| {
            items.forget_before(start);
            woken.extend((!items.was_read).then_some(member));
            mem::take(&mut items.was_read)
        });
        self.shrink();
    }

    /// The memory that its records take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How many items the feed has after this cursor, if it is followed. They need not be in memory any more.
    pub fn items_after(&self, member: MemberId, after: FeedCursor) -> Option<u64> {
        Some(self.feeds.get(&member)?.end.saturating_sub(after.count))
    }

    /// Returns at most the request's `share` of the items after its cursor, or `None` if a scan must answer.
    pub fn read(&mut self, request: FeedRequest) -> Option<FeedScanResult> {
        let FeedRequest { member, after, completed, room, share } = request;
        let closed = Some(self.end.closed).filter(|&closed| closed >= completed)?;
        let Self { batches, feeds, .. } = self;
        let feed = feeds.get_mut(&member)?;
        feed.was_read = true;
        let (passed, left) =
            (after.count.checked_sub(feed.first)?, feed.end.checked_sub(after.count)?);
        if passed + left != feed.offsets.len() as u64 || left == 0 && after != feed.checked {
            return None;
        }
        let record_at = |at: ArchiveOffset| {
            let later = batches.partition_point(|batch| batch.start <= at);
            batches[later.checked_sub(1)?].record_at(at)
        };
        // As in a scan, the item after the cursor is compared even if the page has no room for it.
        let taken = left.min(room.min(share).into()) as usize;
        let (mut items, mut cursor) = (Vec::with_capacity(taken), after);
        for &at in feed.offsets.range(passed as usize..).take(taken.max(1)) {
            let (item, cutoff, mark) = FeedItem::of_listed(record_at(at)?, member, record_at)?;
            cursor.pass(&item);
            if cursor.mark != mark || cutoff <= completed {
                return None;
            }
            items.push(item);
        }
        items.truncate(taken);
        if cursor.count > feed.checked.count {
            feed.checked = cursor;
        }
        let complete_through = (taken as u64 == left).then_some(closed);
        Some(FeedScanResult { partition: self.partition, after, items, complete_through })
    }

    fn start(&self) -> ArchiveOffset {
        self.batches.front().map_or(self.end.offset, |oldest| oldest.start)
    }

    fn append(&mut self, batch: Arc<ArchiveBatch>, woken: &mut Vec<MemberId>) {
        let is_followed = !self.feeds.is_empty() || !self.starting.is_empty();
        if batch.start != self.end.offset || is_followed && self.walk(&batch).is_none() {
            self.clear(woken);
        }
        self.end.change(|end| end.offset = batch.end());
        self.bytes += batch.capacity_in_bytes();
        self.batches.push_back(batch);
        self.shrink();
    }

    /// Fails if a record is damaged, since it could be any member's.
    fn walk(&mut self, batch: &ArchiveBatch) -> Option<()> {
        let (start, mut at, mut owner) = (self.start(), batch.start, None);
        let mut rest = &batch.bytes[..];
        while !rest.is_empty() {
            let (role, len) = Record::feed_role(rest, at).ok()?;
            match role {
                FeedRole::ItemOf(member) => {
                    owner = self.feeds.get_index_of(&member);
                    owner.into_iter().for_each(|it| self.feeds[it].push(at, start));
                }
                FeedRole::StandsForTheLast => {
                    if let Some(owner) = owner {
                        *self.feeds[owner].offsets.back_mut()? = at;
                    }
                }
                FeedRole::None => {}
            }
            (at.0, rest) = (at.0 + len as u64, &rest[len..]);
            self.start_feeds(at);
        }
        Some(())
    }

    /// Begins the feeds that wait for this offset, which the records have just reached.
    fn start_feeds(&mut self, reached: ArchiveOffset) {
        while let Some(feed) = self.starting.pop_front_if(|it| it.unchecked().2 <= reached) {
            let (member, checked @ FeedCursor { count, .. }, at) = feed.open();
            match self.feeds.get_mut(&member) {
                _ if at != reached => {}
                Some(known) if known.end == count => known.checked = checked,
                _ => {
                    let (offsets, first, end) = (VecDeque::new(), count, count);
                    let items =
                        Items { offsets, first, end, checked, has_grown: false, was_read: true };
                    self.feeds.insert(member, items);
                }
            }
        }
    }

    fn shrink(&mut self) {
        let bytes_max = if self.feeds.is_empty() { 0 } else { self.bytes_max };
        while self.bytes > bytes_max
            && let Some(oldest) = self.batches.pop_front()
        {
            self.bytes -= oldest.capacity_in_bytes();
        }
    }
}

impl Items {
    /// `start` is where the tail's records begin.
    fn push(&mut self, at: ArchiveOffset, start: ArchiveOffset) {
        self.forget_before(start);
        self.offsets.push_back(at);
        (self.end, self.has_grown) = (self.end + 1, true);
    }

    fn forget_before(&mut self, start: ArchiveOffset) {
        while self.offsets.pop_front_if(|at| *at < start).is_some() {
            self.first += 1;
        }
    }
}
