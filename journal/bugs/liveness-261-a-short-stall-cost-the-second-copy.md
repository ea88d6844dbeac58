# liveness-261: A short stall or queue cost the second copy

**Status:** Fixed.

**Found by:** A model that read the manual and the journal of 45a28ac3.

**How it showed.** One stall of a site's disks of over 140 ms, or a link that was slow for 400 ms, left transfers in one site for 4 s or more. A seventh eviction in ten minutes kept a healthy site out for minutes.

**Cause.** The rules put a pause of at most 200 ms, and few evictions, before the second copy.

**Fix.** [Decision 370](../decisions/370-the-second-copy-comes-before-a-short-pause.md). Slowness that lasts for a second still evicts a site.

**Test.** `stall_of_a_sites_disks_does_not_cost_the_second_copy` and `short_queue_on_the_link_does_not_cost_the_second_copy` each failed 6 of 6 runs without the fix. `a_site_never_stays_out_for_over_32_seconds` covers the cap.

**Cost.** With slow disks the pause is up to 1.1 s and not 200 ms, and answers are slow for about a second.
