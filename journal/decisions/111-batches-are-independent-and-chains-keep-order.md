# 111 Batches are independent by default, and an ordered payroll is logged as one chain

**Status:** Current. It supersedes the default order of [23](23-batch-ordering-and-stream-backpressure.md), and `any_order` in [54](54-fair-queueing-without-quotas.md).

- A batch's transfers are independent unless it says `"ordered": true`. gRPC, the three clients and the command line have both kinds.
- Successive debits of one account in an ordered batch go into one log entry as a chain, so 1,000 of them take one round.
- A single transfer is a chain of one in the gateway, and a chain counts by its length in every limit and queue.

## The problem
A payroll is 1,000 debits of one account. An ordered batch sent them one at a time, which took 6.8 and 7.4 s in the runs of 54, and order was
the default. The target is that a payroll, ordered or not, is answered within five times one transfer's wait.

## Options
| Option | Rounds for 1,000 ordered debits | Judgement |
|---|---|---|
| Wait for each answer, as before | 1,000 | Still used for every other dependency in a batch |
| Log them together as ordinary transfers | 1 | Wrong. A partition decides its entry in order, but a transfer can stay undecided, and the next one would take its funds |
| A command that settles the whole run or none of it | 1, or 1,000 if the funds run out | A second way to debit an account, for one shape of request |
| **Log them together, each chained to the one before** | 1, and about two more for each transfer that stays undecided | Chosen. The ledger needs one flag: after an undecided transfer, the chained ones stay undecided too |

A transfer stays undecided when a rival takes its ID in the same epoch, when its lookup is stale, or when smaller credits take the room in an
account that is nearly full.

## Why no copy can overtake
The gateway logs a transfer only if each earlier one has a final answer or is chained before it in the same entry. A final answer never
changes, so this stays true of a copy that is delayed, duplicated or sent by another gateway. Clients therefore need no protocol for order.
They resend the transfers that got `retry`, in the same order, or the whole batch.

## An undecided transfer goes alone
An account with room for 100 is sent 60 and then 50. The smaller credit gets the room, so the first transfer is postponed, and the second
stays undecided behind it. If the chain is sent again whole, the same happens for ever. The gateway therefore resolves the first transfer alone.
A chain of many such credits costs many rounds, which is what every ordered payroll cost before.

## What we got wrong
**The first gateway waited for every lookup before it logged anything.** A replica drops the lookups that exceed its bound. The simulator's
seeds 7 and 60 had a bound of two and a deadline that allowed one resend, so a chain of five got `retry` on every attempt and achieved nothing.
The same would happen to a chain of 1,000 on an overloaded node. When the gateway resends, it now logs the transfers that are ready at the
start of the chain, and holds back the rest.

## A chain counts by its length
| Place | What a chain that counted as one call would do | What happens |
|---|---|---|
| Rate limit and admission | Evade the limit. Admitted whole or not at all, it could never run under a limit of less than 1,000 a second | The API admits as long a start of the chain as it would admit transfers, and offers the rest again once that has answers |
| Fair queue | Give its member 1,000 transfers for each one of another member's | The member's queue sits out a turn for each further transfer |
| Concurrency limit | Hide its load | It counts as its length. The limit's lower bound rose from 1,024 to 1,280, because a full batch left room for only 24 other calls |
| Metrics | Undercount | Each transfer is counted and timed |

## One mechanism
The gateway has one task for single transfers and for chains. It stores the first transfer inline, so a single transfer allocates nothing.
We have not measured its CPU time against the old task's. HTTP and gRPC share one scheduler, `api/src/batch.rs`.

On a gRPC stream, a batch stops starting transfers after half a second instead of 15 s, and a batch in which nothing became final is answered with
a plain `retry`. The clients' existing timeout and failover then work unchanged, and their batch methods are a short loop.

## Evidence
The simulator's clients send chains, resend them whole and in part, and reuse their IDs. At the end of a run, every decision must have come in
an order that some call allowed. We planted the two bugs that this design exists to avoid:

| Planted bug | Script | Runs that failed |
|---|---|---|
| A chain goes on after an undecided transfer | `chain_does_not_go_on_after_an_undecided_transfer` | 10 of 10, and 32 of 200 random runs |
| A chain is sent again whole | `chain_is_not_sent_again_whole` | 10 of 10 |

The black-box audit sends an ordered payroll to both sites at once, with funds for only its first eight salaries.
`meridian bench --payrolls ordered` and `--payrolls independent` measure the target.
