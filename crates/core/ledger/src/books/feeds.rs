//! The index of a member's feed in one partition: the member's postings, numbered in archive order. Its
//! notices of holds are numbered among them, so one cursor serves for both.
//!
//! A reader must find posting number n in an append-only file, without scanning other members'
//! records. So after every 16 postings of a member comes an index record that points to them, after
//! every 16 of those comes another, and so on. Memory holds only the roots that no index record
//! covers yet.
//!
//! Invariant: the numbers are derived from the log alone. A cursor can therefore be a count, which
//! means the same on every replica, and no forged count can lead to another member's posting.

use model::{
    ArchiveOffset, FAN_OUT, FeedChecksum, MemberId, Notice, Posting, PostingDetail, Record,
};
use serde::{Deserialize, Serialize};

use crate::books::new_records::NewRecords;
use crate::cache::prefetch_address;
use crate::positions::by_member::ByMember;

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Feeds(pub(crate) ByMember<Index>);

impl Feeds {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Fetches the end of the list to which the member's next item is added. Call it a while after the
    /// member's index has been prefetched.
    #[inline]
    pub fn prefetch_roots(&self, member: MemberId) {
        if let Some((_, index)) = self.0.guess(member) {
            prefetch_address(index.roots.as_ptr_range().end.addr());
        }
    }

    /// Writes the posting with its feed checksum, and any index records that it completes. Returns
    /// the posting's offset.
    #[inline(always)]
    pub fn write_posting(
        &mut self,
        posting: Posting,
        detail: Option<&PostingDetail>,
        by_operator: bool,
        records: &mut NewRecords,
    ) -> ArchiveOffset {
        let index = self.0.of(posting.member);
        index.mark = index.mark.after_posting(&posting.into());
        let posting = Posting { mark: index.mark, ..posting };
        match detail {
            None => index.add_marked(records.push_posting(&posting), by_operator, records),
            Some(detail) => {
                index.add_marked(records.push_step_posting(&posting, detail), by_operator, records)
            }
        }
    }

    pub fn write_notice(&mut self, member: MemberId, notice: &Notice, records: &mut NewRecords) {
        let index = self.0.of(member);
        let position = records.push_notice(member, notice, &mut index.mark);
        index.add_marked(position, notice.by_operator, records);
    }
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Index {
    pub(crate) count: u64,
    pub(crate) mark: FeedChecksum,
    /// The roots of the index trees, oldest first. Write `count` in base `FAN_OUT`: each digit is
    /// the number of trees of that size.
    roots: Vec<ArchiveOffset>,
}

impl Index {
    pub fn len(&self) -> u64 {
        self.count
    }

    /// Reads the item with this number, by way of the index records above it.
    pub fn item(
        &self,
        number: u64,
        record_at: &mut impl FnMut(ArchiveOffset) -> Option<Record>,
    ) -> Option<Record> {
        let offset = self.offset_of(number, record_at)?;
        record_at(offset)
    }

    pub fn offset_of(
        &self,
        number: u64,
        record_at: &mut impl FnMut(ArchiveOffset) -> Option<Record>,
    ) -> Option<ArchiveOffset> {
        let Tree { mut len, mut root, .. } = self.trees().find(|tree| tree.first <= number)?;
        while len > 1 {
            let Record::Index(distances) = record_at(root)? else { return None };
            len /= FAN_OUT as u64;
            root.0 = root.0.checked_sub(distances[(number / len) as usize % FAN_OUT])?;
        }
        Some(root)
    }

    /// How many items lie below this offset. It reads no record there.
    pub fn count_below(
        &self,
        offset: ArchiveOffset,
        record_at: &mut impl FnMut(ArchiveOffset) -> Option<Record>,
    ) -> Option<u64> {
        let is_later = |tree: &Tree| tree.root >= offset;
        let Some(mut tree) = self.trees().take_while(is_later).last() else {
            return Some(self.count);
        };
        while tree.len > 1 {
            let Record::Index(distances) = record_at(tree.root)? else { return None };
            match tree.children(distances)?.into_iter().find(is_later) {
                Some(child) => tree = child,
                None => return Some(tree.first + tree.len),
            }
        }
        Some(tree.first)
    }

    /// Like [`Self::add`], but the index leads to an operator's item by way of a mark.
    #[inline]
    fn add_marked(
        &mut self,
        position: ArchiveOffset,
        by_operator: bool,
        records: &mut NewRecords,
    ) -> ArchiveOffset {
        let listed =
            if by_operator { records.push(&Record::ByOperator(position)) } else { position };
        self.add(listed, records);
        position
    }

    pub fn write(&mut self, item: &Record, records: &mut NewRecords) -> ArchiveOffset {
        self.add(records.push(item), records)
    }

    /// Lists the item that has just been written at `position`, and returns that.
    #[inline]
    fn add(&mut self, position: ArchiveOffset, records: &mut NewRecords) -> ArchiveOffset {
        let Self { count, roots, .. } = self;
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

    /// Newest first.
    pub(crate) fn trees(&self) -> impl Iterator<Item = Tree> {
        let mut end = self.count;
        self.roots.iter().rev().map(move |&root| {
            let len = (FAN_OUT as u64).pow(end.trailing_zeros() / FAN_OUT.ilog2());
            end -= len;
            Tree { first: end, len, root }
        })
    }
}

/// Covers `len` postings from number `first`. If that is one, the record is the posting itself.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Tree {
    pub(crate) first: u64,
    pub(crate) len: u64,
    pub(crate) root: ArchiveOffset,
}

impl Tree {
    /// Oldest first. The distances are those in its index record.
    pub(crate) fn children(self, distances: [u64; FAN_OUT]) -> Option<[Self; FAN_OUT]> {
        let Self { first, len, root } = self;
        let len = len / FAN_OUT as u64;
        let child = |place: usize| {
            let root = ArchiveOffset(root.0 - distances[place]);
            Self { first: first + place as u64 * len, len, root }
        };
        distances.iter().all(|&it| it <= root.0).then(|| std::array::from_fn(child))
    }
}
