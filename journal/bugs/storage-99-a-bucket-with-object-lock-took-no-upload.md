# storage-99: A bucket with Object Lock took no upload

**Status:** Fixed.

**Found by:** A model's reading of the adapter, and then versitygw with a retention of ten years.

## How it showed
Every upload failed with `AccessDenied`, so nothing left the disks.

## Cause
Each upload tries to create the store's label again, to see that the store does not overwrite it. This server refuses that with 403, and not with 412.
Amazon would also have [demanded a checksum](https://github.com/apache/arrow-rs/issues/3725).

## Fix
A refusal counts as not overwriting, and each upload carries a SHA-256.

## Test
`a_bucket_that_locks_its_objects_takes_uploads`. We have not tried Amazon itself.

## Cost
A server that locks a damaged object may refuse to have it replaced. `status` then counts it as lacking a copy.
