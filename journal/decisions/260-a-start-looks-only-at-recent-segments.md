# 260 A start looks only at recent segments

**Status:** Current.

A start asked for the length of every segment, and listed their directory. A bare loop over a month's 500,000 files took 7 s, or 12 s at 3,000 reads a second.

| Option | Why not, or why |
|---|---|
| Rely on object storage | It bounds the files only where it is configured |
| List the directory, and ask for no lengths | It still grows, and misses a short file |
| **Look at the 16 segments before the checkpoint's end, and leave the rest to the scrub's thread** | The work is constant. That thread looks at 2,560 a second |

A missing old segment used to cost the node its checkpoint and every later segment. It is now damage like a flipped bit: its records are shown to nobody, and a peer supplies them.
The index still has its IDs, so none looks new. A disaster recovery still looks at every segment.

We have not timed a start with a large archive. Open files and the memory for runs needed no bound of their own. A segment is open only while it is used, and the number of runs grows with the
logarithm of the history. But each partition's share of the filters' memory was fixed at the start, so a new machine that began with one partition and gained five could take six times the budget.
The share now follows the partitions that the node holds.
