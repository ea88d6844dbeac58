# 155 Holds live with their payer, and a later step proves what it was derived from

**Status:** Current.

## The problem

Execution reads no disk, and a step may take only one trip across the link. So a gateway copies what a post or a return needs from the earlier steps. A disaster
recovery can execute those steps again with another outcome, and the copy is then false. A model of the design showed a return without an original.

## The basis

A later step names the digest of the decision that it follows. If its home has that decision in the dedup window, it compares them. The question is what to do if not.

| Option | Verdict |
|---|---|
| Trust the gateway | Fails in the model, and as a planted bug here |
| Trust any record before the window's start | Fails in the model. The lost history may have had a decision where the new one has none |
| Trust a record at or before the last decision that left the window | Sound, and it was the plan. But stored windows lack that offset, so it is unknown at the switch and after a restore |
| **Trust a record in the stable part of the archive** | Chosen. That part is the same in both histories, which is the real reason why the third option works |

Each partition keeps where its unstable epochs end. A gateway reads only stable records, so this delays nothing. The digest is keyed, since members choose what is hashed.

## Holds

The payer's partition keeps its open holds in a persistent map, by expiry. A hold is there exactly while its step 1 is undecided, so it can expire without a vote.
A post tests no funds, and is therefore compared with the hold itself.

- **Sums by account** lie beside the rows, in two copies that each read compares. We had planned a bit in the row. The row has no spare byte, and a stale bit could have come
  back from a shared checkpoint image. With no holds, a transfer tests two lengths.
- **Slots** are counted as each hold is granted, so the bound of 2^19 is exact. A member may have as many holds as there are free slots.

## Limits that remain

- **Every checkpoint writes all open holds,** even an incremental one. That is about 30 MB a partition when the slots are full (calculated).
- **Two clocks that are far ahead delay expiries for as long.** The ledger's time never goes back. A hold that is granted afterwards lasts until the true time has caught up,
  and the payer cannot cancel it. The payee can still post or void it. Every deadline before that time has passed.
  While half of the clocks are behind, the ledger's time stands still, and no hold expires either.
- **`verify` reads an archive that has returns again,** once for each four million of them, in up to 250 MB. A return is met only after the step before it, and no
  sketch can check a few decisions among all. Lookups in the ID index would do, but a backup has no index.

## The evidence

Each race has a scenario. The random comparison with the naive ledger has 300 more seeds, with every step, restarts, a recovery, a backup and a verification, and 300 with
forged steps. It found no error in the ledger. Its three disagreements were the reference's: it gave room to a leg that is declined, it sought members' own openings in the audit log, and it left out totals that had
cancelled to zero. Twice a change to the load lost a rare outcome that it had reached by luck, so the load now aims at those. All 15 bugs planted in these rules and in those of
[156](156-a-members-day-and-the-houses.md) are caught.
