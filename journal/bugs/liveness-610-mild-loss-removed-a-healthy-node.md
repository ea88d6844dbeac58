# liveness-610: A little loss on the link removed a healthy node

**Status:** Fixed.

**Found by:** `meridian drill mild-loss`, once, in [report 319](../reports/319-speed-and-drills-at-full-size.md). That run's logs were not kept, so we cannot prove that it had this cause.

**Cause.** Loss stalls one connection at a time. In a lab with 1% loss, some pair of nodes lost contact across the link seven times in 40 s, as it would if TCP waited 200 ms for a packet that was lost twice.
If that connection brings a leader's entries, the node behind it lags while its neighbours do not. It blamed its own execution, and gave up its roles or its clients.

**Fix.** A lag is excused if a leader in the other site is silent during it, and the node hears all its neighbours well. If it lasts for 300 ms, all of it counts after all.
At first one such neighbour sufficed. A machine that itself lost 2% of its packets then kept its clients in 1 of 120 runs.

**Tests.** Without the fix, `mild_loss_removes_nothing` failed 11 of 20 runs, and `one_stall_of_one_connection_removes_nothing` 3 of 6.
`machine_that_loses_packets_is_sidelined` and `a_lag_that_the_link_has_caused_counts_in_full_once_it_lasts` limit the excuse.
In a lab whose connection from a1 to b1 stalled for 210 ms every three seconds, two runs got 11 and 15 answers `draining` before the fix, and two got none after it.

**Cost.** A node whose only fault is a lossy path to one leader in the other site keeps its clients, who share its short waits. It still answers `retry` after 130 ms of silence.
