# storage-200: One member's transfer ID stopped five nodes at the next state transfer

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
A member paid under an ID whose bytes held a valid record and then one of an unknown kind. After a checkpoint one node was emptied, and each peer that it fetched from exited.

## Cause
This is [storage-1](storage-1-forged-log-batch.md) in the archive. To check the last 168 bytes before a comparison, a node searched backwards for anything that decoded.
A record's CRC has no secret, and a statement's cursor shows the offset.

## Fix
Damage is noted, and a format is judged, only at a `RecordStart`, which code outside the archive cannot make from an offset ([360](../decisions/360-a-record-starts-only-where-the-ledger-says.md)).
A check walks forward from one that the index knows. Four more places believed an offset that was not ours:
- the inventory of old segments, and the scrub's bookmark, which was believed if a record decoded there;
- a peer's request for records, and its request for a segment's digest;
- a repair, which a forged record could block for ever if a lost sector completed it.

The log's records are masked. Checkpoints, the index, objects, backups and the frames between peers are read only from their start or at fixed places.

## Test
`an_id_that_looks_like_an_unknown_record_does_not_stop_the_source_of_a_fetch` and `an_id_that_a_lost_sector_turns_into_a_record_does_not_prevent_the_repair`.

## Cost
Nothing while the compared bytes are equal, which saves a read. Otherwise up to 4 MB of the index, and a walk of a few megabytes.
