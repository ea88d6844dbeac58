//! Makes objects from a backup's records: for a restore, or for an object that every store has lost.

use std::io;
use std::ops::Range;

use ledger::{ArchiveBatch, ArchiveOffset, Uploaded};
use objects::{SEGMENT_LEN, Series, Stores};

use crate::archive::{id_table, sound_records};

/// Uploads these segments, as far as the batches reach. Those must begin with the archive, or at least
/// one record before the first segment. Reading ends with the last segment.
pub fn upload_segments<E: From<io::Error>>(
    stores: &Stores,
    series: Series,
    segments: Range<u64>,
    mut batches: impl Iterator<Item = Result<ArchiveBatch, E>>,
) -> Result<Vec<Uploaded>, E> {
    let (mut uploads, mut start, mut held) = (Vec::new(), None, Vec::new());
    while segments.start + (uploads.len() as u64) < segments.end
        && let Some(batch) = batches.next().transpose()?
    {
        let from: ArchiveOffset = *start.get_or_insert(batch.start);
        held.extend_from_slice(&batch.bytes);
        let segment = batch.start.0 / SEGMENT_LEN;
        if batch.end().0 < (segment + 1) * SEGMENT_LEN {
            continue;
        }
        let len = ((segment + 1) * SEGMENT_LEN - from.0) as usize;
        let records = sound_records(from, held[..len].to_vec());
        if segments.contains(&segment) {
            let table = id_table::build(stores.table_key(), segment, &records.decisions);
            let content = [&held[len - SEGMENT_LEN as usize..len], &table].concat();
            stores.upload(series.name(segment), &content).map_err(io::Error::other)?;
            uploads.push(Uploaded::new(series.ledger.as_u128(), from, records.end()));
        }
        held.drain(..records.bytes.len());
        start = Some(records.end());
    }
    Ok(uploads)
}
