# membership-37: Two admin hosts that replace one machine at once both succeed, and one revokes the other's certificate

**Status:** Fixed.

**Found by:** The author of the fix of [membership-34](membership-34-a-stale-mark-of-a-replacement.md), by reading. A testing model then showed it on real processes. That fix did not bring it.

## How it showed
`machines replace b2` was started at two admin hosts with the same address, and b2 was killed a second later. Both commands exited with 0, and each said to install its own bundle.
With one of the two certificates b2 could not join, in 2 of 2 runs. It joined with the other, and also when only one host ran the command. No transfer is lost, and no answer is wrong.

## Cause
Each command checks that the machine has not been replaced yet, and only then asks the cluster. Up to five seconds of retries can lie between the two. The cluster takes the later request for a repetition of the earlier,
and answers both alike. Each host then issues a certificate, and revokes all earlier ones of that name.

## Fix
Both hosts revoke the same range, and issue their certificates after it, so either bundle works ([decision 415](../decisions/415-a-machines-arrival-marks-its-range.md)).

## Tests
`of_two_admin_hosts_that_replace_a_machine_at_once_neither_revokes_the_others_certificate` failed without the fix, on real processes. It holds one command between its check and its request.

## Cost
The machine has two valid keys until its next rotation, one of them only on an admin host.
