# liveness-613: A slow or stuttering leader can keep its roles for over 500 ms

**Status:** Open. It costs time, and no answer.

**Found by:** The drills `stutter` and `slow-leader`, which each counted 600 ms of slow answers in one run of [report 319](../reports/319-speed-and-drills-at-full-size.md).

**Cause.** A node is sidelined at its third stall. The drill counts tenths of a second, so three stalls of 32 ms can count as 600. That is by reading, and the run of `slow-leader` may have been [liveness-616](liveness-616-a-handover-through-a-queue-took-too-long.md).
The simulator's three scripts for these faults kept the limit in 120 of 120 runs.

**Why it stays.** If stalls are half a second apart, only a handover at the first would keep the limit. Every hiccup of a virtual machine would then cause an election, which `bursts_hiccups_and_silences_remove_nothing` forbids.

**Test.** `leader_that_stalls_twice_a_second_hands_over_within_500_ms`, which is expected to fail.
