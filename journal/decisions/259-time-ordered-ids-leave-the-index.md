# 259 Time-ordered IDs leave the index for a table in each object

**Status:** Current. It extends [163](163-old-history-in-object-storage.md) and [213](213-time-ordered-ids-skip-old-runs.md).

## The problem
With the archive in object storage, the index still adds 24 bytes a transfer to every disk: 300 TB in ten years at full load.

## Options
Only the last was built. The others' figures are calculated.

| Option | Why not, or why |
|---|---|
| Upload the runs | Each replica has its own key and its own cuts, so that is six copies, with a catalogue, a refill and a watermark of their own |
| Search the archive by time, with no index | Allowing a stamp to be 7 s late already makes each old lookup read 8 MB |
| One more object for each segment | It needs its own upload, probe, refill and restore |
| **A table of 2 MiB at the end of each segment's object** | It costs 6% more storage. Whatever protects the segment protects the table, and the other site's digest covers both |

## How a stamp finds its table
Each flush stores a mark: the latest stamp that is not from the future, and the archive's length. A stamp's home is the segment of the last mark that is not later. The flush flags the IDs whose
records lie within eight segments of their home, and a merge drops those once their run is wholly below the watermark. Any other ID stays, as a random one does.

- **The reach is in segments, and not in time.** So an absent ID costs at most eight requests at any rate, and a quiet ledger allows weeks.
- **No ID widens the search for another.** With a range of stamps for each segment, one member with a slow clock would.
- **"The future" is judged by the ledger's time too.** By the clock alone, a rebuild would take an old, odd stamp for the present, and flag nothing after it.
- **A run has a hash of all earlier marks.** A new machine copies runs from its peers. After other marks, a run's dropped IDs would be sought in the wrong place, and look new.
- **Flagged IDs do not make a run old.** Eager merges would keep moving its end above the watermark, until it covered eight times `keep_local`.
- **A full bucket is no error.** The search reads the records after its last entry. That takes a segment with 70% more decisions than the contract workload's.

## Measured
One run of each at 40,000 transfers a second, with a million accounts and two partitions, on a quiet 32-core machine. Neither had a violation or a miss.

| `long-history --seconds 150 --keep-local 100MB`: peaks of a node, in MB | First third | Second | Last |
|---|---|---|---|
| Disk | 702 | 1,015 | 995 |
| Index | 45 | 124 | 111 |
| Memory | 502 | 504 | 506 |

p99 was 6.9 ms. In `object-store-down --seconds 50`, two objects were refilled in 1.2 s. p99 was 7.3 to 7.9 ms before, and 6.8 to 7.2 with both stores stopped for 25 s. In the run's last, partial
ten seconds, while the uploads caught up, it was 28 ms.

## Limits
- A new ID whose stamp is older than the local history needs the stores. After ten years, so does one in 14,000 IDs of 128 random bits. A UUIDv4 never does.
- The marks stay: 16 bytes for 80,000 IDs, which is 2.5 GB in ten years at full load.
- Runs of earlier releases have no flags, and keep their IDs. Deleting the index rebuilds it with them.
- The simulator has no index, so only the store's tests and the drills cover this.
