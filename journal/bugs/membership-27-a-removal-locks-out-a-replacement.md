# membership-27: A waiting removal reported success, and locked out its machine's replacement

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading, and then on real processes. `machines remove b1` was waiting for site B to vote again, and the operator replaced b1 to bring the site back. The removal
at once said that b1 was removed, and revoked the new b1's certificate. That machine still had all its replicas, and the site needed it.

## Cause
The command waited until the cluster no longer listed the machine that it had asked to remove, and then revoked every certificate with that name. A replacement has the same
name, but is another machine. This became likely with the fix of [membership-24](membership-24-a-move-leaves-only-fallbacks-that-lack-a-transfer.md), which makes a removal wait for replacements.

## Fix
A replacement inherits the removal, so the command also waits while a machine of that name is leaving.

## Tests
`a_removal_waits_for_its_site_and_outlasts_the_replacement_of_its_machine` failed without the fix, with both certificates revoked, and passes with it.

## Cost
None.

## Review
A second model read the fix, and found nothing. A replacement inherits the mark of a machine that is leaving, and a machine that is added under the same name does not.
