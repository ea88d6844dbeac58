# 176 All groups share one packet to each peer, and a learner writes every 4 ms

**Status:** Current. It takes up what [107](107-every-replica-learns-commits-from-the-voters.md) left untried.

- An epoch took 162 packets on six machines, each with its own header. It now takes 27, as one partition does.
- That took 15% off the link at 40,000 transfers a second and 35% at 2,000, and about 3% off the CPU.
- **It is a small lever for latency, and we could not measure any gain.** The messages to one peer already shared a socket write.

## The problem

With one partition the median was 2.5 ms lower than with six. A profile at 2,000 transfers a second had no hot spot. Of all the nodes' CPU, the event loops took 68%:

| Part of the loops | Share of all CPU |
|---|---|
| Execution | 18% |
| Sockets and TLS | 13% |
| Encoding and decoding packets | 6% |
| Checking packets, and raft-rs | 6% |
| Replication's poll | 4% |
| Counting acknowledgements | 3.3% |

An append's header lists the leader's last heartbeat from every node, and an acknowledgement's lists the leader's answers. Each is about 160 bytes, for a message of 20 to 55.

## What we did

**One packet.** A message joins the last packet to its peer if its own header would have been the same. Any arrival closes all packets, because it may bring news of a restart or a revert.
The receiver checks the header once. Votes keep packets of their own. The logs stay separate, and so do their hashes and samples, because one log can lose or fork its entries while the others do not.

The simulator aims its holds at single groups. It now divides a packet if a hold wants any part of it, and half the time on a faulty link, so no script had to change.

**Less counting.** Each turn of execution asked every group what it had learnt, which allocated and went through the whole rule. It now returns at once unless three acknowledgements are beyond what it knows.
The leader's guess of who learns unaided went through every peer's answers for each follower, and is now made once a tick. A group's state is no longer built just to find that nothing needs writing.
In a profile of a development build, counting then took 0.8%.

**Lazy learners.** Nothing waits for a learner's disk while all the voters are at work, so it writes every 4 ms. An earlier trial left learners behind a log that outgrew the leader's window in one interval,
so a learner writes at once when an eighth of that window is waiting. It also does for a control entry, a new term, or a voter that has missed its heartbeats.

## Measurements

Three runs of 4 s each, with 100,000 accounts, on a 32-core machine whose host was busy. The floor moved between 3.0 and 5.5 ms, and the median followed the floor and not the commit.
A slow host also makes for fewer epochs and so less CPU, so each figure has its run's floor beside it.

| | Link at 40,000/s, Mbit/s | Link at 2,000/s | CPU µs a transfer at 2,000/s (floor) | Median ms at 40,000/s (floor) |
|---|---|---|---|---|
| Before | 184, 206, 193 | 60, 81, 68 | 2,509 (3.0), 2,157 (3.7), 1,932 (4.6) | 8.3 (3.3), 10.5 (3.6), 15.2 (4.4) |
| One packet, less counting | 178, 157, 160 | 47, 45, 49 | 2,481 (3.1), 2,244 (3.4), 2,170 (3.6) | 8.0 (3.3), 17.3 (4.9), 19.9 (5.0) |
| And [forwarding](177-the-far-voters-forward-entries.md) | 108, 116, 121 | 34, 36, 38 | 2,445 (3.1), 2,300 (3.3), 2,087 (3.9) | 8.2 (3.3), 15.7 (4.2), 22.4 (5.5) |
| And lazy learners | 115, 111, 116 | 34, 38, 37 | 2,332 (3.2), 2,261 (3.2), 2,057 (3.9) | 13.8 (4.1), 14.8 (4.2), 17.7 (5.1) |

At equal floors, the first step saves 0 to 3% of the CPU, forwarding nothing, and lazy learners about 3%. With one partition, CPU at 40,000/s fell from 191 and 199 µs to 188 at floors of 3.3 to 3.5 ms.
A learner's fsyncs fall from one for each epoch to 250 a second.

## What we got wrong, and what is left

We expected the headers to explain much of the gap to one partition. They were a tenth of the CPU, and half of that is heartbeats, which this does not touch.
At 2,000 transfers a second the nodes still took 4.5 cores. That is about 26 socket writes and four fsyncs for each epoch, with their wake-ups, so only fewer epochs can reach 2 cores.

| Not built | Why |
|---|---|
| Acknowledge to fewer replicas | All 20 acknowledgements of the voters are needed, if no replica is to wait for any one disk or for an extra hop |
| The last voter stays silent if it already knows of the commit | It saves at most 4 packets of 27, and that voter's is the spare when a packet is lost |
| Acknowledgements within the leader's site wait for the next append | They have 2 ms to spare, but only 2 of the 27 could ride on one |
| One Raft log for the machine | Partitions must be able to move apart |
