# 24 The client pings a quiet stream, and fails over to the other site first

**Status:** Current, except for the section on `declare-lost`, which [87](87-offline-recovery-with-a-new-ledger-id.md) has deleted, and for the times, which [122](122-fail-over-on-a-refusal-or-after-130-ms.md) has shortened.

- A paused node looks like a slow one, so the client sends a heartbeat on its stream after 75 ms of quiet, and also tries another node if that goes unanswered.
- After a failure it tries the other site first. With its own site paused, it had a final answer from a fake ledger in about 207 ms.
- Opening an account is idempotent, so an interrupted import is resumed by running it again.

## The problem
A killed node resets its connections, and the client knows at once. A paused or cut-off node says nothing, and looks just
like one that is waiting for an election, or working through 10,000 openings. Clients give up at 2 s, so the client must
leave within a small part of that.

| Option | A paused node | A slow node, or a slow line |
|---|---|---|
| A short time-out on each call | is left quickly | gets every call twice, just when it has too much |
| HTTP/2 keep-alive with a short time-out | is left quickly | loses the connection and all calls on it; a line slower than the time-out never works |
| **A ping on the stream; on silence, also try elsewhere** | is left quickly | answers the ping and is left alone; if not, its late reply still counts |

We reasoned about the first two and built only the third. The ping is an empty batch, which the front answers by itself. It
is sent after 75 ms of quiet with calls outstanding, so a busy stream and an idle one carry none. Quiet is counted in ticks
and not read from a clock, so that a client which was itself stalled does not blame the node.

The ping says nothing about the node behind the front. So a call also tries elsewhere after 1 s, and openings after 15 s.

## Where to go
After a failure a call tries the other site first. Walking through its own site would cost three silences when the whole site
is gone. A node that failed is shunned for 1 s, and one that is silent or broken until it is heard again. Nothing else is
needed to bring a client home.

Time from the fault to a final answer, when all three nodes of the preferred site fail. These are real fronts and real TLS
before a fake ledger, so the cluster's own failover is not included. Twenty runs each, on a busy machine:

| Fault | Least | Median | Most |
|---|---|---|---|
| paused | 203 ms | 207 ms | 223 ms |
| killed | 3 ms | 5 ms | 13 ms |

## The one call that was not safe to repeat
The client may send any call twice, to two nodes. Declaring nodes lost broke that rule: each declaration takes the next number,
and a survivor that misses a number counts itself among the lost. A lost reply could have fenced a healthy node. We saw this by
reading, before building the command.

So a declaration quotes the grant epoch at which its risk was assessed. Every declaration raises the epoch, so a repeat is
refused. So does every grant, so an operator cannot confirm a warning that a new grant has made untrue.

The survivors cannot tell a dead node from one that is cut off and still serving, but the operator's machine may reach both.
`meridian declare-lost` therefore calls the named nodes first, and refuses if one answers.

## Importing accounts
An opening cannot be undone, so the file is checked whole before anything is sent. That includes finding an account that is
listed twice, for 8 bytes of memory a row. An opening is safe to repeat, so the import keeps no record of its progress: to
resume is to run it again.

One run, with the seven processes on loopback, no delay between the sites, and a load average of 48 from other work: 30 million
rows (708 MB) took **36 s**, about 7 s of it the check. Twelve batches of 10,000 were in flight, spread over the six nodes.
It reported 5,078 accounts as already open, though all were new. Leaders changed during the run, and a part of a batch that is
sent again cannot tell its own first attempt from an earlier import. The sum of the two counts is exact; their split is not.
