# security-45: `machines replace` said that the old certificate was revoked, and it was not

**Status:** Fixed.

**Found by:** A testing model of the operator's tools, on real processes.

## How it showed
a2's certificate was rotated at one admin host, and a2 was later replaced from the other. With the current cluster file and an empty directory, the old machine's key joined as a2, in 3 of 3 runs.

## Cause
As in [security-44](security-44-a-revocation-by-name-misses-other-hosts-certificates.md), the command knew only the certificates in its own `issued/`. So did `machines remove`.

## Fix
A replacement also revokes the range of that name's certificates from before the new machine's first, and a removal revokes all of them.

## Tests
`a_machine_that_leaves_loses_the_certificates_that_another_admin_host_issued` failed without the fix, at the replacement. Its step for the removal was not seen to fail separately. The testing model's script no longer shows the bug.

## Cost
That of security-44. A removal of a machine that `issued/` does not know now waits for the other nodes to save the revocation, where it used to revoke nothing.

## Review
A testing model who did not write the fix ran the first script again, and added and removed a machine of one name twice. By reading, a removal from an out-of-date file cannot revoke a later machine of that name, because the cluster refuses it.
The fix brought [membership-33](membership-33-replace-at-a-second-host-revokes-the-new-machine.md).
