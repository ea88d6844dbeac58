# 173 Queueing the log's writes gains nothing

**Status:** Rejected. [The patch](../experiments/queued-writes/README.md) is kept.

## The problem

One write was in flight. When it ended, the log's thread slept until the event loop had heard of that and had put the next together. A trace at 40,000 a second showed it idle for 0.8 ms between writes, while entries waited.

## The options for a queue

| Option | For and against |
|---|---|
| Queue every write | A queued write can replace entries of an earlier one, which would then be reported as durable when they are gone. Closing a gap and clearing a moved log would each need to know their own write |
| Report each merged write by itself, as a prototype did | One stall counts several times towards the disk's health |
| **Queue a write only if it has new entries and removes none. Report how many writes one fsync has covered** | Everything else waits for an empty queue, as it always did |

Each held vote or acknowledgement, and each end of a log, carries the number of its write. Of those that one fsync releases, only the newest of each kind is sent to a peer. At most 16 writes are in flight.
The witness has no entries, so it never queues.

## The result

We expected up to 0.8 ms for each commit. These are the two quiet rounds of [172](172-one-fsync-with-stamped-sectors.md#what-it-gains), with the new log in both.

| | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|
| 40,000/s, one write in flight | 5.72, 5.83 | 7.9, 8.0 | 244, 254 |
| 40,000/s, queued | 5.76, 5.95 | 8.0, 8.4 | 251, 262 |
| 250,000/s, one write in flight | 19.7, 22.3 | 45, 53 | 64, 65 |
| 250,000/s, queued | 30.5, 20.5 | 137 with 24 elections, 45 | 64, 65 |

In the third round the host was short of CPU. At 40,000/s the median was then 7.9 ms without the queue and 6.0 with it, but the floors differed too, at 3.6 and 3.2 ms.

Our reading is that two other changes had taken the gain away. A write now takes about 0.25 ms, which is less than an epoch, so entries seldom find one in flight. And replication's
loop no longer executes when it is busy, so it answers sooner. We did not trace that. Try the queue again on disks whose fsync takes several milliseconds.

## What went wrong

`stalls_shorter_than_detection_cause_no_election` failed at first. Its disk gave every queued write an fsync of its own, and timed it from its submission, so one stall of 120 ms was reported 16 times.
In the patch, that disk merges as the store does. The test is unchanged.
