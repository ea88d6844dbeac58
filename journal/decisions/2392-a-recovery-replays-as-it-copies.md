# 2392 A recovery replays the witness's entries as it copies them

**Status:** Current. A model made and measured it.

## The problem

The witness may hold 16 GiB for a lone site. A recovery put all of that into the survivors' logs, and everything that reads a log loads it whole ([recovery-2009](../bugs/recovery-2009-a-recovery-holds-all-the-witnesss-entries-in-memory.md)).

## The options

| Option | Verdict |
|---|---|
| Leave payloads on the disk, and read them as they are applied | Every reader of a replica's window would have to wait for a disk. Each step of the recovery would still read the whole log |
| Map the payloads from a temporary file | It needs `unsafe`, doubles the disk's work, and leaves the time quadratic |
| Start the survivors, and let them follow through the witness first | We expected this to work already, and it did not: a site that has restarted without the holder never finishes restart recovery, and pulls nothing. We did not want to weaken that rule |
| **Replay on the sealed survivors, between the pieces** | Chosen. A partition replays from its own receipts, so it needs no peer, and only one partition's accounts are in memory at a time. It leaves the files that a following site has, which the plan already understands |

## What keeps it safe

- A checkpoint is taken only at an epoch whose receipts are committed in the survivors' logs of every partition, and that the partition's own log shows to be stable.
- The first checkpoint leaves a fallback. A replica that was too far behind to take the witness's entries can then still be recovered with its neighbours' old states, if the others are lost in the middle.
- A result that differs from its receipt ends the replay of that partition, and changes nothing else.
- Partitions have entries of different sizes. One that is a whole piece ahead of the slowest waits for it, or its log would grow all the same.
- A survivor of an earlier release is not asked to replay.

## Measured

Site b was down while site a made confirmed payments, and a was then destroyed. In a lab, the command does the steps of all three survivors in one process. Every run had the right balances afterwards.

| The witness had | Program | The command's peak, MB | The largest node's peak afterwards, MB |
|---|---|---|---|
| 359 MB | Before | 5,233 | 1,091 |
| 674 MB | Now | 3,087 | 682 |
