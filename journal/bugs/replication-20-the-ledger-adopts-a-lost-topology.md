# replication-20: A node that returns from a lost history makes the ledger adopt that history's moves

**Status:** Open. It needs a whole quorum to go back to disks from before a change of machines.

## How it showed
By reading, and then in the replication scenarios. We added a4, let four replicas move to it, and put every disk but a3's and a4's back to a time before the moves. Those nodes resumed.
When a3 returned it withdrew, as it should, but the others had already adopted its topology. a1 deleted two logs that it had been leading. After a power loss the ledger did not resume,
and waited for *a node with this cluster's data*.

## Cause
A node adopts any later topology from a data node before it looks at anything else in the packet, so the histories are compared too late. The replicas then leave without a `Vacated` entry, and each moved group's `changed_at`
is a position in the other history, which no log need reach. By reading, a site that serves alone could so lose both copies of a new transfer, if two of its replicas had moved. We did not run that.

## Fix
None yet, and we wrote none. Nodes with different versions ignore each other's heartbeats, which is what fences a replaced machine, so the comparison cannot simply come first. The topology is also adopted as two nodes connect.
It could carry the fingerprint of the log that decided it. But a node whose log is shorter and of an earlier term could not tell that from being behind, and nor could one without partition 0.

Until then, the runbook says to keep such nodes stopped.

## Tests
`the_ledger_does_not_adopt_the_moves_of_a_lost_history` is expected to fail, and does so with both harms.

## Cost
None.
