# 66 Graceful shutdown, drain and eviction reuse the failover paths

**Status:** Current.

- Stopping a node used to cost clients the failure detector's 180 ms, and a slow site could not be taken out of service.
- Shutdown, drain and eviction now do only what a false alarm of the failure detector could do, so they need no new safety rule.
- Drains and evictions spread by gossip, outside the Raft logs, so they need no quorum.

## The problem
SIGTERM was a crash: every restart cost members the failure detector's 180 ms. And a site that was slow but alive could not be put
out, short of cutting its cables.

## One rule
Nothing here may do what a false alarm could not. A goodbye is an alarm that comes early. A drain changes which of the allowed
leaders and voters is preferred. An eviction is a grant that the witness gives though nothing has failed. So we added no safety
rule, and the simulator may give any order, however foolish, to any subset of the nodes. We chose by reasoning, and built one design.

| Where orders live | |
|---|---|
| In partition 0's log | It needs a quorum just when a site is half dead, and the witness, which must act, is sent no entries |
| In a file on each node | An empty disk forgets it, and a node that is down cannot be told |
| **In the [policy](55-revocations-spread-by-gossip.md) that nodes merge** | Chosen. There is one decree for the eviction, so no merge can evict both sites |

| What an eviction does | |
|---|---|
| Drop the site's packets, as a cut would | Simplest. But with the witness down the order stops the ledger, and the site falls ever further behind |
| **Ask the witness for the grant, and leave the site as learners** | Chosen. Until the other site could serve alone, nothing happens |

Orders that would stop the service are refused, but by one node's view, and two operators can race. So drained nodes also stand in
when nobody else can serve: `everything_is_drained` passes.

## What the simulator found
Both were pauses of 100 ms or more in scripts that forbid them, and neither was a wrong answer.
- **A goodbye in mid-election.** When a whole site stopped, a1 handed over to a2 before it heard that a2 was stopping too. a2 led
  nothing yet, said goodbye, and then won. A node now waits 150 ms for others to hear, and stays while a group has no leader.
- **A stale word from a restarted node.** Its archive lagged, so its "this ID is new" was too old for the leader, which logged a claim
  that it would ignore. The chaser sent it again after 100 ms. The leader now looks such an ID up itself, at once.

A third failure was the script's: it did not count a prompt `conflict` as an answer.

We planted four bugs at once: no goodbye, no standing in, an eviction that takes the grant from its holder, and one that does not ask
whether the other site could serve. Six scripts failed, at least one for each.

## What it did not find
The outside audit saw drained nodes serve three calls after `meridian drain` had returned. The command believed one node's view, and now
asks each. And a drained node stood in whenever no other was *ready*, which nobody is for a moment in the drain's own hand-overs.

The console's first screenshot showed a fault that no test had: it chose a drained node as its viewpoint, and so could look nothing up.
