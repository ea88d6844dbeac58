# 614 The failure timeout follows the stalls that most nodes share

**Status:** Current.

## The problem
Starved nodes held elections ([operations-103](../bugs/operations-103-twelve-starved-nodes-collapse.md)). Twelve nodes on four busy cores held 39 in one run, and the logs were full of contacts that were lost for a moment.

Our first guess was that whole processes stall for over 130 ms. A script with such stalls passed unchanged, because a node's clock leaves out its own. It cannot leave out those of the other threads on a heartbeat's way.

## The options
Only the last was built.

| The timeout follows | Verdict |
|---|---|
| Nothing, and is longer | Every failover would miss its 150 or 200 ms |
| The node's own stalls | The witness has little to do and may have none, yet it gives the grant |
| The peer's stalls, or false suspicions of it | One bad machine or a flapping link would be given up later, when it should be sooner |
| **The stalls that most data nodes keep having** | Chosen. No election can find a better leader then. Heartbeats carry the readings already |

The timeout is eight such stalls, between 130 and 750 ms. Which peers are *fresh* still goes by the usual time, because the defences against a reverted machine use that.

The first version let a growing timeout revive a peer that was already down. A lab's logs showed one node lost six times in 420 ms. `a_timeout_that_grows_revives_no_peer` covers that.

## Numbers
Twelve nodes were offered 40,000 transfers a second for 6 s, on five cores of a machine with a load of about 70. The builds took turns, and the later one was that first version.

| | Before | After |
|---|---|---|
| Lost contacts | 82 and 464 | 14 and 55 |
| Elections | 0 and 12 | 0 and 0 |
| Answered each second | 13,000 and 5,300 | 17,700 and 4,900 |

So the rate did not clearly change. It varied far more with the machine's other work.

## Cost
While most machines keep stalling for over 16 ms, a real failure is noticed later, after up to 750 ms. A crashed process is still noticed at once.
