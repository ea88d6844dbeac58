# 49 Index each member's feed inside the archive, and make a cursor a list of counts

**Status:** Current. [78](78-changes-wait-for-reservations.md) changes how a cursor that is ahead of a replica is judged.

- Each member must read its own postings exactly once, from any node, although the archive holds all members' postings together.
- Index records in the archive itself lead to a member's postings, and a cursor is a count and a checksum for each partition.
- A live feed polls for a page every 20 ms. A statement follows an account's postings backwards, with skip links for busy accounts.

**The problem.** A member must get each of its postings once, from any node, after any failover, and at a cost that follows
its own postings. But the archive is one file for all members, is only appended to, and its pointers lead backwards.

## Finding a member's postings

| Option | Why not |
|---|---|
| Scan from a byte position, and filter | The smallest bank would read everyone's records. The cursor would name a byte, so a forged one could aim anywhere. |
| A file, or a table, for each member | A second thing to sync, ship, repair and bound. Entry 07 left rows in a tree for their cost. |
| Each posting points to its member's previous one | To read forwards from an old cursor, one must first walk back to it from the end. |
| **Index records in the archive itself** | Chosen. |

Only the last was built. After every 16 postings of a member comes a record of where they are, after every 16 of those another,
and so on. It follows from the log, so it is shipped, checksummed and repaired with no new code. The oldest 10 of a member's
5,000 postings take 13 record reads, and a quiet member's 5 among them take 5.

That made the cursor simple: **a count for each partition**. It means the same on every replica, a replica that is behind just
gives nothing, and no count leads to another member's posting. Two things are added. A keyed hash refuses a cursor that is
mistyped or another member's, which would otherwise skip postings in silence. And each count carries a checksum of all its
postings, because after an override the same numbers may go to other postings.

At first that checksum was of the last posting alone. Three seeds in 100,000 broke it: the last transfer was sent again after the
override, came to the same place with the same balance, and hid a different one before it. Each posting now stores the running
checksum, for four bytes.

## Live

A live feed is a loop of pages. Pushing from the replicas would be sooner, but needs subscriptions that survive failovers, and a
second path to get right. As it is, the simulator's pages are all there is to it, and a node keeps nothing for a follower.
All of a node's followers ask on the same 20 ms beat. The deciding thread only copies a few positions; another thread reads,
and keeps its blocks for the round, since everyone wants the same newest kilobytes.

All runs are 40,000 transfers a second with 140 followers. **The machine was busy with other work in every one** (its load
average was 30 to 57, on 32 cores). The lag runs from the payer's answer to the credit's arrival in the payee's feed.

| Run | Transfers: p50, p99 ms | Lag: p50, p99 ms | Reading threads, all six nodes |
|---|---|---|---|
| 3M accounts, 20 s, no feeds (twice) | 18.5, 48; 23.0, 67 | | |
| A reading waits for the appender's 10 ms rest, in a lull | 9.2, 17.7 | 26.6, 43 | 18% of a core, 316 wake-ups a second |
| The same, with no lull | 25.9, 150 | 33.8, 124 | 18%, 443 |
| A reading wakes the appender (kept) | 28.1, 97 | 28.8, 86 | 17%, 650 |
| That, with a beat of 30 ms | 35.3, 158 | 36.8, 120 | 14%, 353 |
| **Kept design; 30M accounts, 62 s, a cut-off every 30 s** | 10.1, 46 | **21.4, 40** | 16%, 663 |

The last run checked 4.7 million postings with no violation. It met the 50 ms for the lag, and missed the 20 ms for transfers; but
a bare round trip and sync had a p99.9 of 79 ms in it. These runs cannot say what feeds cost a transfer, nor the front and the
deciding thread: the noise was greater than the difference. Waking the appender was kept on the medians, and because it takes a
10 ms wait out of every page of a backlog.

We first bounded readings for each partition. One member asking for the same 1,000 postings again and again would then have
filled that bound and stopped everyone's feed. The bound is now each member's own. This was found by reading, not under load.

## Statements

An account's postings already point backwards, so a statement is newest first. The trap is that a cut-off is no prefix: a debit
of cut-off 3 may be posted after a credit of cut-off 4, and its stored balance then includes that credit. So a statement first
works out the closing balance, and runs its own balance back from there. Its rows always add up, and around a cut-off they may
differ from the balances in the feed.

**Reaching an old cut-off.** At first a statement passed over all the account's later postings, 4,096 for each page. For an
account with thousands of postings a second, that is over 100,000 empty pages a day later.

| Cure | Against |
|---|---|
| Each row remembers where its account's epoch began | 240 MB on every node, for the sake of a few accounts |
| Bisect the member's feed, and look for the account there | misses an account that is busy, but a small part of its bank's traffic |
| **Remember it only while the account keeps posting** | a pause of 2 to 4 MB of archive costs up to 16 more steps |

We built the last (`shortcuts.rs`). One in 16 of a busy account's postings carries the pointer, and the others grow by a byte. In
its test a page behind 199,000 later postings reads fewer than 64 records. The worst account is now one that posts every few
seconds, and needs some tens of pages for each day. The simulator's archives are too short for this, so we once ran it with a
stretch of 600 bytes: 800 runs passed, and with the change of epoch ignored, seed 3 failed.

Opening balances are not postings: a bank with a million accounts would have to read a million of them first, and they have no ID.
