# replication-1173: The status promises a handover to a site whose machines are cut from each other

**Status:** Fixed. Nothing was lost.

**Found by:** A model's [check of the handover](../reports/1170-a-check-of-the-handover.md), on real processes.

## How it showed
After `lab cut b:all` and `lab heal b:witness`, each machine of site B reached only the witness. Site A's status had `automatic_handover: true`.
When site A was then lost, site B could not take over, and its status said so.

## Cause
The witness counts a site as a fit heir if it hears two of its replicas. The handover itself also needs one that reaches a neighbour.

## Fix
The witness's report says whether any two replicas of that site reach each other, and the status asks for that too. Who is named the heir has not changed.

We first passed on whether a replica reports `can_take_over`. That is false while a restarted site is still below its vote floor, although it would pull the rest from the witness and take over.
`holder_is_destroyed_while_the_other_site_catches_up` showed it.

## Test
`status_promises_no_handover_to_a_site_whose_machines_reach_only_the_witness` failed in 12 of 12 runs without the fix. It was not run again on real processes.

## Cost
One byte in each replica's status.
