# security-51: After a restore on a host whose clock is ahead, every node's next certificate is revoked from the start

**Status:** Fixed.

**Found by:** A testing model who reviewed the fixes of the operator's tools, on real processes.

## How it showed
The admin host's clock was an hour ahead during a restore, and was then corrected. The restored cluster served. `machines replace b2` exited with 0, but the new machine could not join, in 3 of 3 runs, and
another rotation did not help. With the right time, or before [security-46](security-46-a-restore-leaves-an-old-nodes-key-valid.md) was fixed, it joined.

## Cause
The restore's range ends at its host's time, and is written straight to the nodes' disks, so no node refuses it. Until that time has come, it covers every certificate that a node is given. That can be up to a day, since the restored
nodes' own certificates are not yet valid beyond that. A revocation by name does the same to one holder for up to ten minutes. By reading, a running node that installs such a certificate is shut out at its next handshake.

## Fix
A restore revokes the nodes' earlier generations, and no time: [decision 148](../decisions/148-revoke-generations-and-not-times.md). A stored range that ends in the future still revokes what it did, and no certificate that has a generation.

## Tests
`a_replacement_gets_a_valid_certificate_after_an_admin_hosts_clock_was_ahead` stores a range that ends in 2040, and the replacement must join. `a_restore_makes_no_cluster_whose_nodes_are_revoked_from_the_start` restores such a backup.

## Cost
None beyond that of the decision.
