# 04 Linearizable reads use ReadIndex, and no leases

**Status:** Current. [15](15-drive-raft-rs-below-rawnode.md) replaces raft-rs's read contexts with a counter, and [35](35-acknowledge-after-one-raft-round.md) makes a read count credits that were acknowledged early.

- A leader confirms with a quorum that it still leads before it answers a read (ReadIndex). A lease would save about 2 ms, but would depend on clocks.
- A read takes the balance on its arrival, waits for the debits that were reserved at that moment, and subtracts those that settle.
- Reads of one account are linearizable, but reads of several accounts are not one snapshot.

## The problem
A read must reflect every transfer acknowledged before it began (P4), without trusting a clock. Two things stand in the
way. A leader may have been deposed without knowing. And a transfer is acknowledged by its credit partition, before its
debit partition has heard the ending (05).

## Is this node still the leader?
| Option | Cost | Rests on |
|---|---|---|
| Put the read in the log | A replicated round, about 3.8 ms, and 10,000 more records a second | Raft |
| **ReadIndex**: ask a quorum after the read arrives | One round trip between the sites for each batch, about 2 ms; no disk | Raft |
| A lease | Nothing | Bounded drift, a clock that runs through pauses, promises kept across restarts and leader transfers |

We did not time these against each other; the costs follow from the link and from 05. A lease would save 2 ms of a
20 ms budget, and make a promise depend on clocks. raft-rs's `LeaseBased` checks no time at all: it counts ticks, which
stop when the process is paused, so a woken leader answers from the past. etcd, TiKV and openraft have each had lease
bugs around pauses or leader transfers. LeaseGuard is neater, and still trusts clocks.

ReadIndex has a trap too. raft-rs matches heartbeat answers to reads by the caller's context, and one match releases
all earlier reads. If a retry reuses a context, late answers can release a read on a deposed leader; etcd had this bug.
So we ask only on the leader, and never reuse a context, even across restarts.

In `spikes/witness`, reads needed neither the gate nor the grant to be right, and the witness's answers may count. They
do need its silence after a start (03): without that, an old witness gave a stale read in 50 of 50 runs.

## Has the account heard of everything?
An acknowledged debit may still be only a reservation. So a read takes the posted balance **as on its arrival**, waits
for the reservations that it found there, and subtracts those that commit. The set is fixed, so a hot account cannot
starve it: the simulated p99 was 6 ms at 6,000 debits a second.

## Wrong guesses
- **Return the balance as at the end of the wait.** It looks fresher. But it then shows later credits without the later
  debits still reserved: 27 of 100,000 histories in `spikes/join` had no legal order.
- **Stamp transfers with a hybrid clock, and read as of a timestamp.** This was the first draft. With skewed clocks it
  missed an acknowledged transfer in 7,662 of 400,000 modelled histories. It can be repaired with more waiting, but
  reads of one account turned out to need no timestamp at all.

## What is not promised
Each account is linearizable. Reads of *different* accounts had no single order in 3% of those histories. Many accounts
at one instant are the job of a cut-off.
