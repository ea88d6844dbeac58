# promises-748: Three tests measured the machine, and failed on a starved one

**Status:** Partly fixed. The two drills still need about two cores.

**Found by:** CI beside other work ([report 425](../reports/425-what-the-fixes-of-rules-5-cost.md)). No run had a violation.

## How it showed
The drills `long-history` and `object-store-down` failed at a load of 400. Each passed on two shared cores at a load of about 90. Both at once on one shared core answered about 3,000 of their 40,000 transfers a second, and had not ended after 330 s.
`a_restored_ledger_finishes_the_admin_operations_that_were_under_way_at_its_cut` found no cut in time. We did not reproduce that.

## Cause
- An upload needs a full segment, which is a quarter of a million transfers. The drills allow 60 s for it, however few are answered.
- A statement has 10 s, although an overloaded node sheds reads.
- At its end, a drill sends everything that has become due.
- The third test allowed 60 s for a search that needs a number of tries.

## Fix
The third test has 200 tries.

A small machine could not avoid the first cause with a lower `--rate`: at 3,000 a second, `long-history` failed a healthy cluster after 60 s. That wait now grows as the offered rate falls below 40,000,
which `a_lighter_load_may_send_as_many_transfers_to_fill_a_segment` checks. At 40,000, as in CI, it is still 60 s.

We tried letting the drills wait longer, and drop their backlog, whenever under half of the load is answered ([the patch](../experiments/starved-drills/wait-for-transfers.patch)). Each then passed alone on one shared core, but both at once had not ended after 720 s.
A model that read the change pointed out that a stall of the product looks the same as a starved machine. So a cluster that falls behind gets no more time.

## What stays open
A starved machine still fails both drills at the full rate, through [operations-103](operations-103-twelve-starved-nodes-collapse.md). `the_drill_of_a_long_history_passes_on_one_core` is expected to fail. It takes five minutes, so it is among [the long runs](../../CONTRIBUTING.md#build-and-test).
We do not know which assertion of `long-history` failed in one earlier run of CI. Three more runs, at a load of about 100 on 32 cores, passed without a violation.
