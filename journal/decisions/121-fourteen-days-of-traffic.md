# 121 Test with fourteen unlike days of traffic, over gRPC and HTTP

**Status:** Current. It extends the load generator of [28](28-open-loop-load-generator.md).

- `meridian bench` can send HTTP and JSON, batches, and fourteen named shapes, which are data over a few independent parameters.
- No answer was wrong. One connection could carry only 128 HTTP requests at once, which made one day impossible, and that is fixed.
- Two days miss 20 ms even on a cluster with little else to do: `sweeps` and `payroll`. We have not yet run the days at 40,000 a second on a machine that is large enough.

## The problem

The contract rate must hold for any mix of traffic, over HTTP as over gRPC. Every figure so far came from one workload over gRPC streams, with a few
variations that the authors of the code had chosen. Nothing had ever put the HTTP API under load.

## The days

They were written down from the promises, the interfaces and the integration guide, before their author had read any code. Unless a row says otherwise, a day has
the contract's arrivals, sites, reads and retries, but no hot account, and payers and payees that are uniform over all accounts.

| Shape | The day | Why it is there |
|---|---|---|
| `friends` | Anybody pays anybody, with counters for IDs, over 2,240 connections | No account is in a cache, and no two calls share a write to a socket |
| `shopping` | Everybody pays 200 merchants, with a read for each payment, over 1,120 connections | Many warm payees instead of one hot one |
| `payroll` | 50 employers pay in batches of 1,000, over 16 connections | A thousand debits of one partition arrive in one instant |
| `direct-debits` | 20 billers collect in batches of 500 at one site, and 15% bounce | The mirror of a payroll, with many declines |
| `tax-deadline` | Everybody pays one account and half look it up, as the rate climbs from 0.2 to 1.8 times the mean | One payee, lookups, and limits that must adapt |
| `benefits` | One account pays everybody at an even pace at one site, and is funded just in time | One payer whose every debit may depend on a credit in flight |
| `correspondents` | Money passes through six empty accounts, a hop each millisecond, without waiting for answers | Dependencies across partitions within one epoch |
| `sweeps` | Ordered batches of 10, in which each transfer spends what the last brought in | The same dependencies, when the client needs them kept |
| `gridlock` | 140 settlement accounts with almost no liquidity pay each other | Cycles of dependencies |
| `standing-orders` | Batches of 20, with half of each second's traffic in its first 100 ms | Schedulers fire on the second |
| `ticket-sale` | Four times the mean for one second in ten, 80% to one seller, 10% resubmitted, over 3,080 connections | A burst that outlasts every queue |
| `flaky-network` | The contract's accounts, with 80% at one site, 30% also sent to the other within 5 ms, and 30% looked up | Two gateways race with one ID |
| `payday-morning` | Four balance reads for each transfer, over 5,040 connections | Reads are most of the work |
| `aggregator` | The contract workload over two connections to one site | Limits that apply to a connection |

The counts of connections were rounded up to a multiple of 280, and each client also keeps an idle connection to the other site.

## The generator

| Question | Choice | Why |
|---|---|---|
| One code path for each day, or parameters | Parameters: the accounts, the funds, groups of transfers, arrivals, the mix of requests, and the clients | A new day is a few lines of data. For a given seed the contract workload is the same stream as before, but `--near-limits` is not |
| How to get peaks and ramps | Draw at a constant rate, and map each time through the inverse of the cumulative rate | The mean is exact over whole periods |
| Which HTTP library | `h2` for HTTP/2, and hyper for HTTP/1.1 | hyper's HTTP/2 client adds a task and channels to each request |
| An answer with the wrong ID, status or form | It fails the run | A retry would hide it |
| A batch's transfers that get `retry` | They are resent one by one | It keeps one mechanism for retries. An ordered batch then loses its order, which this checker does not judge |

A member may debit only its own accounts, so a batch comes from one bank. Days with batches therefore have banks of equal size, and days with few connections have few banks.
With a node that adds 1 to every balance in JSON, the new process test reported 1,856 violations.

## What we saw

We made 184 runs of 20 s, including overloaded ones and twelve or more on 30 million accounts. None broke a promise or left a request unanswered.

The machines were shared virtual ones with eight cores, each running all seven processes and the generator. On most days the ledger alone kept more than four of those cores
busy, so **the latencies say which days are harder, and not whether the target is met.** The table has one run of each day on one machine, at 10,000 transfers a second
on a million accounts. Each cell is gRPC / HTTP/2. The CPU times are those of the API's threads on all nodes, and of the generator's workers, for each transfer.

