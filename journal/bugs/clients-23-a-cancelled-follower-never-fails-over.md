# clients-23: The Rust client's follower stayed with a frozen node for ever, if its waits were cancelled

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
A caller waited for `Follower::next` for 500 ms at a time, as it would in a `select!` beside other work. Its node was paused. A minute later it had still not tried another.

## Cause
A follower leaves a stream after three seconds of waiting without a page. It added up only the waits that had ended by themselves.

## Fix
A wait on an open stream counts however it ends.

## Tests
`mistakes::a_follower_whose_waits_are_cancelled_still_leaves_a_silent_node` failed without the fix.

## Cost
None.

## Review
A second model read the fix, and found nothing.
