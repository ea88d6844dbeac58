# What a confirmed payment costs to execute

`main.rs` gave the figures in [301](../../decisions/301-a-post-as-fast-as-its-hold.md). It is [execution-cost](../execution-cost/README.md) with holds, each of which is posted eight epochs later.

```sh
cargo run --release -- 2000000 8000 40     # accounts, epochs, payments in each; EVICT=3000000 for a cold cache
```

The digest that it prints must not change from one commit to the next.
