# 1282 An epoch's cost is in its packets and wake-ups, and not in its six logs

**Status:** Current.

- The six logs' appends and acknowledgements already share a packet, a write and an fsync. Merging them into one message would save little.
- A learner's entries now leave with the acknowledgement that follows them, which removes three of an epoch's 26 packets.
- Counting acknowledgements takes under half of its time, and each node writes to the other site first.

All figures are from labs on ten busy cores, with files in memory and without link-time optimization. Like runs differ by about 5%.

## One log, as the bound

At 20,000 transfers a second, a voter's replication took these µs for each:

| | Six logs | One log |
|---|---|---|
| Raft and the views | 7.5 | 7.0 |
| Encoding and decoding | 1.1 | 0.9 |
| The kernel and TLS | 4.6 | 6.3 |
| Epochs a second | About 550 | 820 |

One log is faster, because its execution is, and its leader then starts more epochs. For each second it costs replication no less. A turn of the event loop
begins with cold caches, so its first group costs far more than the next five. **So we did not build one message for all groups.** It would have needed a second
form of every Raft message, for the times when the groups' leaders or terms differ.

## What changed

| Change | Gain by itself |
|---|---|
| A replica counts acknowledgements in one sorted pass, and only once their senders could be a quorum | `known_committed`: 1.13 to 0.43 µs a transfer on a voter, and 1.71 to 0.76 on the leader |
| A voter holds a learner's entries for up to 1.5 ms, until its own acknowledgement follows | Three packets of 26 (counted from the protocol). The leader's writes for an epoch fell from 10.5 to 9.7, and a far voter's from 9.2 to 8.5 |
| The links to other locations are written first | Two writes, or about 50 µs, on the way to the far voters (calculated) |

Together, in two alternating pairs of runs at 6,000 a second, they took the median from 5.64 and 5.21 ms to 5.27 and 5.01, and all CPU from 4.44 and 4.40 cores to 4.42 and 4.18.

Later, execution stopped polling twice in a turn that has no epoch to execute, and a leader stopped computing its pace while no epoch is wanted. In two more pairs, a transfer's CPU fell from 723 and 715 µs to 709 and 688.

Twelve machines showed no clear change beside the round's first commit, in two pairs at 5,000 a second: 1,347 and 1,363 µs before, and 1,401 and 1,318 after. The medians were 16.1 and 17.8 ms before, and 16.2 and 20.1 after. Ten cores are too few for them.

A learner can do nothing with an entry until it commits, and that needs the very acknowledgement with which the entry now arrives. If the voter's disk stalls, the learner must
take its place in the quorum. It then has the entry from the other voter's acknowledgement, or after the 1.5 ms. The holding is the link's, so to the core it is a delay in the network.

## What was rejected

Longer epochs buy 1 µs of CPU for 0.03 ms of the median ([190](190-pacing-epochs-and-wake-ups.md)). An idea that trades no better than that is not worth its code. Only the last was built. The others' gains are calculated, for 40,000 a second.

| Idea | Gain, µs | Why not |
|---|---|---|
| Ticks wait for the next acknowledgement, so that heartbeats share its write | 2 | The tick's work then delays one acknowledgement in eight, by 0.04 ms on average |
| Acknowledgements within the leader's site wait for the next append or command | 2 | They may wait only for the link's round trip less their own fsync, and a timer replaces the packet when nothing follows |
| A learner takes a neighbour's word for a commit, in place of four acknowledgements | 4 | One more hop for a third of the calls, and a second node to trust about commits |
| One voter acknowledges for its whole site | 5 | One more hop in every commit, and a stall of that voter stalls both |
| Execution yields to replication between taking commands and executing an epoch | None | It was in the second two pairs, and the median did not move: 5.39 and 5.36 ms before, 5.55 and 5.39 with it. Few commands arrive in the same turn as a commit |
