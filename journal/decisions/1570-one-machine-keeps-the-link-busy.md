# 1570 One machine keeps the link busy while its site catches up

**Status:** Current. It follows [1321](1321-a-site-that-is-far-behind-copies.md).

**The targets of 45 s and a worst second of 50 ms have still not been shown.** The run before these changes had a quiet host. The only run after them had one that withheld 6 to 12 of its 32 cores for most of the time.

## Where the seconds went

One run of `drill rejoin` at `c4baa6b2`, with [probes](../experiments/rejoin-probes/README.md), took 54.7 s. Its worst second had a p99 of 52 ms, and most had 20 to 28, as a lone site has anyway.

| Seconds | |
|---|---|
| 4.5 | The start, until the first copy began |
| 28 | The link's budget, for 2.1 GB |
| 6 | **The link stood idle,** while two machines that had each brought a partition copied from each other |
| 4.5 | It stood idle within the copies: 0.7 s of each waited for the image to be stored. Appending took 4.1 to 4.9 s of each 5.5, half of it in fsyncs |
| 7.7 | The last partition's copy within the site |
| 3.3 | The rest of the logs, and the 2 s for which a site must stay caught up |

## The changes

No change was timed alone.

| Change | Its gain |
|---|---|
| Among neighbours with about as much to copy, the order is the same in every group, and a copy across the link goes first | The 6 s. In the later run a copy was crossing the link from the first to the last, and a scenario demands that |
| A site without voters stays on its copy in a stall | In a scenario, a stall of 0.4 s sent it 13 MB, and now under 1.5. The later run had a stall of 757 ms, and that site's logs wrote 0.8 GB, where the quiet run's wrote 1.0 |
| A copy is fsynced after each MiB, and not each quarter. A neighbour sends 128 MB/s, and not 80 | Once the host had calmed, four copies within the site took 3.7 to 4.4 s, against 5.1 to 7.8 before. Appending took 2.7 to 3.0 s of them |
| The checkpoint is asked for earlier, and the link's pace makes up for 2 ms | **None was seen.** The wait for the image was still 0.4 to 1.1 s |

| 24 million behind, at 40,000/s | Before | After |
|---|---|---|
| CPU that the host withheld | 15 s | **807 s** |
| Catching up | 54.7 s | 58.8 s |
| ... after the link's last byte | 12.0 s | 9.4 s |
| p99 in the worst second | 52 ms | 423 ms, in the first |
| Violations | 0 | 0 |

On a quiet host the parts add up to about 45 s (calculated), so it may still miss. A run with `--confirmed` was ended after 226 s for lack of time, and gave no figures.
The lone site is [overloaded](../reports/1203-the-redesigned-node-at-full-size.md) by 40,000 confirmed payments a second with or without a rejoin, unless later changes have mended that.

## Wrong guesses

- That the budget shrank for lack of CPU. It allowed 65 to 75 MB/s throughout the quiet run.
- That the ID index was the limit. No copy waited for it, although it writes a fifth of the bytes.
- That the flood of entries explained the slow runs. The quiet run had none.

## Not built

| Idea | It would gain (calculated) |
|---|---|
| Beginning the next copy while the last one's image is stored | 4 s |
| A budget of 100 MB/s, which leaves a link of 1 Gbit/s less room for live traffic | 6 s |
| Passing a partition on to the neighbours while it arrives. Its bytes are not yet confirmed, and so are shown to nobody | 4 s |
| Larger memtables during a copy | 1.4 of 14 GB written |

## Restarts with 30 million accounts

Each is one run, timed from the start of the processes. The limit is 6 s.

| Before the kill | Commit | Loaded | Service |
|---|---|---|---|
| 3 s of 40,000 plain transfers a second | `c4baa6b2` | 2.6 s | 4.0 s |
| 10 s of 40,000 confirmed payments a second | `c4baa6b2` | 2.4 s | 5.2 s |
| 40 s of those, on a host that withheld up to 9 cores | `dbda765b` | 2.5 s | **6.03 s** |
| The rejoin's 27 million transfers, in 107 files of checkpoints | `dbda765b` | 2.7 s | `meridian lab up` returned after 4.4 s, with no transfer sent |

After both restarts under payments, the backlog took 15 to 20 s to clear. In the second, 10,214 holds expired that were answered promptly. A profile of a start is flat, apart from a third for the first touch of memory.
The replay of payments is what is left to shorten, by counting the archive's bytes towards a checkpoint. A low rate has not been timed at this size.
