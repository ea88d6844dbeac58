# operations-87: The status showed nothing wrong while a node behind a congested link refused every call

**Status:** Fixed.

**Found by:** A testing model who reviewed the fix of [operations-86](operations-86-a-congested-link-falsifies-the-time-to-resend-from.md), on real processes.

## How it showed
The way into b3 had a queue of 2.5 s, during a quiet spell. b3 refused every call, and its `/readyz` said why. But `meridian status` showed the mode `normal`, with every node ready and nothing to wait for. A late witness was not named either.

## Cause
The command shows the view of a node that serves. Such a node named late peers only if they had stopped a partition, and with nothing to replicate, b3 counted as caught up.

## Fix
A node that serves lists its late peers among the things that the cluster waits for. Their field `ready` still says only whether they are caught up.

## Tests
`the_others_name_a_late_machine_in_their_status` fails without the fix.

## Cost
None.

## Review
A testing model who did not write the fix congested the way into b3 on real processes, during a quiet spell. While b3's `/readyz` said 503, 3 of 3 statuses said `normal` and waited for "b3 to answer sooner".
They waited for nothing before that, or once the queue had drained. A late witness was not tried on real processes.
