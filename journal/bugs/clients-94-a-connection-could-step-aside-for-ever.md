# clients-94: A connection with a large request could step aside for ever

**Status:** Fixed. It was in no release.

**Found by:** [A model's review](../reports/333-a-review-of-payments-and-the-api.md), by reading. It was reproduced in the executor alone.

## How it would show
While a member's connections at a node take over 100 ms for one round, the one with a large request makes no progress, and none of its timeouts fires.

## Cause
A job that steps aside goes to the back of its caller's queue, and sets the caller aside for 100 ms. If its turn came later than that, it was told to step aside again.

## Fix
No job steps aside twice in a row. Such a late job may decode on the API's own thread, and that long poll sets its caller aside as any other does.

## Test
`a_job_that_steps_aside_does_its_work_next_time_however_long_it_has_waited`.
