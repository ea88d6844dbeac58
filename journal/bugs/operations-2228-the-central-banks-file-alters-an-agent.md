# operations-2228: The file for the central bank has an altered agent

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** The directory gives a member the clearing number `1002AB12`. `settlement report --csv` names `1002AB12XXX`.

**Cause.** `iso20022/src/directory.rs` makes a key for lookups, in upper case and padded like a BIC, and `settling_agents` returns that key.

**Fix.** The directory keeps each agent as it was written.

**Test.** A test of `settling_agents` in `directory.rs`.
