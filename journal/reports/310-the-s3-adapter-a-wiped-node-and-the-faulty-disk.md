# 310 The S3 adapter, a wiped node, and the long run on the faulty disk

All ran on a 32-core machine with a load average of about 100. No run lost a record or gave a wrong answer.

## The S3 adapter
It was model-reviewed, by a model that wrote none of it, and tried against versitygw and a server that answers wrongly. No provider's service was tried.

| Found | State |
|---|---|
| [storage-98](../bugs/storage-98-an-s3-servers-answer-could-stop-a-node.md): an answer could stop a node or fill its memory | Fixed |
| [storage-99](../bugs/storage-99-a-bucket-with-object-lock-took-no-upload.md): Object Lock refused every upload | Fixed |
| A TLS connection's first request took 45 to 55 ms on loopback, which is half the time after which a read asks the other store | Nagle's algorithm is now off. Not timed again |
| An endpoint with `?` or `#` sent every request to one URL, and a password in it would show in errors | Refused |

Six odd prefixes worked or were refused. A wrong region, an empty secret, odd buckets and URLs of 70,000 characters gave errors.

A lab then ran on two S3 servers, with 5 million transfers. After each of these, a retry, an account's change, a cut-off, a statement and the list of cut-offs from its first minute gave the same answers:

1. Their segment left the disks, and one server was paused.
2. The nodes deleted 21 more segments. Site A was lost, and site B went back to copies of its disks from before that. So the recovery cut those uploads off the log.
3. Site A came back empty, and the new ledger uploaded 21 segments under its own ID.
4. One bucket was emptied. It got exactly the 25 objects in use back, and the other server was killed. `verify --old-records all` passed.

## The leads of reports 282 to 285

| Lead | Result |
|---|---|
| A missing `watermark` goes unnoticed | True, and fixed: [storage-100](../bugs/storage-100-a-lost-watermark-could-fill-the-disk.md) |
| A recovery cuts an upload off the log; an admin ID is in object storage | Both held, as above. No survivor had itself deleted a segment whose upload was cut |
| A replica that loses its checkpoint cannot use its fallbacks | Only read. A recovery checks each fallback's archive, and passes over such a one |
| A fallback keeps a gap open; the only whole copy ends exactly at a gap's end | Not tried. Both would be waits |

## A wiped node
A release build of `229cab29` had 30 million accounts, with the lab in memory. A node had 3.1 GB of archive, 0.25 GB of index and 1.1 GB of checkpoints. One was wiped at 40,000 transfers a second.
**It voted in all six partitions 26 s after its start,** and had the whole history after 77 s. The first time is that of copying the checkpoints, so it grows with the accounts, and passes 60 s at about 70 million.

## The faulty disk
`FAULTDISK_CUTS=200 FAULTDISK_SEED=7 ./test.sh faultdisk` passed all 16 tests on `229cab29`, in 21 minutes. Its largest lab took over 9 GB.

One of them cuts the power before each of seven calls of an upload and a deletion, and fails unless a node reaches that call. It then recovers one site.
No test had killed real processes there and kept the page cache. The long run now does that too, and it passed.

The long run on the faulty disk was repeated at `f12a644f`, after the changes to the archive's fsyncs. All 18 of its tests passed, in 34 minutes.
