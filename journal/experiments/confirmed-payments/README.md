# Two changes for confirmed payments whose gain is not shown

[287](../../decisions/287-cheaper-steps-of-payments.md) has the runs. With both patches, the tests of the ledger and the store pass, and so does Clippy.

| Patch | What it does | What remains |
|---|---|---|
| `prefetch-steps.patch` | Prefetches the accounts and keys of steps, as is done for plain transfers | `bench --confirmed` and `bench` on a quiet machine, with 30 million accounts |
| `cache-for-a-poll.patch` | Keeps the scans' blocks until a member scans a partition again | The same runs |
