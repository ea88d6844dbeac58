# ledger-1366: A settlement time was 45 ms before its transfer was sent

**Status:** Fixed.

**Found by:** The simulator, with seed 5108 at `c4baa6b2`. Every clock was right.

**Cause.** A leader's time is at most 200 ms past the newest report of another clock, so that a racing monotonic clock cannot move it far. It had a time for 200 ms after such a report *arrived*.
The leader was cut from its own site, and a queue on the link had delayed the last prompt report by about 100 ms. So for the last 100 ms the time stood still at that limit.
The first guesses, the cached estimate and packed commands, were wrong: the fault is older than both.

**Fix.** A time that is behind the leader's own clock counts only while some report was certainly *sent* in the last 200 ms, by its round trip. Otherwise the leader has no time, and its commands wait.

**Cost.** A leader that hears only a link with a round trip near 200 ms waits for the next report. Nothing changes while its own site is heard.

**Test.** `a_report_that_was_long_on_its_way_never_gives_an_early_time`.
