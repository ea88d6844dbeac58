# 1571 `verify` reads an archive once, too

**Status:** Current. It extends [1301](1301-a-backup-is-checked-in-one-reading.md), and leaves [552](552-verify-compares-every-id.md) as the search for when there is no room.

- `meridian verify` read a partition again for each 17 GB and for each four million returns, so its time was quadratic.
- It now sorts the same clues as a backup's check, with the same code. A proof follows its own leads, since a node has released the image by then.

A running node keeps the clues in a nameless file in its data directory. It fsyncs each 256 KiB and frees the file gradually, so that its log meets no burst.
If less than 32 GiB or a quarter of the disk would be left, it warns and reads as often as before. **So a node whose history is mostly in object storage may still take quadratic time.** One reading for each share of clues that fits would soften that, and was not built.

## Times

One partition had plain transfers and no returns. The machine was overloaded, so these are seconds of a processor in user mode, from release builds. Every run is listed.

| | About 2 million transfers | About 9 million |
|---|---|---|
| Archive that `verify --data` read | 380 MB | 1,650 MB |
| ... before | 3.3, 3.2 | 24.3, 28.7 |
| ... now | **4.4, 4.8** | 16.9, 16.7 |
| A backup of 429 and 1,709 MB: `backup check`, which a restore runs | 6.8, 7.5 | 28.9 |

Both now take about as long for a byte at either size. A small archive without returns takes 40% longer than before, probably because every decision is hashed for a return that might follow.
On the running nodes the larger run found too little room, took the old way, and gave the right verdict. So no running node has yet sorted clues on its disk.
