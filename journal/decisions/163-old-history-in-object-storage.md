# 163 Old history moves to object storage

**Status:** In the product. It was designed first, with its storage layer as two patches. [What building it changed](#what-building-it-changed) lists where
that design was wrong. [The manual](../../docs/history.md) describes its use.

## The problem

At 40,000 transfers a second, a node's disk gains about 700 GB a day, and the law asks for ten years of records. The archive is 165 of each transfer's
190 bytes. That is one segment of 32 MiB every 5 s, and 62 million segments in ten years. Segments never change, and are the same on every replica,
so they can leave the disk. The ID index stays, and needs a design of its own.

Three rules must hold:

1. Losing a site, or one store, loses no record.
2. A store that is down, slow, damaged or hostile delays only the calls that need old records. It never changes an answer, and never stops a node.
3. With no store configured, everything stays local.

## A segment's way out

| Step | Who | What | After a crash here |
|---|---|---|---|
| 1 | The partition's leader | Checks every record of the next segment, and compares its SHA-256 with that of a replica in the other site | Nothing has changed |
| 2 | The leader | Encrypts it, creates the object in every store, and reads each back whole | Any leader repeats it, and finds the same bytes there |
| 3 | The leader | Logs the new *watermark* | Raft decides. If the entry is lost, steps 1 and 2 are repeated |
| 4 | Every replica | Checks that it finds the object in every store, and that its disk cannot go back below the watermark | Nothing has changed |
| 5 | Every replica | Stores the watermark in `archive/PARTITION/watermark`, with an fsync and a rename | The start finds the old file or the new one |
| 6 | Every replica | Deletes the segments that lie wholly below it | The start deletes them |

## Names

An object is one whole segment, named `v1/LEDGER/PARTITION/GROUP/SEGMENT`. `v1` is the format, and `LEDGER` is the ID of the ledger that uploaded it.
A group has 1,000 segments, which bounds a listing and a folder.

| Option | For | Against |
|---|---|---|
| The content's hash in the name | Two histories cannot meet | A reader needs a catalogue of hashes: 2 GB after ten years, in every node's checkpoints |
| The position alone | No catalogue | A recovery or a restore may continue the archive differently, and would meet the old ledger's objects |
| **The position and the ledger ID** | No catalogue, and every fork has a new ID | A reader needs a list of ledgers, with one item for each recovery |

One ledger ID can have two histories only after faults A, B or E, such as after all disks are rolled back. An upload therefore reads every store before it writes
to any. If some block there is authentic and differs from ours, it reports a *conflict*, and writes nothing. The way out is `meridian recover`, which gives a new ID.

## The format

The segment is cut into blocks of 8 KiB, the size that scans read. Each is encrypted with AES-256-GCM-SIV, and followed by its 16-byte tag, which adds 0.2%.
The nonce is the block's number, in 12 big-endian bytes, and there is no associated data. The object's key is HKDF-SHA256 of the cluster's secret, with the salt
`meridian archive objects` and the object's name as the info.

So a block opens only at its own place in its own object, and a ranged read is one request. A table of the segment's time-ordered IDs follows it, in the same blocks. Every object has the same length, and any other is damage.

Plain GCM needs a random salt, in a header that costs a second request, or in every block. Two uploads of a segment would then differ. With GCM-SIV they
are equal, so uploaders may race, and stores can be compared with `cmp`. A conflict reveals only which blocks are equal. We did not try compression, which would need a table of offsets.

## The key

**The secret is the placement key.** It has 128 random bits. It is already on the data nodes and the admin host, in every backup, and never on the witness.
Recoveries and restores keep it, and nodes that disagree about it refuse each other.

A key of its own could be rotated. But it would be one more file to hand out, and one whose loss destroys ten years of records. Whoever gets the placement key from a node
or a backup can read the history there anyway. The price is that the key cannot be changed. After a theft, change the stores' credentials. The deployment guide must say
what the key then protects.

## Who uploads, and what

The partition's leader does, on one thread for the whole node, which reads in steps of 1 MiB. Nothing depends on there being only one uploader. A segment is due once its partition's
share of `keep_local` lies after it. The leader begins only without a grant, and while a replica in the other site is caught up.

That view may be stale, so **"both sites have committed it" is proved for each segment**. A durable checkpoint must cover it here and at a replica in the other site,
and the two hashes must be equal. Only stable epochs reach a checkpoint. The comparison also keeps one replica's wrong bytes out of an object that will never be replaced.

While a site serves alone or a store is down, nothing leaves, and the disks fill at their usual rate. They must have room for the longest such outage.

## The watermark

A watermark is an archive offset at which a record begins, and a list of `(first segment, ledger ID)`. It says that every store holds each segment that has a byte below the offset.
A record below the offset is read from the stores, and any other from the disk. The segment that holds the offset is in both places. A watermark at a segment's edge would have
cut a record in two, and left the scrub with no place to begin.

It gets into the log as `Command::Uploaded`, with a ledger ID, `from`, `to` and a checksum, in the partition's own log:

- It takes effect only if `from` is the present offset, and `to` lies after it and within the archive. Otherwise it does nothing, so it may be repeated.
- It names the ledger, because a recovery may execute an old entry under a new ID.
- It writes no archive record, and sends no message to other partitions. The watermark is a field appended to the partition's state, so checkpoints carry it and `verify` compares it.
- It belongs to rules 4. No leader uploads before `meridian upgrade` has switched to that, since an earlier release would take the missing segments for damage.

## Deletion

A replica acts on a watermark from a stable epoch, once all of these hold. It keeps trying the same one until it succeeds, or a rising watermark would outrun its checkpoints.

| Condition | What it prevents |
|---|---|
| The lowest file of its checkpoint reaches the watermark | A start that sets damaged increments aside would replay records that it can no longer compare |
| The partition has no fallback | The same, after a recovery puts one back |
| The stored ID index reaches the watermark | A start would need the stores before it could call any ID new |
| This machine reads the label and an authentic last block from every store | A store has been wiped since the upload, or its folder is on a disk that only the uploader sees |

So everything below a stored watermark is confirmed, and the append path never meets it. A start may still find a watermark that is damaged, missing or beyond the checkpoint.
It treats that as it does a missing segment: it sets the checkpoint and the archive aside, keeps the log, and copies from a peer.

Meridian never deletes an object, so its credentials need no such right. It overwrites only one that fails authentication, and only with authentic bytes.

## Two stores

Every store holds every object. A read asks the nearest, and the next too after a failure or 100 ms. Each has 1 s. A store that was passed over is asked last for 30 s.
Each may have 64 requests outstanding, so a dead mount cannot take the threads of the other.

Each store has an object `label`, with its name and the key's fingerprint, which is checked before every write. That refuses one place under two names, a node with another key,
and a server that ignores create-only. A folder is never created, so a volume that is not mounted is *down*, and not *wiped*.

The leader looks after its partition's objects on the upload thread, in this order:

1. It mends those that a read on this node has found bad (`take_suspects`, `mend`). Other nodes do this too.
2. It lists one group a second, round and round, and copies what a store lacks from another. A round over ten years takes 17 hours.
3. It reads one random object whole every ten minutes, to find silent damage.

At 64 MB/s, a node refills ten days of full load in a day. For years of history, copy the objects with the provider's own tool, without `label`. A new store is added as an empty one.

## A slow store delays only old calls

Only a function that is given a `Remote` can wait for a store. The threads of the log, the appender, the index, lookups and live feeds never pass one.

- The index is local, so a new ID needs no store. The exception is one whose 64-bit hash equals an old ID's: one in 9 million, after ten years in six partitions. That transfer waits as an old retry does.
- A lookup whose candidate is below the watermark goes to a queue of its own, with 16 threads. A scan that meets such a record begins again in another, with 24. Members take turns in both.
- A failed read is `Unreachable`, which ends as `retry`. It is never "absent", damage to repair, or a failing disk.
- A statement may visit 4,096 records, one after another, which is two minutes at 30 ms each. So a page ends after 400 ms, with a cursor that has always moved.
- Reads go through a cache of 64 MB, in which a resend joins the read that is running. `Unreachable` is passed to one replica in the other site, and not to all six.

## Everything else that reads the archive

| What | With a watermark |
|---|---|
| A lost index, `verify`, `backup take` | Read through to the stores, 8 MiB in each request. At 256 KiB, a delay of 30 ms would allow 8 MB/s |
| `verify` | One replica in each site reads the old records. The others are compared with those by their states and a digest of their local records. If the readers disagree, the others break no tie |
| A backup | Its cut has no watermark, so it is whole by itself. `backup upload` makes a lost object from it |
| `restore` | Trusts no old object. It uploads each partition once under the new ID, and deletes each node's segments as soon as they are indexed |
| `recover` | Needs no store. The new ledger keeps the list of uploaders. If a watermark is cut off the log, those segments are uploaded again |

## What building it changed

| The design or the patches had | What was wrong | Now |
|---|---|---|
| No condition on the index | Its newest part is only in memory. After a restart with the stores down, every new transfer waited | Deletion flushes the index first |
| An old lookup that waited too long was `Expired` | That means a disk short of reads, so dead stores would have cost healthy nodes their roles | `Unreachable` |
| A failed read was `Unreadable` | The last replica repeats those in every tick | It is not repeated |
| A failed write of the watermark was tried again | A failed fsync must stop the node | It does |
| An object that was there already counted | In a folder, its writer may have died before the directory's fsync | It is fsynced |
| The segment was read before the stores and the peer were asked | An outage cost 32 MiB of reads for each attempt | They are asked first, and attempts back off to 8 s |
| Checkpoints came at their own pace | In the first lab, 200 MB of one partition had none, and nothing left | One is due after `keep_local` of records |
| Deletion waited for the next whole image | That can be twelve checkpoints away. The first test on the faulty disk timed out, because its ledger was idle | It asks for one, if that writes at most half of what the archive has gained |
| Scans read 8 KiB at a time | At 30 ms a request, a statement of 15,800 postings was stopped after 20 s, and would have taken minutes | They read 512 KiB while records lie close together. One of 16,800 took 4.4 s, in one run on a busy machine |
| A scrub of every object | Ten years once a month is 800 MB/s, and billed | A sample, and the listing |

We also considered deleting by the newest checkpoint file, which needs no whole image. One damaged increment would then cost the replica its whole archive. [307](307-a-deletion-needs-only-the-newest-checkpoint.md) later accepted that.

## Tests

- The simulator has two stores with segments of 336 bytes, in 3 of 13 random runs, so uploads meet every other fault. Its stores fail, but are never wiped or damaged.
  It models the disk's conditions for an upload and a deletion, so only the store's own tests check those.
- `testing/faultdisk/test_old_history.py` cuts the power of the nodes and the folders before seven calls, and then recovers one site with one store.
- `./test.sh s3` runs the stores' contract against versitygw. A whole lab has used it once, outside the tests, through a wiped node, a dead server, `verify`, a backup and a restore.
  Nothing has used a cloud provider.

## What was measured, and what failed

Medians of 5 uploads and 300 reads, to one store, from one run of the test profile on a 32-core machine with a load average of 200. They show only that our own work is small beside a real store's delay.

| Store | Upload of a segment, with its read-back | Read of one record |
|---|---|---|
| Memory | 45 ms | 0.014 ms |
| A folder | 161 ms | 0.12 ms |
| versitygw 1.8.0 on loopback, with TLS | 428 ms | 1.1 ms |

- `object_store`'s feature `aws` adds 59 packages, through reqwest, and one has a licence that `deny.toml` refuses. With `aws-base` and a short adapter to hyper it adds 31, and the check passes.
  The smaller `aws-core` does not compile in 0.14.3.
- Its folder store does not fsync unless it is told to. Even so, a folder's read-back may come from the page cache, so only the other machines' probes and the later scrub see the server's disk.
- A range beyond the end of a truncated object has no error of its own, so a failed read asks for the length.

## What remains

- A listing finds an object that is missing, and only a read or the sample finds one that has rotted in one store.
- Nothing says that a new store is complete, short of a round of listings that finds nothing.
- The placement key, and so the objects' key, cannot be changed.
