# replication-1: After a power loss, a group resumed without the machine that had the only copy of a transfer

**Status:** Fixed. It is the same bug as promises-1.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
Only a1, a2 and b1 had an acknowledged transfer. Everything lost power, a1 stayed down, and a2 and b1 started on disks that lacked their last writes.
The ledger resumed as `normal`, the transfer was unknown, and its money could be spent again. A second power loss could also give one term two leaders.

## Cause
[Decision 112](../decisions/112-resume-after-a-power-loss-without-one-member.md) let restart recovery do without one member, and skip 1,000 terms. It accepted this loss.
Random runs could not find it, because the simulator emptied the two disks whenever a commit would have been lost.

## Fix
The relaxed poll, the skipped terms and the simulator's exception are deleted. A group waits for every voter and the witness. No rule at restart could keep the automatic
resumption, because the six disks are the same as after an honest power loss. The runbook has the ways out: the machine's own disk, an empty disk, or `meridian recover`.

## Tests
- The scripts `absent_machine_has_the_last_copy_after_a_power_failure` and `absent_leader_was_elected_after_an_earlier_power_failure`. The review saw each fail in 40 of 40 runs before the fix.
- The scripts in `power_losses.rs`, the drill `power-loss-one-down` and the audit's `outages` demanded service without the machine. They now demand a refusal, and then service
  with nothing lost once it is back. If only a learner stays down, they still demand service.
- `the_wait_for_a_voter_after_a_power_loss_ends_with_an_empty_disk_or_a_recovery` runs the runbook's ways out on real processes.
- Both reproductions on real processes now wait for a1, and then have the transfer.

## Cost
Availability: after a power loss, one voter or the witness that fails to boot stops the whole ledger until an operator acts. So does a voter with the longest log that reports and then dies.
Giving the machine up with `meridian recover` changes the ledger ID. No speed is lost. A replica's status has one field less.

## Review
A second model ran the two scripts on the code from before the fix, with six seeds each. They failed with `a2 leads term 1003 without the committed entry` and
`a1 and a2 both lead term 1003`. Reading the poll showed no other way to resume without a voter.
