# 86 The failure drills on the commit of the fourth audit

**Status:** A report on commit `85905f3`. [104](104-performance-run-by-run.md) has the benchmarks.

- We ran every drill once at 40,000 transfers a second over 30 million accounts, and no run broke a promise.
- A lost leader cost about 195 ms without service, and a lost site or a cut link 239 to 248 ms.
- Both overload drills missed their targets. In the worst later run the disk was slow, and one transfer took 3 s.

All of `85905f3`, at 40,000 transfers a second over 30 million accounts, on the Xeon, once each, with fresh seeds. **No run had a violation.**
The benchmarks are in [104](104-performance-run-by-run.md). These came before we found [the disk's core](../decisions/65-avoid-the-disk-interrupt-core.md).

| `meridian drill` | `outage_ms` | Limit | |
|---|---|---|---|
| leader-kill, leader-pause | 194, 195 | 350 | Each recovered in 1 s, as did the next row |
| site-loss a, site-loss b, link-cut | 248, 244, 239 | 500 | |
| witness-loss | 4 | 100 | |
| retry-storm, old-disk | 3, 204 | | p99 18.3 ms in the storm |
| power-loss | 6,484 | | |
| rejoin, 24 million behind | 33 | | 101 s, with a live p99 of 16.5 ms |
| rolling-restart | 15 | 50 | p99 11.8 ms |
| replace-machine | 205 | 350 | p99 28.8 ms. The bare probe stalled for 112 |
| add-and-remove | 17 | 100 | p99 20.7 ms |
| restore | | | p99 10.6 ms during the backups. Serving again 28 s after the loss |
| chaos, one minute and ten | | | 13 and 97 elections, 0 and 6 grants, and normal again by itself |
| overload | | | **Missed:** 174,000 answers a second where it wants 200,000, and calm after 8 s |
| overload `--highest 100000` | | | **Missed:** 178,000 answers a second, but single slow seconds until the run ended |

We ran that last one twice more. With each thread's CPU being read, to look for the cause, it passed. On `c75a2ae` it passed too, with 199,000.

## The worst run
The first run of 120 s on `c75a2ae` answered 26,000 a second for three seconds, and its slowest transfer took 3 s. No node stood still, no
leader changed, and the bare probe's p99.9 was 202 ms. So the disk was slow. We had no trace of it, and cannot say whether the host or our own writes made it so.
