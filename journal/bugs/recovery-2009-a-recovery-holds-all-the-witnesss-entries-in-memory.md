# recovery-2009: A recovery holds all the witness's entries in memory

**Status:** Open.

**Found by:** A model, at `ee03c792`, on real processes.

**How it showed.** A survivor's memory peaked at 412 MB after 67 MB of the witness's entries, and at 963 MB after 359 MB. At that rate the default of 16 GiB needs about 30 GB, and we recommend 16. Nothing is lost, but such a recovery needs more memory or swap.

**Cause.** A recovery appends the entries to the survivors' logs. Each of its steps, and the next start, loads every entry after the checkpoint. A replica's window must hold all that it has not applied.

**Fix.** None was built. The start would have to leave payloads on the disk beyond a budget, and read them as it applies them. Every reader of the window would have to allow for that: sending to followers, pulls, the stream to the witness, and the copy for a fallback. The recovery's summaries would have to stream too. Until then the default is not sized by the witness's disk, because a larger one could not be recovered at all.

**Test.** `a_start_does_not_hold_a_long_log_in_memory` is expected to fail.

**Cost.** None yet.
