# 35 Acknowledge a transfer after one Raft round

**Status:** Current. It changes when the protocol of [05](05-claim-and-reserve-in-parallel.md) answers. [78](78-changes-wait-for-reservations.md) and [85](../reports/85-review-of-early-acknowledgement.md) reviewed it again, and found no new hole.

- The two votes on a transfer have already committed in their own Raft logs, so the credit partition's leader knows the outcome before it logs them.
- It now answers at that point, which cut the median latency from about 15 to 10 ms, and p99 from 21 ms or more to about 17.
- Whatever could contradict such an answer, such as blocking the account or a new leader's read of it, first waits for a barrier across all partitions.

## The problem
The [baseline](../reports/14-baseline-benchmark.md) had a p99 of about 20 ms, with a bare round trip at 3. A transfer waited for two replicated
rounds, so it met two disk syncs in a row, and a stall in either was its stall. No tuning of intervals had moved that.

## The options
| | Waits for | Costs |
|---|---|---|
| Two rounds, as before | 2 syncs, 6 crossings of the link at most | |
| A site learns of a commit from its own voters | 2 syncs, 4 crossings | followers apply at once, and send; more messages |
| Leaders placed together | 2 syncs, 4 crossings from their site and 6 from the other | one site does all the leading; the tail does not move |
| The gateway collects three votes | 1 sync, 4 crossings | attempt numbers: it cannot know that its debit vote is the first |
| **The credit's leader answers from the votes in its hand** | 1 sync, 4 crossings | a fence |

The middle three were counted and not built. The gateway's version foundered on paper: a debit that is declined, sent again and
reserved gives two votes, and only the credit's partition sees both, in order.

That is the idea of the last. A vote is sent only once it has committed, and the channels deliver it to whoever leads. So when
the credit's leader holds a granted claim and the first debit vote, the second round has nothing left to decide. It answers,
and logs the votes afterwards as before. No message is added to the answer's path.

## What had to change for that to be true
1. **The first debit vote stands.** A later one used to replace it, which made the outcome depend on when the claim arrived.
2. **The account must still take the credit.** Blocking, closing, funding and a credit large enough to threaten an overflow wait
   for a *fence*: a mark down every channel, and its echo. A leader foresees nothing beyond an echo, so all that it answered
   is applied first. Only amounts up to 2^36 are foreseen, to balances up to 2^62; the others take two rounds.
3. **Reads and debits must count it** (P4, P6). The same leader adds what it has foreseen to a read, and logs debits after it. A
   new leader has lost that memory, so it fences before it serves. The fence also stops a deposed leader that does not know yet.

Anything unsure falls back to the second round, which is logged anyway.

## The first version failed two fault scripts
In `4348fbf` a new leader served nothing until its fence had closed. After a power failure with one machine still down, some
partitions must wait, and could not echo. So the healthy ones served nothing either, where they had before.

We had seen this coming, and had talked ourselves into it as rare. The scripts were right: with many machines, one stuck
partition would have stopped every partition that changed its leader. And no trick gets round it, since the only record of the
acknowledged credit *is* in the stuck partition.

So the first round now also logs, in the credit's partition, just the account's number (`75d0b06`). Only credits to listed
accounts are foreseen, and a new leader holds back only those accounts. We first designed a full reservation on the credit side,
with its own chasing and endings. It cost a whole request in the log, and two new leaders could each wait for the other's debit.
A list that ages out needs neither. Both scripts pass unchanged.

**What it still costs:** while a partition is down, another's new leader does not serve the accounts credited in its
predecessor's last 150 ms, and operators' changes wait. Every change of leaders pauses those accounts for about three rounds.

## Measured
`meridian bench --seconds 30`, 40,000/s, 30 million accounts, alternating on an otherwise idle 32-core EPYC machine. No violation.

| ms, three runs | Two rounds, `e287f26` | One round, `b3d364c` |
|---|---|---|
| p50 | 15.8, 14.6, 14.8 | 10.3, 10.2, 10.1 |
| p99 | 34.2, 21.3, 21.2 | 16.7, 17.3, 16.3 |
| p99.9 | 65.2, 27.2, 26.0 | 21.2, 23.9, 20.4 |
| Reads, p99 | 31.0, 24.3, 24.4 | 20.2, 20.2, 19.7 |
| Floor, p50 | 3.4, 3.4, 3.5 | 3.4, 3.4, 3.4 |
| CPU µs a transfer | 347, 335, 335 | 338, 337, 339 |

That left reads as the slowest thing. A read of a busy account waits for the debits in flight, and so for their second and third
rounds. It now takes an ending as soon as the leader holds it (in the table), and waits for that and for its quorum side by
side (`97eef9a`, after the table).

## Can the checks fail?
The simulator used to demand the ruling in the log at each acknowledgement. It now takes both votes on the disks in its place,
and demands that the log later make that very ruling. We removed each new rule in turn:

| Removed | Caught by a story or script | Random seeds, of 1,600 |
|---|---|---|
| A new leader holds reads back | yes | 14 |
| A new leader holds debits back | yes | 1 |
| A read adds what is foreseen | yes | 165 |
| Only listed accounts are foreseen | yes | 1 |
| The list does not age before the fence closes | yes | 0 |
| Nothing is foreseen beyond an echo | yes | 0 |
| A huge credit waits for a fence | yes | 0 |
| The first debit vote is the one foreseen | yes | 0 |

## What we still got wrong
An outside reviewer found two holes by reading, which no seed had hit. We had stopped foreseeing *credits* at an echo, and not the
*endings* that reads take early. So a deposed leader could panic on its successor's reservation, and a statement could lack an
acknowledged debit. The same rule now covers both (`95dc7c1`), and each has a script.

A second reviewer then broke our reason for trusting that fix. "A successor's mark precedes its votes" is false for an entry that the
successor *inherits*, so the deposed leader could still panic. It now drops a delivery that acknowledges more than it has sent, which
proves that it has a successor (`55ede56`). Three holes in one idea, and no random run found any of them.
