# 57 The Java and Python clients return an unknown outcome as a value

**Status:** Current. [88](88-ordered-ledger-id-in-every-answer.md) adds what the clients do when the ledger ID changes.

- A transfer whose deadline has passed may have settled, and a caller that treats an exception as a failure would pay twice.
- `transfer` therefore reports no answer as the outcome `Unknown`, and not as an exception.
- Both clients fail over as the Rust client does. When their site was killed or paused, the longest gap between answers was 157 to 280 ms.

Both follow the [Rust client](24-client-pings-and-fails-over.md): one stream to a node, a ping when it is quiet, and the other site first after a
failure. The gRPC code is generated at install time. All figures here come from a machine with a load average of 45 to 65.

## An unknown outcome is a value
A transfer whose deadline passes may have settled. The usual way to say "no answer" is an exception, and the usual way to handle one
is a broad `catch` that marks the payment failed. The customer then pays again, under a new ID. So `transfer` never throws, and
`Unknown` is one of its five outcomes. Reads do throw, since a failed read moves nothing. We reasoned this, and built only one.

## Why a stream
We expected batching to be the reason. In Python, at up to 2,000 transfers a second, it hardly is. CPU time for each, in three runs:

| | µs |
|---|---|
| This client, with its retries and types | 204, 184, 180 |
| Bare unary calls, with neither | 236, 239, 222 |

The stream stays for its ping, which tells a paused node from a slow one.

## Following a feed
The clients ask for a page every 20 ms on the same stream, and do not use `FollowFeed`. The node does the same behind that call, so
it would save only traffic, and it would need a second way to fail over, which takes three seconds to notice a silent node. The
price is a round trip on each page. We did not build the other.

## Losing the home site
The longest gap between two answers, while each example pays with 256 under way. It includes the cluster's own failover.

| Site A is | Python, ms | Java, ms |
|---|---|---|
| killed | 245, 229, 229 | 157, 248, 207 |
| paused | 256, 255, 253 | 221, 280, 271 |
| cut from site B and from the witness | 1,015, 989, 1,017 | 989, 986, 956 |
| the same, after `a8d0288` | 238, 247, 240 | 161, 218, 214 |

The third row was the cluster's fault. Nodes that could reach nobody still answered pings, and held their calls for a second in the
hope of a leader. They now refuse as soon as they have lost both.

## What else went wrong
- **Python's `close` could hang for ever.** The test with a killed site found it: every payment was answered, and the program never
  ended. A task group forgets a cancellation that comes together with an error, so a stream that broke just then was opened again.
  Closing during refused connections hung 15 times in 231, and 0 in 600 with a flag.
- **gRPC outlived `close`.** It ends a stream on its own thread, and logged an error if the event loop had gone: 141 times in 1,500.
  We found nothing to await, so `close` lingers for 50 ms, and then it was 0 in 1,500. That narrows the race and does not end it.
- Writing the guide showed that a paid bank could learn who paid only by looking up every credit. Postings now name the counterparty.

## Can the tests fail?
With a new ID on each retry, both clients fail under all three faults. We also planted eight bugs for the scripted nodes to find:
no ping, no alarm on silence and no `Retry-After` in each client, and in Python a cursor that stays put and a site that is not
shunned. Two in Python got through, the ping and the shunning, and each now has a test that catches it.
