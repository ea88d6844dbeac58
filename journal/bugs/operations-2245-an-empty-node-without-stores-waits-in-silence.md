# operations-2245: An empty node whose cluster file lacks `history` waits for ever

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** A replacement was packed on an admin host whose file did not name the object stores. The new node lacked old history for good, and neither its log nor the status said why. The next `machines replace` was refused until it had that history, so the site stayed down.

**Cause.** The store checks for the setting when it starts, but not when a copied checkpoint shows that history has left the disks.

**The fix to try.** Fail with the same message in both cases. `machines refresh` could fetch `history` too.

**Test.** [`an_empty_node_without_stores_waits_for_ever_in_silence.py`](../../testing/known_issues/an_empty_node_without_stores_waits_for_ever_in_silence.py) is expected to fail.
