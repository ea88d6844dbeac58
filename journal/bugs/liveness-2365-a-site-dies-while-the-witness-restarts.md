# liveness-2365: A site that dies while the witness restarts stops the ledger until operators vouch

**Status:** Open. Nothing is lost.

**Found by:** A model, with [pairs of ordinary faults](../decisions/1060-operators-vouch-for-the-disks.md).

**How it shows.** The witness is down, even for a planned restart, and a site dies. The other site does not serve once the witness is back.

**Cause.** The witness may be on an earlier disk, and may have given the silent site a grant since. Decision 1060 shows that no rule can let either site take over.

**Why it stays.** One chosen site could, if every group had logged before the stop that this witness counts no more, and that its successor may rejoin with that site alone. No fix was tried.
It needs a new kind of control entry, a second rule for the witness's poll, and a way to end the arrangement. It would help only after a planned stop, and only if the other site is the one that dies.
A mistake in it would give two grants.

**Test.** `site_serves_without_a_vouch_if_the_other_dies_while_the_witness_restarts` is expected to fail.
