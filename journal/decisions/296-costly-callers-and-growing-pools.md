# 296 Costly callers run on a helper, and growing pools keep their places

**Status:** Current. Cold HTTP/1.1 pools at the full rate no longer fail, but still take seconds to become quick.

## One member's costly messages
A message is decoded in one poll, on the thread that also watches the sockets and hands out replies ([clients-84](../bugs/clients-84-costly-messages-delay-other-members.md)). An honest JSON batch of 1,000 took that thread for 4.7 ms in all.

| Option | Verdict |
|---|---|
| Count a message's items before decoding it | Not built. 260 batches of 1,000 empty payments fit one message and break no limit |
| Serve all connections on helpers | Not built. It adds a wake-up to every round |
| **A poll of 1 ms or more moves its caller to one helper, for 100 times that long** | Chosen. It covers pages too. Alone, it would let a member that paces itself stall a node 1% of the time |
| **So does holding over 64 KiB of one request** | Chosen too. A frame has 16 KiB, so this is known before the decoding |

A thread that loses its core also has a long poll, so we feared harm on a busy machine. There, `payday-morning` over HTTP/2 had a p99 of 113 and 25 ms with the first rule, and 98 and 58 without: the noise is larger.
[297](297-batches-and-bursts.md) has a quiet machine's figures.

## Growing pools
Go's client sent 40,000 transfers a second over HTTP/1.1, as eight members at one address with cold pools of 256 for each node ([clients-85](../bugs/clients-85-large-cold-pools-displace-their-own-handshakes.md)). The machine was busy.

| Rule | Failed requests in 3 s |
|---|---|
| Before | 152 and 56,163 |
| A success starts the oldest waiting handshake, and an address whose handshakes mostly succeed may have 8,192 more | 0 and 1 |
| **... and that proof outlasts the address's last handshake** | 0, in each of 13 runs of 2 or 3 s, at 12,000 to 40,000 a second |

The extra sockets come out of the node's room for connections, so they cannot take the log's files. Each failure cancels one success, so a stranger behind a member's proxy gains almost nothing.
Dropping the newest handshake instead of the oldest would still have failed the surplus.

**The latency is not mended.** At 12,000 a second the median was 4.6 ms, but from 20,000 it was about a second. Once a pool falls behind it opens all its connections, and a handshake costs a node 0.36 ms.
[Four threads for the handshakes of proven addresses](../experiments/front/handshake-threads.patch) gave medians of 333 and 884 ms against 889 and 1,210 at 20,000 a second, and 1,434 and 1,602 against 1,546 and 1,186 at 40,000.
The client shared the machine, and was itself 0.4 to 2 s late. We left that out until a client on its own machine shows a gain.
