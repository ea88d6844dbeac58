# 1280 Receipts keep their bodies, and are packed on another thread

**Status:** Current.

- Packing a receipt and reading it back cost a leader's execution thread 3.2 µs a payment, and delayed the commands of the entry that carried it.
- Another thread now does both. Execution is left with 0.2 µs.
- The bodies stay in the log, so one log and its checkpoint are still enough to restore a partition.

## The options

| Option | Leader's execution, for a payment | What came of it |
|---|---|---|
| No bodies, with checkpoints at one common epoch | 0 | Not built. [The five cases](182-pack-receipts-and-keep-their-bodies.md#why-the-bodies-stay) stand, and a rejoin copies one partition at a time |
| Bodies without the requests, which follow from the other logs | About 0.4 (calculated from the bytes) | Not built. It needs no common epoch, but all six logs must reach back to the oldest checkpoint. A state transfer of one partition then strands the other five |
| The disk stores a reference to the other logs' entries | 3.2 | Not built. It saves bytes and no time, and one damaged entry would damage five more |
| Replication's thread encodes the entry | 0 | Not built. The commands would still wait for the packing, and so would every acknowledgement |
| A job with a result, as the disk's are | 0.2 | Not built. A lost or late result needs its own handling, and each result wakes execution |
| **A cell that any thread may fill** | **0.18, measured** | Chosen |

The measurement is a profile of a lab on ten busy cores, at 15,000 payments a second. The new thread used 0.06 of a core there.

## How it works

A finished epoch holds its messages and an empty cell. A leader hands out a weak reference to it, and goes on. When it next makes an entry, it takes the
receipts whose cells are full, and leaves the rest for a later entry. After a tick it stops waiting, and fills the cell itself. The messages are the same either way,
so the other thread decides only when a receipt is logged, and how small it is. The simulator drops a tenth of the packings.

A small epoch is packed in place, since a wake-up costs more. Nothing waits on a lock: if both threads pack a receipt, the first result is kept.

## Compression

That thread has time to spare, so it also compresses a body with steps, from 1 KiB on. These are the receipts of `bench --confirmed`, with its varied references:

| | Bytes a payment, in each of six logs | The packing thread, µs a payment |
|---|---|---|
| Packed | 292 | 3.9 |
| **And `zstd` at level 1** | **203** | **6.7** |

At 12,000 payments a second a fifth of those bytes were in bodies too small to compress. Offline, large bodies shrank to 0.63 at level -1, 0.58 at level 1 and 0.57 at level 3.
Execution never compresses. Our first version did when it gave up waiting, which doubled its cost for a receipt just when cores were short.
Plain transfers' rows [hardly shrink](182-pack-receipts-and-keep-their-bodies.md), and are left alone. A replica that keeps up never reads a body. A replay pays about 0.6 µs a payment.

**Commands are not compressed.** They would shrink from about 180 bytes to 120. But the leader would spend 1.5 µs a payment before the entry could leave, and every node 0.5 before it could execute it.

## Confirmations

A leader logs a receipt only once another replica has reported the same digest, and reports left on ticks of 10 ms. While any hold is open, the leader's nearest replica now also reports
after each epoch. In two alternating pairs of runs at 4,000 payments a second, a hold reached the payee's feed this long after its answer:

| | Difference of the p50s, ms | Of the p99s |
|---|---|---|
| On ticks | 10.0, 11.0 | 13.6, 14.1 |
| **After each epoch too** | **9.1, 10.0** | **12.2, 13.9** |

We had expected more. Five peers' ticks fall at different times, so one came every 2 ms already. The rest is the receipt's own epoch.

## The check keeps its effect

The leader used to decode the receipt from the entry's bytes, and compare it with the seal. Now the packing thread takes a CRC of the bytes, and then decodes them and
compares. The leader compares that CRC with the bytes in the entry. A flip before the CRC fails the seal, and a later one fails the CRC.
`a_corrupt_receipt_is_not_logged_unless_it_still_replays_to_the_right_result` changes every byte, and passes unchanged.
