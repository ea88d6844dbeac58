# ledger-75 In an overload, some refusals wait for the queue's deadline

**Status:** Fixed, but for the first calls of a surge.

**How it showed.** In one run of `meridian drill overload`, refusals had a p99 of 528 ms. In a traced run that passed, about 3,800 calls met the deadline, or 0.6% of the refused transfers.
Every one that we sampled was a transfer of the largest member. I had guessed that they were reads.

**Causes.** We do not know which of the two made that run miss.

1. A change of the nearest replica queued every call anew, and its wait began again. In an overload that can happen many times a second, so no queue counted as full.
2. Each time that a queue had drained, it got 20 ms to show its pace. A large member sends more in that time than can start in 500 ms.

**Fix.** Such a change now restarts only the running calls, in their places. For 200 ms after a queue's calls have waited too long, it is full whenever it is long.

We did not refuse the end of a long queue by its predicted wait. Any short stall would then have refused the end of a payroll.

**Tests.** `a_queue_becomes_full_although_the_nearest_replica_changes_on_every_tick` and `in_a_lasting_overload_no_call_waits_for_the_queues_deadline`.

**Cost.** A burst within those 200 ms may get `retry` sooner. Neither fix was timed alone. With both, one run answered 401,000 a second of 600,000, and refusals had a p99 of 7.5 ms.
