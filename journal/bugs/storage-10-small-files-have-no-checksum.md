# storage-10: One flipped bit could unseal a data directory, or change the news that its ledger was replaced

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
After a flipped bit in `identity`, a node refused to start and blamed the wrong directory. Reading the code showed worse: with a bit flipped in the word `sealed`, the node
would start on a directory that a recovery had sealed. `superseded` and `recovery` were plain JSON, in which a changed digit is another ledger ID or another plan.

## Cause
These three files had no checksum. The other small files were read too: `policy`, `up-to-date` and the fallbacks have one, the stored statements are signed, and the
topology is in the log.

## Fix
Each ends with a line that has its CRC-32. A start writes a damaged `identity` again if it has the expected checksum, or the expected text and all but one byte of that
line. Otherwise it refuses, as it does if `superseded` is damaged. A recovery refuses any of the three.

## Tests
`a_flipped_bit_in_the_identity_is_mended`, `no_flipped_bit_removes_a_seal_or_gives_a_folder_to_another_node` and
`no_flipped_bit_changes_the_news_of_a_successor_or_the_plan_of_a_recovery` flip a bit of every byte in turn. All three fail on the old store.

## Cost
The three files' format changed, under the data directory's format 14. `recovery` is now JSON only in its first line.

## Review
A second model found no way, by reading, to mend a sealed or a foreign identity. Nothing mends a damaged `recovery` file, so the next recovery refuses that survivor although its log is intact. The documents now say when to delete it.
