# membership-34: An admin host whose own replacement had come to nothing took another host's for it, and revoked the new machine's certificate

**Status:** Partly fixed. It remains for a run that is interrupted, or gets no answer, before the cluster has made the replacement.

**Found by:** A tester who reviewed the fix of [membership-33](membership-33-replace-at-a-second-host-revokes-the-new-machine.md), on real processes.

## How it showed
`machines replace b2` was refused at one admin host, because b2 still ran. Another host then replaced it, and the new machine joined. While that machine was down, the command was repeated at the first host, with the
same address and its old cluster file. It exited with 0, and b2 could not rejoin, in 2 of 2 runs. Without the refused attempt, the command refused and b2 rejoined.

## Cause
The fix of membership-33 leaves a mark before it asks the cluster, and takes any later machine of that name for the result. The mark outlasted a refusal.

## Fix
A run that the cluster refuses deletes the mark, unless an earlier run had left it.

A run that ends without an answer must keep it, because the cluster may have made the replacement. The topology does not say who asked, so the next run cannot tell. A full fix would put an ID of the request
into the topology, which changes a format, and we did not try it. Running `machines refresh` first avoids the bug. After it has happened, install the bundle of the host that ran the command last.

## Tests
`a_refused_replacement_is_not_taken_for_the_one_that_another_admin_host_makes_later` failed without the fix.
`an_interrupted_replacement_is_not_taken_for_the_one_that_another_admin_host_makes_later` is expected to fail.

## Cost
If a request takes effect unanswered, and every repetition in that run is refused, the replacement must be made anew after `machines refresh`.

## Review
A tester who did not write the fix read it, and ran it with two admin hosts on real processes. A refused run left no mark, with or without `--again`. After the other host's replacement, both forms were refused, and b2 rejoined.
After `machines refresh`, the first host could replace b2 and repeat that safely. The test fails without the fix. No existing test was changed.

The fix brought no bug, but the same harm had two more ways in: [membership-35](membership-35-a-repeated-replacement-revokes-a-later-one.md) and [operations-80](operations-80-add-at-a-second-host-revokes-the-new-machine.md).
