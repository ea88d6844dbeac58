# replication-22: A node that had got all its replicas in a lost history deleted the only copy of that history

**Status:** Partly fixed. The node keeps its disk and logs an error, but the status may not say that it has lost commits.

## How it showed
By reading the fix of [replication-20](replication-20-the-ledger-adopts-a-lost-topology.md), and then in the replication scenarios. We added a4, let four replicas move to it, and put every other disk back to a time
between the addition and the moves. When a4 returned, it deleted its logs and joined the ledger, and nothing said that transfers were lost. With that fix taken out, a4 kept its logs and was named.

## Cause
The leader now logs the present topology under a later version, which the returning node adopts. That topology gave a4 no replica, so it had no log to compare, and a node without replicas deletes its old logs at once.

## Fix
A node refuses a topology that would take away all its replicas, if the `changed_at` of one of those groups is earlier than in its own. That never happens within one history. To the others it is like a node that is down.
It does not withdraw, because the other topology may be the lost one.

**What is left.** The node is named only if it compares its logs before the later version reaches it. Otherwise it ignores the ledger, and the status shows it only as absent. By reading, it still deletes its logs if the ledger has since moved a replica in each of its groups, at a later position than the lost moves.
Also by reading, a machine that was added only in the lost history exits as if it had been removed. It keeps its disk, and is not named either.

## Tests
`a_node_keeps_its_lost_commits_although_it_got_all_its_replicas_in_the_lost_history` failed without the fix with "a4 has deleted its logs".
`the_status_names_a_node_that_got_all_its_replicas_in_a_lost_history` is expected to fail. We did not run either on real processes.

## Cost
Such a node stays out until an operator empties its data directory or replaces it. No format changes.
