# 04 Linearizable reads use ReadIndex, and no leases

**Status:** Superseded. Reads now wait for a barrier in the log, and [107](107-every-replica-learns-commits-from-the-voters.md) deleted ReadIndex. There are still no leases. Before that, [15](15-drive-raft-rs-below-rawnode.md) replaced raft-rs's read contexts with a counter, and [35](35-acknowledge-after-one-raft-round.md) made a read count credits that were acknowledged early.

- A leader confirms with a quorum that it still leads before it answers a read (ReadIndex). A lease would save about 2 ms, but would depend on clocks.
- A read takes the balance on its arrival, waits for the debits that were reserved at that moment, and subtracts those that settle.
- Reads of one account are linearizable, but reads of several accounts are not one snapshot.

## The problem

A balance read must reflect every transfer that was acknowledged before the read began (promise P4), and it may not
trust a clock. Two things stand in the way:

1. A leader may have been deposed without knowing it.
2. A transfer is acknowledged by the partition of its credit account, before the partition of its debit account has
   heard that it committed ([05](05-claim-and-reserve-in-parallel.md)).

## Is this node still the leader?

| Option | Cost | What its safety rests on |
|---|---|---|
| Put the read in the log | A Raft round of about 3.8 ms, and 10,000 more log records a second | Raft |
| **ReadIndex**: ask a quorum after the read arrives | One round trip between the sites for each batch of reads, about 2 ms, and no disk write | Raft |
| A leader lease | Nothing | Bounded clock drift, a clock that runs through pauses, and leases that are honoured across restarts and leadership transfers |

We did not time these against each other. The costs follow from the link's delay and from the measurements in
[05](05-claim-and-reserve-in-parallel.md).

A lease would save 2 ms of a budget of 20 ms, and would make a promise depend on clocks. raft-rs's `LeaseBased` mode
checks no time at all. It counts ticks, which stop when the process is paused, so a leader that wakes up answers from
stale state. etcd, TiKV and openraft have each had lease bugs around pauses or leadership transfers. LeaseGuard is a
neater design, but it still trusts clocks.

ReadIndex has a trap too. raft-rs matches heartbeat responses to reads by a context that the caller supplies, and one
match releases all earlier reads. If a retry reuses a context, late responses can release a read on a deposed leader.
etcd had this bug. We therefore start a ReadIndex only on the leader, and never reuse a context, even across restarts.

In the prototype `spikes/witness`, reads were correct without the witness's gate or the grant
([02](02-two-voters-per-site-and-a-witness.md)), and the witness's responses may count towards a read's quorum. Reads do
need the witness to stay silent after a start ([03](03-restarted-node-votes-only-after-recovery.md)). Without that rule,
a witness with an old disk caused a stale read in 50 of 50 runs.

## Does the account reflect every acknowledged transfer?

In the debit account's partition, an acknowledged debit may still be only a reservation. A read therefore does three
things:

1. It takes the posted balance **as it is when the read arrives**.
2. It waits until the reservations that were open at that moment have committed or aborted.
3. It subtracts those that committed.

The set of reservations is fixed on arrival, so new debits on a hot account cannot starve the read. In simulation, the
p99 of reads was 6 ms at 6,000 debits a second.

## Our wrong guesses

- **Return the balance as it is at the end of the wait.** That looks fresher. But it shows later credits without the
  later debits that are still reserved. In the prototype `spikes/join`, 27 of 100,000 histories then had no legal order.
- **Stamp transfers with a hybrid logical clock, and read as of a timestamp.** This was our first draft. With skewed
  clocks, it missed an acknowledged transfer in 7,662 of 400,000 modelled histories. More waiting can repair it, but
  reads of one account turned out to need no timestamp at all.

## What is not promised

Each account is linearizable by itself. Reads of *different* accounts had no single order in 3% of those histories. To
see many accounts at one instant, take a cut-off ([51](51-cut-off-by-chandy-lamport-snapshot.md)).
