# 238 Stalls while connections open

**Status:** Current. Cold HTTP/1.1 pools can still miss 20 ms.

## The problem
After [237](237-one-state-machine-for-a-connection.md), the contract over HTTP/1.1 still had a p99 of 78 ms, nearly all from the run's start, while the pools grew. The generator itself was 9 ms late there,
and 12 ms in one run each of `benefits` and `payroll`.

## Causes
| Cause | Change | Its own gain |
|---|---|---|
| Linux doubles a process's table of files when it is full, and meanwhile stops each thread that opens one. On a busy machine a probe waited 21 to 40 ms at each of files 256 to 4,096. In a node, the thread that accepts also serves | The node and the generator grow the table as they start | Not measured alone in a cluster |
| A growing pool had every handshake displaced ([clients-73](../bugs/clients-73-a-growing-pool-had-every-handshake-displaced.md)) | A success lets another start at once | With the row above, Go's cold pools at 20,000/s had 533 and 403 failures instead of 6,114 and 1,538, and a p99 of 3.3 and 1.2 s instead of 5.0 and 5.9 |
| Each of the generator's workers draws the whole stream. It skipped thousands of other workers' jobs before its connection could write a batch | It skips 256 at a time | Not measured alone |

On a machine that other work overloaded, thirteen alternating short runs over HTTP/1.1 showed nothing: p99 was 64 to 2,173 ms before, and 25 to 3,119 after.
Starved pools collapse either way, because each delay opens more connections, whose handshakes take the CPU that is left.

We did not take TLS resumption, which would outlive a rotated certificate, or more threads for handshakes, which strangers could fill.

## Other traffic, from an independent client
[Go's own HTTP client](../experiments/front/traffic.go) sent seven new days at 40,000 transfers a second, from eight members. Each is one run of 3 s on a quiet 32-core machine, **before these changes,**
in this order on one new lab. The client's share is not known.

| Day | p50, p99 of single transfers, ms | The rest |
|---|---|---|
| Single transfers and reads | 6.6, 49 | Reads 6.5, 47 |
| Each has a reference | 7.8, 42 | |
| Half are in batches of 1 to 1,000, on the same connections | 6.3, 12 | Batches 7.4, 20 |
| 1,000 a second each open a connection of their own | 6.5, 33 | Those 9.2, 28 |
| With 5,000 statements and 500 positions a second | 6.6, 34 | Statements 20, 43 |
| With 250 pages of 1,000 lines a second | 6.6, 18 | Feeds 15, 32 |
| Cold HTTP/1.1 pools of up to 256 | 1,509, 2,873 | 44% failed |
