//! The watermark, below which a partition's records are in object storage.
//!
//! It rises by a command in the partition's own log, so every replica knows which objects exist and what
//! they are called. It changes no answer, and writes no record.

use model::ArchiveOffset;
use model::encoding::Checksum;
use serde::{Deserialize, Serialize};

/// Says that every object store holds each segment of the archive that has a byte below its offset.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Watermark {
    offset: ArchiveOffset,
    segments: u64,
    /// The ID of each ledger that has uploaded segments, after the first of them, in order.
    uploaders: Vec<(u64, u128)>,
}

/// Says that the segment after a watermark has been read back from every store. It may be repeated.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Uploaded {
    /// A disaster recovery may execute this under a later ledger ID, so it names its own.
    ledger: u128,
    from: ArchiveOffset,
    to: ArchiveOffset,
    /// A watermark never falls, so a bit that flipped on the way into the log would stay in it.
    checksum: u64,
}

impl Uploaded {
    /// `to` is the end of the segment's last whole record.
    pub fn new(ledger: u128, from: ArchiveOffset, to: ArchiveOffset) -> Self {
        Self { ledger, from, to, checksum: Checksum::of(&(ledger, from, to)) }
    }

    pub fn end(&self) -> ArchiveOffset {
        self.to
    }
}

impl Watermark {
    /// A record begins here, so each is read wholly from the stores, or wholly from the disk.
    pub fn offset(&self) -> ArchiveOffset {
        self.offset
    }

    /// How many segments have been uploaded. The last usually has newer records too, and stays local.
    pub fn segments(&self) -> u64 {
        self.segments
    }

    /// The ID of the ledger that uploaded a segment, if one has.
    pub fn uploader_of(&self, segment: u64) -> Option<u128> {
        let uploader = self.uploaders.iter().rfind(|&&(first, _)| first <= segment);
        uploader.filter(|_| segment < self.segments).map(|&(_, ledger)| ledger)
    }

    /// The segments that each ledger has uploaded, oldest first.
    pub fn series(&self) -> impl Iterator<Item = (u128, std::ops::Range<u64>)> {
        let ends = self.uploaders.iter().skip(1).map(|&(first, _)| first).chain([self.segments]);
        self.uploaders.iter().zip(ends).map(|(&(first, ledger), end)| (ledger, first..end))
    }

    /// Takes in one more segment, unless the upload was made for another watermark.
    pub fn raise(&mut self, uploaded: Uploaded) {
        let Uploaded { ledger, to, .. } = uploaded;
        if uploaded == Uploaded::new(ledger, self.offset, to) && to > self.offset {
            if self.uploaders.last().is_none_or(|&(_, last)| last != ledger) {
                self.uploaders.push((self.segments, ledger));
            }
            (self.offset, self.segments) = (to, self.segments + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upload_counts_once_and_under_the_ledger_that_made_it() {
        let upload =
            |ledger, from, to| Uploaded::new(ledger, ArchiveOffset(from), ArchiveOffset(to));
        let corrupt = Uploaded { ledger: 6, ..upload(7, 9, 19) };
        let (early, late, empty) = (upload(7, 19, 29), upload(8, 0, 9), upload(7, 9, 9));
        let [first, second, third] = [upload(7, 0, 9), upload(7, 9, 19), upload(8, 19, 29)];
        let mut watermark = Watermark::default();
        for uploaded in [early, first, first, late, empty, corrupt, second, third, early] {
            watermark.raise(uploaded);
        }
        assert_eq!(watermark.offset(), ArchiveOffset(29));
        assert_eq!(Vec::from_iter(watermark.series()), [(7, 0..2), (8, 2..3)]);
        assert_eq!([1, 2, 3].map(|it| watermark.uploader_of(it)), [Some(7), Some(8), None]);
    }
}
