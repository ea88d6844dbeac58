# 2362 Copies go faster to a site that has no votes

**Status:** Current. It follows [1570](1570-one-machine-keeps-the-link-busy.md). **Both targets are still missed:** 24 million confirmed payments would take about 85 s of the 60 allowed, and most seconds have a p99 over 50 ms.

## What must cross
A site that votes must have the whole history, so the archive must cross once: 259 bytes for a payment. With what arrives meanwhile and the accounts, 24 million are 7 GB.
That is 93 s at the old budget, and 60 s on a link of 1 Gbit/s that carries nothing else (calculated).

## The changes
| Change | Its gain |
|---|---|
| While no group has voters in the other site, copies may take 240 MB/s of the link, and not 80. They still yield to a queue. That site's machines send each other 320 MB/s, and not 128 | Alone, at 3 million behind: a partition took 3.6 s and not 4.6, but the whole rejoin only 39 and not 40 |
| The checkpoint is asked for earlier | No copy waited for an image, where each had waited 1.7 to 2 s. The copies were also longer, so that is not this change's alone |
| The site gets no votes until it has every partition ([liveness-2363](../bugs/liveness-2363-a-site-voted-while-it-was-still-copying.md)) | None was shown |

| `drill rejoin --confirmed --behind 12000000`, one run each | Release 9, on another day | All three |
|---|---|---|
| Caught up, s | 72 | **49.7** |
| p99 of the worst second, ms | 1,257 | 701 |
| Prompt holds that expired | 1,242 | 0 |

Other fixes came in between, and the feeds' are probably what saved the holds. [2360](../reports/2360-where-a-lone-sites-time-goes.md#after-the-changes) has this run's table. 24 million were not run.

## What failed, and wrong guesses
- We expected the early votes to explain the slow seconds. Without them, p99 was still 50 to 100 ms in the first 13 s of the copy, and mostly 100 to 500 afterwards. It rose with the bytes that the one disk was writing.
  The lone site's own threads are over 80% busy, so any stall becomes a backlog. We did not trace these seconds, and only separate machines can show what is left of them in production.
- The higher ceiling at first applied to entries too, which `returning_site_catches_up_within_its_rate_limit` noticed.

## Not built
| Idea | Why not |
|---|---|
| Compress the packed blocks again | Zstandard's level 3 with a window of 16 MiB saved 22% of one partition's sample, at 200 MB/s of a core. Level 1 with its usual window saved 9%, and level 9 over all six partitions 48%. It is the next step for a link of 1 Gbit/s, and needs a new request. In the lab the link is no longer the limit |
| A copy yields to its node's own log | No commit waits for that log any more. It would help only where the sites share a disk, and would lengthen the copy |
| Two copies at a time on a node | It would hide each image's 3.5 s in a short rejoin, and add a margin to [liveness-1190](../bugs/liveness-1190-a-recovered-site-resumes-just-too-late.md). A long one is bound by the disk |
| Vote first, and copy the history afterwards | The loss of the other site could then lose that history |

## What stands in the way
Each machine stored about 105 MB/s, on one thread that computes for three fifths of the time and otherwise waits for its fsyncs. The lab's one disk wrote 500 to 850 MB/s for all seven.
Six partitions of twice the size then take about 75 s, and the start and the end 10 more.

## The cost
On a link of under 2 Gbit/s, a rejoin now keeps a queue of about 3 ms. A lone site's commits meet it only if the way to the witness shares that link.
