# membership-11: The witness could forget a clone, and a transfer was lost

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In the simulator, the voters were a1, a2 and the witness. A clone of a2 committed a transfer with a1, and both froze. The witness then elected the original of a2,
which lacked the transfer. There were two ways to that:

1. One of a1's heartbeats from before the clone started reached the witness last.
2. a1 was cut off from the witness, so only the learner b1 had told it of the clone. b1 then restarted on an empty disk.

## Cause
Both were gaps in the fix of membership-5. The witness names the claims that each data node *last* named to it, so that a claim which everyone has lost does not
haunt it. It took "last" to mean the last to arrive, and a poll was content if any data node had told it.

## Fix
The witness ignores the claims in a heartbeat if it has had a newer one from that process. And its heartbeats say who has told it, so a poll now waits until one and the
same voter has stored the claim and told the witness. If that voter loses its disk too, a quorum of those three has bad disks.

## Tests
Without the fixes, `late_heartbeat_does_not_make_the_witness_forget_a_clone` failed in 36 of 36 runs, and `learner_that_told_the_witness_of_a_clone_forgets_it` in 6 of 6,
each with a leader that lacked a committed entry. `poll_waits_until_another_voter_has_told_the_witness` checks that the status names the wait, and that a repair ends it.

## Cost
A heartbeat has one more set of nodes. A restarted voter that must poll now waits if no other voter reaches the witness, even if a learner does. Speed was not measured.

## Review
A second model reviewed it by reading only, and found no way for the witness to forget a claim unless the voter that told it loses its disk too.
