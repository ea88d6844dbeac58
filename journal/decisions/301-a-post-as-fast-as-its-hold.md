# 301 A post is as fast as its hold, and both cost less

**Status:** Current, but for its trees of holds, which [1220](1220-flat-tables-for-holds.md) replaces. With [300](300-live-feeds-read-what-is-stable.md), it fixes [ledger-73](../bugs/ledger-73-confirmed-payments-miss-their-aims.md), but for one stall with a site lost.

## A post that overtakes its hold

Each step needs one commit. Yet at 20,000 payments a second, posts had a p99 of 16 ms and holds of 11. The lookups that we had suspected take no hop. But a post that reached a replica just before its hold did
was told that there is none, and its gateway asked again after a barrier. That is a second commit, for a hold that arrives an epoch or two later.

| Option | Verdict |
|---|---|
| **The replica watches for the missing step for 20 ms, and sends it unasked** | Chosen. A decision is true whenever it arrives. The barrier is still logged, and only it can prove an absence |
| The gateway asks again on a timer | Not built. Its tick is longer than the barrier |
| Log the post without its hold | Not built. Its log is the payer's, which only the hold names |

Posts' p99 was 7 to 41 ms above holds', and is now under 1 ms above.

## The cost of a step

[step-cost](../experiments/step-cost/README.md) gives the µs of CPU for a hold and its post in six partitions, on a busy Xeon. Each row includes the chosen ones above it. *Cold* empties the cache between epochs.

| Change | Executing | Cold, three runs | Leading | Verdict |
|---|---|---|---|---|
| Before | 8.2 | 10.3, 10.4, 10.4 | 3.5 | |
| **Prefetch keys, accounts and skip links** | 7.7 | 9.2, 8.9, 9.1 | 3.5 | Chosen. [287](287-cheaper-steps-of-payments.md) could not show this gain |
| **Codecs without serde, and fewer copies** | 5.9 | 7.6, 7.8, 8.4 | 2.4 | Chosen. Every byte and digest is the same |
| Holds in shared pages, and their sums in a plain hash map | 6.3 | 8.4, 8.1, 8.4 | 2.6 | [Not kept](../experiments/confirmed-payments/README.md). Holds had 13% of a node's profile, but that node was overloaded |
| Packed rows in the log | | | | Not built. A payment takes 530 bytes there, but the aims are met without a new format |

What remains is flat: 32,000 instructions, of which no function has over 5%. A node's execution thread is about half busy at 40,000 payments a second.

## Runs

On a quiet 32-core AMD EPYC, at 40,000 payments a second on 2 million accounts. The figures are p99, in ms. [290](../reports/290-speed-and-long-history-at-full-size.md) has the earlier runs.

| Commit | Run | Hold | Post | Void | Feed |
|---|---|---|---|---|---|
| `e16204be`, without the seventh and the last row of 300 | `bench --confirmed` | 14.7 | 15.3 | 15.1 | 43.3 |
| | Again | 13.3 | 14.1 | 14.3 | 40.5 |
| | `drill site-loss --confirmed`. It passed, so each step was under 20 in every second alone. These include the loss and the return | 21.3 | 20.7 | 20.6 | 71 |
| `2f952ce3`, which also has huge pages | `bench --confirmed` | 12.3 | 12.8 | 12.6 | 35 |
| | The same with site b down. **It missed,** through one unexplained stall of 106 ms. p50 was 13.3 | **40** | **35** | **36** | 95 |

On the Xeon, at a load of 65 to 100, every run missed. Holds had 18 s before, and 385, 210 and 180 ms after. `site-loss` never became calm there, and a run with site b down fell 13 s behind, with its generator 5 s late. No run broke a promise.

## The other calls

We timed them on that Xeon, over one HTTP/1.1 connection, for a member with 200,000 accounts, 50,000 postings and 50,000 declines. None was far from its commits, so we changed none.

| Call | Median, ms |
|---|---|
| A balance; a position | 3.9; 3.5 |
| Accounts or declines: one; a full page | 3.3; 4.7 |
| A statement, also up to a time: one posting; 1,000 | 6.9; 9.2 |
| 100 cut-offs | 8.5 |
| A transfer; with four legs | 7.4; 8.1 |
| A batch of 1,000; with four legs each | 11.0; 16.5 |
| Returns 1 to 10; 55 to 64; a lookup of all 64 | 7.6; 4.3; 6.2 |

The command line uses gRPC, and took 50 to 70 ms for any small call. It listed the accounts in 1.3 s, the declines in 0.9 and the postings in 0.7, and sent 10,000 payments with references in 0.22.
