# 96 Tell log corruption from a torn write, and verify checkpoints before a recovery

**Status:** Current for the checkpoints. [171](171-our-own-log.md) replaces the log's part. It corrects [22](22-state-transfer-copies-the-archive-first.md) and [87](87-offline-recovery-with-a-new-ledger-id.md).

- A zeroed page in the newest file of the write-ahead log passed as a torn write. The log now counts as damaged if an intact batch follows the unreadable one.
- A checkpoint with a damaged body passed a recovery's planning. A recovery now verifies the checksums of what it decides from.
- At worst the first check takes about 0.2 s at a start after a crash. The second takes under a second for 30 million accounts.

## The problem
A reviewing model damaged survivors' folders on real processes. With one zeroed 4 KiB page in the middle of the newest log file, `meridian recover`
said that no acknowledged transfer can be lost, and thousands were. raft-engine cuts the newest file at the first batch that it cannot read.
We knew that, and had accepted it because replication tolerates one old disk. But a recovery may rest on a single disk. An ordinary start
was worse: it cut the file, which destroyed the evidence, and the folder still claimed to be whole.

With one flipped bit in the body of a checkpoint, the plan was made from the headers and the log. The only full replica then found the damage
when it started, and set its log aside. The folders had been converted by then, and the new ledger never served.

## The log
| Option | For and against |
|---|---|
| Use the engine's strict mode | Every crash that tears a write, or leaves allocated space, would cost the node its data |
| Store the synced length in a second file | It is exact, but it doubles the syncs on the path of every transfer |
| Follow the batches' lengths beyond the cut | It is quick, but a zeroed page destroys the lengths |
| **Try every offset beyond the cut for an intact batch** | It costs nothing while the node runs. It repeats the engine's format, whose version is pinned |

The check runs where the engine asks our file layer to cut a file, so a start and a recovery share it, and it comes before anything is cut.
A start takes the existing path for damage: it sets the log aside and rejoins as an empty disk.

Three things look like a later batch and are not.
- **A reused file still holds its earlier batches.** Their checksums include another file's sequence number, so they are not intact.
- **A power loss may keep the later part of what was not synced.** Appends were already synced one batch at a time. But when the engine
  copies entries forward, it may write several batches before a sync. We now sync each of those too. The alternative was to exempt those
  files, which can hold the only copy of a quiet group's entries and of the node's own state. No test cuts the power to show this sync.
- **A running node appends while a dry run reads.** The reader then looks at the cut again, and finds that the batch there is now intact.

We had assumed that the engine cuts only the newest file. It also drops the last batch of an older file if that batch's entries are damaged.
Such a file was synced before the next was created, so any cut in it is now damage.

The worst case is a crash just after a 64 MiB file was reused. Reading and searching 63 MB of stale batches took 177 to 265 ms in a
development build on a heavily loaded machine. It runs beside the loading of the checkpoints. A clean stop leaves nothing to search.

## The checkpoints
| Option | For and against |
|---|---|
| Load each checkpoint, as a start does | It needs the memory of a second node beside one that may be running |
| Verify in every reading | A recovery reads each folder about a dozen times |
| Verify only once the folders are sealed | The dry run would be wrong, and the operator would hear of it only after the nodes were stopped |
| **Verify the checksums when inspecting and after sealing** | The verdict and the plan come from these two steps. That is two passes, or three if nodes run |

Each partition has its own thread. With 30 million accounts a survivor had 450 to 490 MB of checkpoints. We timed a dry run over five such
survivors and the witness, all on one heavily loaded machine, three times each way. It took 1.0 to 1.3 s before and 1.0 to 1.8 s after, with
about 0.25 s more CPU time. It took 1.7 s with the checkpoints dropped from the page cache. A disk that reads 125 MB/s would add 4 s, once.
We did not repeat the whole drill of [94](../reports/94-recovery-drill.md).

The same review found that a dry run opened checkpoints for writing, and so could truncate a replaced one that its node was still sending to
a peer. It now opens them only for reading.

## Limits
- The search cannot find damage that reaches the end of the log, such as a shortened file, because that is what a torn write looks like.
- The checksums are not secret. A member who knows the layout could try to place bytes that form an intact batch among its own transfers.
  If those lay beyond the cut after a crash, the node would set a sound log aside. We have not tried to build such transfers.
- A recovery checks that no segment of an archive is missing, but reads none. Damage inside one is repaired from a peer later, if one has it.
