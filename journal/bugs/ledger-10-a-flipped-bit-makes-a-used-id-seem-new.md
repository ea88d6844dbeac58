# ledger-10: One flipped bit in the dedup window made a used ID seem new

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading, and then in a unit test: with one bit of a recent decision's ID flipped, a replica decided that ID a second time, and wrote the corrupt ID into its checkpoint.

## Cause
Neither the window's decisions nor its hash index had a check value. The replicas compare their results only after they have answered, and a checkpoint's sums covered only the accounts.

## Fix
Each decision has a check value, which is tested when a lookup meets it and when a checkpoint is written. The index is now a small table of our own, with a parity bit in each slot, because the
library's control bytes cannot be checked. A mismatch halts the node before it answers. Each generation's start and the seed of its hash have a check value too, which costs a lookup one more hash
(`a_corrupt_start_or_seed_hides_no_decision_unnoticed`).

## Tests
`no_flipped_bit_in_the_index_hides_a_decision_unnoticed`, `any_flipped_bit_in_a_decision_is_found_when_its_id_is_looked_up` and
`a_replica_with_a_corrupt_id_in_its_window_neither_stores_it_nor_decides_the_id_again` failed with the checks switched off.

## Cost
At most 16 more bytes for each of a partition's 65,536 recent decisions, and eight multiplications to store one. No format changed. Speed was not measured.

## Review
A second model reviewed it by reading only, and found no wrong answer. A lookup that meets corruption and finds nothing still asks the archive, but the next poll halts the node.
