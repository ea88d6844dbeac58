# 1320 A checkpoint is due by the time that a restart would replay

**Status:** Current. It replaces the rules of [77](77-fewer-full-checkpoints-and-true-write-counts.md) and [303](303-catching-up-writes-less-and-evenly.md) for when a whole image is due.

- Checkpoints were due by bytes alone, so a quiet ledger kept over a million small entries to replay, and took 7 to 30 s to restart.
- Entries now count too: at most 400,000 in all a node's logs.
- That makes checkpoints five times as frequent at full load, so they also became smaller.

## The problem

A profile of a restart at 3,000 transfers a second was flat: no function had over 1.1% of it. An entry costs 6 to 10 µs in three passes, their messages and its hand-over between the stages,
however little it holds. A transfer adds about 1.5 µs. Forty MiB of small entries are 400,000 for each partition.

## When one is due

| Option | |
|---|---|
| A timer | It would write checkpoints of an idle ledger, and the right interval differs a hundredfold with the rate. Not built |
| A larger overhead for each entry, in bytes | The bound would grow with the number of partitions on a node, and with the accounts. Not built |
| Make an empty entry cheap to replay | The profile has no large part to remove, and it would only move the bound |
| **Add the share of 400,000 entries to the share of the bytes** | Chosen. It is about 3 s of processor time, spread over one thread for each partition |

Two other things could make the replay longer than the rule says:

- **Whole images came together,** since partitions grow alike, and only one checkpoint is written at a time. Six of 150 MB at 4 MB/s kept the last partition waiting for 190 s (calculated).
  Each partition now has its own period, of 27 to 32 increments, and the pace is 16 MB/s more than the log's.
- **Large partitions waited longer,** for 12 bytes of log an account. That is now 8, so 30 million accounts have the usual 40 MiB.

## What a checkpoint costs

| Change | Why |
|---|---|
| An account that has only had postings is stored as its place, balance and last record, in columns | The other fields were two thirds of a row |
| Frames are compressed with `zstd` at level 1 | The dedup windows and the holds are in every increment, and are most of it |
| A whole image waits for about 30 increments or three times the size, always | The separate rule for a hurry is gone |
| A start decodes only the top increment's windows and holds | Otherwise 30 increments would each be decoded, and dropped |

We did not leave the dedup window to the archive, although that has the same decisions. One damaged record would then cost the checkpoint, and a quiet ledger's window reaches into segments that are in object storage.

## Results

[`restart.py`](../experiments/bytes-and-restarts/README.md) ran 3,000 transfers a second for 85 s, on ten cores of a busy machine with the files in memory. One second of each time is the wait for feeds.

| | First settlement | A node's processor time |
|---|---|---|
| Before | 4.7 s, and growing with the run | 5.5 s |
| After | 2.0 s | 1.2 to 3.3 s, by where each was between checkpoints |

After 22 s of 15,000 confirmed payments a second on 300,000 accounts, it took 3.0 s. **No restart has been timed with 30 million accounts,** and the four changes to a checkpoint's size were not measured one by one.

Receipts have since been compressed, so 40 MiB of log hold more payments, and take longer to replay. If that breaks the 6 s, count the archive's bytes towards a checkpoint too.
