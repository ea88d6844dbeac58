# replication-10: A node with a lost history made the ledger execute every epoch up to its own

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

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

That left a node that has never stopped, and a peer that shares no partition with it. So the receiver now ignores a peer's epochs and results until, since its own start, a replica that could commit
has said that it has the peer's last commit, or is on that peer.

## Tests
`node_reports_no_epoch_until_it_has_rejoined` and `node_reports_no_epoch_to_a_peer_of_another_history` each failed in 8 of 8 runs without the fix. With it, the same two runs on real processes showed no jump.
For the rest, the scenario `lost_epochs_are_not_believed_by_a_node_that_shares_no_group_with_them` has two histories on twelve machines, and the script `epochs_of_a_node_that_nobody_has_compared_are_not_believed`
makes up the messages. The first failed without the fix, and the second in 4 of 4 runs. That case was not run on real processes.

## Cost
A node that has just started neither confirms results nor supplies another partition's messages until it has rejoined one group.
It also takes neither from a peer until one of that peer's groups has a quorum. Speed was not measured.

## Review
A second model reviewed the first fix by reading only, and found no new deadlock, because rejoining a group needs no report of progress.

The review of the second fix found no case of ordinary use in which a peer stays unbelieved, by reading and in random runs with six machines a site. By reading, a node that has just started
goes without a partition's messages if it reaches no replica of it that could commit, and nobody else vouches for those that it does reach.
