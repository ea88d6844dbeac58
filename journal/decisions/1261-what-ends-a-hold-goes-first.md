# 1261 What ends a hold goes before new work

**Status:** Current. It adds to [232](232-short-queues-in-an-overload.md).

## The problem

A post counted as a transfer. It shared its bank's room in the API, and its bank's queue in the gateway, with that bank's new holds. That queue had one turn among 140, although the
largest bank must post 40% of all holds. So an overload refused its posts first, its holds expired, and the work for them was wasted. Live feeds waited for the concurrency limit
like any read, and a refusal ended the stream.

## Options

Each row is a run of `meridian bench --confirmed` on ten cores of a busy machine, with a million accounts, for 6 or 8 s. The machine's speed varied by half between runs, and other
changes made the passes faster meanwhile. So compare rows at a like excess, and trust the expiries more than the latencies. No run had a violation.

| Option | Offered, answered | Prompt holds that expired | Posts' p99 |
|---|---|---|---|
| One queue, as before | 30,000, 20,800 | **15,305** | 11.6 s |
| Room and queues of their own. Each waiting bank ends one hold before each ordinary turn | 30,000, 26,100 and 27,200 | 0 and 0 | 1.9 and 0.5 s |
| Instead of turns, endings may fill the concurrency limit again | 30,000, 18,100 and 22,000 | 52 and 0 | 3.4 and 0.3 s |
| Twice for all banks and once for each, and they may queue for 400 ms | 40,000, 28,900 | 0 | 3.1 s |

`meridian drill overload --confirmed --rate 12000 --highest 30000` then offered 60,000 a second for 5 s. Each option had one run, and the machine was busier in the first.

| Option | Prompt holds that expired | Posts' p99 | Posts refused | Refusals ended |
|---|---|---|---|---|
| Twice for all banks and once for each | 47 | 5.9 s | 81,000 | 9 s after the surge |
| **Twice, for one bank or for all** | **0** | 1.9 s | 16,000 | 1 s after it |

With the cap for each bank, `drill leader-pause --confirmed` at 15,000 a second let no hold expire, and had its latencies back after 2 s. The loss of a site was not timed with the chosen option.

Turns order only the calls of one gateway. The largest bank calls two of the six, and the other four go on opening its holds. So its posts need more than a fair share of those two, which
only more concurrency can give. With a cap for each bank, over nine in ten of the refused posts were still that bank's.

The posts' p99 is mostly the load generator's: it keeps a refused post in one queue with all its refused holds. The manual tells banks to retry posts first.

| Not built | Why |
|---|---|
| Strict priority | A bank that posts a million old holds would stop all other payments |
| Priority in the leader's backlog | The gateways' limits keep that backlog short, and it would have to split batches |

## What is left

Some of the largest bank's posts still fail in a surge, and some answered attempts take over a second, which is longer than any queue in the gateway allows. We guess that they wait
in their connection, behind that bank's holds, for a saturated API thread. We did not trace it.

## What it costs

A bank that posts without end, through every gateway, leaves new work a fifth of the calls in flight (calculated). Each such post needs a hold that waited its turn. Posts of holds that do not
exist need none, so after 256 of those a bank's posts count as transfers again. A gateway may hold twice as many calls as before.

A live feed needs no commit, so it ignores the concurrency limit. The gateway decodes its items, so one caller gets 5,000 of them in a tick.
