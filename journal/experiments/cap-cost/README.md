# What caps cost

`main.rs` gave the figures in [1450](../../decisions/1450-the-net-debit-cap.md). It executes six partitions on one thread, and packs their entries and receipts. It has no gateway and no replication.

```sh
cargo build --release
valgrind --tool=callgrind --toggle-collect=cap_cost::measured target/release/cap-cost 250 140 7
```

The arguments are the transfers in each epoch, how many of the 140 members have a cap, and how many of those have a cap of zero. Divide the instructions by 40,000.
