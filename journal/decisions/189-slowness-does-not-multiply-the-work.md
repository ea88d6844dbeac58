# 189 Slowness does not multiply the work

**Status:** In the product.

## The problem

With fsyncs of 200 ms in one site, the link carried 50% more for half the answers, and p99 was 8.7 s. The gateway had three faults:

- It started a call again after 200 ms, and so logged it again, and again every 200 ms.
- Its concurrency limit was what had finished in 50 ms, and at least 1,280. At 10,000 calls a second that caps the rate from a latency of 128 ms.
- In an overload it queued each call for 500 ms before it refused it.

## Logging once

| Option | |
|---|---|
| Back off, or scale the timer by the latency | It still multiplies while the latency rises, which is when it hurts |
| The leader drops duplicates | They still cross the link, and it needs a set of every open call |
| Count batches at both ends, and compare the counts in the progress reports | It needs no news of connections, but cannot say which call was lost |
| **Log again only on news of a loss** | Chosen |

The news is a change of route, a new connection to the leader or to the answering replica, or the leader's `Dropped`. A leader sends that if its backlog
is full, if a batch expires, or if a transfer is corrupt. It now keeps a batch until the calls' deadline, and not for 200 ms.

The timer still starts the call again, because lookups and responses may be lost silently, and a lookup finds the decision. The outbox drops the commands
of such a start (`Outbox::log_once`). To a task that is a lost message, so no task had to change, and a chain's order holds as before. Admin operations
and openings have no such lookup, and are repeated as they were. If the news itself is lost, the call gets `retry` at its deadline.

In the simulator, a transfer whose commit takes over 300 ms is now logged once (`slow_commit_logs_a_transfer_once`).

## The limit

Scaling it by the calls' own latency, or by its minimum, feeds back: the limit lets a queue stand, the queue raises the latency, and that raises the limit.
The commit's time, as the leaders report it for [their health](../../docs/design/replication.md#slow-parts), includes no such queue. So the limit is what it was, plus the calls that
arrive in twice that time and the round trip to the leader. It uses arrivals, because nothing finishes just after the latency has jumped.

## Refusing at once

| Option | |
|---|---|
| A queue deadline of 10 ms | It refuses the end of every burst, such as a payroll, which could have been served |
| The same only while the queue stands, as in CoDel | Refusals still wait, and the queue must be searched every tick |
| **Refuse a new call while its caller's oldest has been queued for 100 ms** | Chosen. A refusal takes one turn, and a member whose queue moves is never refused |

At twice the rate, an accepted call then waits up to 200 ms. The queue runs empty before calls are accepted again, and the running calls bridge that.

Three runs of `meridian drill overload --highest 250000` on a quiet 32-core machine, in a build that also had [the workers that stand by](../experiments/pacing/README.md):

| | Target | Measured |
|---|---|---|
| Answered, of 500,000 offered a second | 225,000 | 316,000 / 321,000 / 313,000 |
| A refusal, p50 and p99 | Under 20 ms | 1.4 ms, and **36 / 51 / 52** |
| Elections | None | **12** / 0 / 0 |

The elections came with two removals: the judgement of health seems to take a busy node for a slow one ([liveness-41](../bugs/liveness-41-an-overload-sidelines-busy-nodes.md)). One of three plain runs at 250,000/s had six, too. I have
not traced the slow refusals. They still wait for a turn of execution, which is busiest just then, so the next step is to refuse at the API's admission.
