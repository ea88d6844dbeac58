# 247 A new machine votes before it has the old history

**Status:** [Undone](../bugs/replication-2423-an-emptied-node-voted-without-the-old-history.md). The gap and its backfill remain for the object stores, and for disks of release 9. It replaces the skipping that [163](163-old-history-in-object-storage.md) had planned.

## The problem

A state transfer copied the whole archive and rebuilt its index before the replica could vote. That took 2.8 s for each million IDs, which is three days for a month at full load.
The site had no spare voter meanwhile.

## The design

The fetch leaves a *gap* in the archive, and installs the checkpoint. A backfill copies the source's runs of the index, and then closes the gap from its start.

| Question | Options | Chosen, and why |
|---|---|---|
| Which way to fill | Downwards needs only one number, beside the watermark | **Upwards.** Records can be parsed only forwards, a matching prefix is kept, and the watermark simply eats the gap's start |
| What a reader sees | A new error, which every reader must handle; or zeros | **Zeros,** never noted as damage. Every reader already refuses bytes that are no record, so one that we forgot still cannot give a wrong answer |
| Why no old ID is called new | A flag that lookups test | **No flag.** The index vouches only as far as its chain reaches, and the chain cannot cross the gap without a peer's runs. The existing path for an unreadable archive asks the next replica |
| The index | Rebuild it, which needs all the records first and wrote 126 MB/s | **Copy the runs,** a seventh of the bytes. The gap ends within the source's runs, or the index would wait for the gap's last records |
| The thread | One of its own | **That of the fetches.** Reports then reach the node in order, a fetch goes first, and the two share one rate |
| Who may skip | Any replica that is far behind | **Only one without a checkpoint, from a whole neighbour.** See below |

Letting a returning site's second and third replicas skip would make `rejoin` cheaper. But a replica that was an old whole copy would become a new partial one. The loss of the other site and of
one more disk would then need a backup, where today it needs a recovery. A wiped replica has nothing to lose. And the first copy across the link is always whole, so a site that votes has the history.

Any replica skips what the source has given to the object stores. That gap closes when the replica has the index, has reached the stores, and takes the source's watermark.

## What counts a partial replica as less

- No replica of its group moves, and a move ends only once a *whole* neighbour has its last entry.
- A dead machine is not replaced while its site has only partial copies. They fill across the link, and the replacement then goes through.
- A recovery keeps it only if a whole survivor's checkpoint covers the gap. Its log does too, if that has the receipts from which to replay it ([replication-78](../bugs/replication-78-a-recovery-gives-up-a-copy-that-it-could-fill.md)). Giving every partial copy up was simpler, and would have
  lost transfers that only that voter had in its site.

## What failed

- One run of the index has a random length, and a fetch defers only from 8 MiB. Two tests passed by luck, and later failed for want of a gap. They now make two runs.
- Runs gained a lineage while this was being built. Joining by key and span alone would have sought dropped IDs in the wrong segments.

## Limits

- While the index is being copied, a neighbour looks up the IDs of this gateway's transfers, which adds a hop. Scans take that hop until the gap has closed.
- The IDs that arrive during the copy of the index are indexed here afterwards, at full speed.
- If every whole copy is lost while partial ones vote, the ledger goes on, and the status only says that history is missing. The cure is `meridian backup fill`, or a restore if no backup reaches beyond the gap.
- The simulator models the gap and the index's state, but not the skipping of offloaded segments, which only the store's tests cover.
