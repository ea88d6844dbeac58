# What a confirmed payment costs to execute

`main.rs` runs the three passes of six partitions on one thread, and prints the thread's time for a hold and its post. Payees answer late, with a heavy tail.
A tenth of the holds have a fee. It gave the figures in [1220](../../decisions/1220-flat-tables-for-holds.md), and an earlier form those in [301](../../decisions/301-a-post-as-fast-as-its-hold.md).

```sh
MIMALLOC_PURGE_DELAY=-1 cargo run --release
```

| Variable | Default | Meaning |
|---|---|---|
| `ACCOUNTS`, `OPEN` | 3,000,000, 100,000 | The accounts, and the holds that are open while it measures |
| `PAYMENTS`, `PER_EPOCH` | 400,000, 100 | The payments that are timed, and those in an epoch |
| `PLAIN` | 0 | 1 sends plain transfers |
| `RULES`, `SEED` | The newest, 1 | |
| `EVICT` | 1,000,000 | Bytes that other work touches between two epochs |
| `CHECKPOINT` | 0 | 1 takes an image of each partition halfway, and keeps it |
| `POOL` | 0 | 1 runs the passes in the server's pool of threads, and times them by the clock |
| `PERF` | | A file for `perf record`, which begins after the warm-up |

| Patch | What it tries. [1223](../../decisions/1223-what-the-passes-still-cost.md) rejected each |
|---|---|
| `shared-steps.patch` | Messages share each step with the entry, by counting references |
| `steps-as-places.patch` | Messages are lists of places in one array of the entry's steps |
| `members-prefetch.patch` | Prefetching each posting's member's sums and feed |

They apply to `3bb2dd35`, and do not bring the tests up to date.

Under rules 8, the digest that it prints must not change from one commit to the next.
