# operations-74: A removal that ended late revoked the certificate of a new machine with the same name

**Status:** Fixed.

**Found by:** A testing model who reviewed [operations-59](operations-59-a-removal-wrote-back-an-old-cluster-file.md), on real processes. The bug is older than that fix.

## How it showed
`meridian machines remove a1` was suspended while it waited. A second command ended the removal, and a new machine was added as a1. When the first command went on, it reported success,
and the other nodes rejected the new a1 from then on. If it went on before the machine was added, all was well.

## Cause
After its wait, the command revoked every certificate that had been issued under that name until then. It does so with `force`, so nothing checked whether a running node had one of them.

## Fix
If the name belongs to a machine again, the command revokes only the certificates from before its own start. The cluster refuses a removal that names an earlier machine, so none of those is the new machine's.
That rests on the admin hosts' clocks, as every revocation by name does. A certificate that the old machine got during the wait is left to `machines add`, which revokes all earlier ones if its host has issued any under that name.
By reading, a command that is suspended in the moment between saving the file and revoking can still do the same harm.

## Tests
`a_removal_that_ends_late_spares_a_new_machine_of_the_same_name` runs on real processes, and failed without the fix. The case that first showed the bug now passes too.

## Cost
None.

## Review
A testing model who did not write the fix read it, and suspended the removal at a second admin host, on real processes. The new a1 was running, down, or had itself been replaced, once each. Each time the old certificate was revoked,
the new one was not, and a1 rejoined after a restart. A removal with a file from before was refused. With no new machine, the old certificate was revoked as before. The test fails without the fix. No existing test was changed.

By reading, the moment that remains begins with the command's last status, if the new machine is added at another host. `meridian machines add` can do a similar harm, which is [operations-80](operations-80-add-at-a-second-host-revokes-the-new-machine.md).

## The moment that remained
It is closed ([decision 415](../decisions/415-a-machines-arrival-marks-its-range.md)). The removal chooses its range before its last status, and a machine that is added later begins the next generation.
`a_removal_that_is_suspended_just_before_it_revokes_spares_a_new_machine_of_the_same_name` failed without that.
