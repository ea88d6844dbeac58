# 308 A folder's objects are written in steps

**Status:** Current. It extends [163](163-old-history-in-object-storage.md).

With object stores, a lab had stalls of 41 to 53 ms, and 0.35% of the transfers in `long-history` were late ([290](../reports/290-speed-and-long-history-at-full-size.md)). The suspects were the stores' writes, and six replicas deleting one segment at once.

A bare probe made synchronous writes of 4 KiB beside each kind of work, seven times in turn, on a busy machine. The table has its longest write in each, in ms.

| Beside | Median | Worst | The work took |
|---|---|---|---|
| Nothing | 9.1 | 20.0 | |
| Six deletions, 2 MiB at a time | 9.6 | 18.1 | 470 |
| Two objects of 34 MiB with one fsync each, as the library writes them | **36.0** | 47.9 | 60 |
| ... with an fsync after every 256 KiB | 6.6 | 14.4 | 260 |
| ... and a rest of 1 ms | 7.4 | 17.1 | 430 |
| **... with the rest, but only beginning each step's write-out** | 7.1 | 24.9 | 180 |

So it was the writes. We chose the last way because it is the quickest, and costs a distant mount no round trip for each step. One uploader has 0.7 s for an object at 250,000 transfers a second.
The library has no hook for it, so `objects/src/folder.rs` does the writing. It also fsyncs every directory above the object, which the library did only for those that it had just created.

An upload to S3 is not paced. Neither is the reading back, and both may cross the link between the sites. We have not measured what that does to a link of 1 Gbit/s.
