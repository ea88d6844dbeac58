# operations-80: `machines add` for a name that was used before, run again at another admin host, revokes the new machine's certificate

**Status:** Fixed.

**Found by:** A testing model who reviewed the fixes of [operations-74](operations-74-a-late-removal-revoked-a-new-machine.md) and [membership-34](membership-34-a-stale-mark-of-a-replacement.md), on real processes. Neither brought it.

## How it showed
a1 was removed, and a new machine was added as a1. While that machine was down, the same `machines add` was run at another admin host, which had the record of the old a1's certificate.
It exited with 0, and a1 could not rejoin, in 2 of 2 runs. With a name that had not been used before, the machine rejoined. No transfer is lost, and no answer is wrong.

## Cause
The second host cannot tell this from a run of its own that was interrupted. It issues a certificate, and because it knows of an earlier one under that name, it revokes the whole range before it.

## Fix
The second host finds the range that the first has revoked for this machine, and revokes nothing beyond it ([decision 415](../decisions/415-a-machines-arrival-marks-its-range.md)).

## Tests
`a_used_name_that_is_added_again_at_another_admin_host_keeps_its_certificate` failed without the fix, on real processes.

## Cost
Every addition now revokes a range, which makes one entry in the audit log.
