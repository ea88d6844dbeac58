# 1380 Trying to break the packed archive, the new index and catching up by copying

- A model that wrote none of this code read it, and ran [scenarios](../experiments/storage-faults/README.md) on real processes with faulty disks.
- No acknowledged transfer was lost, and no answer was wrong: 13 million transfers, 5.9 million retries of old IDs, 65 power cuts and 54 injuries to files.
- It fixed [1380](../bugs/storage-1380-a-gap-closed-over-records-that-were-only-cached.md) and [1381](../bugs/storage-1381-a-repair-went-to-a-deleted-file.md), and found [1382](../bugs/storage-1382-a-refilled-node-may-report-false-damage.md).

## The runs

Each had one partition, but the standby's had two. The recorded load was plain transfers between 50 accounts, with random and time-ordered IDs, and some with references. The machine was overloaded, so no time was judged.
A run that *passed* resent about a tenth or more of its IDs, checked every balance, and ended with a sound `verify`.

| Scenario | What it did | Result |
|---|---|---|
| `gap_fsync` | Failed an fsync during a backfill, twice | Too short a history left no gap. A longer one showed bug 1380. With the fix it passed, and no page stayed lost |
| `power` | 20 cuts at the calls of packing, checkpoints and the index, as a plain file is deleted, and during starts | No damage was reported, and `verify` was sound with as many transfers as were sent. The final resending was stopped for lack of time, so the client checked no balance |
| `rejoin` | A site lost its power twice while it copied 4 million transfers, and the other was then destroyed | Passed: it took over by itself. Two earlier runs with fewer transfers replayed the log, and so missed the case |
| `migrated` | Wrote with `aa855f65`, cut the power, migrated, wrote on, damaged 24 files, emptied two nodes, and restored a backup that continued an old one | Passed |
| `objects` | Object storage, cuts during a backfill, 24 injuries, and all six disks full | Passed |
| `standby` | Ten cuts at the standby, also as a segment ends, and a promotion | Passed |

Three runs went wrong through the rig's own faults. It left a second frozen node alone, ran `migrate` under the faulty disk's library in the wrong folder, and waited for a gap's file that rightly stays below the watermark.

## The promises

| Promise | Verdict |
|---|---|
| P1, P2, P3 and P7, through all of the above | Held |
| A power loss never looks like damage | Held, except after bug 1380 |
| A gap shrinks only over durable records | Broken, and fixed |
| Damaged blocks, tables, runs and checkpoints are shown to nobody, and repaired | Held |
| A protected site that is destroyed during the other's copy costs nothing | Held, in one run |
| An earlier release's archive, runs and backups stay usable | Held |
| Holds, returns, feeds and changed accounts through these faults | Not checked |
| Several partitions that copy in turn, with fallbacks | Not checked |
| A backup's check with temporary files, which takes over four million decisions | Only read |
| One block damaged on several replicas, and `backup fill` | Not checked |
