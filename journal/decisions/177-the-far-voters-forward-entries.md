# 177 The other site's voters forward each entry to their learner

**Status:** Current.

- Every entry crossed the link three times. It now crosses twice, and once while the other site has no voters.
- At 40,000 transfers a second the link carries 108 to 121 Mbit/s, against 157 to 178 with only this switched off. That was before the receipts shrank.
- No commit takes an extra hop, and the learner's gateway waits no longer than a voter's.

## The options

| Who gets a copy across the link | Crossings | Commit | The far learner's gateway | If a forwarder freezes |
|---|---|---|---|---|
| All three | 3 | | | |
| One replica, which forwards to both | 1 | One voter's copy takes a hop, and depends on the other voter | One hop later | Every commit waits until the leader notices |
| Both voters, and one forwards | 2 | As before | One hop later | The learner waits for the leader to notice, which takes 25 to 65 ms (calculated) |
| **Both voters, and both forward** | 2 | As before | The earlier of two hops | Nothing waits |
| Both voters, and the learner asks them | 2 | As before | A round trip later | A timeout |

The second copy costs one more socket write in the site, and the learner drops it before raft-rs sees it. We could not tell its CPU from the noise: see [176](176-one-packet-for-all-groups.md).

The hop hides behind the fsync. The learner needs a far voter's acknowledgement anyway, and that takes the same hop, one log write later.
In the replication crate's scenarios, with either voter frozen, the learner may execute an entry within 0.25 ms of the other voter, which is the hop of that voter's acknowledgement.
On real processes, the medians over all gateways at equal floors were 8.2 ms with forwarding and 8.0 without at 40,000/s, and 6.2 and 6.2 at 2,000/s. That is one pair of runs each, and we did not time the learner's gateway by itself.

## Why it is safe

We first thought of the voter sending appends of its own, from its log. That makes it a second leader, with its own flow control, and its own header would not show a reverted leader.
So the voter forwards the leader's packet, header and all, and the leader names the learner's incarnation in it. The learner checks it as if it had come straight from the leader, and acknowledges to the leader.
To the protocol that is a slow route through the network. The one new rule is about trust: only a live node of the receiver's site may forward, and only appends, so the witness cannot pose as a leader.

The leader still keeps a stream for each follower. If a forwarded copy is lost, the learner rejects the next append, and is sent what it lacks directly.

## Heartbeats overtake entries

A connection's queue held up to 32 MiB, and the kernel several more, all ahead of the next heartbeat.

| Option | Finding |
|---|---|
| A second connection | It doubles the handshakes, the revocation checks and the idle socket writes. The policy must go ahead of every message, so both would have to carry it |
| Heartbeats always go first | A follower does not vouch for an append that a heartbeat has overtaken, so ordinary commits would lose their shortcut |
| **They go first only while the socket is full,** with `TCP_NOTSENT_LOWAT` at 128 KiB | Chosen. The policy always takes the first lane, so nothing overtakes it |

A heartbeat now waits for at most the kernel's 128 KiB, a slice of 64 KiB and one packet. A queue inside the network still delays it, and no second connection would help with that.
This has unit tests, and no measurement of its own: the lab's thin link queues inside the network.
