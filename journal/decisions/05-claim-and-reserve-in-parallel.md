# 05 Claim the ID and reserve the funds in parallel, and commit at the credit partition

**Status:** Current as the commit protocol, but [35](35-acknowledge-after-one-raft-round.md) now acknowledges most transfers after its first round. [10](10-authorize-and-deduplicate-before-logging.md) takes the caller out of the request.

- A transfer touches three Raft logs: those of its ID, its debit account and its credit account. Visiting them in turn missed the 20 ms target.
- The ID is therefore claimed and the funds are reserved in parallel, and the credit's partition commits once it has both votes, in two Raft rounds.
- This form of two-phase commit locks no account and aborts nothing on a timeout, so a hot account stays fast and transfers cannot deadlock.

## The problem
A transfer touches three logs: its ID's home, the debit account's and the credit account's. Accounts are paired without
regard to partition, so this is the main path. Visiting them in turn takes three replicated rounds. Do three fit in 20 ms?

`spikes/rounds` timed it with six processes, real raft-rs groups, synced logs and 1 ms each way. **A round adds about 3.8 ms.**

| Three 30 s runs each; ms | p50 | p99 | p99.9 |
|---|---|---|---|
| 40,000/s, one round | 4.9 | 6.1-6.4 | 7.2-9.1 |
| … the join (two rounds) | 9.3-9.4 | 10.5-12.1 | 11.1-15.7 |
| … three rounds | 12.4-12.7 | 15.6-16.6 | 16.3-**20.2** |
| With archives writing: the join | 9.4-9.6 | 12.7-14.3 | 15.8-17.6 |
| … three rounds | 12.3-12.6 | 16.5-17.4 | 18.7-**20.9** |
| 250,000/s, no archives: the join | 10.5-11.7 | 13.5-16.3 | 16.5-**21.4** |
| … three rounds | 13.7-14.9 | 17.8-**21.6** | 19.2-**28.6** |

Beside the archives, three rounds missed in two runs of three, before any TLS, ledger or reads were added. All six logs
shared one disk, and differences under 1 ms are noise.

## The options
| | Rounds | Why not |
|---|---|---|
| Two-phase commit with locks | 2 | By arithmetic, 100 to 200 transfers a second on one account. We need 10,000. |
| The chain: claim, reserve, commit | 3 | The simplest (28 lines against 47 in the model), and too slow. |
| IDs minted so that their home is the debit partition | 2 | Banks choose their own IDs, and those would take three. |
| Every node runs all logs in one order | 1 | It is one log again: each node holds everything, and one stalled group stalls all. |
| **The join** | 2 | It needs the rules below. |

## The join
The gateway asks the home to *claim* the ID and the debit partition to *reserve* the funds, side by side. Both vote to the
credit partition, over channels that run from log to log and deliver each message once, in order. When both votes are
there it commits, and the client is answered. Endings follow, off the client's path.

- A request (ID, content and caller) is its own key. There are no attempt numbers, and nothing is aborted by a timer.
- An ending goes only to a side whose vote was just consumed. Safety rests on this.
- If a vote stays alone, the credit partition asks for the missing half again. The interval affects only cost.
- Only a stored outcome makes a conflict. An open claim may yet come to nothing.
- A reservation is a counter, not a lock. A debit whose fate depends on other reservations is parked. It is declined only
  if it would not fit even with all of them released, counting no credit that came after it. Once the reservations that
  it found have ended, it bars later debits.
- The commit never waits, so no cycle of waiting can form.

`spikes/join` models this with repeated IDs, strangers, loss, delay and accounts near their limits. Nothing failed in
2,000,000 histories, and all 11 planted bugs were caught. It does not model consensus, and is not a proof.

## Wrong guesses
| What we tried | What happened |
|---|---|
| Prepare the credit, and decide at the debit (the first draft) | Two empty accounts paying each other wait for ever: deadlock in 41,888 of 400,000 histories. |
| Decline at once if the unreserved funds are short | False declines in 16,792 of 400,000. |
| Decline once the reservations found have ended | False declines in 19,251 of 100,000, in the join with a timer; 297 in the chain. |
| Let a parked debit count later credits | It is kept waiting: p99 of 405 to 474 ms on a hot account, against 10. |
| Never bar later debits | A large debit starved for as long as the load lasted: 1,925 ms, against 18. |
| Abort a lone vote by timer | Each retry parks behind its own orphan: livelock in 26,033 of 100,000. |
| Abort both sides by timer | It passed 500,000 histories. Then repeated messages changed the total in 2,317 of 100,000, and one slow partition stopped 62,238. |
| Answer `conflict` against an open claim | False conflicts in 7,851 of 100,000. |
| Ask for a missing half sooner, at 3 ms instead of 10 | Worse: it makes needless reservations. |

The first two rows come from an earlier model, whose code was not kept. We had also feared that a join would make retries
reserve phantom funds, and it does: with each request sent five times, a hot account's p99 went from 10 to 20 ms. The debit
leader now drops a gateway's repeat of a request that it has just seen, which brought it back to 10 (in the model, that
memory is perfect).
