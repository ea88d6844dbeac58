# operations-48: A recovery's comparison of claims missed an old disk by a tie-break, and named sound ones

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading the fix for [operations-47](operations-47-a-recovery-trusted-the-outbid-copy-of-a-disk.md), and then in unit tests. None of the three cases was seen on real processes.

1. A peer knew another process with the same number as the disk's own claim, and the disk was trusted if its random incarnation was the greater. The verdict could then be that nothing is lost.
2. A node restarted during a dry run, after its own disk was read and before a peer's was. It counted as lost.
3. An empty survivor had stored the witness's claim in an earlier ledger. The witness counted as lost.

## Cause
1. An outbid data node stores its rival's number once the witness has named it, and an earlier copy of the witness's disk takes a used number when it is started.
2. The command reads running nodes twice, but took all the claims from the second reading.
3. A recovery begins the witness's claims anew, and an empty directory is accepted whatever its ledger.

## Fix
A disk counts as lost if the greatest claim that the other data nodes of its ledger have stored is another process's, and has at least the disk's number. What a disk knows of its peers is taken from the first reading.

An old disk can still come to have a greater number than any that the other survivors know: if it is started again, or if only the witness has told it of a later start than theirs. Then only a recorded commit shows it, as before operations-47.

## Tests
These failed without the fix: `a_disk_counts_as_lost_if_its_peers_know_only_another_process_with_its_number`, `a_restart_during_a_dry_run_is_not_taken_for_an_old_disk` and `a_claim_from_another_ledger_makes_no_disk_count_as_lost`.

## Cost
None in service. No format changed.

## Review
A second model read the fix, and found nothing in the product. The simulator had taken over its comparison where it did not fit: see [promises-11](promises-11-the-simulator-expected-a-recovery-to-see-an-unknown-twin.md).
