# membership-35: A finished replacement that was run again revoked the certificate of a later one

**Status:** Fixed.

**Found by:** A testing model who reviewed the fix of [membership-34](membership-34-a-stale-mark-of-a-replacement.md), on real processes. That fix did not bring it.

## How it showed
One admin host replaced b2. That machine failed too, and a second host replaced it at the same address, with `--again`. While the newest machine was down, the first command was repeated at the first host.
It said that the machine "keeps its place" and exited with 0, but b2 could not rejoin, in 2 of 2 runs. Without the repetition, it rejoined.

## Cause
A run that counts as a repetition skipped the check of [membership-33](membership-33-replace-at-a-second-host-revokes-the-new-machine.md). The cluster took the later machine for its result.
The host had no record of that machine, so it issued a certificate and revoked all earlier ones.

## Fix
A repetition is refused if the cluster's answer to it has a later machine of that name than the file. A first fix checked a status before the request, which was not enough.

## Tests
`a_finished_replacement_that_is_run_again_spares_a_later_one_by_another_admin_host` failed without the fix. The case that first showed the bug is now refused, and b2 rejoins.
`a_finished_replacement_that_is_run_again_is_not_misled_by_a_node_that_is_cut_off` fails with the first fix.

## Cost
None.

## Review
A testing model who did not write the first fix ran its case on real processes: the repetition was refused, and b2 rejoined. The testing model then cut one node off before both replacements, and froze the others for the first four seconds of the repetition.
Only that node gave a status, so the check passed, and b2 was locked out in 2 of 2 runs. The testing model moved the check to the answer. That case is now refused.

The same faults still defeat the check of membership-33, for a host that has not made a replacement itself and whose file is behind (1 of 1 runs). Its request may really change the cluster, so the answer cannot tell it.
That is the gap between the check and the request which [membership-37](membership-37-two-hosts-replace-one-machine-at-once.md) describes. Install the bundle of the host that issued its certificate last.

Another testing model wrote the second test. A cut-off node that has heard of the first replacement, but not of the later one, answers the repetition itself, and the command then reports success.
It keeps to this host's own record of the first replacement, and so issues no certificate, and by reading revokes only what it had revoked before.

## What those reviews left
Both are fixed ([decision 415](../decisions/415-a-machines-arrival-marks-its-range.md)). A host that takes another's machine for its own revokes nothing new, and says that the machine was already replaced.
Before it reports success, the command asks nodes that are in touch which machine has the name.
`a_repeated_replacement_does_not_succeed_on_the_word_of_a_node_that_is_cut_off` failed without that.
