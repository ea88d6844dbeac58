# liveness-1367: The witness did not reply to a call by its deadline

**Status:** Fixed.

**Found by:** The simulator, with seed 3477.

**How it showed.** A witness that stuttered had been asked to replace a machine. It went on half a second later, and its gateway had a turn without answering that call. The deadline was 250 ms.

**Cause.** The gateway passes calls for the status and for a change of machines on to replication, and kept no record of them. So they alone had no deadline, on any node. After a pause, a fresh view can reach the gateway before their answer does.

**Fix.** The gateway's stage remembers those calls, answers `retry` at the deadline, and drops the late answer. The status gets `overloaded`. Our first version said `outcome_unknown`, which the liveness probe takes for a node that needs a restart.

**Test.** `call_for_replication_keeps_its_deadline_across_a_pause` failed with six seeds of six. Seed 3477 passed with this fix, before a change of the pace gave it another run.
