# replication-1173: The status promises a handover to a site whose machines are cut from each other

**Status:** Open. Nothing is lost.

**Found by:** A model's [check of the handover](../reports/1170-a-check-of-the-handover.md), on real processes.

## How it showed
After `lab cut b:all` and `lab heal b:witness`, each machine of site B reached only the witness. Site A's status had `automatic_handover: true`.
When site A was then lost, site B could not take over, and its status said so.

## Cause
The witness counts a site as a fit heir if it hears two of its replicas. The handover itself also needs one that reaches a neighbour.

## Fix
None yet. The status could also ask that a replica of the heir reports `can_take_over`, but during a cut only the witness hears those reports, so it must pass that on.

## Test
None.
