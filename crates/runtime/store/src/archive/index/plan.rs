//! The LSM tree's compaction policy: which runs to merge, and how fast.
//!
//! A young run's Bloom filter is in memory, so the run costs a lookup almost nothing. Young runs
//! wait until four of a level can be merged (tiered compaction), which writes least. An old run may
//! cost every lookup a read, so it is merged with its older neighbour unless that is over eight
//! times its size. A year of the contract workload leaves four or five old runs.
//!
//! A run below the watermark is old too, and is rewritten without its timely IDs. Those therefore do not
//! make a run old: eager merges would keep it from ever lying wholly below the watermark.

use std::ops::Range;

use ledger::ArchiveOffset;

use super::run::Header;

const YOUNG_PER_MERGE: usize = 4;
const OLD_RATIO: u64 = 8;
/// A merge moves this many entries for each new ID, so it ends well before the next like it is due.
const YOUNG_PACE: u64 = 2;
const OLD_PACE: u64 = 4 * OLD_RATIO;
/// All young runs together hold less than this many times the largest of them: at most five of its
/// level, plus the levels below.
const YOUNG_TOTAL: u64 = 8;

/// A merge is named by the stretch of the archive that its inputs cover.
pub type Span = Range<ArchiveOffset>;

/// The merges that are under way, and those that can begin beside them. `runs` are oldest first,
/// and memory holds the filters of `ids_in_memory`.
pub fn merges(
    runs: &[Header],
    mut spans: Vec<Span>,
    ids_in_memory: u64,
    watermark: ArchiveOffset,
) -> Vec<Span> {
    let is_remote = |run: &Header| run.span.end <= watermark;
    let size = |run: &Header| run.ids + run.marks - if watermark.0 > 0 { run.timely } else { 0 };
    // However small the memory, a run that has just been flushed is too small to merge by itself.
    let is_large = |run: &Header| run.level > 0 && size(run) >= ids_in_memory / YOUNG_TOTAL;
    let stays = |run: &Header| OLD_RATIO * size(run) >= run.ids;
    let newest_old = runs.iter().rposition(|run| is_remote(run) || is_large(run) && stays(run));
    let (old, young) = runs.split_at(newest_old.map_or(0, |place| place + 1));
    // Newest first: a start begins every merge anew, and a long one must not keep short ones
    // waiting.
    let pairs = old.windows(2).rev().filter(|pair| size(&pair[0]) <= OLD_RATIO * size(&pair[1]));
    let shrinking = old.iter().filter(|run| is_remote(run) && OLD_RATIO * run.timely > size(run));
    let levels = young.chunk_by(|one, next| one.level == next.level);
    let levels = levels.filter_map(|level| level.get(..YOUNG_PER_MERGE));
    for inputs in shrinking.map(std::slice::from_ref).chain(pairs).chain(levels) {
        let span = inputs[0].span.start..inputs[inputs.len() - 1].span.end;
        if spans.iter().all(|taken| taken.end <= span.start || span.end <= taken.start) {
            spans.push(span);
        }
    }
    spans
}

/// How many entries this merge moves for each new ID. A merge of young runs speeds up if it has
/// fallen behind.
pub fn pace(runs: &[Header], span: &Span) -> u64 {
    let inputs: Vec<_> = runs.iter().filter(|run| span.contains(&run.span.start)).collect();
    let waiting =
        runs.iter().filter(|run| run.span.start >= span.end && run.level == inputs[0].level);
    if inputs.len() == YOUNG_PER_MERGE {
        YOUNG_PACE * waiting.count().max(1) as u64
    } else {
        OLD_PACE
    }
}
