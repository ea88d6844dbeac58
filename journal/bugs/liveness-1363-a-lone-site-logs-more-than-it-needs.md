# liveness-1363: A lone site with little load logs more than it needs

**Status:** Open.

**Found by:** CI, in `returning_site_catches_up_within_its_rate_limit` with wide quorums, all leaders on one machine, and seed 0.

**How it showed.** The other site had missed 71,752 bytes in the time of 200 transfers. The script allows 70,000. Nothing was lost, and no answer was wrong.

**Cause.** The log was already at that bound with wide quorums, where each transfer takes longer. With all leaders on one machine, `b354159c` exceeds it in four of six seeds, at up to 76,138 bytes, though not in the one seed that CI runs. It is now exceeded in all six, at up to 73,261.
The change for [liveness-1043](liveness-1043-a-lone-site-has-little-slack.md) may add to it, since a lone site no longer doubles the interval between nearly empty epochs. That is read from the code, and was not tested.

**Fix.** None was tried. Let a lone site's nearly empty epochs wait as they did, and time the lone site again, since the new pace's gain has not been measured. That changes every simulated run with a lone site, so it needs the long runs.

**Test.** That setting is the one of production. The script, with its limit and its seed unchanged, is the expected failure `the_log_of_a_lone_site_with_little_load_stays_within_its_bound`. That run ends at the failed check, so its later checks are not made.
They are still made with rotating leaders, and with commits that do not wait for the witness.
