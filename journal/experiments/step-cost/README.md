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

Under rules 8, the digest that it prints must not change from one commit to the next.
