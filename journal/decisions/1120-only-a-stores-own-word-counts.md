# 1120 Only a store's own word makes an object missing or rotten

**Status:** Current.

## The problem
Two runs against a mock S3 server showed it. Behind a gateway that answered `404 page not found`, a restore concluded that no store had a note of a loss, and told members to resend from a time after the lost transfer.
Four answers of `503 SlowDown` made `verify` call an intact copy damaged, and lasting throttling had every object overwritten, or counted as lost. The status showed neither store as faulty.

Both came from a default. Any 404 was "missing" unless it named the bucket, and any failure was rot if the label could be read ([storage-204](../bugs/storage-204-a-copy-that-has-rotted-in-s3-is-never-mended.md)).

## The options
| Option | Result |
|---|---|
| Treat every 503 as throttling | Undoes storage-204, because MinIO reports rot with 503. That was our first plan |
| Retry more often in the library | Lasting throttling still ends as rot, and a client's read would wait longer for a store that is down |
| Compare with requests for a neighbouring object | Only makes a wrong verdict less likely. A store may throttle one key |
| **List the answers that count,** and let all others say nothing | Chosen |

`NoSuchKey` alone makes an object missing. A 500, MinIO's sentence about an unreadable resource, an I/O error and a broken body may be rot, and must recur three times for one piece.
Work for which no client waits backs off for 5 s while a store is busy.

The status asks for the label, which a store that throttles `v1/` still serves. So each store remembers the last object about which it said nothing, and the status asks for that again.
A timer would have gone on accusing a store for minutes after its return. Uploads do not wait for that check, or one bad object could fill the disks.

## Limits
MinIO's sentence is from its source as we remember it, and no MinIO was run. If a server reports rot with another 503, its copy is not replaced, `verify` says `incomplete`, and the store is reported as faulty.
A server that answers a lasting overload with 500 for objects, and never for its label, still looks rotten.

## Tests
`crates/runtime/objects/tests/scenarios/throttling.rs`, and `a_gateways_404_does_not_pass_for_a_missing_object`.
