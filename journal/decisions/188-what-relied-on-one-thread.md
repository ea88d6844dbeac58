# 188 What relied on one thread

**Status:** In the product, with [the two stages](187-a-node-is-two-stages.md). The arguments are by their author.

## The problem

With one thread, the gateway and the leaders saw replication's state as it was at that instant. Now they see a view that may be old, and what they hand
back arrives later still. Several rules relied on that instant without saying so.

## Three rules in place of many

1. **Order.** Batches arrive in order. A batch's view is at least as new as its items, and is applied first. So execution never sees an entry or a message
   before the news that came ahead of it.
2. **A bounded lead.** Replication stops, and reads no socket, while execution has yet to acknowledge a batch from over 40 ms before its last. Execution
   starts and answers nothing by a view that is over 40 ms old. It still acknowledges, so the two cannot wait for each other.
3. **A proposal names its term.** Replication logs it only in that term. While the group takes no proposals it waits, in order. It is dropped only once the
   term has ended, and then every later one of that term is too.

I first meant to mark each batch with a count of pauses, and to give execution a watchdog of its own. The second rule does both.

## Each rule again

| Rule | Why it still holds |
|---|---|
| A site that serves alone answers only after a round trip that began after the call arrived | Execution cannot name the next ping, as one may have left since its view. It names a *round*, the number of its next batch, and replication gives that round the first ping that it can send after taking the batch. An answer that rests on a commit under the grant comes behind the view that shows the grant (1). One that needs no commit may go by an older view, as it could while the grant's packet was still on its way |
| Barriers | The reads, the barrier's number and its release are all in execution. The barrier leaves in a batch that is made after the read arrived |
| Lost time | Replication notices it in a packet, before it hands on anything that came after. The new incarnation is in that batch's view, so the gateway ends its calls before it sees a replayed answer (1). Its term ends too, with the proposals (3) |
| Pauses | A pause of either thread stops the other within 40 ms (2), so the event loop's own detector of stalls sees it. After a pause execution's view is old, and the next is made after the links were dropped |
| Revocations | The policy comes ahead of the packets that bring a route. Execution reads it after it has taken the batches, and before it polls |
| Supersession | Both loops read it in every turn. The event loop closes its links, and execution turns every answer into `retry` |
| A node with lost commits, or a retired one | Execution drops every message by its view, its own gateway's requests included. My first version filtered only in replication, and missed those |
| A halt | The poll that halts hands over nothing, and the process exits. Earlier batches are from before the check failed, as earlier packets were |
| A new leader knows where its log ends | The proxy reports no leadership while it holds an entry of an earlier term |
| A checkpoint names its entry | Replication's position is too large to copy for each entry. While a checkpoint waits, the first entry of each batch carries it |
| Fallbacks are kept before a fetch replaces a checkpoint | A fetch goes to the disk by way of execution, behind the view's `KeepFallbacks`. Whether the other site is behind is in every view, so it is as new as the entries that it is said of |
| A stop or a drain refuses the next call | It goes by way of execution, which holds later inputs back until a view shows it. I missed this, and two scripts failed on every seed |
| A hung stage must not look healthy | By (2) its node falls silent. It is taken for dead 40 ms later than a frozen process |
| A slow stage must not look healthy | Only 256 KiB of a log are handed over ahead. The rest counts as the replica's backlog, as before, and execution reports how far behind it is |
| Bounded queues | Entries by that window, calls by admission, and messages by 40 ms of what the sockets bring. A held-up node fills its peers' send buffers, as a paused one does |

## In the simulator

Each stage has its own inputs and turns. Half of the batches arrive at once, as they do on one thread. The others take up to 0, 0.05, 0.5 or 3 ms, by the
seed, and a crash loses them. A random fault hangs one stage. `scripts/stages.rs` has a script for each half of the second rule and for the third, with a
plant each. The simulator does not run the server's loops, so the order in which they read the policy and the clock is tested only on real processes.
