# ledger-2: Many cut-offs in one epoch stopped the ledger for good

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
With 65,535 members and 60 cut-offs at once, no transfer settled again, even after a restart. The logs said `a frame of 74453484 bytes is too long`.

## Cause
Each cut-off reports every member's position in every partition, and all of an epoch's reports go into one receipt. Links refused a frame of over 64 MiB.
The receipt follows from committed entries, so every new leader proposed it again.

## Fix
1. An entry takes at most one cut-off. That was not enough: with 65,535 members in most of 64 partitions, one cut-off made a frame of 69 MB, and stopped the ledger.
2. Only the witness's frames have a limit. That was not enough either. No frame was refused, but no transfer settled for 46 s, when we gave up. The status showed
   failovers, so we infer that sending the receipt kept each leader busy until it was replaced.
3. A partition therefore holds accounts of at most 131,072 members divided by the number of partitions, which keeps a cut-off's reports under 5.4 MB.
   An opening for a further member gets `too_many_members`.

Spreading the reports over several epochs would need no limit, but changes how every admin operation finishes. We did not try it.

## Tests
- `cutoffs_that_arrive_together_go_into_one_entry_each_and_hold_nothing_else_back`, `a_data_node_may_send_a_frame_of_any_length_and_the_witness_may_not` and
  `a_partition_takes_no_more_members_than_a_cutoff_can_report`. Each failed without its part.
- `cutoffs_wedge_the_ledger.py` prints `transfers still settle`, and so does a variant with every partition at the limit. With 64 partitions at the limit, a cut-off
  took 0.3 s, no transfer waited over 70 ms, and a backup succeeded.

## Cost
A new limit: 21,845 members in a partition if there are six, and 512 if there are 256. It is a new result of an opening and a new rule of execution, within
entry version 6. Cut-offs that arrive together take one epoch each. A data node, which is trusted anyway, can make a peer buffer a frame of up to 4 GiB.

## Review
A second model read the limit and the deferring of cut-offs, and found no gap. The lowest limit, 512 members, is well above 140.
