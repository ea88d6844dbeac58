# 1143. The standby at full size

The lag and the promotion meet their targets with room to spare. With a standby on the same host, p99 missed 20 ms in the worst 10 s of both runs, and we have not shown why.

All runs were of `c2084d3d`, built for release, on one otherwise idle virtual machine with 32 cores and one disk: 40,000 transfers a second on 30 million accounts, for 20 s.
Three far machines followed over a round trip of 40 ms. These are all the full-size runs, and none had a violation.

## `meridian drill region-loss --seconds 20`, with 100,000 open holds

| | First run | Second run | Target |
|---|---|---|---|
| The greatest lag | 391 ms | 356 ms | Under 1 s |
| From the command to service in every partition | 9.8 s | 8.9 s | 60 s |
| Transfers sent again, and those of them that were lost | 53,110 and 15,958 | 32,137 and 14,145 | |
| p99 while the standby followed | **30.7 ms** | 17.2 ms | 20 ms |
| From the command until both far sites served | 58 s | 61 s | |

The lost transfers are 0.4 s of the load. The last row is long because only the far site a had followed, so site b copied the whole ledger under load.

## `meridian bench --seconds 20`, in the order in which they ran

| | p50 | p99 | p99 of the worst 10 s | p99.9 of a bare round trip and fsync | CPU of the nodes for each transfer |
|---|---|---|---|---|---|
| Without a standby | 6.8 ms | **37.5 ms** | **95.5 ms** | 135 ms | 181 µs |
| With `--standby` | 7.9 ms | 19.5 ms | **23.7 ms** | 10 ms | 209 µs |
| Without | 6.4 ms | 9.2 ms | 9.6 ms | 6 ms | 180 µs |
| With | 6.6 ms | 15.6 ms | **22.1 ms** | 21 ms | 183 µs |

The first run met a stall of the disk. Against the other run without a standby, p99 is 6 to 10 ms worse, where we had hoped for 5%.
The far machines write and fsync three more copies of the archive, and their images, to the nodes' disk, and the bare fsync is slower with them. That is our guess at the cause, and it would not apply in a real far region.
The other suspect is the executors' work for 15 cuts a second. A run with the far machines on a disk of their own would tell the two apart.

Two smaller drills ran from a development build, on a host with a load of 70 to 110. At 2,000 a second the lag was at most 360 ms, and service returned in 1.9 s. At 20,000 a second on 2 million accounts, those were 421 ms and 4.3 s.
