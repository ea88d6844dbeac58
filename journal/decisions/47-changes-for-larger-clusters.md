# 47 For larger clusters, notify duplicate callers, run the lookups in parallel and pace each link

**Status:** Current, except that since [113](113-deterministic-commit-in-epochs.md) the gateway of a duplicate request looks the outcome up itself.

- Clusters of 12 and 24 real nodes showed three problems of latency, and no wrong answer.
- The ID's partition now tells the callers of duplicate requests the outcome, and a gateway looks up the owner and the ID in parallel.
- Packets grew with the square of the number of nodes, so each link now leaves a gap between writes: 60 µs for each node past the seventh.

The placement already allowed any number of machines, and the simulator had run up to five a site. With `--machines`, 1,500 seeds
of 12 nodes, 150 of 24 and 12 of 48 found nothing. Real machines found three things, none of them a wrong answer. Each figure is one
run on the noisy virtual machines described in [docs/scale.md](../../docs/scale.md).

## A repeated transfer waited 200 ms
Resubmissions had a p99 of 216 to 232 ms with 12 and 24 nodes. The credit's partition answers only the call whose claim won. With six
nodes the other gateway saw the ruling go by in its own replica; without one, it heard nothing until it asked again. We had believed
that nothing assumed a local replica, and for safety that was true.

Asking again sooner would add work just when the cluster is slow. So the ID's home now remembers who came late, and tells them
(`node/src/latecomers.rs`). Their p99 is now that of new transfers: 47 against 48 ms, and 33 against 32. Our first script for this passed
without the fix, since its transfer stayed in one partition, where a claim is never open.

## Screening was two trips in a row
The owner and then the decision are local questions with six nodes, and two round trips with more: eleven hops for a transfer where
there had been seven. Both are now asked at once, and an answer that comes too soon is delivered again later, which the rules for
messages already allow. That makes nine. We counted this gain and did not measure it alone.

A cache of owners would save messages but no hop, since the ID's home must still be asked. Having the home pass the work straight on
would save one more hop only on a hit in that cache, and so nothing at p99. Neither was built.

Gateways also chose "the next replica after me", which for nearly all of them was the same one, and half the time the leader. They now
spread over a site's three.

## Packets grew with the square of the cluster
We expected the hot account's leader to be the limit. But at 160,000/s, 24 nodes were slower than 12 (p50 33 against 28 ms), with
the engines half idle. We first blamed the size of the machines, and doubling their cores changed little. Then we sent bare pings beside
the load: their round trip had gone from 1.1 ms to 5.6. Each node was sending 36,000 packets a second, since at every beat it
had something for nearly every other.

| 24 nodes | Rate | Packets a second out of a node | Ping p50 ms | p50 ms | p99 ms |
|---|---|---|---|---|---|
| As it was | 160,000 | 36,000 | 5.6 | 32.8 | 67.2 |
| Longer beats everywhere (1.5 ms in the engine) | 160,000 | 22,000 | 2.5 | 27.5 | 49.0 |
| As it was | 120,000 | 34,000 | 4.7 | 27.3 | 47.9 |
| **A link writes at most every 1.1 ms** | 120,000 | 25,000 | 2.2 | 18.6 | 34.7 |
| … every 2.2 ms | 120,000 | 17,000 | 1.5 | 19.2 | 32.2 |
| As it was | 280,000 | 42,000 | 6.4 | 36.7 | 65.4 |
| … every 2.2 ms | 280,000 | 25,000 | 2.6 | 26.9 | 68.3 |

A longer beat also delays the disk and the local steps. A gap on each link delays only a message that follows another closely. It is
60 µs for each node past the seventh, so six nodes have none; commit `e5e746a` has the switch. We took the shorter gap because a fast
network gains less from it and pays the same: up to the gap at each busy hop. We had no fast network on which to measure that.

## The witness
Its process used 0.05 of a core with 6 nodes and at most 0.15 with more. We expected its traffic to follow the number of nodes alone, but it
follows the load too: 350 packets a second from six nodes at 40,000/s, and 8,000 from 24 at 300,000/s. We have not found out which
messages those are.
