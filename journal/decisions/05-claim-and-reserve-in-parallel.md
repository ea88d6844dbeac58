# 05 Claim the ID and reserve the funds in parallel, and commit at the credit partition

**Status:** Superseded by [113](113-deterministic-commit-in-epochs.md), which logs a transfer once and reserves nothing. The last commit with this protocol is `7078005`. [35](35-acknowledge-after-one-raft-round.md) made it acknowledge most transfers after its first round.

- A transfer touches three Raft logs: those of its ID, its debit account and its credit account. Visiting them in turn missed the 20 ms target.
- The ID is therefore claimed and the funds are reserved in parallel, and the credit's partition commits once it has both votes, in two Raft rounds.
- This form of two-phase commit locks no account and aborts nothing on a timeout, so a hot account stays fast and transfers cannot deadlock.

## The problem

A transfer touches three Raft logs: that of the partition which deduplicates its ID, that of the debit account, and that
of the credit account. Banks pay each other without regard to partitions, so a transfer across partitions is the main
case. Visiting the three logs in turn takes three Raft rounds, where a round is one replicated, synced commit. Do three
rounds fit in 20 ms?

The prototype `spikes/rounds` timed this with six processes, real raft-rs groups, synced logs, and 1 ms each way between
the sites. **Each round adds about 3.8 ms.** In the table, "two rounds" is the protocol that we chose.

| Three runs of 30 s each; ms | p50 | p99 | p99.9 |
|---|---|---|---|
| 40,000/s: one round | 4.9 | 6.1-6.4 | 7.2-9.1 |
| … two rounds | 9.3-9.4 | 10.5-12.1 | 11.1-15.7 |
| … three rounds | 12.4-12.7 | 15.6-16.6 | 16.3-**20.2** |
| The same while archives are written: two rounds | 9.4-9.6 | 12.7-14.3 | 15.8-17.6 |
| … three rounds | 12.3-12.6 | 16.5-17.4 | 18.7-**20.9** |
| 250,000/s, with no archives: two rounds | 10.5-11.7 | 13.5-16.3 | 16.5-**21.4** |
| … three rounds | 13.7-14.9 | 17.8-**21.6** | 19.2-**28.6** |

While the archives were being written, three rounds missed the target in two runs of three. That was before we added any
TLS, ledger or reads. All six logs shared one disk, and differences under 1 ms are noise.

## The options

| Option | Rounds | Why not |
|---|---|---|
| Two-phase commit with locks | 2 | By arithmetic, it allows 100 to 200 transfers a second on one account. We need 10,000. |
| A chain: claim the ID, then reserve the funds, then commit | 3 | It is the simplest (28 lines against 47 in our model), but it is too slow. |
| Issue IDs so that each belongs to its debit account's partition | 2 | Banks choose their own IDs, and those would still take three rounds. |
| Every node applies all the logs in one order | 1 | That is one log again. Each node holds everything, and one stalled group stalls them all. |
| **Claim and reserve in parallel** | 2 | Chosen. It needs the rules below. |

## The protocol

It is a two-phase commit in which the credit's partition is the coordinator. Later entries call it "the join".

1. The gateway, which is the node that took the request, sends two requests at once. It asks the ID's partition to
   *claim* the ID, and the debit's partition to *reserve* the funds.
2. Each of those partitions logs its request, and sends a vote to the credit's partition. Votes travel over *channels*,
   which run from one Raft log to another and deliver each message exactly once, in order.
3. When the credit's partition has both votes, it commits the transfer, and the client is answered.
4. The credit's partition then sends the commit or abort to the other two. The client does not wait for that.

These rules make it correct:

- A request is identified by its ID, its content and its caller. There are no attempt numbers, and no timer aborts
  anything.
- A commit or abort goes only to a partition whose vote has just been consumed. Safety rests on this rule.
- If one vote stays unmatched, the credit's partition asks again for the missing claim or reservation. How long it waits
  affects only the cost.
- A request gets `conflict` only if another outcome is stored under its ID. An open claim is not enough, because it may
  yet be aborted.
- A reservation is a counter, and not a lock. A debit whose outcome depends on other reservations waits, and we call it
  *parked*. It is declined only if it would not fit even with all those reservations released, counting no credit that
  came after it. Once the reservations that it found have ended, later debits may no longer overtake it.
- The commit never waits for anything, so there can be no deadlock.

The prototype `spikes/join` models this with repeated IDs, callers that do not own the account, lost and delayed
messages, and accounts near their limits. Nothing failed in 2,000,000 histories, and the checks caught all 11 bugs that
we planted. It does not model consensus, and it is not a proof.

## Our wrong guesses

A false decline is one that breaks promise P6: the account had the funds.

| What we tried | What happened |
|---|---|
| Prepare the credit, and decide at the debit's partition (our first draft) | Two empty accounts that pay each other wait for ever. There was a deadlock in 41,888 of 400,000 histories. |
| Decline a debit at once if the unreserved funds are too small | There were false declines in 16,792 of 400,000. |
| Decline a parked debit once the reservations that it found have ended | There were false declines in 19,251 of 100,000 when this protocol had a timer, and in 297 with the chain. |
| Let a parked debit count credits that come after it | The debit is kept waiting. On a hot account p99 was 405 to 474 ms, against 10. |
| Always let later debits overtake a parked one | A large debit starved for as long as the load lasted: 1,925 ms, against 18. |
| Abort an unmatched vote after a timeout | Each retry parks behind the reservation of its own earlier attempt. There was a livelock in 26,033 of 100,000. |
| Abort both the claim and the reservation after a timeout | It passed 500,000 histories. Then duplicated messages changed the total of all money in 2,317 of 100,000, and one slow partition stopped 62,238. |
| Answer `conflict` when the ID has an open claim | There were false conflicts in 7,851 of 100,000. |
| Ask for a missing vote sooner, after 3 ms instead of 10 | It was worse, because it makes needless reservations. |

The first two rows come from an earlier model, whose code was not kept.

We had also feared that retries would reserve funds a second time under this protocol, and they do. With each request
sent five times, a hot account's p99 went from 10 to 20 ms. The debit partition's leader now drops a gateway's repeat of
a request that it has just seen, which brought p99 back to 10 ms. In the model, the leader's memory of such requests is
perfect.
