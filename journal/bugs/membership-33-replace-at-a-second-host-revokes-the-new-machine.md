# membership-33: `machines replace`, run again at another admin host while the new machine is down, revokes that machine's certificate

**Status:** Fixed.

**Found by:** A testing model who reviewed the fixes of the operator's tools, on real processes.

## How it showed
b2 was replaced at one admin host, and the new machine joined. While it was down, the same command was run at another host, whose cluster file was from before. It exited with 0, and b2 could not rejoin, in 2 of 2 runs.
At the first host, or before [security-45](security-45-a-replaced-machine-keeps-a-valid-certificate.md) was fixed, it rejoined.

## Cause
The second host has no record of the first run, so it issues a certificate. Its range then covers the one that the machine has installed.

## Fix
The host could not tell this from a run of its own that was interrupted before it had issued anything. It now leaves a mark in `issued/` before it asks for a replacement. Without that mark, it refuses
if the cluster has a later machine of that name than its file. After `machines refresh`, the command makes a new replacement.

## Tests
`a_replacement_that_is_run_again_at_another_admin_host_leaves_the_new_certificate_alone` was expected to fail. It now passes, with one more line, which takes the mark from the other host.
`a_replacement_that_was_interrupted_before_its_certificate_is_finished_at_the_same_host` covers the case that must still work.

## Cost
A replacement asks for one more status. One that was interrupted cannot be finished at another host, and must be made anew there.

## Review
A testing model who did not write the fix read it, and ran its case on real processes: the second host is refused, and b2 rejoins. A mark that is left by an attempt which came to nothing brings the bug back, which is
[membership-34](membership-34-a-stale-mark-of-a-replacement.md). The fix should stay, because it only narrows the bug. The line that was added to the test is justified, since the other host would not have the mark, and the assertion is the same.
