# 370: The second copy comes before a short pause

## Problem
[Decision 244](244-when-a-site-is-evicted.md) evicted a site 140 ms after its commits had stopped. One stall, two slow voters, or a stall of every disk then left transfers in one site,
where a disaster loses them. The requirements ask for both sites, and always allow a delay.

Two times were promised for a slow site: slow answers for at most 1.5 s, and no pause over 200 ms. The first leaves room. The second does not:
at 140 ms, a stall that will pass looks the same as disks that take 900 ms for every write, and no answer can be given without those disks or an eviction.

## Options
| Option | A stall of 150 to 850 ms | Slow disks that stay slow |
|---|---|---|
| As before | Evicted in 6 of 6 simulated runs | Slow for 200 to 500 ms, pause under 200 |
| A default threshold of a second, or none. Not built | Kept | Slow for ever, so both promised times go |
| **The verdict must hold for 750 ms** | Kept in 12 of 12 | Slow for about 1 s. The pause is one write: 288 to 788 ms in four runs |

## Choice
The third. It gives up one promise, the pause of 200 ms for a site's slow disks, which can now last until the eviction, 1.1 s at most. Our first guess was one write more than 200 ms. But a simulated large site paused for 924 ms with writes of 474,
and the drill for 507, 561 and 943 ms, where the earlier release paused for 169 and 188. That machine was too busy to measure the time of slow answers. `site_with_slow_disks_is_evicted`, its twin for large sites,
and the drill `slow-site` allow that. A site that stays slow is still evicted, so slowness can still cost the second copy. `evict --over-ms 0` forbids that.

The link keeps both its times. A silence of 130 ms is a failover anyway, so waiting would keep nothing there. Only a queue of under twice the threshold is given 750 ms,
counted from when the link became late, because a slowly growing queue has used its 1.5 s before it reaches the threshold.

If one node of the site is fast, the wait is six seconds, which is the experiment that decision 244 rejected for its pause.

A site's seventh eviction in ten minutes no longer lasts over 32 s. A fault that returns every 40 s can therefore cause 15 evictions in that time, and not seven.
The drill `flapping` keeps its limit, because its faults return within 19 s and so prolong the third eviction. Nodes keep the old rule, which costs no copy.
