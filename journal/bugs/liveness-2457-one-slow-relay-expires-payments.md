# liveness-2457: One slow relay lets most of a bank's incoming payments expire

**Status:** Fixed. No release had it.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** The nearest relay sent 30 messages a second, and three were healthy. About 1,850 of 2,500 payments expired.

**Cause.** A gateway asked a second relay only if the first gave no answer at all, so that a thin line of its own would not carry everything twice.

**Fix.** Fetches wait in one queue for all relays, and each then takes the nearest relay that has not been slow in the last minute. Our first version fetched some messages twice on a shared thin line, because a fresh relay seemed to stall. A stall must now also last twice as long as the latest answer from any relay.

**Test.** `a_backlog_does_not_wait_for_one_slow_relay`. In the tester's script all 2,500 settle, and the inbox is at most 0.4 s behind.
