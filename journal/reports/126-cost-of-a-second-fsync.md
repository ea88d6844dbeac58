# 126 What a second fsync for each log write costs

**Status:** Current.

The [second fsync](../bugs/storage-18-a-damaged-last-write-passes-for-a-torn-one.md) adds about 1.8 ms to the median transfer, and about 3 ms to the p99. All three runs with it kept the p99.9 under 20 ms,
one of them barely. The CPU time and the bytes written did not change measurably.

We ran `meridian bench --seconds 30 --seed 11` on an otherwise idle machine, alternately without and with the fix. No run had a violation, a `retry`, an election or a grant.
Neither build has the second index of the accounts or the entries' error-correcting code, which came later. The load does not use the client libraries, so the figures leave out
their [wait for the other site](../bugs/clients-1-paying-into-an-obsolete-site.md).

| Fsyncs | p50, ms | p99, ms | p99.9, ms | CPU for a transfer, µs | Bytes written for a transfer | Wait for the host, s |
|---|---|---|---|---|---|---|
| One | 8.1 | 16.3 | 23.0 | 252 | 4,125 | 8.9 |
| Two | 8.5 | 12.2 | 14.8 | 235 | 4,344 | 1.6 |
| One | 7.2 | 10.9 | 14.5 | 240 | 4,255 | 3.7 |
| Two | 9.0 | 14.3 | 18.2 | 239 | 4,276 | 9.6 |
| One | 7.1 | 10.1 | 13.2 | 239 | 4,276 | 1.8 |
| Two | 9.0 | 14.1 | 19.7 | 239 | 4,296 | 6.3 |
