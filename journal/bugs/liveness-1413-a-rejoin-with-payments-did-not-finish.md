# liveness-1413: A rejoin with payments did not finish

**Status:** Narrowed. The change below took the case away instead of mending it, so `drill rejoin --banks-away` brings it back. [2120](../decisions/2120-a-feed-catches-up-many-pages-at-a-time.md#results) has a run at an eighth of its size. Neither form has been run at full size since. [2362](../decisions/2362-copies-go-faster-to-a-site-without-votes.md) has a run at half of it.

**Found by:** [One run at full size](../reports/1670-rejoin-upgrade-and-payments-at-full-size.md) of `meridian drill rejoin --confirmed`, at `fa653bb9`.

**How it showed.** After building its backlog, the drill ended with "cannot follow the feeds: deadline has elapsed". That is the generator's wait of 60 s in `testing/load/src/readers.rs`.

**Cause.** The banks began to read their feeds only after the backlog. So all 140 had to read ten minutes of history at once, from three nodes. Nobody answered the backlog's holds either: it was 24 million expiries, and no payments.

One bank catches up quickly. These are runs of `meridian feed --follow` from the start of 9 million plain transfers, with `c19ef49c`. The cluster was idle, its files were in memory, and the machine had four times as many busy threads as cores.

| Bank | Its share of the accounts | Items a second | The scanning thread's time for an item |
|---|---|---|---|
| The largest, four times | 18% | 171,000, 190,000, 214,000, 226,000 | 2.7 to 3.2 µs |
| The tenth | 1.8% | 136,000 | 5.6 µs |
| The smallest | 0.13% | Not timed | 35 µs |

At 40,000 a second the largest bank's feed grows by about 15,000 items a second, or 30,000 with confirmed payments (calculated). It was not timed under load. [1260](../decisions/1260-live-feeds-are-pushed.md) has slower figures from a loaded node.

A small bank's items lie in different packed blocks, so each bank unpacks much of the archive for itself. All 140 need about 500 s of a thread for 24 million transfers, and more for holds (calculated). A node has one such thread for live feeds.
That limit remains: if every bank is ten minutes behind at once, they need minutes.

**Fix.** In a drill with feeds, the banks follow them from before the backlog, and answer its holds. The backlog is then sent at the run's own rate, so the default takes ten minutes. The wait is still 60 s. The times from a step to a feed count only the run's own holds.

One run had a million payments behind, at 6,000 a second in two partitions, on a saturated machine. The site copied both and was back in 23 s. No promise was broken, no prompt hold expired, and all 140 feeds were read to the end. It missed the drill's 20 ms, with 757.

**Test.** `payees_answer_holds_while_a_site_falls_behind_and_catches_up`. With its arguments, 1,948 holds expired before the fix, and 85 after it. Those are the ones that payees ignore on purpose.
