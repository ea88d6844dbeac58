# replication-2002: A full witness that restarted stayed full

**Status:** Fixed.

**Found by:** A model, at `ee03c792`, on real processes.

**How it showed.** The witness filled during a cut, and restarted. The other site then pulled everything, but the witness dropped nothing, and the lone site stayed unprotected.

**Cause.** After a start the whole run was one step, which could be dropped only once the other site had committed its last entry. That site learns of a commit only from a later entry, which a full witness did not take.

**Fix.** The witness drops any prefix that both sites have committed, and estimates its size from the number of entries. Storing the steps would have changed the format.

**Test.** `full_witness_that_restarts_makes_room_as_the_heir_follows`.

**Cost.** `stored_bytes` is an estimate until the entries from before the start are gone.
