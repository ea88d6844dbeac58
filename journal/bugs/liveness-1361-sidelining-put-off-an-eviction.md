# liveness-1361: Sidelining put off the eviction of a site whose every disk was slow

**Status:** Fixed.

**Found by:** CI, in `leaders_site_with_unevenly_slow_disks_is_evicted_as_soon`, with seed 3.

**How it showed.** Two disks of the leaders' site took 423 ms, and the third 106 ms. Answers were slow for 1.6 s, and 1.5 s are allowed.

**Cause.** An eviction waited while any node was suspected. The two slower ones came to stand out just before it was due, so they were sidelined, and the third became the leader. That mended nothing, and the case against the site began again.
The race is old. We first blamed the learners' lazier writes, because the seed passed with 4 ms, but other seeds were then just as late.

**Fix.** No node's turn is awaited if every disk of one site is over the threshold, and none of the other's.

| Milliseconds until the grant, seeds 0 to 15 | Least | Most |
|---|---|---|
| `b354159c` | 920 | 1,264 |
| Before the fix | 936 | 1,538 |
| After it | 906 | 1,056 |

**What it costs.** A model that read the change noted that peaks linger for a second. So two slow disks and one spike on the third can now evict a site that sidelining would have mended, once the usual 750 ms have passed.
Nodes can also still sideline themselves first, so the race may only be narrower. Neither case has a test.
