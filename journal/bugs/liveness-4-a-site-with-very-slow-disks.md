# liveness-4: A site whose fsyncs took just under a second stopped answers for seconds at a time

**Status:** Fixed, in the end by [the judgement of health](../decisions/193-one-judgement-of-health.md), which replaced the first fix below. It compares the sites' delays, so it needs no disk to be fast, and it ignores drains.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
With every fsync of site B at 900 ms, the review saw 9 to 12 s without one answered read, while the status said `normal` or `unavailable`. `meridian evict b` cured it.

## Cause
A commit can wait for two fsyncs in a row, which is longer than a call's deadline of 1.5 s. A disk counted as down only once a single fsync had taken 1 s.

## Fix
A disk is *very slow* after two fsyncs in a row of 500 ms, until two in a row take under 250 ms. An idle one is probed every second. A leader with a fast disk does not count such a replica
as caught up, so it loses its vote and is given no leadership. If a site's voters are all very slow and the other site's are fast, the witness gives the other site the grant.
The status names the disks. We did not count them as hung, because a cluster that needs them should stay slow, and not stop.

Whether a short stall of all disks becomes a long one is [liveness-11](liveness-11-elections-prolonged-a-stall.md).

## Tests
- `site_with_very_slow_disks_only_slows_the_answers` left 7 to 11 of its 20 reads unanswered before, and now none.
- `site_with_very_slow_disks_votes_again_only_once_they_are_repaired` slows the leading site, and repairs it while the cluster is idle. It failed in 6 of 8 runs without the probe.
- `very_slow_disks_cause_no_grant_unless_it_helps` slows one disk, and then all.

## Cost
While a site is that slow, transfers are saved in one site only, with no operator's decision, and the cluster waits if that site then dies. A heartbeat has one more field, within protocol version 12. Speed was not measured.

## Review
A second model ran the simulator with disks that flap, with drains and with six machines. Flapping did no harm in 6 runs. With site B at 900 ms, some reads went unanswered in 3 of 3 runs each if site A's
fsyncs took 200 ms, if only a2's did, if a1 and a2 or all of site A were drained, and with six machines if a1 was. `site_has_very_slow_disks_while_the_other_is_not_fast` was expected to fail until the second fix.
`very_slow_disks_cause_no_grant_unless_it_helps` failed in 4 of 4 runs without the rule that the other site must be fast.

Raising the 125 ms was considered, and not tried. It would only move the gap, and the nearer it comes to the 250 ms at which a disk stops being very slow, the more often a site
would be given the grant, and hold the only copies, when all disks are slow. `meridian evict` remains the way out.
