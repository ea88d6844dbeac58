# replication-1172: A restart of the witness stranded a handover

**Status:** Fixed.

**Found by:** A model's [reading of the handover](../reports/1170-a-check-of-the-handover.md), and then real processes.

## How it showed
During a cut, site A lost the witness, and the grant went to site B. The witness restarted before B was elected, and then reached both sites. Neither served, and the status said only "an election".

## Cause
The witness's poll made its vote floor the end of site A's log, which had entries that never left that site. Site B could not get them during the cut.
The witness did not consider its floor when it asked whether the holder could commit, so it never handed the grant back.

## Fix
A holder with no replica that reaches the floor counts as failed. The handover back has the same conditions as any other.

## Test
The script `witness_restarts_before_the_heir_is_elected`.

## Cost
None.
