# operations-423: A restore dropped the finding of a lost history

**Status:** Fixed for backups that are taken after the finding. An earlier one cannot know of it.

**Found by:** A model acting as a tester of [replication-114](replication-114-emptying-a-node-hides-the-transfers-that-it-held.md)'s fix, on real processes.

## How it showed
The status asked for `--announce-loss`. The operator took a backup and restored it instead. Members got a `resend_since` that was later than the lost transfer, and the status was clean.

## Cause
Only a recovery read the finding.

## Fix
The manifest records whether any node's status told of a loss. A restore of such a backup gives `loss: unknown`.

## Test
`a_restore_announces_the_loss_that_its_backup_followed`.

## Cost
The manifest has one more field in that case, and the same bytes otherwise.
