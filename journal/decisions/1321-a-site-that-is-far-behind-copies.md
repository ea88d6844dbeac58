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

The source loads its checkpoint to make that increment, and the follower loads its own, applies it and writes the result. That is some 3 s for five million accounts, so the end of the archive is copied meanwhile.
