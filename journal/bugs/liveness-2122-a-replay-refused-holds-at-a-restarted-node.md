# liveness-2122: A replay of history refused a bank's holds at a node that had restarted

**Status:** Fixed. No release had it.

**Found by:** A model that tested [2121](../decisions/2121-no-hold-that-its-payee-would-see-too-late.md) on real processes.

**How it showed.** A bank's main reader was current, and between two polls. One node restarted, and a second feed replayed the bank's history at another. The restarted node refused 64 of 79 holds for that bank, for as long as the replay lasted.

**Cause.** Each member's furthest place is only in memory, and a node announced only what its own gateway had just served. So the restarted node took the replay for the furthest feed.

**Fix.** A node that hears of a late feed behind the furthest place that it knows tells all the others that place.

**Cost.** During a replay each node sends ten more small messages a second to each peer. A restarted node may still refuse holds for the one round trip until it is reminded.

**Test.** `replay_refuses_no_hold_at_a_node_that_has_restarted_since_the_first_feed_was_read`.
