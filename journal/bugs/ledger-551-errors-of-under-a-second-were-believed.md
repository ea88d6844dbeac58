# ledger-551: One site's error of up to a second was believed

**Status:** Fixed.

**Found by:** Models acting as testers. The manual had been changed to admit it.

**How it showed.** If the larger site started 0.9 s ahead, so was the time. If one started 0.9 s behind, payments settled that late. A leap second in one site stopped every hold.

**Cause.** Sites within a second counted as agreeing, so the median decided. A step back of up to 1.1 s was no jump.

**Fix.** See [550](../decisions/550-the-leader-judges-the-doubt.md). Any difference between the sites is in doubt, and any step of over 200 ms is a jump.

**Test.** `a_larger_site_that_starts_under_a_second_ahead_does_not_take_the_time_along`, `a_site_that_starts_under_a_second_behind_leaves_the_time_since_in_doubt` and `a_small_jump_of_one_sites_clocks_moves_no_time_however_long_it_stays`.
A random search over starts, jumps and cuts then found that a leader which had just started outvoted its own right clock before it had heard the witness.
`one_right_clock_puts_a_slow_site_in_doubt_until_the_witness_is_heard` covers that.

**Cost.** A leap second on every clock cannot be told from a wrong step. Steps in the last second before their deadline or expiry then get `retry`, and that second shrinks to nothing within 14 minutes.