| Shape | p50 ms | Worst 10 s, p99 ms | The same for reads | Floor, p99.9 ms | API µs | Generator µs |
|---|---|---|---|---|---|---|
| `contract` | 5.4 / 5.7 | 10 / 9 | 9 / 9 | 7 / 8 | 92 / 121 | 45 / 68 |
| `friends` | 5.9 / 11.2 | 15 / 64 | 15 / 64 | 7 / 23 | 103 / 151 | 52 / 96 |
| `shopping` | 9.5 / 19.9 | 44 / 133 | 45 / 131 | 10 / 12 | 139 / 165 | 94 / 113 |
| `payroll` | 16.2 / 19.4 | 36 / 45 | 16 / 18 | 8 / 11 | 75 / 92 | 48 / 54 |
| `direct-debits` | 9.4 / 10.9 | 14 / 18 | - / - | 4 / 8 | 11 / 20 | 7 / 13 |
| `tax-deadline` | 10.3 / 13.4 | 41 / 77 | 50 / 82 | 11 / 13 | 112 / 137 | 69 / 78 |
| `benefits` | 7.3 / 8.0 | 11 / 13 | 11 / 13 | 6 / 10 | 72 / 101 | 45 / 72 |
| `correspondents` | 8.7 / 10.9 | 17 / 32 | 16 / 32 | 8 / 9 | 118 / 143 | 61 / 84 |
| `sweeps` | 72.1 / 76.6 | 98 / 97 | 12 / 14 | 10 / 12 | 90 / 106 | 37 / 53 |
| `gridlock` | 9.3 / 11.4 | 36 / 49 | 37 / 50 | 10 / 11 | 124 / 152 | 71 / 95 |
| `standing-orders` | 9.6 / 11.9 | 38 / 80 | 38 / 69 | 9 / 12 | 59 / 76 | 31 / 45 |
| `ticket-sale` | 10.4 / 20.2 | 305 / 1,125 | 296 / 1,123 | 15 / 16 | 121 / 145 | 83 / 95 |
| `flaky-network` | 8.9 / 14.2 | 19 / 80 | 25 / 85 | 9 / 11 | 126 / 155 | 83 / 95 |
| `aggregator` | 7.3 / 8.3 | 11 / 14 | 11 / 14 | 7 / 9 | 53 / 82 | 40 / 68 |
| `payday-morning` | 185 / 13,542 | 508 / 62,365 | 507 / 62,312 | 35 / 16 | 182 / 172 | 154 / 150 |

An earlier run of `friends` over HTTP on the same machine had a p99 of 13 ms, which shows how much one run can vary.

## What we fixed

**One HTTP/2 connection allowed 128 requests at once.** At about 10 ms each, that is 13,000 a second, and `aggregator` needs 25,000. The limit is now 1,024. The price is that one
connection can make a node buffer eight times as many request bodies. A member could already do that with eight connections, and nothing bounds those bytes for a member as a whole.

**A request allocated a channel for many answers,** copied each JSON string, and polled its certificate's revocation. The profile was flat, and removing these gained little.
Each cell has three alternating runs over HTTP, on a million accounts.

| | Before | After |
|---|---|---|
| `aggregator` at 40,000 a second: answered each second | 24,021, 26,932, 25,634 | 39,935, 39,922, 40,022 |
| The same: p99 of the worst 10 s, ms | 17,223, 20,778, 19,447 | 30, 49, 28 |
| `contract` at 10,000 a second: API µs | 146, 147, 145 | 132, 136, 138 |
| `direct-debits` at 40,000 a second: API µs | 9, 9, 9 | 7, 7, 8 |
| `contract` over gRPC, for comparison: API µs | 112, 114, 115 | 113, 117, 117 |

On 30 million accounts these machines did not have the CPU for `aggregator` at 40,000 a second. Five runs had a p99 of 91 to 6,581 ms, and two of them fell behind.
In the profile that we read, a checkpoint was being written.

## What is still slow

| Day | Cause | What it would take |
|---|---|---|
| `sweeps` | Each hop waits for the answer to the last, so ten hops take ten rounds. [111](111-batches-are-independent-and-chains-keep-order.md) logs only debits of one account together | An order between transfers of different partitions within an epoch. The API cannot send a hop early, because a decline is final |
| `payroll` | One batch takes 15 ms even at two batches a second, against 6 ms for one transfer, and its p99 was then 24 ms. We did not trace the difference | Probably less work for each transfer on the batch's path |
| `standing-orders`, `ticket-sale`, `tax-deadline` | Their peaks are 5, 4 and 1.8 times the mean, which these machines could not serve | At the contract rate, a capacity of 200,000, 160,000 and 72,000 a second |
| `payday-morning` | Each read is a socket read and a socket write of its own, at both ends. The generator's two workers were nearly saturated too, so we cannot say how much of the latency is the ledger's | A larger machine to measure it. Over HTTP, the run collapsed into timeouts and reconnections |

`correspondents` is fast, but a quarter to a third of its transfers are declined, and 71% were on a saturated machine. The promises allow that, because no hop waits for the credit that it spends.

Over HTTP/1.1 the generator's pools start with one connection each, so the first seconds are spent on handshakes. At 10,000 a second, p99 was 236 ms in the first ten seconds and 17 ms in
the next. On a busier machine the pools never caught up.

## Wrong guesses

- **That the gateway's concurrency limit holds back batches and peaks.** With its lower bound at 7,680 instead of 1,280, at 20,000 a second, the worst p99 of `payroll` was 60, 51 and 89 ms
  against 59, 32 and 50. For `standing-orders` it was 81, 93 and 117 ms against 72, 98 and 113.
- **That the API needs more threads.** At 20,000 a second of the contract workload, one, two and four workers cost 52, 64 and 70 µs over gRPC, and 62, 76 and 82 µs over HTTP, with the same latency.
  We kept two, because one would halve what a node's API can serve.
