# ledger-2421: A reverted leader could settle a payment that was under 50 ms late

**Status:** Fixed. A plain transfer can still get an early settlement time from such a leader.

**Found by:** A model, by reading [decision 1082](../decisions/1082-probe-only-for-a-step-that-is-nearly-due.md) beside the manual, which says that no late payment settles.

**Cause.** A leader asks the other site for the time before it logs a step that is nearly due. It ignored an answer that was up to 50 ms later than its own time, because synchronized clocks may differ by that.

**Fix.** Any later answer puts the time in between in doubt.

**Test.** `one_wrong_answer_to_a_probe_neither_hides_lost_time_nor_causes_doubt` now has two answers that are 20 ms later. No machine was reverted.

**Cost.** A step whose deadline has passed by the other site's clocks, and not yet by the leader's, gets `retry` and is then declined.

## Why a plain transfer's time stays early
An entry has its time when the leader logs it, and the followers commit it without the leader. Let the leader be reverted with both its clocks, and let a member's call reach it before any peer's message does.
It is then in exactly the state of a leader that has lost no time. So a fix must either make every entry wait for a peer's message that was sent after the call arrived, or let the followers refuse an entry by its age.
The first is a round trip in series with every payment, and failed two scripts about bad links ([790](../decisions/790-a-leader-probes-a-peers-clock.md)). The second cannot tell a revert from a queue, and stopped three scripts with a slow link
([replication-531](replication-531-what-a-copy-can-still-do.md)). A probe that runs beside the commit can hold the answer back, but cannot change the time that has been logged.
