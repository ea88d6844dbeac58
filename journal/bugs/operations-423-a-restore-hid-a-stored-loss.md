# operations-423: A restore dropped the finding of a lost history

**Status:** Fixed, unless every record of the finding is lost.

**Found by:** A model acting as a tester of [replication-114](replication-114-emptying-a-node-hides-the-transfers-that-it-held.md)'s fix, on real processes.

## How it showed
The status asked for `--announce-loss`. The operator took a backup and restored it instead. Members got a `resend_since` that was later than the lost transfer, and the status was clean.

## Cause
Only a recovery read the finding.

## Fix
The manifest records whether any node's status told of a loss. A restore of such a backup gives `loss: unknown`.

An earlier backup cannot know of the finding, so a restore also looks at the later backups in the directory, and at its own host's record. `meridian status` writes that when it shows the finding, and `recover` when it announces any loss.

If the ledger has object stores, each data node that knows of the finding also creates `v1/LEDGER/loss` in each, and tries every 10 s until it has. A restore asks the stores of `--succeeds` and `--stores-of`.
The note holds a value that is derived from the cluster's key, so a store can withhold it but not forge it.

At first the restore passed over a store that did not answer, without a word. A model acting as a tester found that it asked no store at all if one's credentials were missing.
Now only *no such object* from every store counts as no loss. After an error or a damaged note, the restore warns, and gives `loss: unknown`.
It does not refuse, because the disaster may have taken that store too.

## Why no more is possible
That leaves a host that never saw the finding, with no later backup, and no store in the cluster file that has the note. Take two histories.

1. The power fails at T. The ledger resumes with a3 on an empty disk, and is backed up. Every node is then destroyed.
2. The same, but a transfer had settled after T, and the disks had gone back. Just before the end, a3's own disk returns, and the nodes store the finding.

Up to a3's return the running nodes have the same inputs, so the backup and the admin host are the same. They are all that a restore has.
In the first it must give members a `resend_since`, so it gives the same in the second.

Asking the old nodes cannot help, because they are gone, and a restore refuses while any answers.
Until the nodes are gone, the alert on `meridian_transfers_lost` fires, and one `meridian status` on the host records the loss.

## Tests
`a_restore_announces_the_loss_that_its_backup_followed`, and `a_restore_announces_a_loss_that_was_found_after_its_backup`, which failed without the second part. Both use real processes, as does `a_restore_announces_a_loss_that_only_an_object_store_knows_of`.
`a_restore_does_not_take_a_silent_object_store_for_one_that_knows_of_no_loss` failed while such a store was passed over.
`a_restore_announces_a_loss_that_only_the_old_nodes_knew_of` is expected to fail.

## Cost
The manifest has one more field in that case, and the same bytes otherwise. `status` may write one small file.
A restore beside a store that fails gives the members no `resend_since`, so they must check all their transfers.

## Evidence from outside
A follower of a feed or a standby now stops the ledger as soon as its disks have gone back ([decision 1080](../decisions/1080-a-feed-cursor-proves-a-loss.md)). The operator must then ask the status why, and so records the loss on that host. `a_restore_announces_the_loss_that_a_cursor_has_proved` failed without it.
