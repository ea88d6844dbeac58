# 10 Authorize a transfer and look up its ID before anything is logged

**Status:** Current.

- A transfer could be answered `forbidden` and still settle, if its debit account was opened while the transfer was in flight.
- The gateway now checks who owns the account before it logs anything, so the ledger knows nothing of callers and a granted claim is never aborted.
- For deduplication, the archive is searched before the claim is logged, and a replicated window of recent decisions covers the time in between.

## The problem
In the modelled protocol a request carried its caller, and the debit partition answered `forbidden` if the caller did not
own the account. The model had no unknown debit accounts. Writing the real thing, we had to add them, and found a hole:

1. A member debits account X, which does not exist. The debit partition answers `forbidden`, which is final.
2. The home has granted the claim meanwhile, so the credit partition holds a lone vote and sends the `Reserve` again.
3. An operator opens X for that member in between. The second `Reserve` succeeds, and money moves.

The client was told that nothing moved, and something did. A late copy of the first `Reserve` does the same. We found this
by reading, not by a failing run: the window is a few milliseconds, and an import is just when it would open.

## Options
| | Closes the hole | Cost |
|---|---|---|
| Store `forbidden` under the ID | yes | Uses the ID up, which the contract forbids, and lets a stranger burn IDs |
| Stamp the request with how many accounts existed, and refuse newer ones | yes | A stamp in every vote, and the gateway must learn it first anyway |
| **Ask who owns the account before sending either half** | yes | One question to a replica |

## What we chose, and what followed
An account's owner never changes, so any replica that knows the account can say who owns it, however stale it is. Only
"no such account" needs a linearizable read. With three machines a site the replica is in the same process, and the
question is one hash lookup. With more, it is a hop inside the site.

This removed more than it added:
- The ledger knows nothing of callers. A transfer is its own key, and there is no `Forbidden` vote.
- **A granted claim can no longer be aborted.** So an ID is granted once in its life, and "at most once" follows from that
  one fact and the channels. The model needed a longer argument.
- A forbidden transfer writes nothing, and `forbidden` comes before `conflict`, so a stranger learns nothing about an ID.
- A gateway that sees an open claim sends nothing and waits, since the claim is sure to be decided.

## The second question: is the ID decided?
The archive may touch the disk, so it is asked before the claim is logged, and the claim carries the answer: "absent below
position p". The archive is the same bytes on every replica, so any replica's answer will do, and one lookup serves both
the gateway (a retry writes nothing) and the home.

Between the lookup and the apply the ID may be decided. The home therefore keeps its last 32,768 to 65,536 decisions in
replicated memory, and ignores a claim whose p is older than those. The chase then fetches a fresh one. The alternative was
for the leader alone to track what is between its lookup and its log. That saves each follower a hash insert, but rests P2
on a leader's memory, where this rests it on six lines that every replica runs (`ledger/src/home.rs`).

## `replayed` is exact
The call that won the claim is named in the ruling, so at most one call for an ID is ever told `replayed: false`, even when
the gateway itself had to send twice across a change of leader. It costs eight bytes in each vote.
