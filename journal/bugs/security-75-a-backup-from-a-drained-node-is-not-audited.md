# security-75: A backup from a drained node is not audited

**Status:** Fixed. **Found by:** [A model's review](../reports/283-review-of-the-audit-log-and-approvals.md).

## How it showed
An operator began a backup at a drained node, and read a partition's snapshot from it. The ledger was committing, but the audit log had neither act.

## Cause
A drained node serves backups, but refused every call to its gateway, also those that record its own notes. Removing the machine would have lost them.

## Fix
A drain lets notes through.

## Test
`a_backup_from_a_drained_node_is_audited`.

## Cost
A draining node has one more call to finish: the note of its own drain.
