# clients-61: An outage delays the next large batch's failover

**Status:** Fixed. It cost time, and no answer was wrong.

**Found by:** A model's review, on real processes.

## How it showed

A batch of 100 waited 3.3 s for a frozen cluster. Ten seconds later site A froze, and the Python client's next batch took 6.3 s. With batches of 99 it took 0.19 s (one run each).

## Cause

All three clients took the last bulky call's duration for the speed of their line, whatever held that call up ([decision 152](../decisions/152-space-out-the-copies-of-bulky-calls.md)).

## Fix

The shorter of the last two bulky calls counts. A call that overlapped the last counted one is ignored, because one outage holds up every call that is in flight.

The cost: on a line that really is slow, a client now copies its first two bulky calls instead of only the first. Two outages that hit two successive calls still pass for a slow line.

## Tests

`test_an_outage_does_not_delay_the_next_large_batchs_failover` in Python and its twin in Java, and Rust's `one_outage_does_not_pass_for_a_slow_line_however_many_calls_it_holds_up`.
The tests of slow lines pass unchanged.
