# liveness-78: Two gray scripts fail on some seeds

**Status:** Open. CI's six seeds pass.

- `short_stalls_cause_no_election` fails on about one seed in five, such as 8. The leader stalls for 65 ms fifteen times in 3.3 s, and is sidelined. The aim for a
  stuttering machine demands that, so the script and that aim conflict, and one of them must be restated.
- `thin_link_gets_a_site_evicted --seed 8` is slow for 2.6 s before the eviction, where the limit is 1.5. The link is barely too thin, so its queue grows slowly:
  commits took 26 ms after half a second, 52 after two, and passed 100 only at 2.56 s. The grant came 150 ms later. So the rule works as documented, and
  the script counts time that the threshold allows. We left the script as it is.

**Tests.** `known_issues_short_stalls_in_any_order_cause_no_election` and `known_issues_a_barely_thin_link_is_soon_given_up`.
