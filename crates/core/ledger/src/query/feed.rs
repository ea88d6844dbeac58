//! One partition's part of a member's feed: the member's postings, numbered in archive order.
//!
//! A reader must find posting number n in an append-only file, without scanning other members'
//! records. So after every 16 postings of a member comes an index record that points to them, after
//! every 16 of those comes another, and so on. Memory holds only the roots that no index record
//! covers yet.
//!
//! Invariant: the numbers are derived from the log alone. A cursor can therefore be a count, which
//! means the same on every replica, and no forged count can lead to another member's posting.

use serde::{Deserialize, Serialize};

use crate::{
    ArchiveBatch, ArchiveOffset, CutoffNumber, Map, MemberId, Movement, Partition, PartitionId,
    Posting, Record, ScanResult,
};

pub(crate) const FAN_OUT: usize = 16;

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Feeds(Map<MemberId, Index>);

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
struct Index {
    count: u64,
    mark: FeedChecksum,
    /// The roots of the index trees, oldest first. Write `count` in base `FAN_OUT`: each digit is
    /// the number of trees of that size.
    roots: Vec<ArchiveOffset>,
}

/// Covers `len` postings from number `first`. If that is one, the record is the posting itself.
#[derive(Clone, Copy, Debug)]
struct Tree {
    first: u64,
    len: u64,
    root: ArchiveOffset,
}

/// A cursor in one partition's feed: how many postings the reader has seen, and their checksum.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct FeedCursor {
    count: u64,
    mark: FeedChecksum,
}

impl FeedCursor {
    pub fn pass(&mut self, movement: &Movement) {
        *self = Self { count: self.count + 1, mark: self.mark.after(movement) };
    }
}

/// A checksum of all of a feed's postings so far.
///
/// A disaster recovery can replace postings that a reader has already seen. A count alone would
/// hide that, and the reader would silently miss the replacements. Comparing only the last posting
/// is not enough either, because the same posting can be made again.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct FeedChecksum([u8; 4]);

impl FeedChecksum {
    fn after(self, Movement { transfer, balance, cutoff, time, .. }: &Movement) -> Self {
        let words =
            [transfer.0 as u64, (transfer.0 >> 64) as u64, balance.0 as u64, cutoff.0, time.0];
        let mut hasher = crc32fast::Hasher::new_with_initial(u32::from_le_bytes(self.0));
        hasher.update(words.map(u64::to_le_bytes).as_flattened());
        Self(hasher.finalize().to_le_bytes())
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
    pub movements: Vec<Movement>,
    /// If these are the newest postings, this is the latest cut-off that will get no more.
    pub complete_through: Option<CutoffNumber>,
}

#[derive(Clone, Debug)]
pub struct FeedScan {
    pub(crate) member: MemberId,
    /// The number after the last posting to be read.
    end: u64,
    completed: CutoffNumber,
    /// What is still to be read, the oldest last.
    trees: Vec<Tree>,
    excerpt: FeedScanResult,
}

impl Feeds {
    /// Writes the posting with its feed checksum, and any index records that it completes. Returns
    /// the posting's offset.
    pub fn write(&mut self, posting: Posting, records: &mut ArchiveBatch) -> ArchiveOffset {
        let Index { count, mark, roots } = self.0.entry(posting.member).or_default();
        *mark = mark.after(&posting.into());
        let position = records.push(&Record::Posted(Posting { mark: *mark, ..posting }));
        roots.push(position);
        *count += 1;
        for _ in 0..count.trailing_zeros() / FAN_OUT.ilog2() {
            let (oldest, here) = (roots.len() - FAN_OUT, records.end());
            let distances = std::array::from_fn(|child| here.0 - roots[oldest + child].0);
            roots.truncate(oldest);
            roots.push(records.push(&Record::Index(distances)));
        }
        position
    }
}

impl Index {
    /// Newest first.
    fn trees(&self) -> impl Iterator<Item = Tree> {
        let mut end = self.count;
        self.roots.iter().rev().map(move |&root| {
            let len = (FAN_OUT as u64).pow(end.trailing_zeros() / FAN_OUT.ilog2());
            end -= len;
            Tree { first: end, len, root }
        })
    }
}

impl Partition {
    /// Plans a scan of a feed. Returns `None` if this replica has not reached the cursor, either
    /// because it is behind or because the cursor is from a discarded history.
    pub fn plan_feed(
        &self,
        FeedRequest { member, after, completed, room, share }: FeedRequest,
    ) -> Option<FeedScan> {
        if self.closed_cutoff() < completed {
            return None;
        }
        let index = self.state.feeds.0.get(&member);
        let end =
            index.map(|&Index { count, mark, .. }| FeedCursor { count, mark }).unwrap_or_default();
        let left = (after == end || after.count < end.count).then(|| end.count - after.count)?;
        let taken = if left <= room.into() { left } else { left.min(share.into()) };
        // Even a scan that takes nothing must compare the cursor's checksum. Otherwise a cursor from
        // a discarded history would get a page whenever other partitions had filled it.
        let trees = index.filter(|_| left > 0).into_iter().flat_map(Index::trees);
        let excerpt = FeedScanResult {
            partition: self.id(),
            after,
            movements: Vec::new(),
            complete_through: (taken == left).then(|| self.closed_cutoff()),
        };
        let end = after.count + taken;
        Some(FeedScan { member, end, completed, trees: trees.collect(), excerpt })
    }
}

impl FeedScan {
    /// Whether it can be run without an archive.
    pub fn is_empty(&self) -> bool {
        self.trees.is_empty()
    }

    pub(crate) fn reaches_the_end(&self) -> bool {
        self.excerpt.complete_through.is_some()
    }

    pub(crate) fn run(
        self,
        record_at: &mut impl FnMut(ArchiveOffset) -> Option<Record>,
    ) -> Option<ScanResult> {
        let Self { member, end, completed, mut trees, mut excerpt } = self;
        let after = excerpt.after;
        // The scan starts one posting before the cursor, to compare that posting's checksum with
        // the cursor's.
        while let Some(Tree { first, len, root }) = trees.pop().filter(|tree| tree.first < end) {
            if first + len < after.count {
                continue;
            }
            match record_at(root)? {
                Record::Index(distances) if len > 1 => {
                    let len = len / FAN_OUT as u64;
                    for (child, distance) in distances.into_iter().enumerate().rev() {
                        let root = ArchiveOffset(root.0.checked_sub(distance)?);
                        trees.push(Tree { first: first + child as u64 * len, len, root });
                    }
                }
                Record::Posted(posting) if len == 1 && posting.member == member => {
                    if first >= after.count {
                        // A recovery or a restore has lost that cut-off, and its number was reused.
                        // The reader would take the day for finished without this posting.
                        if posting.cutoff <= completed {
                            return Some(ScanResult::CursorLost);
                        }
                        excerpt.movements.push(posting.into());
                    } else if posting.mark != after.mark {
                        return Some(ScanResult::CursorLost);
                    }
                }
                _ => return None,
            }
        }
        Some(ScanResult::Feed(excerpt))
    }
}
