# promises-748: Three tests measured the machine, and failed on a starved one

**Status:** Fixed, down to one shared core for each drill.

**Found by:** CI beside other work ([report 425](../reports/425-what-the-fixes-of-rules-5-cost.md)). No run had a violation.

## How it showed
The drills `long-history` and `object-store-down` failed at a load of 400. We ran both at once on one shared core. They answered about 3,000 of their 40,000 transfers a second, and neither had ended after 330 s. Each alone on two shared cores passed.
`a_restored_ledger_finishes_the_admin_operations_that_were_under_way_at_its_cut` found no cut in time. We did not reproduce that.

## Cause
- An upload needs a full segment, which is a quarter of a million transfers. The drills allowed 60 s for it, however few were answered.
- A statement had 10 s, although an overloaded node sheds reads.
- At its end, a drill sent everything that had become due, which was twelve times what it had done.
- The third test allowed 60 s for a search that needs a number of tries.

## Fix
While a cluster answers at least half of its load, nothing has changed. Below that, the two drills wait for a million requests, repeat the statement, and leave the backlog unsent. They then report a missed target.
The checks of the answers are the same. The third test has 200 tries.

## Test
Each drill alone on one shared core, where it answered under half of its load, now ends with no failure and no violation. We did not run that case before the change.
Both at once on that core now get as far as their calls about old transfers, but had still not ended after 720 s, when we stopped them. CI has no such run.
