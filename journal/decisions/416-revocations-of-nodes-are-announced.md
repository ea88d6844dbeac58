# 416: A node announces a revocation of nodes before it makes it

## Problem
Two revocations at different nodes each passed the check that the ledger could still serve, and together stopped it (security-25). The policy is outside the log, so nothing orders them.

## Options
We chose by reasoning, and built the last.

| Option | Verdict |
|---|---|
| Only partition 0's leader takes such a request | A program that calls one node would get 503 for ever. Two leaders in a row could still each take one |
| Log the revocation | The log would have to apply it, so the policy would have two sources |
| **Announce, and then check** | No change of the API or of a stored format |

Any two sets of nodes that could serve share a node. It records an announcement before it answers, so the later of two announcers hears of the earlier.

Our first design announced nodes' names. A node that had just got a new certificate would then have counted as gone, so announcements name certificates.

## Limits
An announcement is in memory for 10 s, and its node gives up after 5 s. Both revocations can still pass if the two nodes cannot reach each other and the only node that both reach restarts between them,
or if a node is paused for over 5 s between its last check and the change.
