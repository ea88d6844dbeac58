# liveness-930: A lone site that restarts cannot connect to a very slow witness

**Status:** Open. `4702c5b8` does the same. Nothing is lost.

**Found by:** A model that was reproducing [ledger-703](ledger-703-a-slow-report-confirms-wrong-clocks.md) on labs.

**How it showed.** Site b was dead, site a was killed and started, and its round trip to the witness was 550 ms or 1.2 s. It had not resumed 40 s later, and the status asked for another node to confirm the witness's certificate.
With 350 ms it resumed within 5 s.

**Cause.** Not traced. A node that is out of touch asks the others about a peer before it trusts that peer, and here both ends must. A survey waits 400 ms, a late answer is kept for 3 s, and a handshake has 2 s. At this distance those probably never overlap.

**Fix.** None was tried. Repairing the link should end the wait.

**Test.** `a_lone_site_resumes_after_a_restart_however_far_the_witness_is` is expected to fail. Load could make those waits overlap, so it is among the long tests, which CI leaves out.
