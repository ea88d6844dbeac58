# clients-61: An outage delays the next large batch's failover

**Status:** Open. It costs time, and no answer is wrong.

**Found by:** A model's review, on real processes.

## How it showed

A batch of 100 waited 3.3 s for a frozen cluster. Ten seconds later site A froze, and the Python client's next batch took 6.3 s. With batches of 99 it took 0.19 s (one run each).

## Cause

All three clients take the last bulky call's duration for the speed of their line, whatever held that call up ([decision 152](../decisions/152-space-out-the-copies-of-bulky-calls.md)).

## Fix

None yet. The least of the last few durations would ignore one outage, but needs measuring on a slow line.

## Tests

Python's `test_an_outage_does_not_delay_the_next_large_batchs_failover` is expected to fail.
