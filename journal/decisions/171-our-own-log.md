# 171 Our own write-ahead log, on prewritten segments

**Status:** Current. It replaces [40](40-split-the-log-into-groups-of-1024.md) and the log's part of [96](96-tell-log-corruption-from-a-torn-write.md).
[172](172-one-fsync-with-stamped-sectors.md) explains its single fsync, and has the measurements.

## The problem

raft-engine no longer did much for us. We already had our own records, checksums, manifest and salvage. Three files, 493 lines, only worked round the library:
they hid failed fsyncs from it, repeated its private parser, and invented a group for every 1,024 entries. A start and a salvage read the log in two different ways.
Its files grew until the log had 1 GiB, so most fsyncs also stored metadata. And it owned the bytes on the disk, which a single fsync needs to control.

## The design

The salvage was already a log without the library: find the records, take the last manifest, and look up the entries that it lists. That is now the only reader.
Nothing is replayed, which removed more than we expected.

| Question | Options | Choice |
|---|---|---|
| The index | A deque for each group reallocates on the thread that fsyncs, which is why 40 existed. A B-tree frees thousands of nodes at each compaction | **An append-only list in each segment.** The manifest says what is live, so replacing and compacting cost nothing |
| Freeing | Oldest first, as a replayed log must | **Any segment without a live entry.** An idle node needs no purge heuristics |
| A quiet group's entries | A second queue of files | **Copied into an ordinary write,** byte for byte, from segments under an eighth full, in a log of over 32 segments |
| A torn tail | Cut or blank it, and reuse its number. If that fsync fails, two attempts can mix | **Never touched.** Each process begins a new segment, with a higher number for its first write |
| A segment's length | Fixed. Every lab node would write 96 MiB at its start, and every restart would abandon 32 MiB | **2 to 32 MiB, growing with the log** |
| No segment is ready | Wait for the paced thread, or grow a file | **The write makes a short one itself.** That also serves offline commands, and writes longer than a segment |
| Reuse | Blank the file again, which doubles the bytes | **Rename it.** Its sectors then have an old number. It is read once first, and deleted if one is damaged |
| A fallback's copy | Writes waited for it | **It pins its segments,** and writes go on |

The manifest now says from which write on an entry can have been stored, for each run of entries. Before, it said so only for the last time that the log was cleared.
A fork's replacement has the same index and term, so a salvage could bring back the entry that it had replaced. That was found by reading, and
`a_damaged_entry_is_not_replaced_by_the_one_of_the_same_term_that_it_has_replaced` covers it. The hash chain would not have helped: it covers a payload's first 64 bytes.

Damage to something out of date no longer causes a salvage. Damage to the last manifest keeps the earlier writes, with an unknown end, where it sometimes cost the whole log.

## The migration

The records are unchanged, so `meridian migrate` searches the old files for them, and writes a new log as a salvage does. The old `node-state` tells a torn last write
from a damaged one. We rejected converting in place, since a second directory and two renames were already tested against power losses.

## What went wrong on the way

- A log whose segments were all missing was salvaged into an empty one, and its checkpoints then passed for an old disk. Two existing tests caught that.
- Every restart abandoned the rest of a segment. Fifty power losses in ten minutes left each node with 1 GiB of nearly empty files. Such segments are now copied forward at once.
- A torn write's records stay in its file, and we had judged them harmless. They were not: see [storage-61](../bugs/storage-61-a-dropped-writes-entries-come-back.md).
- A new test never ended, because entries that their own write compacts are not stored at all.

## Not done

[storage-4](../bugs/storage-4-one-flipped-bit-discards-every-log.md) stayed open until [361](361-damaged-logs-are-pieced-together-by-hash.md).
