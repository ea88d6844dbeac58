# storage-97: With many accounts, old history stayed on the disk

**Status:** Fixed.

**Found by:** `drill object-store-down --seconds 90`, with 30 million accounts.

## How it showed
No segment had left the disks after 102 s, with a `keep_local` of 200 MB. Nothing was lost.

## Cause
A deletion waited for a whole image of the accounts, and asked for one only once the archive had grown by twice its size.

## Fix
[An increment suffices](../decisions/307-a-deletion-needs-only-the-newest-checkpoint.md).

## Test
That drill, and `an_increment_lets_a_segment_go_and_damage_to_it_costs_no_record`.

## Cost
With a small `keep_local`, a damaged increment costs a replica its copy of the partition.
