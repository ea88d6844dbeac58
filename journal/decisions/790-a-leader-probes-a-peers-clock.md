# 790 A leader probes a peer's clock before it logs a call

**Status:** Undone before any release. [The patch](../experiments/early-time/neighbour-probes.patch) has the code and its scripts, as of `f78ea0c1`.
It switches the probes on with rules 8. Nodes that are released with rules 8 answer no probe, so it would need the first rules that no release knows.

## The problem
A leader that was reverted or suspended with both its clocks has no sign of that ([replication-531](../bugs/replication-531-what-a-copy-can-still-do.md)).
On real processes, with the leader's clocks held still for 0.6 s, a payment that was sent 300 ms after its deadline settled with a time 550 ms early.

## The options
| Option | Verdict |
|---|---|
| Followers refuse an old append | [Built](../experiments/early-time/followers-refuse.patch). They cannot tell a revert from a queue |
| Use the reports that already flow | Not built. They come every 10 to 100 ms, and one that has waited in a socket proves nothing |
| Use the entry's own acknowledgements | Not built. The entry has its time by then, and the followers commit it without the leader |
| Probe all peers, and wait 200 ms if any has gained | [Built](../experiments/early-time/leader-probes.patch). One peer's jump pauses the ledger |
| **Probe two neighbours, and take any answer that is in step** | Chosen |

## The rules
- A batch waits for an answer to a probe that left after it arrived. A read's barrier needs none, but keeps its place in the queue.
- An answer is in step if its clock has gained at most 50 ms on the entry's time. Synchronized clocks may be that far apart.
- After 3 ms without one, every peer is probed. The answers replace the old readings, so the median moves to the right time.
- If none is in step even by new readings of every clock, the batch is logged, and that lead is allowed from then on. A silent peer or witness is awaited for 200 ms.
- Earlier releases ignore a probe, so it takes new rules. The protocol is the same.

## What failed
- At first only the data nodes were asked again. The witness's old answer then objected to their time, and the script still failed 15 of 30 seeds.
- Silent peers' readings were also dropped while there was no time at all, which `logs_stop_growing_while_no_leader_has_a_time` noticed.
- A leader that hears nothing now logs no transfer, so the scripts about forks lost their situation. The simulator lets a reverted machine's probes through every cut.
- `learner_holds_the_only_full_log` still passed, but in 6 of 18 runs its transfer had not committed when the disk was lost. With the probes, it requires that.

## The cost
A call waits for one more round trip within the leader's site, or between the sites if the leader is alone in its own, and for up to 250 µs before that.
A busy leader sends at most 4,000 probes a second, usually to two peers.

With confirmed payments, p50 was 14, 19 and 17 ms with probes, and 59 (a first run), 13 and 16 on `4702c5b8`. [Both miss the aim](../bugs/ledger-73-confirmed-payments-miss-their-aims.md#later-misses-with-both-sites), and the runs vary too much to show the probes' share.
Plain transfers had a p50 of 7.0 ms and a p99 of 9.5, against 5.5 and 7.1 on `45a28ac3`. That includes the cost of every other fix since.

## What remains
A loss of under 50 ms passes. So does any loss that the answering peer shares, as when a whole site is suspended. Asking the other site would close that, at the price of a round trip between the sites for every call.

A neighbour whose clock is behind by as much as the leader has lost also counts as in step: see [replication-531](../bugs/replication-531-what-a-copy-can-still-do.md).

## Why it is undone
It broke promises about ordinary faults, to close a rare one only in part.

- `lossy_link_gets_a_site_evicted` had a gap of 224 ms with seed 1, against 200. `thin_link_gets_a_site_evicted` was slow for 1.7 s with seed 4, against 1.5.
  We did not trace either, so the probes may only have shifted the timing. About half of the scripts had yet to run with all their seeds.
- A neighbour whose clock is behind vouched for the leader, and a late payment settled on real processes.

It also raised p50 at full size from about 5.5 ms at `45a28ac3` to 7.0, of which earlier fixes may account for a part. That alone would not have been a reason.
