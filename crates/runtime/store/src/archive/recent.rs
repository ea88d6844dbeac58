//! The records of the last few seconds, unpacked and in memory.
//!
//! Nearly every read wants one of these: a feed that is a little behind, a retry, or the hold that a post
//! ends. Each would otherwise have to unpack half a block.
//!
//! Invariant: it has only records that this node has made from its log, so none of them is ever replaced.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ledger::{ArchiveBatch, ArchiveOffset, Record};
use parking_lot::RwLock;

use super::codec::framed_len;

/// Banks take up to five seconds to answer a hold.
const AGE_MAX: Duration = Duration::from_secs(7);
/// With six partitions, this is five seconds of 100,000 confirmed payments a second.
const BYTES_MAX: usize = 48 << 20;
const CHUNK_LEN: usize = 128 << 10;

#[derive(Default)]
pub struct Recent(RwLock<VecDeque<Chunk>>);

/// Whole records.
struct Chunk {
    start: u64,
    bytes: Vec<u8>,
    last_added: Instant,
}

impl Chunk {
    fn end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }
}

impl Recent {
    pub fn add(&self, batch: &ArchiveBatch, now: Instant) {
        let (mut chunks, mut start, mut rest) = (self.0.write(), batch.start.0, &batch.bytes[..]);
        if chunks.back().is_some_and(|it| it.end() != start) {
            chunks.clear();
        }
        while !rest.is_empty() {
            let room = chunks.back().map_or(0, |it| CHUNK_LEN - it.bytes.len());
            match (whole_records(rest, room), chunks.back_mut()) {
                (len @ 1.., Some(last)) => {
                    last.bytes.extend_from_slice(&rest[..len]);
                    (last.last_added, start, rest) = (now, start + len as u64, &rest[len..]);
                }
                _ => {
                    let is_full = (chunks.len() + 1) * CHUNK_LEN > BYTES_MAX;
                    let is_old = |it: &mut Chunk| now - it.last_added > AGE_MAX;
                    let oldest = chunks.pop_front_if(|it| is_full || is_old(it));
                    // A second one goes too, so that memory shrinks when the rate falls.
                    chunks.pop_front_if(is_old);
                    let mut bytes = oldest.map_or(Vec::new(), |it| it.bytes);
                    bytes.clear();
                    bytes.reserve_exact(CHUNK_LEN);
                    chunks.push_back(Chunk { start, bytes, last_added: now });
                }
            }
        }
    }

    pub fn has(&self, at: ArchiveOffset) -> bool {
        let chunks = self.0.read();
        chunks.front().zip(chunks.back()).is_some_and(|(a, b)| (a.start..b.end()).contains(&at.0))
    }

    pub fn record_at(&self, at: ArchiveOffset) -> Option<Record> {
        let chunks = self.0.read();
        let chunk = chunks.get(chunks.partition_point(|it| it.end() <= at.0))?;
        let bytes = &chunk.bytes[at.0.checked_sub(chunk.start)? as usize..];
        Record::decode(bytes, at).ok().map(|(record, _)| record)
    }
}

/// How many of these bytes are whole records that fit in the room.
fn whole_records(bytes: &[u8], room: usize) -> usize {
    if bytes.len() <= room {
        return bytes.len();
    }
    let ends = std::iter::successors(Some(0), |&at| Some(at + framed_len(*bytes.get(at)?)));
    ends.take_while(|&end| end <= room).last().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_every_record_of_the_last_seconds_within_its_bound() {
        for (gap_ms, kept) in [(100, 70), (1, 130)] {
            let (recent, mut now) = (Recent::default(), Instant::now());
            let (mut batch, mut starts) = (ArchiveBatch::at(ArchiveOffset(77)), Vec::new());
            for _ in 0..200 {
                (batch, now) = (ArchiveBatch::at(batch.end()), now + Duration::from_millis(gap_ms));
                let push = |it: u64| batch.push(&Record::Index([it << 30; _]));
                starts.push(Vec::from_iter((1..3_500).map(push)));
                recent.add(&batch, now);
            }
            let (old, new) = starts.split_at(starts.len() - kept);
            for (&at, number) in new.iter().flat_map(|it| it.iter().zip(1_u64..)) {
                assert_eq!(recent.record_at(at), Some(Record::Index([number << 30; _])));
            }
            assert!(!recent.has(old[old.len() - 20][0]) && !recent.has(batch.end()));
            assert!(recent.0.read().len() * CHUNK_LEN <= BYTES_MAX);
        }
    }
}
