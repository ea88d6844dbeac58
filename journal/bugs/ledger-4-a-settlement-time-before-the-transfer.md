# ledger-4: After a freeze or a cut, a settlement time was up to a minute before the transfer was sent

**Status:** Fixed. It is also promises-3.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
A leader that was frozen for 60 s, and still led when it woke, gave a time 59.7 s before the transfer was sent. Every clock was right. The promises had been
weakened to allow that, and the audit allowed 5 s.

## Cause
A node took each peer's clock reading as fresh, although it had waited in a socket or behind a cut. The leader then held its own clock to 200 ms after
the median of those old readings.

## Fix
A reading echoes the receiver's monotonic clock, and counts only if that shows a round trip of at most 200 ms. The event loop reads both clocks after its inputs.
A node answers a peer's first report at the next tick, or a restarted leader could log nothing for 100 ms. The exception is gone from the promises.

A machine's monotonic clock may stand still during a pause, while its wall clock goes on. A node whose wall clock leaps ahead therefore drops its readings, and refuses the reports that have waited.
The test is `a_pause_in_which_the_monotonic_clock_stands_still_gives_no_early_time`. No real machine was suspended.

## Tests
- The script `frozen_leader_gives_no_early_time`. With every reading accepted it failed 4 of 4, with times about 2.7 s early.
- Every simulated run whose clocks are right now requires a time to be at most 25 ms before its call. With the bug put back, 600 random runs did not find it.
  They now freeze a leader's site and send it a transfer, and 3 of 120 found it.
- The audit allows 300 ms instead of 5 s, and its planted error shifts the times by 500 ms instead of 6 s.
- `early_settlement_time.py 5 3` gave times of 37 to 44 ms after the sending.

## Cost
The message with a node's progress is a little longer, within protocol version 12. After a pause, a leader logs no transfer until it has a fresh reading.
A leader that reaches no other data node within a round trip of 200 ms logs none at all. Speed was not measured.

## Review
A second model slowed the links in the simulator. The ledger waited, as it must, but the status said `normal`. That is
[ledger-9](ledger-9-a-leader-without-a-time-looks-healthy.md), which is fixed.
