# 179 Nodes that share no group exchange a third of the heartbeats

**Status:** Current. With three machines in a site, every pair shares a group, and nothing changes.

At 24 nodes, heartbeats and progress reports were 106,000 messages and 136 MB a second, because every node sent both to every other every 10 ms.

Two nodes that share no group are in no quorum together. They need each other's statuses for routing, and pass on the news of claims and answers. Every change that matters already causes a heartbeat out of turn, which still goes to all.
So between such nodes the regular heartbeat now comes every 30 ms, and every 10 ms while the peer is overdue. A progress report does the same if the two are also in different sites, and neither takes answers from the other.
The simulator has always drawn 30 ms as the interval of half its runs.

| For each node, a second (calculated) | 12 machines: before | After | 24 machines: before | After |
|---|---|---|---|---|
| Heartbeats | 1,200 | 800 | 2,400 | 1,200 |
| Progress reports | 1,100 | 900 | 2,300 | 1,700 |

A scenario with twelve machines counts the heartbeats. Nothing was measured on real processes.

**This halves the square, and does not remove it.** The price is that such a pair has 20 ms less slack before a stall counts as a failure.

| Not built | Why |
|---|---|
| Gossip to a few random peers, as in SWIM | It is linear. But a peer is alive only by its own round trips, and the guards against clones and reverts rest on that |
| Send only what has changed since the last heartbeat | It would save most of the bytes, but not the socket writes and wake-ups, which are what 24 nodes on one machine are short of |
