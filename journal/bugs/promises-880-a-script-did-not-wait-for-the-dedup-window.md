# promises-880: A script did not wait until its transfer had left the dedup window

**Status:** Fixed.

**Found by:** `meridian-sim --seed 1 --script node_without_the_old_history_calls_no_old_id_new`, at `27089529`.

**How it showed.** The script makes every archive unreadable, and demands that an old ID gets no final answer. It got its true first outcome, with the first time.

**Cause.** The script waited three seconds for the ID to leave the dedup window. With that seed a2 still had it there, and answered from memory.

**Fix.** `make_history` now also waits until no replica's window has the ID. No check changed.
