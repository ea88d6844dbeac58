# 10 Authorize a transfer and look up its ID before anything is logged

**Status:** Current. Since [113](113-deterministic-commit-in-epochs.md) there are no claims, and the gateway's checks come before the transfer's only log entry.

- A transfer could be answered `forbidden` and still settle, if its debit account was opened while the transfer was in flight.
- The gateway now checks who owns the account before it logs anything, so the ledger knows nothing of callers and a granted claim is never aborted.
- For deduplication, the archive is searched before the claim is logged, and a replicated window of recent decisions covers the time in between.

## The problem

In the protocol that we had modelled ([05](05-claim-and-reserve-in-parallel.md)), a request named its caller. The
debit's partition answered `forbidden` if the caller did not own the account. The model had no debits of accounts that
do not exist. When we wrote the real code we had to add them, and found this race:

1. A member bank debits account X, which does not exist. The debit's partition answers `forbidden`, which is a final
   answer.
2. Meanwhile the ID's partition has granted the claim on the ID. The credit's partition therefore holds one unmatched
   vote, and sends the `Reserve` request again.
3. Between the two requests, an operator opens X for that member. The second `Reserve` succeeds, and money moves.

The client was told that nothing moved, and something did. A delayed copy of the first `Reserve` has the same effect. We
found this by reading, and not by a failing run. The race lasts only a few milliseconds, but an import of accounts is
just when it would occur.

## The options

Each of these removes the race.

| Option | Cost |
|---|---|
| Store `forbidden` as the ID's outcome | It uses up the ID, which our contract forbids, and it lets a caller who owns nothing use up other banks' IDs |
| Stamp the request with the number of accounts that existed, and refuse newer accounts | Every vote carries a stamp, and the gateway must first ask for the number anyway |
| **Ask who owns the account before sending the claim or the reservation** | One query to a replica |

## The choice, and what followed from it

An account's owner never changes. So any replica that knows the account can say who owns it, however stale that replica
is. Only the answer "no such account" needs a linearizable read. With three machines in each site, the replica is in the
gateway's own process, and the query is one hash lookup. With more machines, it is one hop inside the site.

This removed more than it added:

- The ledger knows nothing of callers. A transfer is identified by its own content, and there is no `Forbidden` vote.
- **A granted claim can no longer be aborted.** An ID is therefore granted only once, ever. That one fact, with the
  exactly-once channels between partitions, shows that a transfer takes effect at most once. The model had needed a
  longer argument.
- A forbidden transfer writes nothing. `forbidden` is also checked before `conflict`, so a caller who does not own the
  account learns nothing about the ID.
- A gateway that sees an open claim on the ID sends nothing and waits, because the claim is sure to be decided.

## Deduplication: has this ID been decided already?

Decisions are kept for ever in the archive ([07](07-append-only-archive-and-shared-log.md)). A search of the archive may
read the disk, so it is made before the claim is logged, and not while the claim is applied. The claim carries the
result: "this ID is absent below archive offset p". The archive has the same bytes on every replica, so any replica may
do the search. One search serves both the gateway, so that a retry writes nothing, and the ID's partition.

The ID may be decided between the search and the moment when the claim is applied. The ID's partition therefore keeps
its last 32,768 to 65,536 decisions in its replicated state, as a deduplication window. It ignores a claim whose offset
p is older than that window. The credit's partition then asks for the missing vote again, which causes a fresh search.

The alternative was for the leader alone to track the decisions between its search and its log. That saves each follower
a hash insert. But promise P2, that an ID takes effect at most once, would then rest on one leader's memory. With the
window, it rests on six lines that every replica runs (then in `ledger/src/home.rs`).

## The flag `replayed` is exact

An answer has `replayed: false` if this call decided the transfer, and `true` if it repeats a stored outcome. The
decision names the call that won the claim. So at most one call for an ID is ever told `replayed: false`, even if the
gateway itself had to send the transfer twice across a change of leader. This costs eight bytes in each vote.
