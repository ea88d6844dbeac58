# liveness-930: A lone site that restarted could not connect to a very slow witness

**Status:** Fixed for a round trip of up to 750 ms. Beyond that a lone site does not serve, whether or not it has restarted. Nothing is lost.

**Found by:** A model that was reproducing [ledger-703](ledger-703-a-slow-report-confirms-wrong-clocks.md) on labs.

**How it showed.** Site b was dead, site a was killed and started, and its round trip to the witness was 550 ms or 1.2 s. It had not resumed 40 s later, and the status asked for another node to confirm the witness's certificate.
With 350 ms it resumed within 5 s.

**Cause.** A node that is out of touch asks the others about a peer before it trusts that peer, and here both ends must. At this distance the answer took longer than a survey lasts, and was kept for 3 s for the next attempt.
An attempt took about as long. With a round trip of 610 ms the log showed the two ends refusing each other by turns, in a cycle of 5.7 s that never changed.

**Fix.** Each end times the handshake. If too few have answered its survey, it waits three times as long again, up to 4 s, and it gives the other end as much longer. No opinion is kept for longer than before, and as many are needed.
The same lab then served 9 s after its start.

**What stays.** A node whose peers answer more than 750 ms late starts no call, because it may have missed a revocation. That limit is part of the time within which a revocation takes effect, so we kept it.

**Tests.** `a_lone_site_resumes_after_a_restart_with_a_round_trip_of_600_ms_to_the_witness`. Its twin with 1.2 s, `a_lone_site_resumes_after_a_restart_however_far_the_witness_is`, is still expected to fail.

**Cost.** None between peers that are near. A far peer that falls silent during a handshake is given up after at most 6 s, and not 2.
