# 1550 The archive's codec checks nothing as it packs, and the scrub does not unpack

**Status:** Current. It amends [1300](1300-packed-archive.md), whose blocks, files and comparison stay.

- Every node packs every record, which had cost 16 µs for a transfer and 32 for a payment over the six of them.
- The codec now takes 29% less time for a transfer and 38% less for a payment, and a payment's records take a tenth fewer bytes.
- **We aimed at several times less, and missed.** What is left is spread evenly over the fields.

## What the store's threads did

This is a profile of 40,000 transfers a second on a busy machine, in µs for a transfer over all nodes. Only half of the appender's time was the codec's.

| The codec | Copying | The ID index | System calls | Other | The scrub, on its own thread |
|---|---|---|---|---|---|
| 7.0 | 1.3 | 0.8 | 2.8 | 2.1 | 3.4 |

Nobody had counted the scrub. It reads 2.6 MB a second at any load, which is a third of what is written at this rate, and it unpacked and decoded all of that.

## The codec

These are archives from `meridian bench` with a million accounts, after the openings. The bytes are those of all six partitions, for 159,000 transfers and for 108,000 payments
of a lab that was overloaded. The times are those of a partition without a hot account, which has three quarters of the mean. Each is the least of three runs, side by side on a busy machine.

| | Transfer: before | After | Payment: before | After |
|---|---|---|---|---|
| Bytes | 74.3 | 73.6 | 289 | 259 |
| Packing and comparing, ns | 484 | 345 | 1,793 | 1,099 |
| Unpacking, ns | 193 | 150 | 705 | 466 |
| One record, µs | 9.2 | 7.8 | 12.2 | 7.8 |
| Instructions in the three main functions, for a record | 2,010 | 1,430 | | |
| Mispredicted branches there, in Valgrind's model | 5.4 | 2.0 | | |

The changes were made together, so none has a figure of its own.

| Change | Why it is safe, or what it costs |
|---|---|
| Packing checks no implied field and no bound. A place beyond the block wraps around | The block is unpacked and compared anyway |
| A record's choices are bits in fixed places, in one or two bytes | Fewer bytes too |
| A payment's ID, accounts and amount are seen together or not at all | A second leg stores the ID again |
| A number that is far from the others is stored whole, and a code's width is fitted to 32 samples | One unknown account no longer widens its column |
| References go eight letters at a time: four bits each if they are hexadecimal, and otherwise seven | This is the payment's tenth. A block whose references all have a small alphabet of other letters gets longer |
| The time and the cut-off are compared and copied as bytes | |

**The first guess was 630 instructions for a record.** Taking a number out of postcard's form or putting it back costs 20 without `pext` and `pdep`, a record has five, and a column costs 50 more for each.

The first version left one block in 200 as it was. Two accounts had shared a slot of the hash table, so one had two places, and a repeated payment led to the older balance.
The comparison caught every case. `a_block_is_packed_whichever_of_its_accounts_share_a_slot` fails without the fix, which its first two forms did not.

## Around the codec

| Change | Gain |
|---|---|
| The scrub checks a packed block's CRC, and the record that lies across each edge. It reads every record of a block that was stored as it is, and everywhere while any damage is noted | Most of its 3.4 µs. It was not measured by itself |
| The appender works every 25 ms and not every 10, and joins a partition's batches | About 1 µs (calculated) |
| A lookup keeps the segment open between its prefetch and its read | 32.1 → 24.0 µs for an old retry, in a debug build on a busy machine |

In that build a cached record took 2.3 times as long from a packed file as from a plain one, and an old retry 2.8 times. In 1300 those were 3.9 and 5.1.

The scrub no longer notices an intact record of an unknown format in an intact block. Only a later release could have packed one, and any reader of it still stops the node.

In [the runs on an idle machine](1551-fewer-epochs-at-the-contracts-rate.md#the-runs) the appenders, with the kernel's share, took 9.3 µs for a transfer and 25 for a payment, and the scrub under 1.
In 1203 the appenders had taken about 42 for a payment.

## What was not done

| Option | Why not |
|---|---|
| Keep 128 KiB in memory before packing any | Built, and taken out. A restart then loses more than the unfinished block, on which a scenario rightly relies. Longer rounds gain most of the same |
| No comparison, or one at only some replicas | It is 45% of the time. But unpacking computes the records' checksums anew, so a fault would give wrong records that look valid |
| One node of each site packs a block, and sends it to the others | At most 3 µs are left to gain, less 1 for sending (calculated), and the path to the disk would depend on a peer |
| No model, and only whole bytes | About 103 bytes for a transfer (calculated), where the index leaves room for 89 |
| A quicker level of `zstd` for receipts | Compressing is half of that thread's time, but [level -1](1280-receipts-are-packed-on-another-thread.md#compression) would write 100 bytes more for a payment. The rest is the reading back, which is a safety check |
