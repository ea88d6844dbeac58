# operations-2228: The file for the central bank has an altered agent

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** The directory gives a member the clearing number `1002AB12`. `settlement report --csv` names `1002AB12XXX`.

**Cause.** `iso20022/src/directory.rs` makes a key for lookups, in upper case and padded like a BIC, and `settling_agents` returns that key.

**The fix to try.** Keep the agent as it was written, beside its key.

**Test.** [`the_central_banks_file_has_an_altered_agent.py`](../../testing/known_issues/the_central_banks_file_has_an_altered_agent.py) is expected to fail.
