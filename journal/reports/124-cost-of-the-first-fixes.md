# 124 What the fixes of the first review cost at the contract load

**Status:** Current for `b4a557a`. The drills have not been run at full size since the fixes.

- With both sites serving, the difference between the commits is smaller than that between two runs of one commit.
- A site that serves alone answers in about 12 ms, where it took about 4, because each answer [waits for the witness](../bugs/replication-6-the-side-without-the-witness-settled.md).
- Three of the six runs had a p99.9 over 20 ms, two of them before the fixes.

We ran `meridian bench --seconds 30 --seed 11` on both commits alternately, on a 32-core virtual machine that ran nothing else. No run had a violation or a `retry`.
Its host was shared, and the last column shows how long the machine's processors waited for it, summed over all 32. The slow runs are those that waited longest.

| Commit | p50, ms | p99, ms | p99.9, ms | CPU for a transfer, µs | Wait for the host, s |
|---|---|---|---|---|---|
| `eb8aab4` | 7.0 | 17.1 | 25.1 | 230 | 23.3 |
| `b4a557a` | 6.6 | 12.2 | 16.2 | 228 | 9.8 |
| `eb8aab4` | 6.5 | 16.8 | 25.6 | 222 | 14.5 |
| `b4a557a` | 6.5 | 18.5 | 25.2 | 230 | 15.0 |
| `eb8aab4` | 6.4 | 9.2 | 12.9 | 225 | 0.7 |
| `b4a557a` | 6.8 | 11.4 | 16.3 | 236 | 3.6 |

The median CPU time for a transfer rose by 2%. A node's memory (1.8 GB) and the bytes written for a transfer (4.2 kB) did not change.
