# recovery-2009: A recovery held all the witness's entries in memory

**Status:** Fixed, unless the witness's entries of one partition are damaged early on, or the survivors could themselves be recovered only from their fallbacks. The other partitions' entries then stay in the logs, as before.

**Found by:** A model, at `ee03c792`, on real processes.

**How it showed.** A survivor's memory peaked at 412 MB after 67 MB of the witness's entries, and at 963 MB after 359 MB. At that rate the default of 16 GiB needed about 30 GB, and we recommend 16.

**Cause.** A recovery appended the entries to the survivors' logs. Each of its steps, and the next start, loads every entry after the checkpoint. So the time also grew with the square of the length.

**Fix.** Between one piece and the next, the sealed survivors replay what they have, take checkpoints and shorten their logs ([2392](../decisions/2392-a-recovery-replays-as-it-copies.md)).

**Test.** The simulator's `recovery_that_is_killed_as_it_replays_the_witnesss_entries_loses_nothing`, which also compares each record and checkpoint with the reference. It replaces `a_start_does_not_hold_a_long_log_in_memory`,
which demanded another fix: a start still loads its whole log, but a recovery no longer leaves a long one.

**Cost.** For each 128 MiB, every survivor loads its checkpoints and writes their changes. A recovery with less is unchanged.
