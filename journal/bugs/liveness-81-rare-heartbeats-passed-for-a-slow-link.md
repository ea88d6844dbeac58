# liveness-81: Rare heartbeats passed for a slow link

**Status:** Fixed.

**Found by:** The simulator, with `--payments --seed 1002080` at `229cab29`.

**How it showed.** After every fault had ended, the status stayed `degraded` for good, and a healthy machine stayed sidelined. It held no replica.

**Cause.** Nodes that share no group send each other only every third or fourth heartbeat, but an echo counted as overdue after two intervals whoever owed it.
A node that had only such peers in a site took the wait for a delay. With production's timeout that added 10 ms, and so left 5 of the 15 that are allowed.

**Fix.** An echo is due by its sender's own interval.

**Test.** `the_rare_heartbeats_of_distant_peers_do_not_make_a_link_slow`.
