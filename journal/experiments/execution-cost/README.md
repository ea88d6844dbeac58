# What execution costs

`main.rs` gave the figures in [181](../../decisions/181-one-sweep-over-a-nodes-partitions.md) and [182](../../decisions/182-pack-receipts-and-keep-their-bodies.md).
Since [231](../../decisions/231-one-cheaper-execution-thread.md) its accounts are skewed like the contract's, and a tick has six epochs.
It leads, executes and replays six partitions on one thread, with the contract's two hot accounts. It has no gateway and no replication.

```sh
cargo run --release -- 30000000 8000 250     # accounts, epochs, transfers in each; RULES=2 for other rules than 3
```

For instructions, run it under `valgrind --tool=callgrind --toggle-collect=execution_cost::follow` with 30,000 accounts, or collect `lead`. The digest that it prints
must not change from one commit to the next. Commits from before the sweep need `--features copies`.

`restart.sh` gave the figures in [183](../../decisions/183-replay-on-several-threads.md).
