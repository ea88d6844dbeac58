# 360 A record starts only where the ledger says so

**Status:** Current.

## The problem

Two archives are compared by their last 168 bytes. If those differ, each side must find out whether it has damage there, and no record need begin at that offset.
A backward search took a member's ID for a record: [storage-200](../bugs/storage-200-a-transfer-id-passes-for-an-archive-record.md).

## The options

None was measured.

| Option | Why not |
|---|---|
| Mask the records, or key their checksum | The archive is kept for ever, also in objects and backups, so every old record would stay open to it |
| Demand a chain of records that ends at a known end | A member makes consecutive records, so it only raises the price. And no chain crosses the damage |
| Walk from a run's edge or a checkpoint's end | A merged run can cover terabytes |
| A file of landmarks | A new format, which old data lacks |
| **Walk from a decision that the index lists** | Chosen |

The index holds the offset of every decision, in the order of a keyed hash. So any 1,024 pages of a run are a fair sample, with a start for every 4 MB of a terabyte (calculated).
The walk is made only after two fingerprints have differed, and a new request asks the peer for it.

One search is left, in the check that a repair changes no valid record. It can only refuse.
