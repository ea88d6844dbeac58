# liveness-2008: Copies of members' calls kept a leader's backlog full

**Status:** Fixed.

**Found by:** A model, with the simulator's seed 97101642 at `ee03c792`.

**How it showed.** Every node was normal, but a member's openings, blocks and unblocks got `retry` for 100 s, and epochs never stopped.

**Cause.** A gateway logs such a call again while it has no answer, about seven times within its deadline in that run. The leader logged one batch in an entry, about 100 a second, and 16 calls a second made more copies than that. So the backlog stayed as long as the deadline, every call missed it, and the retries went on. The run's entries were tiny. With real ones it would take a thousand times the calls (calculated).

**Fix.** The leader does not queue a copy of a member's command that is still waiting. A first attempt did that for every command but payments. It also dropped an operator's mandate from beside its transfer, and random seed 263 found that transfer missing from the audit log.

**Test.** `copies_of_calls_do_not_keep_a_leaders_backlog_full`. With 60 calls it failed in 1 of 4 runs before the fix, and it now makes 80.

**Cost.** A checksum and a lookup for each such command.
