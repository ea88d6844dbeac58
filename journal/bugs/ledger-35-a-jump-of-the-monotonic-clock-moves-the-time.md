# ledger-35: A jump of the leader's monotonic clock put settlement times up to a second ahead

**Status:** Fixed.

**Found by:** A tester of the promises, on real processes.

## How it showed
Every wall clock was right, and the leader's monotonic clock was stepped forward by 800 ms. In 6 of 6 jumps, transfers got a time about 700 ms after their answers. One wrong clock is promised to cost at most 200 ms.

## Cause
A leader advances each peer's last reading by its own monotonic clock. The jump moved them all, and the leader's right clock was raised to their median.

## Fix
If the monotonic clock gains over 100 ms on the wall clock within one iteration, the leader has no time until every older reading has been renewed or has expired.

## Tests
`a_jump_of_the_leaders_monotonic_clock_does_not_move_the_time` fails without the fix.

## Cost
After such a jump, commands wait for the peers' next reports, which take up to 100 ms. If a peer has just died, they wait up to a second.
