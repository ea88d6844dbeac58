# What each pass costs, under several shapes of traffic

`main.rs` executes six partitions on one thread, and prints that thread's CPU time for a payment or a transfer, by phase. It gave the figures in
[2300](../../decisions/2300-cheaper-passes.md) and [2301](../../reports/2301-what-a-step-costs.md). It grew out of [step-cost](../step-cost/README.md).

```sh
MIMALLOC_PURGE_DELAY=-1 cargo run --release -- confirmed
```

| Shape | What is timed |
|---|---|
| `confirmed` | A hold and its post. Payees answer late, with a heavy tail. A fifth of the holds have a fee |
| `caps` | The same, while every member has a cap that it does not reach |
| `holds` | A hold, while 100,000 are opened one after another |
| `posts` | A post, while those 100,000 are all answered at once, 1,000 in an epoch |
| `plain` | A plain transfer |
| `payroll` | A row of an ordered batch of 1,000 from one account |
| `behind`, `behind-reading` | A payment on a follower that already has each epoch's receipt. The second reads it |

| Variable | Default | Meaning |
|---|---|---|
| `ACCOUNTS`, `OPEN` | 30,000,000, 100,000 | The accounts, and the holds that are open |
| `PAYMENTS`, `WARM_UP`, `PER_EPOCH` | 600,000, 500,000, 150 | The payments that are timed, those before them, and those in an epoch |
| `RULES`, `SEED` | The newest, 1 | |
| `EVICT` | 1,000,000 | Bytes that other work touches between two epochs |
| `MEET`, `RIVALS` | None, 2 | An empty folder in which so many programs wait for each other after their warm-up |
| `PERF` | | A file for `perf record`, which begins after the warm-up |
| `CALLGRIND` | 0 | 1 reads no clock. Collect with `--toggle-collect=pass_cost::measured` |

**To compare two builds on a busy machine,** run both at once on one core, with `taskset` and the same `MEET`. They then meet the same noise, and evict each other's data as a node's other threads would.
A build that ran against itself in this way differed by under 1%, while runs one after another differed by up to a factor of two.

The digests that it prints must be the same for both builds. For a ledger from before this work, build with `--no-default-features`, which leaves the two `behind` shapes alike.
