# 172 One fsync for each write, with stamped sectors

**Status:** Current. It replaces the second fsync of [storage-18](../bugs/storage-18-a-damaged-last-write-passes-for-a-torn-one.md).

## The problem

A transfer waited about 4 ms for the log, and every write took two fsyncs. The second stored a mark, which told a torn last write from one that was acknowledged
and then damaged. The first must be dropped in silence, or the ledger would wait after ordinary power losses. The second must be admitted, or a quorum of such disks loses a transfer.

storage-18 argued that the two leave the same bytes. That is true only if an unwritten sector and a lost one look alike, and in a growing file both are zeros.

## The options

| Way | Tells them apart | Costs |
|---|---|---|
| A mark with a second fsync | Unless the mark is damaged too | A second flush in series |
| A mark under the same fsync | No. A power loss can keep the mark without its write | The ledger waits after some power losses |
| A mirror: a second copy in two alternating slots | Unless both copies are damaged. It also repairs the write | Twice the bytes. Large writes need another rule, and every reader must replay the mirror |
| One parity sector in each write | For one lost sector only | Not built |
| **Stamps: every sector is valid before it is used, and has a checksum and its segment's number** | Unless the sector goes back to exactly what it was | 3% more bytes, and padding to 512 |

With stamps, a sector that never arrived is still valid, with an old number. A damaged one is invalid. A reused file needs no preparation, because renaming it makes all its sectors old.

[A probe](../experiments/one-sync/disk.c) timed each way on a quiet 32-core machine, with six writers on one disk. These are the medians in ms of two rounds. A third, on a busy host, was slower and had no clear order among the last four.

| Way | 4 KiB | 32 KiB | 128 KiB | Bytes written for each logged, at 128 KiB |
|---|---|---|---|---|
| Growing file and a mark, as before | 0.75, 1.02 | 0.83, 1.02 | 1.02, 1.04 | 1.03 |
| Prewritten, and a mark | 0.51, 0.53 | 0.59, 0.61 | 0.71, 0.73 | 1.03 |
| Mirror, under one fsync | 0.23, 0.23 | 0.31, 0.28 | 0.49, 0.46 | 2.00 |
| Mirror, with direct I/O | 0.30, 0.34 | 0.36, 0.35 | 0.58, 0.60 | 2.00 |
| **Stamps** | 0.22, 0.21 | 0.26, 0.26 | 0.38, 0.39 | 1.06 |
| Stamps, with direct I/O | 0.22, 0.20 | 0.25, 0.24 | 0.29, 0.34 | 1.06 |

For small writes the mirror is as fast. At 250,000 transfers a second, six nodes log about 130 MB/s, so it would write about 260 where stamps write 145 (calculated).
Direct I/O helps only large writes, and would make every start and every catching up read the disk.

## What it gains

`meridian bench --seconds 5 --accounts 1000000` on that machine, with the commit before the new log and with it, in turn. These are the two quiet rounds.

| | p50, ms | p99, ms | p99.9, ms | CPU, µs | Bytes written for a transfer |
|---|---|---|---|---|---|
| 40,000/s, before | 7.9, 7.7 | 12.7, 11.3 | 32, 33 | 252, 245 | 2,520, 2,541 |
| 40,000/s, after | 5.7, 5.8 | 7.9, 8.0 | 12, 12 | 244, 254 | 4,230, 5,039 |
| 250,000/s, before | 145, 30 | 3,075, 137 | 3,771, 187 | 72, 64 | 1,727, 1,730 |
| 250,000/s, after | 20, 22 | 45, 53 | 50, 70 | 64, 65 | 2,365, 2,324 |

The floor was 3.0 to 3.2 ms at 40,000/s. At 250,000/s the old log's runs had 30 and 18 elections, and the new one's none. In a third round the host was short of CPU: the new log had a median of 7.9 ms and a p99 of 23
at 40,000/s, against 7.7 and 13, and both collapsed at 250,000/s. No run had a violation.

**The cost is in bytes.** While a log grows, each byte is written twice, and two segments ahead. These runs ended before any file was reused. We did not measure a longer one.

## What stamps assume, and give up

- **A sector is written whole or not at all.** If a disk leaves half a sector, the node admits a loss that it has not had. That costs availability if a quorum does so at once, and no answer.
- **A write that the disk acknowledged and then dropped looks torn.** The fault model excludes such a disk, and the mark was no defence if it was dropped too. We still catch most cases for almost nothing:
  `last-write` gets each write's number after its fsync, with no fsync of its own. `node-state` is fsynced when a segment begins, and about once a second as the node's state changes. A later write's sectors are proof too.
  What remains is a dropped last write together with a power loss that also takes back the mark.
- **Damage just beyond the log's end counts as a loss,** since it may have been a write. So a spare file is checked before its reuse.
- **Stamps repair nothing.** A damaged last write is admitted, as before, and comes from a peer.

`tests/scenarios/tears.rs` tries every subset of a write's sectors, and seven kinds of damage to each sector, with the marks put back.

On the faulty disk, four runs of 50 power cuts passed. They first failed twice in the final audit, which had 120 s to resend over a million transfers on an overloaded machine, and resent about 4,300 a second.
That limit now applies to each 200,000.
