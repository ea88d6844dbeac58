# 268 The audit log lies in the archive, and has every act

**Status:** Current, from rules 4. It replaces the part of [52](52-idempotent-admin-operations.md) that kept the log in memory.

## The problem
In a trial, one operator opened accounts with 40.9 billion, and the audit log showed no amount. His debit of a member was named only in one node's text log.
Recording more would have made [storage-13](../bugs/storage-13-the-audit-log-stays-in-memory.md) worse. We chose by reasoning, and built one option of each table.

## Where old IDs are found
| Option | Verdict |
|---|---|
| Keep only the IDs in memory | It still grows for ever |
| A fixed table of hash chains through the archive | Each new ID walks a whole chain, which may lead into object storage |
| **The transfers' ID index, under two step numbers that no payment has** | Chosen. It reuses the filters, the lookups and the dedup window, with that window's rule for recoveries |

Entries and cut-offs are stored in pieces of 64 bytes, under an index like a feed's. What was written before the switch stays in memory, and stops growing.
Moving it would have put up to a million records into one epoch.

## How the ledger knows that a payment is an operator's
| Option | Verdict |
|---|---|
| A flag or a name in each request | Every member's transfer pays for it, and old receipts change |
| First record the intent in partition 0, and then pay | The log has no outcome, and has payments that were never made |
| **A second command, the mandate, in the same batch** | Chosen. The debit's partition reports the outcome exactly once |

The mark in a feed is a small record of its own, to which the feed's index points. So no posting changed its form, but a statement cannot show the mark.

## Acts that must work without a quorum
A node keeps a note in its policy file until the log has it. Our first idea was that only the node which took the call would do so. But a revocation outlives that node,
by gossip, and its record would not have. So every node derives the same notes from each change of its policy, and the ledger deduplicates them.

Three ways to hide an act turned up while we designed it, and shaped it:
- A note's ID can be foreseen, so an operator could use it up with a harmless change. Notes therefore have keys of their own.
- With a fixed serial number for the node's own calls, an operator could revoke that number. They use the node's certificate.
- A backup's reader could reuse its tag for ever. Reads are noted again in each hour.

## What remains
A backup, a verification and a change of machines are noted at one node only. The last is saved a moment after the call has begun, and not before.
A revocation by name makes one entry for its range, and one for each certificate that the command knew. The entry of an operator's or a node's has the serial number, but not the name.
