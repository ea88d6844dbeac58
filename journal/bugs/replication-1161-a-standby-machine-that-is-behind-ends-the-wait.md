# replication-1161: A standby's machine that is empty or behind ends the wait after a full stop

**Status:** Fixed.

**Found by:** A model that tested the standby on real processes ([1160](../reports/1160-breaking-the-standby-and-proved-losses.md)).

## How it showed
1. An account paid all that it had, and the standby's three machines stored that.
2. All three stopped, and one was emptied and started. Every disk of the ledger went back to before the payment.
3. The ledger resumed, and the account paid the same money again.
4. The other two machines were started. They found the other history, and the ledger stopped.

## Cause
The wait ended half a second after the first report, unless a report is ahead of the ledger. A node does not know which machines of the standby have had a cut, so it cannot wait for those.

## What a fix must weigh
[1080](../decisions/1080-a-feed-cursor-proves-a-loss.md) lets an empty machine end the wait, or a full stop would last as long as the standby's first copy. Waiting for every machine would stop the ledger for one that is dead or was never started.

## The fix
Each report names the other machines of its site, and the ledger waits until all that have been named have reported, or until two operators vouch for its disks. `meridian status` names the silent ones.

| Option | Verdict |
|---|---|
| Wait for all six machines | Running only one site of the standby is supported, and would need operators after every full stop |
| Keep in the policy which machines have had a cut | The policy goes back with the disks, and a machine that is gone for good would need a command of its own |
| **Wait for the whole site of each machine that reports** | Chosen. It needs no stored state |

It costs a wait for operators if every node restarts while one machine of the standby is down. One case is left, which docs/failures.md states: all three machines of one site are behind, and the other site, which is not, is silent.

**Test:** the script `empty_machine_of_the_standby_does_not_speak_for_its_site`.
