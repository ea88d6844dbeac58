# 1321 A replica that is far behind copies, although the log reaches it

**Status:** Current. It follows [303](303-catching-up-writes-less-and-evenly.md).

- A site that was 24 million transfers behind replayed them all, which took 66 s and wrote 43 GB.
- A follower that lacks over 96 MiB of a log now copies the archive's packed blocks, and one increment of the accounts.
- The leader keeps the log all the same.

## Who decides

| Option | |
|---|---|
| Keep less log, so that the old state transfer begins sooner | One number. But a witness that loses its disk is sent the entries again from that log, and a replica whose copies fail would have nothing else |
| The follower asks for a copy | It does not know how many bytes it lacks, and entries would arrive before its wish did |
| **The leader offers the follower only the end of its log** | Chosen. The follower does what it does for a compacted log, which the simulator has long tested |

The place is chosen once while a follower stays in contact. One that moved with the log would follow a slow copy with another for ever. The whole log is offered again while commits have stopped, and after three failed fetches.

The tests found two faults in the first version:

- The leader dropped the entries up to the checkpoint that a follower had *begun* to fetch, so the log was gone when the fetches failed.
- A replica that needs a checkpoint counts as down, and forgot that need only when its node could begin a fetch. If the serving site was destroyed during a copy, its heir would have waited for that connection's timeout of 30 s before it asked the witness.

## The checkpoint

| Option | |
|---|---|
| Send the source's files, as before | Up to three times a whole image, or 1.5 GB for 30 million accounts (calculated) |
| Send only its files that are newer than the follower's | Ten minutes are 30 increments, which together are a whole image. And a whole one may have replaced them |
| Send one increment, and stack it on the follower's files | Built, and the least to write. `a_fallback_outlasts_damage_to_the_checkpoint_that_replaced_it` failed: the fallback and the new checkpoint then share their lowest file |
| **Send one increment, and store the result whole** | Chosen |

## Keeping the link busy

Twenty-four million transfers are 1.75 GB of packed archive. With those that arrive meanwhile and the increments, that is 26 s at the link's budget of 80 MB/s (calculated), and nothing else may leave the link idle for long.
These are from a small rejoin on ten saturated cores, with a build that has no link-time optimization, and three million accounts in a partition.

| What would stall the copy | Measured | Change |
|---|---|---|
| Unpacking and checking the records | 76% of a core at 31 MB/s, so one thread could not pass 40 | Three threads unpack, while one reads and one stores |
| The source loads its checkpoint, and the follower loads its own and writes the result | 0.5, 0.3 and 1.6 s for each partition | The end of the archive is copied meanwhile |
| The source works out the increment | 0.6 to 0.8 s for each, while that was streamed | It is made in advance, and asked for until it is ready |
| The logs' eighth of the budget, which they hardly use | | It is now a sixteenth |
| The ID index | 45% of a core at 31 MB/s, and as many bytes as the archive | None. It is the next limit |

The site's other two replicas copy each partition from the first, one partition later. So the last partition's copy within the site adds a sixth.

## Results

**The targets of 45 s and a worst second of 50 ms have not been shown.** The one run at full size had a host that withheld four to ten of its 32 cores. No change was timed alone.

| 24 million behind, at 40,000/s | Before, on a quiet host | That run |
|---|---|---|
| Catching up | 66 s | 77 s |
| p99 in the worst second | 1,356 ms | 1,862 ms |
| Written by all nodes, with the live load | 43 GB | 19 GB |
| Violations | 0 | 0 |

Of the 19 GB, the ID index wrote 5.8, before its entries were packed. The copied archive was 5.1, the logs 3.7, the checkpoints 1.7, blank segments 1.6 and the live archive 1.5.

The first partition's copy ended after 30 s, and each later one took about 7, with a p99 of 23 to 30 ms towards the end. At first commits stalled for up to 945 ms. A stall makes the leader send the whole log unthrottled,
and a replica replays that before it copies. The logs wrote about 1.4 GB more than the live load explains (calculated), which fits. [1570](1570-one-machine-keeps-the-link-busy.md) has ended that.

Under confirmed payments, two small rejoins reached normal service. One copied, and ran out of time before its history was checked. The other lacked less than 96 MiB, replayed for 26 s, and had no violation.
Twenty-four million payments are 5.8 GB of packed archive, or 77 s of the link's budget (calculated), so 45 s is out of reach for them.
