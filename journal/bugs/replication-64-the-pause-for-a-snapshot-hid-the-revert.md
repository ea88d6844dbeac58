# replication-64: The pause for a snapshot hid a later revert to that snapshot

**Status:** Fixed.

**Found by:** A model's review, in the simulator, from a doubt of the rule's author.

## How it showed
A voter was paused for 1.1 s, and a snapshot with its memory was taken soon after. It acknowledged a transfer, was reverted, and helped to elect a leader without that transfer, although its clock had jumped.

## Cause
[The rule on lost time](../decisions/147-a-process-that-has-lost-time-begins-again.md) ignored a clock for 10 s after believing it once. The snapshot held a process within those 10 s.

## Fix
A clock is believed five times in a row. A racing clock therefore costs five fresh starts and not one. A snapshot that follows five such pauses is still unprotected, and the fault model says so.
We did not build the complete alternative, which is to drop an ignored clock's packets. A site that froze repeatedly would then be deaf for 10 s.

## Tests
`voter_is_reverted_to_just_after_the_pause_for_its_snapshot` lost a commit in 8 of 8 runs without the fix, and in none with it.
