# liveness-1363: A lone site with little load logs more than it needs

**Status:** Fixed.

**Found by:** CI, in `returning_site_catches_up_within_its_rate_limit` with wide quorums, all leaders on one machine, and seed 0.

**How it showed.** The other site had missed 71,752 bytes in the time of 200 transfers. The script allows 70,000. Nothing was lost, and no answer was wrong. For a while that run was an expected failure.

**Cause.** The interval between epochs runs from the last one's logging. A lone site's epoch takes 10 ms, so the interval was long over when it ended. An epoch for the receipts alone then started at once, just before the next transfer of a caller who had waited for the last.
That transfer needed an epoch of its own, a millisecond later.

We first blamed the change for [liveness-1043](liveness-1043-a-lone-site-has-little-slack.md), by which a lone site's nearly empty epochs no longer wait. But a longer interval also lengthens the 200 transfers, and more of the other load falls into their time. These are the bytes of seeds 0 to 5:

| On a lone site | Least | Most |
|---|---|---|
| No change | 70,334 | 73,261 |
| Nearly empty epochs are 2 ms apart | 69,194 | 73,067 |
| ... or 4 ms | 68,140 | 76,406 |
| Epochs without commands begin 10 ms after the last one's logging | 70,334 | 73,261 |
| ... and so do those with only a few barriers | 66,250 | 72,696 |
| Epochs without commands begin 1 ms after the last one's **end** | 55,518 | 61,561 |
| **... or 2 ms, which is two intervals** | 56,924 | 61,515 |
| ... or 10 ms | 54,985 | 60,784 |

**Fix.** A lone site's epoch for receipts alone waits for two intervals after the last epoch has been executed. A command that comes meanwhile takes the receipts along. No command waits longer than before, so the pace of liveness-1043 stays.
The price is that a lone site that falls idle makes its last epoch stable about 2 ms later, and feeds show it that much later (calculated).

**Test.** That script passes again in the setting of production, with its limit and seed unchanged. In `lone_site_logs_its_receipts_with_the_next_transfer`, 100 transfers take 108 to 133 entries over 30 seeds, where they took 183 to 198. It allows 150.
