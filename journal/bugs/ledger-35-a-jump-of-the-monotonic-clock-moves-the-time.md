# ledger-35: A jump of the leader's monotonic clock put settlement times up to a second ahead

**Status:** Fixed.

**Found by:** A testing model of the promises, on real processes.

## How it showed
Every wall clock was right, and the leader's monotonic clock was stepped forward by 800 ms. In 6 of 6 jumps, transfers got a time about 700 ms after their answers. One wrong clock is promised to cost at most 200 ms.

## Cause
A leader advances each peer's last reading by its own monotonic clock. The jump moved them all, and the leader's right clock was raised to their median.

## Fix
If the monotonic clock gains over 200 ms within one iteration, the leader has no time, and starts no epoch, until every older reading has been renewed or has expired.

A first fix compared the gain with the wall clock's, and went on starting epochs. The review below says why that was not enough.

## Tests
`a_jump_of_the_leaders_monotonic_clock_does_not_move_the_time` fails without the fix. `a_jump_of_both_of_the_leaders_clocks_moves_the_time_by_a_bounded_amount` fails with the first fix.
The script `logs_stop_growing_while_no_leader_has_a_time` fails if epochs are started meanwhile.

## Cost
After such a jump, or a pause of the leader that is as long, commands wait for the peers' next reports, which take about 100 ms. If a peer has just died, they wait up to a second.

## Review
A testing model who did not write the first fix ran it on real processes. Jumps of the monotonic clock by 600 and 800 ms no longer put any time ahead. The testing model found two holes, and wrote the present fix.

- A fault in a machine's counter moves both of its clocks, and that was taken for a pause. With both stepped by 600 ms, times were 525 to 577 ms ahead in 4 of 4 jumps. They are now at most 193 ms ahead, also with steps of 190 and 800 ms.
- A leader without a time went on starting empty epochs for the commands that it could not log, about 2,000 a second. A random run of the simulator showed that, once pauses counted as jumps.

Several jumps of under 200 ms each could still add up between two reports of the peers. A time is now at most 200 ms after the latest that a peer has reported, and a leader that has heard no report for 200 ms has none.
The test is `small_jumps_of_the_leaders_monotonic_clock_do_not_add_up`.

Another testing model checked that the present fix does not starve a leader that stalls often. The leader, a site that served alone, or every node was frozen for 250 ms again and again, with 40 to 600 ms in between.
Transfers settled in all eight runs of 6 s, and their number was 86% to 107% of that with the first fix. Steps of 250 ms in the leader's monotonic clock, up to ten a second, delayed no call by over 50 ms.
Six jumps of 800 ms in that clock put no time ahead, and four steps of 190 to 600 ms in both clocks put it at most 174 ms ahead of the answer's arrival.
