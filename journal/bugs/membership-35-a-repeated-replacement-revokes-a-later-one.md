# membership-35: A finished replacement that was run again revoked the certificate of a later one

**Status:** Fixed.

**Found by:** A tester who reviewed the fix of [membership-34](membership-34-a-stale-mark-of-a-replacement.md), on real processes. That fix did not bring it.

## How it showed
One admin host replaced b2. That machine failed too, and a second host replaced it at the same address, with `--again`. While the newest machine was down, the first command was repeated at the first host.
It said that the machine "keeps its place" and exited with 0, but b2 could not rejoin, in 2 of 2 runs. Without the repetition, it rejoined.

## Cause
A run that counts as a repetition skipped the check of [membership-33](membership-33-replace-at-a-second-host-revokes-the-new-machine.md). The cluster took the later machine for its result.
The host had no record of that machine, so it issued a certificate and revoked all earlier ones.

## Fix
A repetition makes the same check. It is refused if the cluster has a later machine of that name than the file, unless this host has begun to replace the one in the file.

By reading, the harm remains if the first host uses a copy of its file from before its own replacement, because its mark then fits. That is the gap of membership-34, and `machines refresh` avoids it.

## Tests
`a_finished_replacement_that_is_run_again_spares_a_later_one_by_another_admin_host` failed without the fix. The case that first showed the bug is now refused, and b2 rejoins.
A run with `--again` whose files were put back as if it had been interrupted could still be finished without that flag.

## Cost
A repetition asks for one more status.

## Review
Nobody else has reviewed this fix.
