# storage-96: One member's old retries delayed everyone while the stores hung

**Status:** Fixed, before any release had it.

**Found by:** A model's review of the deletion of local history, on real processes.

## How it showed
Both stores hung, and one member sent 3 to 8 batches of 1,000 old IDs a second. Another member's new transfers at that node had a p99 of 171 to 174 ms, against 50 ms without the flood.

## Cause
A queue sheds only when a thread takes from it, and all 16 were waiting for the stores. The calls kept their room at the gateway, which may have only 1,280 places, until they were overdue after 200 ms.

## Fix
The members share 128 places in the queue of old lookups, and four more for each read that has begun since it was empty. Each has two of its own. Any other lookup is `Unreachable` at once.
At first each member had 128, so five floods together still filled a gateway. With that rule and one flood, the p99 was 15 to 36 ms, against 17 ms without the flood. Each figure is from 7 s on a very busy machine.

## Test
`a_flood_of_old_lookups_does_not_wait_for_stores_that_hang`, and `many_floods_together_get_few_places_while_the_threads_are_stuck`.

## Cost
A burst of old retries may get `retry` sooner. With healthy stores 4% did, and 23% before, so the machine's load mattered more.
All 140 members together can hold about 850 places, at two replicas. That is counted, and was not timed on a cluster.
