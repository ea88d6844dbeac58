# liveness-2096: Recalls never come over a long or a thin line

**Status:** Fixed.

**Found by:** A model that tested the connector on real processes.

**How it showed.** With a round trip of 280 ms no recall came, and nothing was logged. On a line of 20 Mbit/s, 100 large recalls from one bank jammed the inbox for good, and another bank's payments were rejected.

**Cause.** Each listing was cancelled after 250 ms. A page of recalls was fetched at once from both relays, and began again if one fetch was late.

**Fix.** A listing runs to its end in its errand, and a failure is logged. Each recall is fetched once, in the background lane. A request never waits for recalls while payments could arrive.

**Tests.** `a_backlog_on_a_thin_line_is_fetched_once_and_a_payment_passes_it` covers the lanes. Both runs were repeated on real processes: all recalls came, and all 60 payments settled.

**Cost.** A relay that answers pings but no calls delays recalls by up to 10 s.
