# ledger-73 Confirmed payments miss their aims at 40,000 a second

**Status:** Open with one site lost, and [again with both up](#later-misses-with-both-sites). Of two runs with one site, one passed. The other had one stall of 106 ms, 4.5 s into the load, which took the steps' p99 to 35 to 40 ms.
The disk was quick meanwhile, and the cause is not known.

[1890](../reports/1890-the-final-figures-of-release-9.md) has the runs with a harder workload and the redesigned node, and [2463](../reports/2463-the-speed-work-in-turn-with-release-9.md) the newest.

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
in each run the machine's cores waited 11 to 90 s in all for the host's. The miss needs a large machine, so `confirmed_payments_meet_their_aims_at_40_000_a_second` runs that command as [a long run](../../CONTRIBUTING.md#build-and-test), and is expected to fail.
That test has not been run on an idle machine.

## Where the time went
The same command then ran on [six commits](../reports/940-the-fixes-at-full-size.md#confirmed-payments). On one machine, in turn, holds had a p99 of 13, 12 and 14 ms at `45a28ac3`, and of 6,172, 74 and 99 at `f78ea0c1`.
The host withheld no time in the second of those, and the disk was quick in all. So the fixes cause the miss.

**The cost.** Even in the later commits' best runs, p50 is 9.4 to 10.1 ms in place of 8.2 to 8.5, and a payment takes 266 to 277 µs of CPU in place of 258 to 264. Most runs are far worse.

**We have not found one guilty commit.** `98f2e961`, 28 commits after `45a28ac3`, already missed in all three runs. But the later `d7e71bdc` passed both of its runs, and `195606a9` one of three, so a few runs cannot bisect this.
Those commits ran on a second machine, on which `45a28ac3` did not run this command.

Our guess is that one thread of each node is now nearly full at this rate, so that a small delay builds a queue. We took no profile. By reading, these fixes add work for every payment, and none looked like a mistake:

| Commit | Fix | Work that it adds |
|---|---|---|
| `7ae7a44b`, among those 28 | [ledger-183](ledger-183-a-payer-cancels-its-hold-by-filling-an-account.md) | Each replica of the payee's partition puts a hold into a persistent tree, and its post looks it up and removes it. Plain transfers, which slowed far less, do none of that, so it is the first suspect |
| `98f2e961` | [ledger-7](ledger-7-flipped-bit-is-answered.md) | Entries and messages are hashed several times, and a payment has two steps |
| `baa3242d`, `9ce81c0c` and `2049ddfe`, after `d7e71bdc` | ledger-7 | Control totals, and check values of each request, response and reply. A feed's unfinished page is hashed twice for each partition's response |

We have tried no cure. The next step is to profile a node's execution thread under that command.
