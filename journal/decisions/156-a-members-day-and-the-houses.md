# 156 A member's day and the house's: positions, listings, own accounts, declines, totals and withdrawals

**Status:** Current, except that [declines are now listed for every member](211-declines-are-listed-for-every-member.md). The options that lost were argued, and not built.

A bank that tried Meridian could not list its accounts, see its position, get a statement by date or find its declines. It needed an operator to open
or block an account. A cut-off gave no turnover, and money could not go back to the issuer.

## A member opens an account

A quota covers all partitions, so something must count across them.

| Option | Verdict |
|---|---|
| An admin operation, like an operator's change | The audit log stays in memory for ever, and members would make it grow |
| Each partition gets a share of the quota | Inexact. With a quota of 12 on six partitions, the third account may be refused |
| **Log it in partition 0, and use the three passes** | Exact, in one trip. The account's partition votes, partition 0 charges the quota, and pass 3 adds the row |

The quota is 0 until an operator sets one. A closed account does not give its place back, since its row stays. A member may take any free number,
also one that an operator meant to import, and only the quota bounds that.

## A member blocks an account

A late copy of an unblock must not lift a newer block. An ID for each call would have to be remembered for ever. So each account has a **revision**,
and a call names the revision that it makes. Only accounts that were ever blocked have an entry. Every checkpoint stores those, so they are rationed like
holds: one member can have 2^18 in a partition.

The two blocks are independent. An operator's unblock leaves a bank's own block alone, because lifting a fraud block by accident is the worse mistake.
The row's status is blocked while either holds, so a transfer tests nothing more.

## Listed declines

A decision lies in its ID's partition, which does not know the member.

| Option | Verdict |
|---|---|
| Scan the archive by time | A day at 40,000 a second is about 500 GB |
| The verdict names the member, and the ID's partition indexes the decision | It changes the messages of a plain transfer |
| **The debit's partition writes a record, in an index like the feed's** | About 50 bytes for each decline (calculated). That is 1.7% of the archive when 5% are declined |

A plain transfer was to keep its records, so the list is kept only for a member for whom an operator has asked. Making it the default is one line, if that
cost is accepted. A page says since when the list is complete.

## Reads

- **A live position** is logged, and every partition votes its sums. Adding up separate reads could give a position that never existed.
- **A member's accounts.** A list of each member's rows would take 120 MB a node. We list only the pages of 1,024 rows in which it has any, which takes at
  most 16 MB for 140 members and 30 million accounts (calculated). A call searches at most 64 pages.
- **A statement by time** follows skip links that form a Fenwick tree. Among 200,000 postings of one account, each of 2,000 times was found in under
  450 reads, which a test checks. An account that pauses for 2 to 4 MB of archive between postings has no links, and is walked, as it is for cut-offs.

## The house

- **A cut-off's totals** lie beside the cut-off, since a stored struct gets no new field. Fundings and withdrawals are summed apart, so that the members'
  nets add up to zero. The first period after the switch says that it is partial.
- **A withdrawal** is tested like any debit. It may use the overdraft, takes no held funds, and is refused for a blocked account, as a funding is.

## What we got wrong

The scenarios' ledger of one partition logs no receipts, so it stopped deciding after 65,536 transfers, without a word. The test of skip links had meant to
make 250,000. The new test noticed only because it reads every posting back. Both now have a window that is large enough.
