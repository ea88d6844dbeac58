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

## What stamps assume, and give up

- **A sector is written whole or not at all.** If a disk leaves half a sector, the node admits a loss that it has not had. That costs availability if a quorum does so at once, and no answer.
- **A write that the disk acknowledged and then dropped looks torn.** The fault model excludes such a disk, and the mark was no defence if it was dropped too. We still catch most cases for almost nothing:
  `last-write` gets each write's number after its fsync, with no fsync of its own. `node-state` is fsynced when a segment begins, and about once a second as the node's state changes. A later write's sectors are proof too.
  What remains is a dropped last write together with a power loss that also takes back the mark.
- **Damage just beyond the log's end counts as a loss,** since it may have been a write. So a spare file is checked before its reuse.
- **Stamps repair nothing.** A damaged last write is admitted, as before, and comes from a peer.

`tests/scenarios/tears.rs` tries every subset of a write's sectors, and seven kinds of damage to each sector, with the marks put back.
