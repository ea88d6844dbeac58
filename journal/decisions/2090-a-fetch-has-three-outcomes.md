# 2090. A fetch is found, absent or unknown, and waits in a bounded lane

**Status:** accepted.

## The problem
A gateway turned "I could not get it" into "it does not exist". With healthy relays, a backlog on a line of 10 Mbit/s got 129 to 165 of 600 payments rejected, and 150 statements at once lost 75% of their references.
The gateway caused those time-outs itself. It asked for a whole page at once, asked the second relay too after 25 ms, and counted the wait in its own queue.

## The decision
- `Relays::fetch` gives `Found`, `Absent` or `Unknown`. Only a quorum's answers make `Absent`. `Unknown` is a 503, and the cursor stays.
- No hold is voided for want of a message. It expires by itself.
- Each relay has three lanes: 768 writes, 128 reads for payments and 32 other reads. A call's 10 s begin when it is sent.
- A second relay is asked only when the first has answered no read at all for 200 ms. A queue that moves is never duplicated.
- HTTP/2's pings, from hyper, replace our own probe, which had shared the queue.
- A page of the inbox is an errand that outlives its request, and the next page of a backlog is fetched while the hub works on this one.

## The options
Only the chosen ones were built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Retry for longer | It feeds the flood that caused the time-outs |
| `Absent` only if every relay says so | One dead relay and one return through the API would then jam an inbox |
| Carry unknown messages in the cursor, and go on | A payment's end could come before the payment, and any member could fill the cursor |
| Keep an unmatched recall pending | A gateway stores nothing, so any member could jam an inbox. It is delivered as `unmatched` |
| Ask the next relay after a fixed time | On a thin line every call is slow, so it multiplies the traffic |

## What it gave
| | Release 9 | Now |
|---|---|---|
| A backlog of 600 on 10 Mbit/s | 129 to 165 rejected | None |
| 150 statements at once | 75% of references lost, 971 MB | None lost, 166 MB |
| 101 recalls on 20 Mbit/s, beside 60 payments | None came, and 8 to 14 payments were rejected | All came, and all settled |
| A new gateway reads a backlog of 40,000 messages, on [an idle machine](../experiments/relay-copies/README.md) | 17,400 a second (17,300 to 18,100) | 25,800 (25,200 to 27,000) |

At 2,000 payments a second an inbox fills with 4,000 messages a second, so it catches up six times as fast. The changes were not measured one by one.

**What it does not cure:** a lack of CPU. One run had 500 mixed payments a second and a fault every few seconds, with the whole lab on four cores of a machine whose load was about 150.
It had no violation. But the payer's first answer alone took 1.2 s, the inboxes fell 24 s behind a time-out of 5 s, and 18,574 of 22,500 payments expired, where about 1,100 were meant to.
That was the first version of the quorums, and the cause was not established. On the final code the same run kept up, with 1,072 expiries and inboxes at most 3.0 s behind. Release 9 then had 1,136, and 2.5 s.
