# ledger-73 Confirmed payments miss their aims at 40,000 a second

**Status:** Open with one site lost, and [again with both up](#later-misses-with-both-sites). Of two runs with one site, one passed. The other had one stall of 106 ms, 4.5 s into the load, which took the steps' p99 to 35 to 40 ms.
The disk was quick meanwhile, and the cause is not known.

**How it showed.** In three runs of `meridian bench --confirmed`, p99 was 15 to 98 ms for a hold and 23 to 139 for a post, where the aim is 20. A hold's way to its payee's
feed took 73 ms to 7.9 s, where the aim is 50 ms. The rate was carried, and no answer was wrong.

**Causes.** Each page of a live feed waited for the newest epoch to become stable. A post that overtook its hold crossed the link twice. Steps were slow to encode.

**Fix.** [300](../decisions/300-live-feeds-read-what-is-stable.md) and [301](../decisions/301-a-post-as-fast-as-its-hold.md), which has the runs.

**Tests.** That command, at full size. The scripts `live_feed_shows_what_is_stable_and_does_not_wait_for_the_rest` and `post_that_overtakes_its_hold_does_not_wait_for_its_barrier`.

**Cost.** A feed that shows holds is polled twice as often.

## Later misses with both sites
A model that measured the ledger after the [clock probes](../decisions/790-a-leader-probes-a-peers-clock.md) ran `meridian bench --confirmed --seconds 10 --accounts 300000` on 32 cores.
In the second and third comparisons the commits ran in turn on a fresh machine, with no warm-up. A † marks that machine's first run.

| Comparison | Commit | p50, ms | p99, ms | CPU for a payment, µs |
|---|---|---|---|---|
| First | `45a28ac3` | 8.6 | 13 to 14 | |
| | `27089529`, with probes | 15 to 19 | 26 to 81 | |
| Second, on a quiet host | `4702c5b8` | 59†, 13, 16 | 1,271†, 44, 76 | 306†, 279, 274 |
| | `27089529`, with probes | 14, 19, 17 | 23, 83, 96 | 278, 274, 277 |
| Third, on a busy host | `45a28ac3` | 65†, 13, 10 | 545†, 42, 20 | 304†, 277, 274 |
| | `4702c5b8` | 38, 34, 37 | 100, 923, 102 | 283, 299, 290 |

We first suspected the probes, but `4702c5b8` has none and misses the aim too. The third comparison points to a fix between `45a28ac3` and `4702c5b8`, but is weak evidence:
in each run the machine's cores waited 11 to 90 s in all for the host's. We have not found which fix, and have tried no cure. The miss needs a large machine, so `confirmed_payments_meet_their_aims_at_40_000_a_second` runs that command as [a long run](../../CONTRIBUTING.md#build-and-test), and is expected to fail.
That test has not been run on an idle machine.
