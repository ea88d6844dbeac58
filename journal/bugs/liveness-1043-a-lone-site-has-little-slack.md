# liveness-1043: A lone site's p99 passes 20 ms in some seconds

**Status:** Open. [At full rate](../reports/1890-the-final-figures-of-release-9.md) `site-loss` now passes, with a p99 of 17 ms, but `link-cut` missed in two runs of three. Nothing is lost.

**Found by:** The model that built the witness's store of entries, at full rate.

**How it showed.** `meridian drill site-loss` missed its limit for each second in two runs of three, with 23.2 and 20.8 ms. Over 10 s the p99 was 17 to 19 ms, where `aa855f65` had 13.5 to 14 ([report 1042](../reports/1042-the-rolling-disaster-at-full-size.md)).

**Cause.** We first blamed the witness's two fsyncs. But with all files in memory, a lone site was as much slower. These are labs of one site on ten busy cores, with p50 and p99 in ms:

| | 100 a second | 10,000 a second | Epochs a second, at 10,000 |
|---|---|---|---|
| `aa855f65` | 10.8, 11.6 | 11.5, 12.3 | 1,170 |
| With the witness's entries | 12.6, 16.1 | 13.4, 15.3 | 530 |
| The witness's distance is left out of the pace | 11.9, 12.5 | 12.7, 14.6 | 1,650 |

In `aa855f65` a call's round trip to the witness ran beside its commit. Now the commit contains it, so all that comes before and after adds to those 10 ms. The largest part was the wait for an epoch.
A leader [paces epochs](../decisions/190-pacing-epochs-and-wake-ups.md) by their turnaround, and took the way to the witness for load. It started one every 2 ms, and every 4 ms while few commands waited.

**Fix.** The pace leaves out the round trip to the witness, and a lone site does not wait for more commands. The third row's 0.6 ms between epochs cost too much CPU: at 20,000 a second it gained nothing. So the least interval is 1 ms, which is about that of two sites.

Our first version took that round trip out of the turnaround itself. But that is also the margin by which [an overloaded leader drops old calls](liveness-1022-an-overloaded-leader-answered-every-call-too-late.md),
and `lone_site_that_is_overloaded_answers_some_calls_in_time` failed with five seeds of six.

**What remains.** A millisecond goes to hops that are now in a row: to the leader, through the witness's threads, and with the commit to the gateway's replica. The two fsyncs come on top, and we kept them:

| Idea | Why not |
|---|---|
| Both copies in one write, or side by side | A power loss could damage both, and that looks like the loss of a position that was announced. The ledger would wait, as in [replication-115](replication-115-half-a-sector-at-the-witness-needed-a-recovery.md) |
| The acknowledgement leaves before the second copy | A damaged end of the log could then pass for a write that was never announced |
| One write's copy overlaps the next write | It is safe with two slots for the copy, but saves only half an fsync, and only where two take longer than an epoch (calculated) |

**Test.** That drill, at full rate. It depends on speed, so CI does not run it.
