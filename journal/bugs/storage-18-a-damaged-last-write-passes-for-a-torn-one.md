# storage-18: Damage to the very last write of a log passes for a torn write

**Status:** Fixed. [Stamped sectors](../decisions/172-one-fsync-with-stamped-sectors.md) have since replaced the second fsync.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading, and then in a script. Site A serves alone, a1 and a2 commit an entry, and the power fails before either writes again. Both disks then lose a sector of
that write. The site resumes: "a1 leads term 4 without the committed entry", in 13 of 18 seeds. In the other five a later write had followed on one disk.

Every disk of a quorum must be hit, in the last write before it stopped. One such disk is an old disk, which restart recovery makes safe. A node stores its peers' commits
within a heartbeat interval, so only a transfer from the last moments is at risk. A newest file that is cut short looks the same, and can lose more.

The simulator hid this. Its `DamagedEnd` always recorded where the log had ended, which the store does only if a later write follows.

## Cause
These two histories leave the same bytes on both disks. In one, the power fails during the write, and one sector never arrives. Nothing was acknowledged, and the site must resume.
In the other, the write is fsynced and acknowledged, the power fails, and that sector is then lost.

## Fix
`log/node-state`, which has the number of a write, is now written and fsynced after every write to the log, before that write is acknowledged. A log that ends before that number
admits a loss, as after [storage-19](storage-19-a-deleted-log-file-passes-for-an-old-disk.md), and a quorum of such disks waits. A torn write leaves the earlier number.

We rejected believing the manifest of a half-readable last write. It needs no second fsync, but the ledger would wait for an operator after some ordinary power losses.

At first only the data nodes reported that loss. Two voters and the witness can commit an entry, so only two of five voters then counted as lost, and the cluster resumed without it.
The witness now reports its loss too. It has no log that could grow, so it forgets the loss in the write whose position reaches its vote floor. That position covers every commit that it may have acknowledged.

That is enough for any set of voters. Every commit has a quorum of voters that stored the entry or its position. A poll hears from them all. If one still has it, the floor covers it or the
group waits. If each has lost it and says so, they are a quorum of lost disks.

We rejected counting the learners that admit a loss. A learner that is down admits nothing, and is not waited for. Nor is any learner needed when two voters and the witness open a grant.

## Tests
`last_copies_are_both_in_a_damaged_last_write` and, on the real store, `a_lost_sector_in_the_very_last_write_is_not_taken_for_a_torn_write` were expected to fail, and now pass unchanged.
The simulator's disk follows the store by hand, so only the second shows the fix. 
`last_copies_and_the_witness_all_lose_the_ends_of_their_logs` was expected to fail. It now passes, with a last step that mounts the volumes, because every run must end in `normal`. It runs only with the roles
of production, since no transfer settles in its first part otherwise. With the witness's report removed, it and `two_voters_and_the_witness_lose_the_ends_of_their_logs_while_the_learner_is_down` failed 6 of 6 runs
with "a1 leads term 4 without the committed entry". So did `two_voters_and_the_witness_lose_all_that_their_site_logged_alone` with the roles of production.
`last_two_machines_and_the_witness_lose_the_ends_of_their_logs` and `witness_admits_its_loss_until_its_disk_has_reached_its_floor` failed too.
`a_log_without_entries_admits_a_lost_write_until_it_is_told_to_forget_it` covers the real store. No test shortens the log of a real witness.

Three tests of the store made a torn or shortened log out of a completed write, and failed with the fix. They now put back or remove `log/node-state`, or demand that the loss is admitted.

## Cost
A second fsync for each write. At the contract load the median rose from 7.2 to 9.0 ms, and the p99 from 10.9 to 14.1 ms: see [report 126](../reports/126-cost-of-a-second-fsync.md).
The limits for slow and hung disks apply to the whole write, so half the fsync time now reaches them. If a quorum's last writes are damaged, the operator needs `recover`,
even if another replica has every entry. That quorum may now include the witness, so it is one data node and the witness if a site serves alone with two machines.
No format changed. The witness's heartbeat fills in a field that it used to leave empty.

## Review
A second model found by reading no crash, failed fsync, salvage or recovery that leaves the copy newer than a sound log. A file-by-file copy of a running node's directory can, and it does lack writes.
On real processes under load, no node admitted a loss after six kills of a node, a site or the whole cluster. No power loss was run.

A second model attacked the witness's part. Two gaps each lost a transfer in a script: see [storage-38](storage-38-an-emptied-witness-counted-again-too-early.md) and [storage-39](storage-39-a-lost-disk-counted-again-once-its-log-grew.md).
A script shows that the witness forgets its loss in an idle ledger, and beside a site that serves alone. Moves and `recover` were only read. By reading, a false witness gains nothing from this report that the claim of term 0 did not give it.
The moved script keeps every check that it had. Its last step only adds a demand, and it has lost only the placement in which it could not be set up.
Two of the new scripts cannot be set up with six machines a site, because the helper that loses site B expects three.
On real processes, a witness with a shortened log rejoined and forgot its loss. With the logs of a1 and b1 shortened too, the ledger waited, also after a restart, and named all three. It served again once the witness's volume was back.
The same model read the narrower rule by which the simulated operator mounts volumes. Every disk that it counts was counted before, so it is at least as strict.
