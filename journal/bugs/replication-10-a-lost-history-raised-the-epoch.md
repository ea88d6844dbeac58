# replication-10: A node with a lost history made the ledger execute every epoch up to its own

**Status:** Partly fixed. It remains, without a test, for a node that has never stopped and a peer that shares no partition with it.

## How it showed
On real processes, every machine but a3 went back to an earlier disk and resumed. After a power loss a3 started too, and the status named the two histories. But a log line that we added
for the purpose showed every other node's epoch goal jump from about 25 to a3's: 4,052 with three machines a site, and 2,287 with six. Every replica must execute each of those epochs.
After eight seconds of lost load we noticed no pause. A day of it is tens of millions of epochs, which we did not run.

## Cause
Only the receiver ignored a node of another history. If the sender's log was the longer one, the receiver took its progress before it had been told.
Nodes that share no partition never compare their logs at all, so with six machines a site they went on believing each other.

## Fix
A node sends its progress to no peer of another history. After a start it sends none at all until it has rejoined a group, which a node of a lost history does not while it meets the other.
Every exchange of messages between partitions begins with that progress.

## Tests
`node_reports_no_epoch_until_it_has_rejoined` and `node_reports_no_epoch_to_a_peer_of_another_history` each failed in 8 of 8 runs without the fix. With it, the same two runs on real processes showed no jump.

## Cost
A node that has just started neither confirms results nor supplies another partition's messages until it has rejoined one group. Speed was not measured.

## Review
A second engineer reviewed it by reading only, and found no new deadlock, because rejoining a group needs no report of progress.
