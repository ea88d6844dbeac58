# liveness-616: A handover through a queue took too long

**Status:** Fixed.

**Found by:** The simulator. `machine_behind_a_growing_queue_is_sidelined` missed its 500 ms on about one seed in twenty. CI's six seeds hid that.

**Cause.** The leader was sidelined after 265 ms. Its handover took 260 more, because it crosses the queue three times. The others campaigned only against a leader that was 750 ms away.

**Fix.** They also campaign against a sidelined leader that is 30 ms away, and itself reports that its network is slow.

**Test.** `a_leader_behind_a_growing_queue_is_replaced_in_time` runs 60 seeds, of which two earlier builds failed 3 and 4. It was not run in a lab.

**Cost.** A campaign and the handover can overlap, which may take one more term.
