# 125 What the later fixes cost at the contract load

**Status:** Current for `892e5779`. The drills have not been run at full size since the fixes.

- A node needs about 250 MB more memory, for the [check value in each account's row](../bugs/ledger-7-flipped-bit-is-answered.md).
- The median CPU time for a transfer rose by 2%, and the bytes written by 4%.
- The host was too busy to compare latencies. **All six runs missed the 20 ms,** on both commits.

We ran `meridian bench --seconds 30 --seed 11` as in [report 124](124-cost-of-the-first-fixes.md), so the figures include the first fixes. No run had a violation, a `retry`, an election or a grant.

| Commit | p50, ms | p99, ms | p99.9, ms | CPU for a transfer, µs | Bytes written for a transfer | Memory, GB | Wait for the host, s |
|---|---|---|---|---|---|---|---|
| `eb8aab4` | 13.4 | 29.9 | 39.5 | 243 | 3,745 | 1.79 | 103.6 |
| `892e5779` | 8.5 | 42.7 | 65.8 | 247 | 4,099 | 2.04 | 27.3 |
| `eb8aab4` | 10.5 | 53.4 | 123.7 | 230 | 3,877 | 1.78 | 44.6 |
| `892e5779` | 10.4 | 30.6 | 50.1 | 236 | 3,956 | 2.04 | 28.0 |
| `eb8aab4` | 8.7 | 29.4 | 55.4 | 242 | 3,971 | 1.79 | 25.7 |
| `892e5779` | 9.2 | 28.2 | 93.9 | 249 | 4,017 | 2.03 | 35.3 |
