# security-51: After a restore on a host whose clock is ahead, every node's next certificate is revoked from the start

**Status:** Open.

**Found by:** A tester who reviewed the fixes of the operator's tools, on real processes.

## How it showed
The admin host's clock was an hour ahead during a restore, and was then corrected. The restored cluster served. `machines replace b2` exited with 0, but the new machine could not join, in 3 of 3 runs, and
another rotation did not help. With the right time, or before [security-46](security-46-a-restore-leaves-an-old-nodes-key-valid.md) was fixed, it joined.

## Cause
The restore's range ends at its host's time, and is written straight to the nodes' disks, so no node refuses it. Until that time has come, it covers every certificate that a node is given. That can be up to a day, since the restored
nodes' own certificates are not yet valid beyond that. A revocation by name does the same to one holder for up to ten minutes. By reading, a running node that installs such a certificate is shut out at its next handshake.

## Fix
None. A restore has no other clock to compare with. Giving each new serial number a later time than those in `issued/` would let such certificates escape a revocation by name, so we did not try it.
`meridian certs list` shows that the certificate is revoked. Rotate it once that time has passed. The fix of security-46 stays, because a valid key of an old node is worse than this wait.

## Tests
`a_replacement_gets_a_valid_certificate_after_an_admin_hosts_clock_was_ahead` is expected to fail. It cannot set a command's clock, so it sends a range for one node in place of the restore's.

## Cost
None, since the bug is not fixed.

## Review
A reviewer ran the test, which fails with the expected message. There is no fix to review.
