# 361 Damaged logs are pieced together by their running hashes

**Status:** Current.

## The problem

A salvage keeps a partition's entries after the last damaged one. If every copy was hit somewhere, the ledger waited, although the nodes had every entry between them:
[storage-4](../bugs/storage-4-one-flipped-bit-discards-every-log.md).

## The options

| Option | Why not |
|---|---|
| A log with holes | The manifest, every reader and restart recovery would have to know of them. That is why the bug had stayed open |
| An offline merge of the logs in `damaged/` | It needs an operator, and files from several machines |
| Keep the first run of entries, and serve pulls from it | Enough for one hole in each log, and not for two |
| **Remnants, linked backwards** | Chosen |

The old log is kept in `damaged/` anyway. A start that finds a gap reads its intact entries from there, so no format changes, and a ledger that an earlier release left waiting is mended too.

Remnants are believed about nothing. A replica knows its first stranded entry, whose hash covers the hash of the one before. So it can test any candidate for that place, and then for the
place before. The chain must end at the checkpoint's hash, and the stored marks must fit, as for any closed gap. It is stored in one write, and nothing is promised before that.

The forward pull stays. It needs no hash to be computed again, and so also works for entries that have none.

## What it costs

A start with a gap reads every log in `damaged/`, and keeps the gap's entries in memory. A hole that a peer lacks costs half a second. `meridian recover` still refuses a disk with a gap.
