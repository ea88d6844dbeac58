# liveness-870: Before rules 8, a leader's probes piled up

**Status:** Fixed. No release had it, and the probes and this test have since been taken out.

**Found by:** A model that tested [the clock probes](../decisions/790-a-leader-probes-a-peers-clock.md) on real processes.

**How it showed.** Between a rolling upgrade and the switch to rules 8, the leader grew steadily busier. After 5 minutes at 700 calls a second, matching answers to probes took 29% of its CPU.

**Cause.** Before rules 8 a leader skipped the check of its time, but still sent the probes. Only that check closes a probe, and every answer searched all the open ones.

**Fix.** No probe is due before rules 8.

**Test.** `leader_sends_no_probe_until_the_rules_are_switched` fails 6 of 6 seeds without the fix.
On real processes, over 3 minutes on rules 7, the leader now used 1.18 and then 1.24 times a follower's CPU, and 1.25 after the switch.

**Cost.** None.
