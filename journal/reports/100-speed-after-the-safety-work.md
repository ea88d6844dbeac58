# 100 Speed before and after the safety work

**Status:** Current. It compares `814882d` with `ecc91b3`, which has [recovery](../decisions/87-offline-recovery-with-a-new-ledger-id.md), the ledger ID in every answer, and the comparison of boot numbers.

- The safety work did not slow the contract load or a failover, as far as three runs of each can show.
- The median was 9.7 to 11.2 ms after it, and 10.1 to 97 ms before it. The host disturbed three of the six runs.
- No run broke a promise. [A second series](#again-after-the-last-fixes), on a quiet host and after the last fixes, found no difference either.

## Method

The two commits ran alternately on one 32-core EPYC virtual machine, with release builds. Each round ran these commands:

```sh
meridian bench --seconds 20
meridian drill site-loss --site a --seconds 6 --accounts 1000000
meridian drill overload --highest 100000 --accounts 1000000
```

## Results

| Three runs each | Before | After |
|---|---|---|
| Core time that the host withheld, s | 2,744, 34, 6 | 542, 2, 2 |
| Bench, p50 ms | 96.7, 12.2, 10.1 | 11.2, 9.7, 9.8 |
| Bench, p99 ms | 2,187, 4,754, 13.9 | 19.4, 15.3, 16.3 |
| Bench, p99.9 ms | 5,436, 5,724, 19.7 | 28.1, 20.8, 20.5 |
| One round trip with one fsync, p99.9 ms | 61, 680, 6.5 | 12.6, 11.4, 9.8 |
| Bench, CPU µs for a transfer | 208, 286, 276 | 272, 258, 260 |
| Loss of a site, ms without service | 257, 248, 249 | 272, 251, 239 |
| Overload, p99 ms | 27,020, 560, 550 | 580, 51, 109 |
| Overload, seconds until latency was normal | never, 1, 1 | 8, 1, 1 |

The first overload drill of each commit missed its limits, in the round in which the host withheld the most time. The old commit's second bench
met a stall of the disk, which the bare fsync shows too. So the old commit has only one undisturbed bench, and its p99 of 13.9 ms is better than
any of the new commit's. The bare fsync was also faster in that run, so we cannot call the difference a regression, or rule a small one out.

The new commit's p99.9 was over the aim of 20 ms in all three runs. Its lower p99 under overload may come from the longer wait between
repeated requests for a missing vote ([91](../decisions/91-realistic-disks-in-the-simulator.md)), but we did not isolate that.

## Again, after the last fixes

Commit `8f3d52a` adds one fsync a second for the file `up-to-date`, the fixes for stuck channels, and new assertions. We ran
`meridian bench --seconds 15` and `meridian drill overload --highest 150000 --seconds 15 --accounts 1000000` in the same way. The host withheld
at most 8 s of core time from any run.

| Three runs each | `814882d` | `8f3d52a` |
|---|---|---|
| Bench, p50 ms | 10.1, 9.7, 10.0 | 9.7, 10.0, 10.0 |
| Bench, p99 ms | 17.3, 12.3, 12.7 | 12.0, 12.9, 13.4 |
| Bench, p99.9 ms | 22.3, 14.6, 16.4 | 14.5, 15.8, 16.6 |
| Bench, CPU µs for a transfer | 282, 261, 270 | 259, 271, 270 |
| Overload, p99 ms | 600, 607, 603 | 591, 599, 600 |
| Overload, seconds until latency was normal | 1, 1, 1 | 1, 1, 1 |

No run broke a promise or missed a drill's limit. The lower p99 under overload in the first series did not recur at this higher rate.
