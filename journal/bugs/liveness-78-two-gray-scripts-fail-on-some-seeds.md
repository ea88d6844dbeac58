# liveness-78: Two gray scripts fail on some seeds

**Status:** The first was the script's error, which is mended. The second is open.

**Found by:** The simulator, with more seeds than CI runs.

## Short stalls
`short_stalls_cause_no_election` failed on about one seed in five. There the leader drew far more stalls than the others, and was sidelined, as the promise about a stuttering machine demands.
Now the rest of the machines stall after each drawn set, so none stands out. The script has twice as many stalls, of the same length, and still allows no election and no grant.
`short_stalls_in_any_order_cause_no_election` runs 30 seeds, and was an expected failure.

## A barely thin link
`thin_link_gets_a_site_evicted --seed 8` is slow for over 2.5 s before the eviction, where the limit is 1.5. The link's queue grows slowly:
commits took 26 ms after half a second, 52 after two, and passed 100 only at 2.56 s. The grant came 150 ms later.

At 1.5 s this link looks like one whose queue will stay at 40 ms, for which no site may be evicted. So the limit could be met only by giving up the second copy without need.

**Test.** `known_issues_a_barely_thin_link_is_soon_given_up`, which is expected to fail.
