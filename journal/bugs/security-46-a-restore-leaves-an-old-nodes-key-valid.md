# security-46: A restore from the vault left valid the key of a node that was down at the last backup

**Status:** Fixed.

**Found by:** A testing model of the operator's tools, on real processes.

## How it showed
a1 was down during the last backup, and the ledger was restored with the files that the guide keeps in the vault. The old a1's key then joined the restored cluster and copied the ledger, in 3 of 3 runs.

## Cause
The restore revoked the certificates of the nodes that had answered that backup, and those in the old `issued/`, which the vault lacks. It also missed any that were issued after the backup.

## Fix
The restore revokes [a range](security-44-a-revocation-by-name-misses-other-hosts-certificates.md) that covers every node's certificate from before its own. It refuses if the backup's ranges cover one of its own.

## Tests
`a_restore_revokes_a_nodes_certificate_that_neither_the_backup_nor_the_admin_host_knows` failed without the fix. `a_restore_makes_no_cluster_whose_nodes_are_revoked_from_the_start` tests the refusal.
The testing model's script no longer shows the bug.

## Cost
That of security-44.

## Review
A testing model who did not write the fix ran the first script again, and restored a restored cluster, which then added and removed machines. The fix brought [security-51](security-51-a-fast-clock-at-a-restore-revokes-later-certificates.md).
