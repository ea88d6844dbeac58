# 1300 The archive is packed in blocks of 16 KiB, by a codec without tables

**Status:** Current.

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
