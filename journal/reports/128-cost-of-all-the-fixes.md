# 128 What all the fixes cost at the contract load

**Status:** Current.

Since `eb8aab4` the median transfer has become about 1.5 ms slower, which is about what [the second fsync](126-cost-of-a-second-fsync.md) cost. The p99 and the p99.9 moved by less than they vary between runs.
A node needs 0.5 GB more memory, and opening the 30 million accounts takes twice as long. We did not find out which fixes cause those two.

We ran `meridian bench --seconds 30 --seed 11` on an otherwise idle machine with 32 cores, alternately on the two commits. No run had a violation, a `retry`, an election or a grant.
The load does not use the client libraries, so the figures leave out their [wait for the other site](../bugs/clients-1-paying-into-an-obsolete-site.md).

| Commit | p50, ms | p99, ms | p99.9, ms | CPU for a transfer, µs | Bytes written for a transfer | Largest node, GB | Opening the accounts, s | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|
| `eb8aab4` | 7.4 | 14.1 | **22.6** | 243 | 4,096 | 1.81 | 48 | 1.7 |
| `ca7e470c` | 8.9 | 13.5 | 16.4 | 245 | 4,344 | 2.34 | 71 | 1.1 |
| `eb8aab4` | 7.0 | 10.6 | 14.2 | 232 | 4,174 | 1.81 | 35 | 6.6 |
| `ca7e470c` | 8.6 | 12.7 | 16.5 | 238 | 4,367 | 2.35 | 71 | 2.8 |
| `eb8aab4` | 7.6 | 13.3 | 18.6 | 232 | 4,088 | 1.79 | 34 | 19.2 |
| `ca7e470c` | 9.1 | 14.6 | 18.4 | 240 | 4,336 | 2.34 | 68 | 6.4 |

The runs were short, and had no fault. [Report 129](129-cost-of-the-fixes-in-a-restart-and-a-failover.md) shows what the fixes cost in a failover and a restart.
