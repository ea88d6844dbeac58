//! Reads one partition's part of a member's feed, by way of the index in `books::feeds`.

use model::{
    ArchiveOffset, CutoffNumber, FeedChecksum, Line, MemberId, Movement, Notice, PartitionId,
    Record, Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::books::feeds::{Index, Tree};
use crate::{Books, ScanResult};

/// Where an epoch's records end, and the latest cut-off that had closed by then.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize)]
pub struct EpochEnd {
    pub offset: ArchiveOffset,
    pub(super) closed: CutoffNumber,
}

/// A cursor in one partition's feed: how many postings the reader has seen, and their checksum.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct FeedCursor {
    pub(super) count: u64,
    pub(super) mark: FeedChecksum,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum FeedItem {
    Posting(Line),
    /// With its [`Notice::by_operator`], which a notice's own encoding leaves out.
    Notice(Box<Notice>, bool),
}

impl FeedItem {
    pub fn movement(&self) -> Option<Movement> {
        match self {
            Self::Posting(line) => Some(line.movement),
            Self::Notice(..) => None,
        }
    }

    pub fn time(&self) -> Timestamp {
        match self {
            Self::Posting(line) => line.movement.time,
            Self::Notice(notice, _) => notice.hold.time,
        }
    }

    /// The item for a record that this member's index lists, with its cut-off and the feed's checksum.
    pub(super) fn of_listed(
        listed: Record,
        member: MemberId,
        record_at: impl FnOnce(ArchiveOffset) -> Option<Record>,
    ) -> Option<(Self, CutoffNumber, FeedChecksum)> {
        let (record, by_operator) = match listed {
            Record::ByOperator(at) => (record_at(at)?, true),
            _ => (listed, false),
        };
        if let Record::Notified(reader, notice, mark) = record {
            let item = Self::Notice(notice.into(), by_operator);
            return (reader == member).then_some((item, notice.cutoff, mark));
        }
        let line @ (posting, _) = record.posting().filter(|(it, _)| it.member == member)?;
        Some((Self::Posting(Line { by_operator, ..line.into() }), posting.cutoff, posting.mark))
    }
}

impl FeedCursor {
    pub fn pass(&mut self, item: &FeedItem) {
        let mark = match item {
            FeedItem::Posting(line) => self.mark.after_posting(&line.movement),
            FeedItem::Notice(notice, _) => self.mark.after_notice(notice),
        };
        *self = Self { count: self.count + 1, mark };
    }
}

/// Asks for the postings after a cursor: all of them if there are at most `room`, or else `share`
/// of them.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct FeedRequest {
    pub member: MemberId,
    pub after: FeedCursor,
    /// The latest cut-off of which the reader has been told that it has every posting.
    pub completed: CutoffNumber,
    pub room: u16,
    pub share: u16,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct FeedScanResult {
    pub partition: PartitionId,
    pub after: FeedCursor,
    pub items: Vec<FeedItem>,
    /// If these are the newest postings, this is the latest cut-off that will get no more.
    pub complete_through: Option<CutoffNumber>,
}

#[derive(Clone, Debug, Serialize)]
pub struct FeedScan {
    pub(crate) member: MemberId,
    /// The number after the last posting to be read.
    end: u64,
    completed: CutoffNumber,
    /// What is still to be read, the oldest last.
    trees: Vec<Tree>,
    excerpt: FeedScanResult,
    /// Whether it is for a follower, who asks again at once if it is cut short.
    pub(crate) is_for_a_follower: bool,
}

impl Books {
    /// Plans a scan of a feed. Returns `None` if this replica has not reached the cursor, either
    /// because it is behind or because the cursor is from a discarded history.
    pub fn plan_feed(&self, request: FeedRequest) -> Option<FeedScan> {
        let FeedRequest { member, after, completed, .. } = request;
        if self.closed_cutoff() < completed {
            return None;
        }
        let (index, end) = (self.state.feeds.0.get(&member), self.feed_end(member));
        let left = (after == end || after.count < end.count).then(|| end.count - after.count)?;
        // Even a scan that takes nothing must compare the cursor's checksum. Otherwise a cursor from
        // a discarded history would get a page whenever other partitions had filled it.
        let trees = index.filter(|_| left > 0).into_iter().flat_map(Index::trees);
        let trees = trees.take_while(|tree| tree.first + tree.len >= after.count);
        Some(self.scan_of(request, trees.collect(), left, self.closed_cutoff()))
    }

    /// Plans the scan as if the feed had stopped at the end of an earlier epoch. `later_record` reads the
    /// records since then. Returns `None` if the reader is in a later epoch, or if [`Self::plan_feed`] does.
    pub fn plan_feed_until(
        &self,
        end: EpochEnd,
        request: FeedRequest,
        later_record: impl Fn(ArchiveOffset) -> Option<Record>,
    ) -> Option<FeedScan> {
        let for_a_follower = |scan| FeedScan { is_for_a_follower: true, ..scan };
        let whole = self.plan_feed(request)?;
        let is_later = |tree: &Tree| tree.root >= end.offset;
        if !whole.trees.first().is_some_and(is_later) {
            return Some(for_a_follower(whole));
        }
        let mut trees = whole.trees;
        // Of the trees whose roots are later, only the oldest can have an earlier posting.
        while let later @ 1.. = trees.partition_point(is_later) {
            let oldest = trees.drain(..later).next_back()?;
            if oldest.len > 1 {
                let Record::Index(distances) = later_record(oldest.root)? else { return None };
                trees.splice(..0, oldest.children(distances)?.into_iter().rev());
            }
        }
        let count = trees.first().map_or(0, |newest| newest.first + newest.len);
        let left = count.checked_sub(request.after.count)?;
        (end.closed >= request.completed)
            .then(|| for_a_follower(self.scan_of(request, trees, left, end.closed)))
    }

    /// The cursor after the member's newest item.
    pub fn feed_end(&self, member: MemberId) -> FeedCursor {
        let index = self.state.feeds.0.get(&member);
        index.map(|&Index { count, mark, .. }| FeedCursor { count, mark }).unwrap_or_default()
    }

    /// It must be called between two epochs.
    pub fn epoch_end(&self) -> EpochEnd {
        EpochEnd { offset: self.archive_end(), closed: self.closed_cutoff() }
    }

    /// The trees hold `left` postings after the cursor, and all of the cut-off `closed`.
    fn scan_of(
        &self,
        request: FeedRequest,
        trees: Vec<Tree>,
        left: u64,
        closed: CutoffNumber,
    ) -> FeedScan {
        let FeedRequest { member, after, completed, room, share } = request;
        let taken = if left <= room.into() { left } else { left.min(share.into()) };
        let excerpt = FeedScanResult {
            partition: self.id(),
            after,
            items: Vec::new(),
            complete_through: (taken == left).then_some(closed),
        };
        FeedScan {
            member,
            end: after.count + taken,
            completed,
            trees,
            excerpt,
            is_for_a_follower: false,
        }
    }
}

impl FeedScan {
    /// Whether it can be run without an archive.
    pub fn is_empty(&self) -> bool {
        self.trees.is_empty()
    }

    /// How many items it is to read.
    pub(crate) fn item_count(&self) -> u64 {
        self.end - self.excerpt.after.count
    }

    pub(crate) fn reaches_the_end(&self) -> bool {
        self.excerpt.complete_through.is_some()
    }

    pub(crate) fn run(
        self,
        record_at: &mut impl FnMut(ArchiveOffset) -> Option<Record>,
        is_late: &impl Fn() -> bool,
    ) -> Option<ScanResult> {
        let Self { member, end, completed, mut trees, mut excerpt, .. } = self;
        let after = excerpt.after;
        excerpt.items.reserve((end - after.count) as usize);
        // The cursor's checksum is compared by way of the posting after it. The one before may be in an
        // object store that is down, so it serves only if there is no other.
        let has_next = trees.first().is_some_and(|newest| newest.first + newest.len > after.count);
        let compared = if has_next { after.count } else { after.count.saturating_sub(1) };
        while let Some(tree @ Tree { first, len, root }) =
            trees.pop().filter(|tree| tree.first < end.max(compared + 1))
        {
            if first + len <= compared {
                continue;
            }
            if !excerpt.items.is_empty() && is_late() {
                excerpt.complete_through = None;
                break;
            }
            match record_at(root)? {
                Record::Index(distances) if len > 1 => {
                    trees.extend(tree.children(distances)?.into_iter().rev());
                }
                record if len == 1 => {
                    let (item, cutoff, mark) =
                        FeedItem::of_listed(record, member, &mut *record_at)?;
                    if first == compared {
                        let mut expected = after;
                        if has_next {
                            expected.pass(&item);
                        }
                        if mark != expected.mark {
                            return Some(ScanResult::CursorLost);
                        }
                    }
                    // A recovery or a restore has lost that cut-off, and its number was reused. The reader
                    // would take the day for finished without this posting. Even a scan that takes nothing
                    // must say so, or the reader would get a cursor of this ledger that seems to prove a loss.
                    if first >= after.count && cutoff <= completed {
                        return Some(ScanResult::CursorLost);
                    }
                    if (after.count..end).contains(&first) {
                        excerpt.items.push(item);
                    }
                }
                _ => return None,
            }
        }
        Some(ScanResult::Feed(excerpt))
    }
}
