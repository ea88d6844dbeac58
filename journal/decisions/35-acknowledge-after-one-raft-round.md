# 35 Acknowledge a transfer after one Raft round

**Status:** Superseded by [113](113-deterministic-commit-in-epochs.md), together with the protocol of [05](05-claim-and-reserve-in-parallel.md), whose answers it made earlier.

- The two votes on a transfer have already committed in their own Raft logs, so the credit partition's leader knows the outcome before it logs them.
- It now answers at that point, which cut the median latency from about 15 to 10 ms, and p99 from 21 ms or more to about 17.
- Whatever could contradict such an answer, such as blocking the account or a new leader's read of it, first waits for a barrier across all partitions.

## The problem

Our [baseline](../reports/14-baseline-benchmark.md) had a p99 of about 20 ms, where one round trip between the sites
with one fsync took 3 ms. A transfer waited for two Raft rounds ([05](05-claim-and-reserve-in-parallel.md)). In the
first, the ID's partition logs a claim and the debit's partition logs a reservation, and each sends a vote to the
credit's partition. In the second, the credit's partition logs those votes and commits.

A transfer therefore met two fsyncs in a row, and a stall in either one delayed it. No tuning of intervals had changed
that.

## The options

A crossing is one trip over the link between the sites.

| Option | A transfer waits for | Costs |
|---|---|---|
| Two rounds, as before | 2 fsyncs, and at most 6 crossings | |
| A site learns of a commit from its own voters | 2 fsyncs, 4 crossings | Followers must apply entries at once and send votes, so there are more messages |
| All leaders are placed in one site | 2 fsyncs, and 4 crossings from that site or 6 from the other | One site does all the leading, and the tail latency does not improve |
| The gateway collects three votes | 1 fsync, 4 crossings | It needs attempt numbers, because the gateway cannot know that its debit vote is the first |
| **The credit's leader answers from the votes that it has received** | 1 fsync, 4 crossings | It needs a barrier |

We only counted the middle three, and did not build them. The gateway's version failed on paper. A debit that is
declined, sent again and then reserved produces two votes, and only the credit's partition sees both of them in order.

That observation leads to the last option. A partition sends a vote only after the vote has committed in its own log,
and the channels between partitions deliver it to whichever node leads. So once the credit's leader has received a
granted claim and the first debit vote, the second round has nothing left to decide. The leader answers the client, and
then logs the votes as before. This adds no message to the path of the answer. We call it *early acknowledgement*. Other
entries say that the outcome is "foreseen".

## What had to change to make that safe

1. **The first debit vote stands.** A later vote used to replace it, which made the outcome depend on when the claim
   arrived.
2. **The account must still accept the credit when the votes are applied.** Four things could prevent that: blocking the
   account, closing it, funding it, and a credit large enough to threaten an overflow. Each of them now waits for a
   *barrier*. The partition sends a barrier request down every channel, and the barrier closes when all have
   acknowledged it. A leader gives no early answer for a vote that comes behind such an acknowledgement. So everything
   that it has answered is applied before the barrier closes. Only amounts up to 2^36 are acknowledged early, and only
   to balances up to 2^62. Other transfers take two rounds.
3. **Reads and debits must count the credit** (promises P4 and P6). The leader that answered adds its early credits to a
   balance read, and logs later debits after them. A new leader does not have that memory, so it completes a barrier
   before it serves. The barrier also stops a deposed leader that does not yet know that it has been deposed.

Whenever the leader is unsure, the answer waits for the second round, which is logged anyway.

## The first version failed two fault scripts

In commit `4348fbf`, a new leader served nothing until its barrier had closed. After a power failure with one machine
still down, some partitions must wait for that machine ([03](03-restarted-node-votes-only-after-recovery.md)), so they
could not acknowledge the barrier. The healthy partitions then served nothing either, although they had before.

We had seen this coming, and had persuaded ourselves that it was rare. The scripts were right. In a cluster of many
machines, one stuck partition would have stopped every partition that changed its leader. The new leader cannot avoid
waiting altogether, because the only record of an acknowledged credit *is* in the stuck partition.

So since `75d0b06`, the first round also logs the credit account's number, and nothing more, in the credit's partition.
This makes a list of *expected* accounts. Only credits to listed accounts are acknowledged early, and a new leader holds
back only those accounts.

We first designed a full reservation on the credit side, with its own retries, commits and aborts. It cost a whole
request in the log, and two new leaders could each wait for the other's debit. A list whose entries age out has neither
problem. Both scripts pass unchanged.

**What it still costs.** While one partition is down, a new leader of another partition does not serve the accounts that
were credited in its predecessor's last 150 ms, and operators' changes wait. Every change of leader pauses those
accounts for about three rounds.

## Measurements

We ran `meridian bench --seconds 30` at 40,000 transfers a second over 30 million accounts, alternating the two versions
on an otherwise idle EPYC machine with 32 cores. No run broke a promise.

| ms, three runs | Two rounds, `e287f26` | One round, `b3d364c` |
|---|---|---|
| p50 | 15.8, 14.6, 14.8 | 10.3, 10.2, 10.1 |
| p99 | 34.2, 21.3, 21.2 | 16.7, 17.3, 16.3 |
| p99.9 | 65.2, 27.2, 26.0 | 21.2, 23.9, 20.4 |
| Reads, p99 | 31.0, 24.3, 24.4 | 20.2, 20.2, 19.7 |
| One round trip with one fsync, p50 | 3.4, 3.4, 3.5 | 3.4, 3.4, 3.4 |
| CPU µs for a transfer | 347, 335, 335 | 338, 337, 339 |

That left reads as the slowest operation. A read of a busy account waits for the debits in flight
([04](04-readindex-and-no-leases.md)), and so for their second and third rounds. We made two changes. A read now uses a
debit's commit or abort message as soon as the leader has received it, which the table includes. It also waits for that
message and for its ReadIndex quorum in parallel (`97eef9a`), which came after the table.

## Can the checks fail?

At each acknowledgement, the simulator used to demand that the decision was in the log. It now accepts both votes on the
disks instead, and demands that the log later makes that very decision. We removed each new rule in turn:

| Rule removed | Caught by a directed test | Random seeds that failed, of 1,600 |
|---|---|---|
| A new leader holds reads back | yes | 14 |
| A new leader holds debits back | yes | 1 |
| A read adds the credits that were acknowledged early | yes | 165 |
| Only credits to listed accounts are acknowledged early | yes | 1 |
| The list does not age before the barrier closes | yes | 0 |
| Nothing behind a barrier's acknowledgement is answered early | yes | 0 |
| A huge credit waits for a barrier | yes | 0 |
| The early answer uses the first debit vote | yes | 0 |

## What we still got wrong

An outside reviewing model found two holes by reading, which no seed had hit. A leader stopped acknowledging *credits* early at
a barrier's acknowledgement, but it went on using the *commit and abort messages* that reads take early. As a result, a
deposed leader could panic on a reservation that its successor had made, and a statement could lack an acknowledged
debit. The same rule now covers both kinds of message (`95dc7c1`), and each hole has a script.

A second reviewing model then broke our reason for trusting that fix. We had believed that a successor's barrier request always
precedes its votes. That is false for an entry that the successor *inherits* from its predecessor, so the deposed leader
could still panic. A leader now drops a delivery that acknowledges more messages than it has sent, since that proves
that it has a successor (`55ede56`).

That makes three holes in one idea, and no random run found any of them.
