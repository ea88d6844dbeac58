# Two changes for confirmed payments whose gain is not shown

[287](../../decisions/287-cheaper-steps-of-payments.md) and [301](../../decisions/301-a-post-as-fast-as-its-hold.md) have the runs. The prefetching that was kept here is now in the ledger.

| Patch | What it does | What remains |
|---|---|---|
| `paged-holds.patch`, on `025f6878` | Keeps open holds in shared pages, and not in a persistent tree | It gives the same digest, and gained nothing. Its tests were not run, nor was it timed with a million holds |
| `cache-for-a-poll.patch` | Keeps the scans' blocks until a member scans a partition again | It passed the tests of its day, and was not timed |
