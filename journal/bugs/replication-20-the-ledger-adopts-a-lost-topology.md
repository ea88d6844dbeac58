# replication-20: A node that returns from a lost history makes the ledger adopt that history's moves

**Status:** Partly fixed. A node without a leader can still adopt the lost topology, after which the ledger may wait for a recovery. It deletes no log that the ledger relies on.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading, and then in the replication scenarios. We added a4, let four replicas move to it, and put every disk but a3's and a4's back to a time before the moves. Those nodes resumed.
When a3 returned it withdrew, as it should, but the others had already adopted its topology. a1 deleted two logs that it had been leading. After a power loss the ledger did not resume,
and waited for *a node with this cluster's data*.

## Cause
A node adopted any later topology from a data node before it looked at anything else in the packet, so the histories were compared too late. The replicas then leave without a `Vacated` entry, and each moved group's `changed_at`
is a position in the other history, which no log need reach. By reading, a site that serves alone could so lose both copies of a new transfer, if two of its replicas had moved. We did not run that.

## Fix
Nodes with different versions ignore each other's heartbeats, which is what fences a replaced machine, so the comparison cannot simply come first. That fence is unchanged.

While partition 0 has a leader that can commit, a node now takes a later topology only from that leader, or if its own log has the same one. To the fence, that is no different from a lost packet.
A leader that hears of a version which its log lacks proposes the present topology under a still later version. If the leader has been deposed, that never commits. Otherwise the returning node adopts it,
the histories are compared as usual, and the node withdraws.

**What is left.** A node that knows of no such leader adopts the topology as before, because after an honest power loss it must. We considered letting it compare logs first, and did not write that.
The witness has no log to compare, so it would adopt the topology alone. The others would then ignore it, and none of them could finish restart recovery.
We also tried letting a node without a leader take only a topology that its own log has. The open test then passed, but `the_ledger_resumes_after_a_power_loss_although_some_nodes_have_an_earlier_topology` failed:
a witness that had missed the moves could never learn of them, and an honest power loss became an outage with no way out. So we took it back.
Nor can the receiver judge by `changed_at`. In the test the lost positions have later terms and indexes than its own log, just as those of moves that it has merely missed would.
What is left to try is for the sender to withhold its topology until it has compared the receivers' logs. That changes the fence itself, and how nodes connect, and we could not show that it never keeps an honest node out.
By reading, a machine that was replaced or removed only in the lost history still exits if the returning node connects to it before the leader has acted. The runbook therefore still says to keep such nodes stopped.

**A later attempt** did write the comparison. A data node without a leader refused a topology if the statuses in the same heartbeat contradicted one of its logs. We ran it with and without refusing the witness's word too.
The honest test passed, but the open one failed as before, with "a1 has adopted the lost moves", so the attempt was not kept. By reading, only the node with the longer log can see the contradiction, and here that is the sender.

So only the sender could withhold its topology, and we did not build that, for three reasons.

- Real nodes show their topologies as they connect, before any heartbeat. They must, because a node that lacks the new addresses may have no link to compare logs on. A rule on heartbeats would pass the test, and change nothing on real processes.
- The witness has no log, and passes on what it adopts. A sender that meets only the witness, or only other nodes of its own history, sees the same as after an honest power loss.
- The node with the earlier topology may be the one with the lost history. It is named only once it has adopted the ledger's, so withholding would hide its transfers.

A complete fix needs connections and heartbeats that work across versions, which is a new design of the fence.

## Tests
`the_ledger_does_not_adopt_the_moves_of_a_lost_history` failed without the fix with "a1 has deleted a log". It now also checks that a3 keeps its logs and is named, and runs once more with the topology shown as the nodes connect.
`the_ledger_resumes_after_a_power_loss_although_some_nodes_have_an_earlier_topology` guards the honest case against a stricter rule.
`the_ledger_does_not_adopt_the_moves_of_a_lost_history_while_it_has_no_leader` is expected to fail. We did not run either on real processes.

## Cost
A node that has just lost partition 0's leader may learn of a new topology up to one failure timeout later. No format changes. Speed was not measured.

## Review
A second model found by running that the fix let a returning node delete the only copy of the lost commits: see [replication-22](replication-22-a-node-deleted-the-only-lost-commits.md). Every node learnt of an added machine with each link of a1 cut in turn, in either direction or both. By reading, the fence holds and a deposed leader's version cannot commit, but a second returning node may have a lost topology with the very version that the leader chose.

## No log is deleted for a lost move
A leader confirms a former log only if its own log has let that replica go: it has committed a `Vacated`, has the position at which the topology says that the move ended, and no longer counts the node as a voter.
A node that gets the replica back keeps its log, and [starts again to read it](replication-41-a-voter-and-the-leaders-wait-for-each-other.md).
`a_node_deletes_no_log_for_a_move_that_only_a_lost_history_has_made` fails without the fix, with "a2 has deleted its log".

The topology does not say which `Vacated` ended a move. So a learner's log can still go, if the group has made some other move and both histories have an entry of the same term at that index.
The leader then has all that the log had committed. Storing that number would change the format of the topology. Nothing here was run on real processes.

## The loss is no longer hidden
After the adoption the histories are compared, and [the finding is stored](../decisions/405-every-node-stores-that-a-history-was-lost.md). The recovery that ends the wait is one that the loss needs anyway. No further attempt was made to refuse the topology.

## A learner's log
That gap is closed without the number. What a `Vacated` ensures is that no commit relies on the log any more, and the leader can check that directly: it confirms a former log only once a wide quorum of the other replicas has its last commit.
`a_learner_keeps_a_log_that_a_lost_move_takes_from_it_while_a_commit_relies_on_it` covers it. It was not run on real processes.

## Why refusing the topology would not end the wait
[Another attempt](../experiments/lost-histories/README.md) put the adoption off, so that a leader could be elected first, and failed. After a full stop, [no poll ends without a3](../decisions/340-after-a-full-stop-wait-for-whoever-may-know-more.md). There are only two cases:

1. The others do not hear a3, and so wait for it.
2. They hear it, and find two histories of which neither serves. Each may hold transfers that the other lacks, so they wait for an operator, and only a recovery ends that finding.

So this start needs an operator whichever topology is kept.
