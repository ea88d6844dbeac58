# 1300 The archive is packed in blocks of 16 KiB, by a codec without tables

**Status:** Current. [1550](1550-a-leaner-codec-for-the-archive.md) has made the codec quicker.

- A transfer took 186 bytes of archive, for 22 bytes of information. It now takes 73, and a confirmed payment 240 in place of 594.
- Records, offsets and digests are as they were. The store packs them on its appender's thread, and gives back the same bytes.
- It costs CPU: each node packs, unpacks and compares every block, and a read of one old record unpacks half a block.

## The codec

These are the archives of `meridian bench` with a million accounts: 799,000 transfers, and 226,000 confirmed payments that were each given a reference of 32 hexadecimal digits.
[The program](../experiments/packed-archive/codec.rs) packed every block. The machine was overloaded, so compare the times only with each other.

| Codec | Transfer, bytes | Payment | Pack and compare, ns a transfer | Unpack | One record, µs |
|---|---|---|---|---|---|
| None | 186 | 594 | | | |
| An earlier prototype: columns of 32 KiB, each coded by Zstandard, on a calmer machine | 75 | 230 | 1,420 | 580 | 101 |
| Columns of 16 KiB in a code of bits, with a unary prefix, and 13 numbers for a posting | 72.2 | 236 | 1,960 | 760 | 32 |
| **The same, with one bit for each usual case, no prefix, and lossy hash tables** | **73.0** | **240** | **1,300** | **480** | **16** |

Time-ordered IDs took 58 bytes in the second form. About 40 of the 73 are the ID, which up to three partitions store, so no codec of one partition's records gets far below 60.

Zstandard was left out because it builds a table for each column before it gives the first number, and because a stored format should not depend on a library's version.
Without tables a reader can stop at its record. Checksums are half of the remaining work, so they are computed only for the records that are wanted.

The first guess was 55 ns for a record, and the first codec took 180. The time was spread evenly over the numbers, so the cure was to have fewer of them.

**The comparison stays,** although it is over a third of the packing. A mistake in the codec would be the same on every replica, and the log is gone a minute later.

## The block's length

| Block | Transfer, bytes | Payment | One record, against 16 KiB | Packing, against 16 KiB |
|---|---|---|---|---|
| 4 KiB | 82.6 | 276 | 0.3 | 1.3 |
| 8 KiB | 76.8 | 254 | 0.5 | 1.1 |
| **16 KiB** | **73.0** | **240** | 1 | 1 |
| 32 KiB | 70.5 | 226 | 1.9 | 1.0 |

Every node packs every record, and few records are read once they are 7 s old. If old reads turn out to matter, 8 KiB is the next choice, and needs a new format.

## Reads

[This](../experiments/packed-archive/reads.rs) read one partition's archive, plain and packed, on a busy machine. Figures are µs a record, and medians of 15 rounds. The cold ones are mostly the disk's noise.

| Read | Cached: plain | Packed | Cold: plain | Packed |
|---|---|---|---|---|
| A quiet account's statement, with each record in another block | 6.0 | 23.5 | 540 | 610 |
| The busiest account's statement | 0.5 | 1.5 | 19 | 18 |
| The median member's feed | 7.3 | 25.1 | 290 | 200 |
| The largest member's feed | 0.6 | 1.8 | 4.8 | 7.1 |
| An old retry | 5.2 | 26.4 | 240 | 320 |

**So a cached read of an old record is three to five times slower.** A statement of 100 postings takes 2 ms more, and the lookups' thread answers about 38,000 old retries a second in place of 190,000.
The cache holds two and a half times as many records, and those of the last 7 s are read from memory without a system call.

Packing took 8 µs for a confirmed payment on that machine, so one appender would be full near 125,000 a second. A round that has gathered over a MiB is therefore shared among up to three threads. What that gains was not measured.

## The files

| Option | Why not |
|---|---|
| A slot of fixed length for each block, with holes | Pages of 4 KiB would waste 30% |
| Write plain records as before, and pack them before the kernel writes them back | Every checkpoint's fsync would write them |
| Append the unfinished block at each fsync, as a short block | A standby fsyncs four times a second, and would leave up to a gigabyte of them a day for each partition |
| Keep the unfinished block in the checkpoint | The index's flushes, the standby and a gap's edges need it too |
| **A packed file over a plain one with holes** | Chosen. An old archive is just a segment without a packed file, so nothing is migrated, and a repair or a gap can end anywhere |

Blocks end at fixed offsets, in the middle of a record. That costs half a percent, and makes a block a function of its bytes alone, so a peer's block can be stored as it is.

## What is not packed

Objects and backups. An object has a fixed length, on which its seal, its table of IDs and the stores' checks depend. Packing them needs a new kind of object.
