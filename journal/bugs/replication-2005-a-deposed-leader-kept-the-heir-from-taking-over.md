# replication-2005: A deposed leader kept the heir from taking over

**Status:** Fixed.

**Found by:** A model, at `ee03c792`, on real processes.

**How it showed.** a1 reached only site B, and a2 and a3 served without it. When those were destroyed, the ledger waited, although the status had promised a handover.

**Cause.** Site B followed the witness only while no node of the holder said that it led, in whatever term.

**Fix.** A leader whose term is below that of the witness's entries does not count.

**Test.** `deposed_leader_does_not_keep_the_heir_from_taking_over`.

**Cost.** None. A link that keeps contact with the true leader, and is too thin for the log, can still leave the heir behind (by reading).
