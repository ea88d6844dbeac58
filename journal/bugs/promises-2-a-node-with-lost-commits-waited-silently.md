# promises-2: A node that held commits which the others had lost waited silently

**Status:** Partly fixed. The node cannot tell once the others have compacted their logs past its own, or while their term is no later than its own.

## How it showed
After [replication-1](replication-1-power-loss-without-one-machine.md) had lost a transfer, the machine that still had it returned. The status said `a1 to catch up` for ever.
An operator would in the end have emptied the only record of the transfer. That loss is fixed, but a quorum of old disks can still lead here while a learner is down.

## Cause
raft-rs answers an append below its commit index without comparing terms, and the leader ignores the rejections that follow.

## Fix
A replica compares its committed log with what its peers report as committed, and with each append. A later term at an index that it has committed proves the loss.
The node logs that, stores it, and withdraws from all its groups: it takes no entries or checkpoints, and sends its clients elsewhere. Every node's status names it.
It stays up, because a node that had halted would show only as `down`. The runbook says what to do. The ledger itself goes on, since it has already answered from the new history.

**What remains:** if the leader's log no longer reaches back to the node's, nothing is left to compare, and the node fetches a checkpoint over its log. That takes a restart of the others,
or 256 MB of log. A fix needs the checkpoint to say where each term began. Two histories in one and the same term are not told apart either.

## Tests
- `a_node_with_lost_commits_is_named_whether_its_log_is_longer_or_shorter_than_the_others` and `a_node_remembers_its_lost_commits_until_its_disk_is_emptied`. Both failed without the comparison, the second with `a3 to catch up`.
- `known_issues::a_node_with_lost_commits_keeps_them_although_the_others_have_compacted_their_logs` is expected to fail.
- The first reproduction no longer reaches this state, because the ledger now waits for a1.

## Cost
One more flag in a group's stored state and in its status. Each append costs one more comparison, which was not measured.

## Review
A second engineer ran the same loss with elections in the lost history. With one, the node is not noticed, and
`known_issues::a_node_with_lost_commits_is_named_although_both_histories_have_one_term` is expected to fail. With two, the wrong nodes withdraw:
see [replication-8](replication-8-the-wrong-nodes-withdraw.md). `meridian recover` could keep the lost history: see [replication-9](replication-9-recover-kept-the-lost-history.md).
