# clients-13: The Rust client panicked on a very long deadline, and its follower overran a short one

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
A deadline of `Duration::MAX` panicked. `Follower::next` took 3 s with a deadline of 200 ms.

## Cause
The first overflowed an `Instant`. The follower looked at its deadline only after a node had missed three keepalives.

## Fix
A deadline is capped at a hundred years. A follower returns at its deadline, and keeps its stream. It adds up the time that its calls have waited, so
it still leaves a silent node after three seconds. A first fix only shortened the overrun to 1.5 s.

## Tests
`the_longest_deadline_means_retrying_for_ever` panicked without the fix. `a_follower_keeps_to_its_deadline` runs on Tokio's simulated clock and
demands exactly 200 ms; it got 1.6 s with the first fix. It replaces a test that allowed 2 s of real time.
`a_follower_with_a_short_deadline_still_leaves_a_silent_node` guards the failover. The first two are the reproduction.

## Cost
With a deadline of a second or less, a quiet feed returns `NoAnswer` between its keepalives. `meridian feed --follow` therefore waits at least three
seconds.

## Review
A second model read the follower together with the new probes, which stay within its deadline, and found no gap.
