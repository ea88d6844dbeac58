# liveness-949: A site that had just died got the grant, if two of its machines held no replica

**Status:** Fixed.

**Found by:** `meridian-sim --seed 56007730` at `f78ea0c1`, one of 8,000 new seeds. A model traced it.

## How it showed
The link had flapped some seconds earlier. Site A, with six machines and two partitions, was killed. 81 ms later the witness evicted site B as slow, and gave site A the grant.
The ledger then waited for site A. Nothing was lost, but one dead site must need no operator.

## Cause
Before it evicts a site, the witness requires two machines of the other site whose echo is not overdue. It counted a5 and a6, which held no replica.
Such a machine gets fewer heartbeats, so its echo becomes overdue a fifth of the failure timeout later. Site B's leader reported the silence as a flap within that time.

## Fix
Only machines that hold a replica count. They are also the ones that would have to commit alone.

## Test
`site_with_spare_machines_that_has_just_died_gets_no_grant` has production's intervals, and a threshold of 20 to 25 ms. It failed with 15 of 30 seeds before the fix, and passes with 60. The first seed passes too.

Only the simulator has shown the bug. A model that tried real processes saw it in none of 51 labs before the fix, and none of 50 after. Slow sites were still evicted.

## Cost
None is known. No format or message changes.
