# security-44: A revocation by name succeeded, and missed the certificates that another admin host had issued

**Status:** Fixed.

**Found by:** A testing model of the operator's tools, on real processes.

## How it showed
The guide has an admin host in each site, and copies `issued/` to the second once. Member 7's certificate was rotated at the first host, and its key was then stolen. At the second host,
`certs revoke --member 7` exited with 0, and named only the old certificate. The stolen key then emptied an account, in 3 of 3 runs. No fault was needed.

## Cause
The command turned the name into serial numbers from the local `issued/`, and nothing could tell it that the directory was incomplete. Certificates are issued offline, so the nodes have no list either.

## Fix
A serial number now shows its holder and the time at which it was issued. A revocation by name adds a *range*, which covers all of that holder's certificates from before the command, or from before
the newest with `--superseded`. A range is written as a serial number, so it is stored, signed, spread, backed up and recovered as any revocation is. Only the comparisons changed.

A range that ended in the future would shut its holder out until then, whatever the offline key issued. So a node refuses one that ends over ten minutes ahead, and a restore with a new authority drops the old ranges.

We considered two other fixes. The nodes could report the certificates that they have seen, but a thief need not have used the key yet. The command could refuse unless it has the authority's
own list, but a revocation must not need the vault.

The fix relies on the admin hosts' clocks, for certificates that `issued/` lacks. [The guide](../../docs/security.md#certificates) says how far.

## Tests
`a_revocation_by_name_includes_the_certificates_that_another_admin_host_issued` failed without the fix. `a_range_revokes_the_earlier_certificates_of_its_holder_and_no_others` and
`nobody_can_revoke_the_certificates_that_a_member_has_yet_to_get` test the new parts. The testing model's script no longer shows the bug.

Two tests demanded that the policy have exactly one entry after a node's key was revoked. They now demand exactly that certificate and the range that covers it.

## Cost
A serial number has 40 random bits, and not 94 or more. Each revocation by name adds one more entry to the policy, also when it is repeated. Each call costs one more lookup in the policy, which we did not measure.
An operator can keep a holder from getting a valid certificate for ten minutes. The versions of the data directory, the backup and the peers' protocol were raised, because an earlier program would ignore a range.

## Review
A testing model who did not write the fix read every comparison of serial numbers, and ran the first script again. A member's key from another host stayed revoked, and its successor valid, through an empty disk, a power loss, a recovery,
four replacements and two restores. The two changed assertions are justified, and stricter than before, since they also check whose certificate it is.
The fix brought [security-49](security-49-superseded-shuts-out-nodes-that-do-not-answer.md), which is fixed, and leaves [security-50](security-50-superseded-misses-a-rotation-at-another-host.md).
