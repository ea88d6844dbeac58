# 226 What another member's use of payments may change for you

**Status:** Current. The options that lost were argued, and not built.

## The problem

Payments let one member change what another gets. A review found three such cases, and showed each on a lab: a payer cancelled its hold
([ledger-65](../bugs/ledger-65-a-payer-could-cancel-its-hold.md)), an earlier library read a posted hold as declined
([clients-70](../bugs/clients-70-an-earlier-library-read-a-posted-hold-as-declined.md)), and a payer widened the payee's CSV
([clients-71](../bugs/clients-71-another-member-could-widen-a-statements-csv.md)).

## A member's block and an open hold

| Option | Verdict |
|---|---|
| Keep the rule, and withdraw "the payer cannot cancel" | A payee could not deliver goods on a hold, which is what a hold is for |
| Refuse a block while the account has holds | A busy account could never be blocked, and a fee's account does not know of holds |
| The post ignores the block of the debit account alone | Our first idea. The payer adds a fee of 1 to another of its accounts, and blocks that |
| **The post heeds no member's block but the payee's** | Chosen. The payee could void anyway. Operators can still stop everything |

The price is that money can leave or reach an account that its member has blocked, for holds that were granted before the block. A plain transfer tests nothing more.

## A lookup

| Option | Verdict |
|---|---|
| Step 0's outcome | Earlier libraries say "declined" of money that has arrived |
| A flag in the query, without which an open hold is unknown | Every layer must carry the flag, and a new program that forgets it is told less than the truth |
| **The post's outcome, and a new kind of reply for an open hold** | Chosen. An earlier library says "no answer" until the hold has ended, and then the truth |

## CSV

[209](209-payments-in-the-protocol.md) added the columns when a posting needed them, which only moved the break to a day that another member chooses. Now the reader asks.

## What remains

A return's postings have the original's ID. A program that keys its postings by transfer and account must therefore change before the switch, as the changelog says.
