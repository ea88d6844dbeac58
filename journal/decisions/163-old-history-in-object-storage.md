# 163 Old history moves to object storage

**Status:** Designed, and not in the product. The storage layer exists as [patches](../experiments/object-storage/README.md), which nobody has reviewed.
Parts that they contain are marked *(built)*. The rest is reasoning, and [the last section](#what-remains-in-order) lists the work.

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
| 1 *(built)* | The partition's leader | Checks every record of the next segment, and compares its SHA-256 with that of a replica in the other site | Nothing has changed |
| 2 *(built)* | The leader | Encrypts it, creates the object in every store, and reads each back whole | Any leader repeats it, and finds the same bytes there |
| 3 | The leader | Logs the new *watermark* | Raft decides. If the entry is lost, steps 1 and 2 are repeated |
| 4 *(built)* | Every replica | Checks that it finds the object in every store, and that its disk cannot go back below the watermark | Nothing has changed |
| 5 *(built)* | Every replica | Stores the watermark in `archive/PARTITION/watermark`, with an fsync and a rename | The start finds the old file or the new one |
| 6 *(built)* | Every replica | Deletes the segments that lie wholly below it | The start deletes them |

## Names *(built)*

An object is one whole segment, named `v1/LEDGER/PARTITION/GROUP/SEGMENT`. `v1` is the format, and `LEDGER` is the ID of the ledger that uploaded it.
A group has 1,000 segments, which bounds a listing and a folder.

| Option | For | Against |
|---|---|---|
| The content's hash in the name | Two histories cannot meet | A reader needs a catalogue of hashes: 2 GB after ten years, in every node's checkpoints |
| The position alone | No catalogue | A recovery or a restore may continue the archive differently, and would meet the old ledger's objects |
| **The position and the ledger ID** | No catalogue, and every fork has a new ID | A reader needs a list of ledgers, with one item for each recovery |

One ledger ID can have two histories only outside the fault model, such as after all disks are rolled back. An upload therefore reads every store before it writes
to any. If some block there is authentic and differs from ours, it reports a *conflict*, and writes nothing. The way out is `meridian recover`, which gives a new ID.

## The format *(built)*

The segment is cut into blocks of 8 KiB, the size that scans read. Each is encrypted with AES-256-GCM-SIV, and followed by its 16-byte tag, which adds 0.2%.
The nonce is the block's number, in 12 big-endian bytes, and there is no associated data. The object's key is HKDF-SHA256 of the cluster's secret, with the salt
`meridian archive objects` and the object's name as the info.

So a block opens only at its own place in its own object, and a ranged read is one request. An object of any length but 33,619,968 bytes is damaged.

Plain GCM needs a random salt, in a header that costs a second request, or in every block. Two uploads of a segment would then differ. With GCM-SIV they
are equal, so uploaders may race, and stores can be compared with `cmp`. A conflict reveals only which blocks are equal. We did not try compression, which would need a table of offsets.

## The key

**The secret is the placement key.** It has 128 random bits. It is already on the data nodes and the admin host, in every backup, and never on the witness.
Recoveries and restores keep it, and nodes that disagree about it refuse each other.

A key of its own could be rotated. But it would be one more file to hand out, and one whose loss destroys ten years of records. Whoever gets the placement key from a node
or a backup can read the history there anyway. The price is that the key cannot be changed. After a theft, change the stores' credentials. The deployment guide must say
what the key then protects.

## Who uploads, and what

The partition's leader does, on one thread for the whole node, paced to 64 MB/s. Nothing depends on there being only one uploader. A segment is due once over `keep_local`
of the node's archives are above their watermarks, taking the partition with the most. The leader begins only while `do_both_sites_keep_up`.

That view may be stale, so **"both sites have committed it" is proved for each segment** *(built)*. A durable checkpoint must cover it here and at a replica in the other site,
and the two hashes must be equal. Only stable epochs reach a checkpoint. The comparison also keeps one replica's wrong bytes out of an object that will never be replaced.

While a site serves alone or a store is down, nothing leaves, and the disks fill at their usual rate. They must have room for the longest such outage.

## The watermark

A watermark *(built)* is an archive offset at which a record begins, and a list of `(first segment, ledger ID)`. It says that every store holds each segment that has a byte below the offset.
A record below the offset is read from the stores, and any other from the disk. The segment that holds the offset is in both places. A watermark at a segment's edge would have
cut a record in two, and left the scrub with no place to begin.

It gets into the log as `Command::Offloaded { ledger, from, to }`, in the partition's own log:

- It takes effect only if `from` is the present offset, and `to` lies in the next segment and within the archive. Otherwise it does nothing, so it may be repeated.
- It names the ledger, because a recovery may execute an old entry under a new ID.
- It writes no archive record, and sends no message to other partitions. The watermark is a field appended to the partition's state, so checkpoints carry it and `verify` compares it. The type moves to the `ledger` crate.
- It belongs to a new version of the rules. No leader uploads before `meridian upgrade` has switched to that, since an earlier release would take the missing segments for damage.
  The data format must rise too, unless no release has had the present one.

## Deletion *(built)*

A replica acts on a watermark from a stable epoch, once all of these hold. It keeps trying the same one until it succeeds, or a rising watermark would outrun its checkpoints.

| Condition | What it prevents |
|---|---|
| The lowest file of its checkpoint reaches the watermark | A start that sets damaged increments aside would replay records that it can no longer compare |
| The partition has no fallback | The same, after a recovery puts one back |
| This machine reads the label and an authentic last block from every store | A store has been wiped since the upload, or its folder is on a disk that only the uploader sees |

So everything below a stored watermark is confirmed, and the append path never meets it. A start may still find a watermark that is damaged, missing or beyond the checkpoint.
It treats that as it does a missing segment: it sets the checkpoint and the archive aside, keeps the log, and copies from a peer.

Meridian never deletes an object, so its credentials need no such right. It overwrites only one that fails authentication, and only with authentic bytes.

## Two stores *(built, but for the thread that calls it)*

Every store holds every object. A read asks the nearest, and the next too after a failure or 100 ms. Each has 1 s. A store that was passed over is asked last for 30 s.
Each may have 64 requests outstanding, so a dead mount cannot take the threads of the other.

Each store has an object `label`, with its name and the key's fingerprint, which is checked before every write. That refuses one place under two names, a node with another key,
and a server that ignores create-only. A folder is never created, so a volume that is not mounted is *down*, and not *wiped*.

The leader looks after its partition's objects on the upload thread, in this order:

1. It mends those that a read on this node has found bad (`take_suspects`, `mend`). Other nodes do this too.
2. It lists one group a second, round and round, and copies what a store lacks from another (`refill`). It does not pause between groups that lack something. A round over ten years takes 17 hours.
3. It reads whole objects to find silent damage (`mend`), at a configured rate, with a bookmark like the scrub's.

At 64 MB/s, a node refills ten days of full load in a day. For years of history, copy the objects with the provider's own tool, without `label`. A new store is added as an empty one.

## A slow store delays only old calls *(built, but for the last two items)*

Only a function that is given a `Remote` can wait for a store. The threads of the log, the appender, the index, lookups and live feeds never pass one.

- The index is local, so a new ID needs no store. The exception is one whose 64-bit hash equals an old ID's: one in 9 million, after ten years in six partitions. That transfer waits as an old retry does.
- A lookup whose candidate is below the watermark goes to a queue of its own, with 16 threads. A scan that meets such a record begins again in another, with 8. Members take turns in both.
- A failed read is `Unreadable`, which ends as `retry`. It is never "absent", damage to repair, or a failing disk.
- **A page of old records must be cut short.** A statement may visit 4,096 records, one after another, which is two minutes at 30 ms each. A call has 1.5 s. Give `Scan::run` a
  budget, so that after 500 ms it returns what it has, with a cursor. Keep the blocks in a cache that outlives a scan, for a feed's index records.
- A gateway resends after 200 ms. A resend must join the read that is running, and `Unreadable` from a store should try one replica in the other site, and not all six.

## Everything else that reads the archive

| What | With a watermark |
|---|---|
| The scrub | Begins at the watermark *(built)* |
| A lost index | Is rebuilt from the stores, on a thread of its own. Lookups are `Unreadable` meanwhile, and go to another replica *(built)*. It needs larger and parallel reads |
| State transfer | The source reads old records from the stores, and sends the whole archive *(built)*. That is right, but needs a disk for all of it. See below |
| Fallbacks | Hold deletion up, and are otherwise unchanged *(built)* |
| `verify` | Reads through to the stores. If they fail, the replica is unchecked, and not damaged *(built)*. Six replicas would each read everything, so by default one in each site should, and the others compare only their states and local records. A stopped node's check needs the stores from the cluster file |
| `backup take` | Gets plain records from a node, which reads through *(built)*. A backup stays whole by itself: it needs no store, and no key but the one inside it |
| `restore` | Clears the snapshots' watermarks, and trusts no old object. Given stores, it uploads all but the newest `keep_local` under the new ledger ID, builds the index as it goes, and plants that watermark. A rehearsal never inherits stores |
| `recover` | Needs no store. Its check of a survivor reads the local watermark *(built)*. The new ledger keeps the list, and uploads under its own ID. If a watermark is cut off the log, those segments are uploaded again |

**State transfer should skip old segments.** The offer gains the source's stored watermark. A destination whose archive ends below that probes the stores, and copies only from the watermark's segment on,
with the source's index files. It builds these in a draft directory, and swaps that in just before it installs the checkpoint. A crash in between leaves a watermark beyond the checkpoint, which a start already handles.
A replica that needs a fallback must not skip. It rarely could, because nothing is uploaded while its site is away.

## Configuration and status

```json
"history": {
  "keep_local": "200 GB",
  "stores": [
    {"name": "north", "site": "a", "folder": "/mnt/north/meridian"},
    {"name": "south", "site": "b", "s3": {"endpoint": "https://s3.example", "region": "eu-1", "bucket": "ledger",
      "prefix": "prod", "credentials": "sites/south.json", "ca": "/etc/ssl/certs/ca-certificates.crt"}}
  ]
}
```

- This is part of the cluster file, and takes effect at a restart. `site` says where a store is, so that reads prefer it. Leave it out for one that is in neither site.
- Fewer than two stores, or all in one site, are refused unless `"accept_one_location": true`. `pack` gives the credentials to data nodes only, and the service's unit must allow the folders.
- Credentials are static, and there is no default endpoint. A node that has a watermark and no stores refuses to start. One whose stores are down starts.
- `status` gives each partition's watermark, each node's local bytes and what its upload or deletion waits for (`Deferred`), and each store's last fault and how many objects it lacks.
  Alerts, each with a runbook entry: a store is down, an object has one copy, an object has none, a conflict, and the local part is over twice `keep_local`.
- An object that is lost from every store can come only from a backup. The way out is a command that uploads that segment from one.

## The simulator's part

The core decides, through `Job::Upload` and `Job::Offload`. The simulated disk gets a watermark, and the world gets two maps from names to bytes, with no encryption. Segments there are a few KiB, so their length is a setting of the core.

- **Faults:** a store is down, slow or wiped; an object is damaged; a reply is lost; a crash or a power loss follows each of the six steps. They mix with grants, fallbacks, moves, recoveries and the switch of rules.
- **Invariants:** a name only ever has one content. No stored watermark passes a checkpoint or a fallback on its disk. Each record below a logged watermark is in a store, unless the run has destroyed both copies. With both stores down, new transfers are answered.
- **Planted bugs:** delete before the commit; skip the read-back; skip the other site; leave the ledger ID out of the name; call an unreadable ID absent.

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

## What remains, in order

1. Review the patches, above all `offload.rs` and `Archive::open`. Apply them together with steps 2 to 4, so that no unused code lands.
2. The ledger: the command, the state and the rules. The node: the two jobs. The simulator's part.
3. The cluster file, `pack`, the lab's stores, and the server's thread for uploads, deletions and refills. `Store::open` takes the stores in place of `attach`, and starts the 25 threads for old records only if there are any.
   Raise the peers' protocol for `Request::Digest`.
4. `restore` clears the watermark, and a stopped node's `verify` gets the stores. Short pages, the block cache and joined resends. From here on a client can use it.
5. `status`, metrics, alerts, the runbook and the manual. Run the S3 tests from `test.sh`.
6. State transfer that skips old segments, and `restore` into stores. Until then a new disk must hold the whole history, so do not claim that disks stay bounded.
   `check_history` must also tell an unreadable store from another history, which today get the same message.
7. `verify` that reads the stores once for each site, a faster rebuild of the index, and the upload of a lost object from a backup.
8. The drills `object-store-down` and `long-history`, and kills and power losses at each step on the faulty disk, with a recovery after them. Then the independent check of the promises.
