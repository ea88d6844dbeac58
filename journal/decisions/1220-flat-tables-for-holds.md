# 1220 Holds lie in flat tables, and each pass prefetches them

**Status:** Current. It reverses the choice of persistent trees in [301](301-a-post-as-fast-as-its-hold.md).

## The problem

With 100,000 holds open, the trees of holds and of reserved room took 45% of the passes' time. A search missed the cache at most of its 14 levels, and a payment made seven.
An overload opens more holds, so it fed itself. Decision 301 had measured with 320 holds open, and under rules 4, which reserve no room.

## The decision

| Part | What it is | Why |
|---|---|---|
| `SharedRows` | Pages of 32 rows, with a bit for each that is in use | A checkpoint shares the pages. A removal copies nothing, and an insertion at most one page |
| `RowIndex` | From a key to its row. It is derived, and not stored | A checkpoint need not copy it |
| `CheckedTable` | That index, and the accounts' sums: linear probing in 16 shards | A search checks each slot that it passes, in place of a second copy of the sums. The check covers the slot's place, so a zeroed slot does not look empty |
| `Expiries` | A tournament tree over the rows' places | Nearly every hold ends before it expires, so sorting them is wasted |

Checkpoints sort the rows, on their own thread, and have the same bytes as before. Every digest is as before.

## What each change gained

[step-cost](../experiments/step-cost/README.md), with 3 million accounts and 100,000 open holds, on a Xeon whose other cores were building. Each pair ran side by side. Like runs differ by about 4%.

| Change | A hold and its post, µs | A plain transfer, µs |
|---|---|---|
| Flat tables, built without link-time optimisation | 32.4 → 19.8 | 4.0 → 4.2 |
| Prefetching them, with the processor's instruction in place of loads; built likewise | 20.3 → 18.2 | 3.9 → 3.8 |
| **Both, built as the release is** | **24.6 → 12.6** | **2.54 → 2.39** |

With 500,000 holds, taking a partition's image took 0.6 to 1.0 ms. The slowest of the next 100 epochs took 11.7 ms, where the mean was 8.4. Writing an image took 255 ms, on another thread.

`executor/step_cost.rs` counts visited slots and allocations. A payment visits 36 slots with 1,000 holds open and 28 with 100,000, and makes 3.1 allocations with either.

## Rejected without a measurement

- **32 shared hash tables,** as in the first prototype. The epoch after a checkpoint touches every shard, so it would copy all the holds at once: 100 MB for 500,000.
- **A heap that drops ended holds lazily.** One long hold at its top keeps every later one in it, and clearing those out is a stall.
- **The sum in the account's row.** That is a third more memory for every account, and few have holds.
