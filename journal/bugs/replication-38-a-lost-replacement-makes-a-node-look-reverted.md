# replication-38: A replacement that was lost with its history made an honest node stop as reverted

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading the fix for [replication-5](replication-5-reverted-machine-votes-at-once.md), and then in a scenario. b2 is replaced. Every machine but a3 and b3 then goes back to an earlier disk, the old b2 included, and
the ledger resumes. a3 has run throughout, and adopts the others' topology. It then exits, and says that its machine has gone back to a snapshot.

A new start is safe. But the documents advise emptying the data directory of such a machine, and a3's may be the only record of the lost commits.

## Cause
A process forgot which heartbeats it had answered when their sender was replaced. It relied on the topology versions to keep any reminder of those answers away, and versions say nothing across two histories.
The old b2's earlier disk had stored that a3 answered it, which a3 had forgotten at the replacement. b3 had stored that a3 answered the new b2, which a3 forgot when it went back to the old one.
Before the answers were stored, only a peer that had also run throughout could have done this.

## Fix
A process keeps the newest stamps of the machines that had an ID before, for up to 64 incarnations. They show only what this process has really heard, so they hide no revert.
We kept them apart from the present machine's. In one list, the claims of a false witness would have outlasted its replacement, and hidden a revert from the next witness.

## Tests
`a_stored_answer_to_a_machine_of_a_lost_topology_stops_nobody` failed without the fix, as soon as a3 met the old b2. It then brings b3 back too.

## Cost
At most 2 KB of memory for each ID whose machine has been replaced. No format changed. An answer to a process before those 64 can still stop a node in this way.

## Review
A second model read the fix, and found nothing. The kept stamps are in memory and were really heard, so a revert takes them back too. They are matched by incarnation, so they excuse no answer to the present machine.
