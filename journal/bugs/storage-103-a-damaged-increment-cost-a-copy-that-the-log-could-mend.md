# storage-103: A damaged increment cost a copy that the log could mend

**Status:** Fixed. No release had it.

**Found by:** A model's reading of [307](../decisions/307-a-deletion-needs-only-the-newest-checkpoint.md), and then a lab.

## How it showed
A lab kept 1 MB locally, and b3 was down for 35 s of load. Then b3 lost its disk, and one bit was flipped in the first increment on each other node.
The cluster waited for ever for a checkpoint, and `recover` refused such a survivor as damaged. The last release served again after 4 s.

## Cause
A log reaches back to the oldest checkpoint in its group. While a replica is down, each of the others can therefore go back to a lower file and replay.
307 let them delete the segments that such a start needs. That takes a `keep_local` smaller than the records of one stack of checkpoints, which is some gigabytes for each partition at most.

## Fix
A deletion also waits while the log continues a file that ends below the watermark. Damage that goes further back always needed a peer.

## Test
`a_segment_stays_while_the_log_could_replay_it_from_a_lower_file_of_the_checkpoint`, and a plant.

## Cost
With so small a `keep_local`, a deletion waits for the slowest replica's checkpoint. While a replica is down, it waits for the next whole image, or for 512 MiB of log.
A node that restarts meanwhile may wait on until the ledger has had some more load.
