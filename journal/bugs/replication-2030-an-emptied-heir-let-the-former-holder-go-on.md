# replication-2030: the former holder went on without what its heir had acknowledged

**Status:** Fixed.

**Found by:** A model, with fresh seeds of the simulator (97100215, and 97200621 with `--caps`), and then on real processes in four runs of four.

## How it showed
The link was cut, and site A held the grant. It lost the witness too, or froze, so site B took over and settled a payment of 1,000. Site B and the witness then started on empty disks.
When the links returned, site A served again under the same ledger ID, and the same 1,000 were paid to another bank.

## Cause
Two rules asked whether a set of nodes could have committed something alone, and both answered from the voters of the newest surviving log. That log was site A's, from before the handover, so its voters were all in site A.
The rules were older than the handover. Until then a holder could be sure that the other site had committed nothing.

- `lost_quorum` did not count the heir's empty disks.
- `site_without_record` did not count the heir's restart beside an empty witness. So old disks did what empty ones did.

## Fix
Both now ask `full_stop::may_have_committed`, which counts the witness and two replicas of an heir as a quorum. The ledger waits for the volumes, or for `meridian recover`.
If the heir has only restarted, operators can vouch for it.

The other rules that could assume that a grant never passes were read too:

| Rule | Finding |
|---|---|
| Replacing the witness | It needs all six replicas while there is an heir. An emptied heir cannot rejoin without the witness, so it cannot acknowledge that entry |
| Replacing machines | It needs a commit, and so the witness |
| A vouch | It never covers an empty disk, and does not end the wait for a lost quorum. A vouch for the former holder alone therefore changes nothing |
| The verdict of `recover` | It already counted an heir, and says that site B may have served alone |
| An old disk at the witness, beside an old or empty heir | No disk shows that. It needs [the mark](../decisions/2031-a-mark-outside-the-disks.md) |

## Test
The scripts in `testing/sim/src/scripts/lost_heirs.rs`. The simulator's test of the rules runs two of them without `Rule::HeirMayHaveServed`, and demands that they fail.

## Cost
If an heir restarts at the moment at which the witness loses its disk, the holder now waits for a vouch, although no handover may have happened.
