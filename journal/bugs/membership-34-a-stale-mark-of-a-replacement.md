# membership-34: An admin host whose own replacement had come to nothing took another host's for it, and revoked the new machine's certificate

**Status:** Fixed.

**Found by:** A testing model who reviewed the fix of [membership-33](membership-33-replace-at-a-second-host-revokes-the-new-machine.md), on real processes.

## How it showed
`machines replace b2` was refused at one admin host, because b2 still ran. Another host then replaced it, and the new machine joined. While that machine was down, the command was repeated at the first host, with the
same address and its old cluster file. It exited with 0, and b2 could not rejoin, in 2 of 2 runs. Without the refused attempt, the command refused and b2 rejoined.

## Cause
The fix of membership-33 left a mark before it asked the cluster, and took any later machine of that name for the result. The mark outlasted a refusal, and an interruption.

## Fix
The mark is gone. The topology does not say who asked for a replacement, so a host whose file is behind never takes one for its own. It refuses, and says to run `machines refresh`. After that, the command makes
a new replacement, as it always has. A run that has issued its certificate has a record of that, and can still be repeated.

A first fix only deleted the mark after a refusal, and left the bug for a run that ended without an answer.

Two hosts that replace one machine at one address at the same moment can still both succeed, since the check comes before the request. That is [membership-37](membership-37-two-hosts-replace-one-machine-at-once.md).

## Tests
`an_interrupted_replacement_is_not_taken_for_the_one_that_another_admin_host_makes_later` failed without the fix, and `a_refused_replacement_is_not_taken_for_the_one_that_another_admin_host_makes_later` without the first.
`a_replacement_that_was_interrupted_before_its_certificate_is_made_anew_after_a_refresh` follows the way out, for a data node and for the witness, until the new machine has joined. It replaces a test which demanded that the mark
let such a run be finished directly.

## Cost
A run that is interrupted after the cluster has made the replacement, and before it has saved the cluster file, needs one more command and one more change of the topology.

## Review
A testing model who did not write the first fix read it, and ran it with two admin hosts on real processes. A refused run left no mark, with or without `--again`. After the other host's replacement, both forms were refused, and b2 rejoined.
After `machines refresh`, the first host could replace b2 and repeat that safely. The test fails without the fix. No existing test was changed.

That fix brought no bug, but the same harm had two more ways in: [membership-35](membership-35-a-repeated-replacement-revokes-a-later-one.md) and [operations-80](operations-80-add-at-a-second-host-revokes-the-new-machine.md).

Another testing model read the final fix, and ran it with two admin hosts on real processes. One host's command was killed while it waited for b2 to stop, and the other then replaced b2. The first was refused, with and without `--again`,
and b2 rejoined. So it did in the case that first showed the bug, and in that of membership-35. Six more runs were killed just after the topology, the cluster file or the certificate had changed. Each was finished by a repetition,
two of them after the refresh that it asked for. Each time the old certificate was revoked and the new machine joined.

The test that was replaced demanded the very behaviour that caused the bug. Its successor also demands the revocation, and that the machine joins. The other tests only stopped deleting the mark.
The regression test plants the old mark and interrupts no command, so only the runs above cover a real interruption. The testing model found no bug that the fix brought.
