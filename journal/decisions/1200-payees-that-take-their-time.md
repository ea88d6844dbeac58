# 1200 Payees learn of holds from their feeds, and take their time

**Status:** Current. It supersedes [264](264-timing-confirmed-payments.md).

## The problem

`bench --confirmed` sent each post the moment that its hold was answered, so about 500 holds were open. The cost of a step grows with the holds that are
open, and a late feed opens more. The benchmark could show neither. It reported a p99 of 24 to 98 ms at 40,000 a second, while a driver whose banks
took seconds to answer reached 20 ms only at 10,000.

## The workload

| What | How |
|---|---|
| A payee's delay | From its live feed's notice, 50 ms to 5 s. Each doubling is equally likely, so the median is 0.5 s and 35% take over a second |
| Open holds | 100,000 standing ones, granted before the clock starts and posted after it stops. The delays add about one second's worth |
| A hold's life | 10 s. One in a hundred lasts 1 s and is ignored, so that the ledger expires it |
| Endings | 2% are voided, 4% are posted in part, and 1% of the posts are followed by a return |
| Terms | 95% have a reference: hexadecimal, an invoice's number or random text. 20% pay a fee to the payer's bank, and 5% to the payee's too |
| Skew | One bank gets 40% of the credits, among them the hot account's 25% |
| Surges | One second in ten has 1.5 times the mean rate |
| Beside them | For 100 payments: 25 balance reads, 5 lookups and 1 resubmission |

The checker now judges a lookup's terms and steps. It used to drop any lookup that found a payment.

## The options

| Question | Option | Verdict |
|---|---|---|
| Who sends the posts | A stream of their own | Not built. It doubles the connections and the generator's threads, which share the nodes' cores |
| | **The payers' workers, through a mailbox that they empty every 5 ms** | Chosen. No answer is due within 50 ms, so no worker need be woken |
| How 100,000 stay open | Longer delays | Not built. The mean would have to be 2.5 s at 40,000 a second, and 10 s at 10,000 |
| | **Standing holds** | Chosen. Their limit is that they do not turn over |
| What CPU time is divided by | The whole run | Rejected. Its last 5 s have only posts, and a nearly idle lab still takes three cores |
| | **The payments answered from the fifth second until the last hold is due** | Chosen |

Decision 264 feared that a slow feed would lighten the load. It does delay posts, but the run fails on the feed's own limit and on `expired_though_prompt`.
It also valued the post that overtakes its hold at the payee's node. A payee that reads one site's feed and posts at the other can still cause that, but only on a node that lags by 50 ms.
The simulator's payments cover it.
