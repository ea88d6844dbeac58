# 1281 The clocks are estimated once for an epoch

**Status:** Current.

- A leader estimated the time from all clocks at each poll, for each batch of steps, and up to eight times for each of its six entries. That was 2.2 µs a payment at 15,000 a second.
- It now estimates only when an epoch is due or steps arrive, and reuses the answer for that instant.
- No answer changes.

| Who asked | ns a payment, before | Now |
|---|---|---|
| Each batch of steps, to see whether a deadline is near | 1,100 | Once for all the batches of a turn |
| Each leader, for its entry's time, doubt and expiries | 890 | Once for all six |
| Each poll and each sleep, to see whether an epoch may start | 220 | Only once one is due |

In a later profile, at 20,000 payments a second, the first row took 270 ns, and the others were each under that profile's threshold of 250.

**Once a tick was rejected.** The estimate is what notices that this machine has been paused, or that its clock has jumped. An answer from up to 10 ms
before would need its own argument for each of those cases. Instead, `CachedClocks` forgets its answers whenever anything borrows the clocks mutably,
so the compiler shows that a reused answer is the one that they would give.
