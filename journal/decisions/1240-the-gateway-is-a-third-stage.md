# 1240 The gateway is a third stage, and offers new calls to execution

**Status:** Current. It extends [187](187-a-node-is-two-stages.md), and [188](188-what-relied-on-one-thread.md) still holds.

The gateway is a state machine of its own on the API's thread.
Execution only checks a new call's owner and ID, in the same hand-over in which it sends the command on.
A call so makes as many hops as before, and costs the thread that runs the passes a quarter to a third as much.

## The problem

One thread ran the passes, the fair queue, each call's state machine, its lookups, the feeds' pages and the replies. A transfer went through the gateway four times, and a post
six, each time with a check value. Figures here are from profiles of the leader in a lab on ten cores of a busy machine, built without link-time optimisation, which makes all of
them about 1.6 times too large. Each is one run of 4 s.

| µs on the leader | Before | After |
|---|---|---|
| A payment at 12,000 a second: calls, lookups, feeds and replies on execution's thread | 9.4 | 3.4 |
| ... the whole of the API's thread | 19.5 | 27.4 |
| A transfer at 100,000 a second: the same on execution's thread | 1.71 | 0.41 |
| ... the whole of the API's thread | 2.85 | 3.11 |

The leader's gateway takes about a sixth of the calls. *Before* is `b354159c`, so the payments' rows include the gain of [pushed feeds](1260-live-feeds-are-pushed.md). The work has
mostly moved, and has not gone. At 2,000 transfers a second p50 was 5.6 ms before and 6.0 after, with floors of 2.4 and 2.6, in one run each.

## Options

| Option | Verdict |
|---|---|
| Move the gateway, and let it ask execution for the owner and the ID as it asks any replica | It is what a declined offer does. As the only way, a transfer would make two more hops between threads and a post four, each behind a sweep, and execution would still build and check every request and response |
| Give the gateway its own copy of the owners and of the dedup windows | Not built. Somebody must write those copies, for every node's calls and not only this gateway's, and a post also needs its hold |
| Let pass 1 check the owner and the ID | Not built. Forbidden calls and retries would reach the log, and the ledger would have to know about callers |
| **The gateway offers the call, and execution logs it if both checks pass** | Chosen. The gateway searches the archive's index first, which is most of a lookup's cache misses. Any other case takes the old steps |
| Barriers in the gateway | Not built. Each read would make two more hops. They stay in execution, which sends a barrier after the read has reached it, and so after it reached the node |
| **Execution's thread gives the gateway its turns between lookups, while it shares the event loop's** | Chosen, for chains, returns and twelve machines. With twelve at 2,000 a second, the API's threads took 0.38 cores before the stage, 0.52 with it, and 0.47 with this. p50 was 20.6, 18.4 and 18.9 ms, which is noise on ten cores |
| A timer in the gateway | Not built. Execution's ticks ride along with the responses, and wake an idle gateway 20 times a second. At 2,000 transfers a second, all nodes slept 17,900 times a second, and 20,300 before this and other changes |
| A thread of its own for a busy gateway | [Written, and later found to gain nothing](../experiments/gateway-thread/README.md) |

## What relied on one thread

| Rule | How it holds now |
|---|---|
| No call starts by routes from before a pause | Each batch says when replication made its view. The gateway does nothing by one that is 40 ms old, and the policy is read after the batches are taken |
| A hung thread pauses its node | Execution stops 200 ms ahead of the gateway's echo, and replication then stops too. With 40 ms, a flood of handshakes on the API's thread could stop a leader's commits |
| A lone site answers only after a round trip | The gateway names the rounds. Execution passes the latest on, and each batch brings back the one that is confirmed |
| A drain or a stop keeps its place among the calls | It goes by way of the gateway, which defers later calls until the view shows it |
| A proved loss stops every answer | The gateway that finds the proof stops at once. Execution declines every offer unless the service is full |
| A call is told that it had no effect only if that is so | An offer counts as logged until it is declined. That response comes before any that could make the call log again |
| A retry writes nothing | The index is searched first and the dedup window second. The offer is declined unless the two meet |
| A flipped bit moves no money | An offer is sealed, and its seal is checked after its command has a check value. Responses keep theirs up to the gateway |

## What failed

- The gateway first kept deadlines only at execution's ticks. After a pause, a fresh view could come before the first tick, and 9 of 100 random runs had a call past its deadline.
- One turn first took every response that waited, and `flood_of_replays_does_not_take_one_whole_poll` failed. A turn now takes a bounded number.

## What is left

What a call still costs execution is flat in the profile, and mostly cold misses: two dedup windows, an account, and for a post its hold. A turn brings only a few offers, so few of those overlap.
The API's thread spends a quarter of its time in the kernel, at about one write for each call, and with payments a third on feeds.
