# operations-63: A bundle from an out-of-date cluster file was installed, and the node could then not restart

**Status:** Fixed.

**Found by:** A testing model of the operator's tools, on real processes.

## How it showed
b2 had been replaced at its own address from one admin host, and its certificate was rotated from the other. The node served on, but at its next start it exited with 2, and advised an empty directory.

## Cause
`install` compared only the ledger ID and the name, and overwrote the cluster file with one that described the earlier b2.

## Fix
It refuses a bundle for an earlier machine of that name, and says to refresh the file.

## Tests
`a_bundle_for_an_earlier_machine_of_the_same_name_is_refused` failed without the fix. The testing model's script no longer shows the bug.

## Cost
None.

## Review
A testing model who did not write the fix read the change and ran the first script again, and found nothing. A replacement that was later lost with its disks was not tried.
