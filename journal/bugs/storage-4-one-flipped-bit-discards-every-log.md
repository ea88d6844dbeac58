# storage-4: One flipped bit in a checkpoint cost a node its intact log, for every partition

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
Site A served alone, and only a1 and a2 had 100 acknowledged transfers when it lost power. a1 had a flipped bit in partition 0's checkpoint, and a2
in partition 1's. Both started as if empty. The cluster reported `normal`, and knew none of the 100.

## Cause
A start had one answer to damage anywhere: it set the log and all checkpoints aside. Replication had no state for a log without its checkpoint. And raft-engine cannot
read past a damaged batch, which may have held a vote or the grant, or have replaced earlier entries.

## Fix
- The store sets aside only a checkpoint's damaged file and the increments above it. It removes the bootstrap mark and the `up-to-date` note first.
- A replica whose entries begin beyond its checkpoint keeps them (`replication/src/replica/stranded.rs`), and fetches any peer's checkpoint that they continue. It gives
  them up only once restart recovery shows that another replica has every commit. A restart no longer compacts the log up to the node's own checkpoint.
- Each entry is a record with its own checksum, and each write ends with a manifest of every group's state and entries. A start that cannot read what the manifest lists
  searches the files for records, and writes a new log (`store/src/log/salvage.rs`). Skipping the bad batch would not do: the entries that it replaced would come back.
- A log that has lost its last entries stores where it ended. Restart recovery waits if a quorum reports an end that no replica reaches.

A flipped compression flag in a batch's header stopped every start, as an error that might pass. It now counts as damage.

If no checkpoint fits, a stranded replica pulls the missing entries from a peer (`replication/src/replica/gap.rs`), and stores them in one write with its own. It does so only after
four failure timeouts, and only if log matching or both commit indexes show that they are the entries that it had.

Damaged logs also mend each other. A start reads the entries before the last damaged one from the old log, and the replicas piece them together by their running hashes
([361](../decisions/361-damaged-logs-are-pieced-together-by-hash.md)). A damaged very last write is [storage-18](storage-18-a-damaged-last-write-passes-for-a-torn-one.md). The whole log is
still set aside if its last manifest is seen to be lost, or both copies of the grant are.

## Tests
- `no_flipped_bit_costs_a_later_entry_another_group_or_a_vote_and_none_brings_back_a_wrong_entry` starts a store with a bit flipped in each byte of a small log. It,
  `a_batch_that_cannot_be_parsed_does_not_cost_the_later_ones` and `a_lost_file_costs_neither_the_files_before_it_nor_the_votes_and_the_grant_that_it_held` fail on the old store.
  So does `a_node_that_has_lost_a_checkpoint_keeps_its_log_and_its_other_partitions`.
- In `testing/sim/src/scripts/damage.rs`, five scripts fail if stranded entries are dropped. `last_copies_are_both_at_a_damaged_end` failed 20 of 20 runs with the stored end
  ignored: "a1 leads term 4 without the committed entry". Random runs damage checkpoints, entries and ends.
- `last_copies_have_different_damaged_entries` was expected to fail, and now passes. `gap_is_closed_with_a_peers_checkpoint_and_then_its_entries` failed 6 of 6 runs without that first
  fetch, and `gap_is_not_closed_with_an_entry_that_was_never_committed` fails if the entries are taken unchecked. The marks alone also stop that case. No test in CI closes a gap with entries on real processes.
- `only_copy_of_an_entry_comes_before_a_damaged_one` was expected to fail, and passes unchanged. `last_copies_are_both_damaged_in_several_places` and
  `damaged_logs_are_pieced_together_after_a_peers_checkpoint` go further, and `the_intact_entries_before_a_damaged_one_are_handed_over_at_every_start` covers the store.

On real processes the reproduction ends in `normal`, with all 100 transfers. So it does with a batch's header damaged on both nodes, where the cluster used to wait. It now leaves
the witness up until the power fails, because a site that serves alone no longer answers without it.

## Cost
An entry takes about 25 more bytes and one more CRC, and each write holds the state of all the node's groups. A salvage reads the whole log, and needs room for the live entries: it took
0.3 s for two files. After a restart, old entries stay on disk until the peers' checkpoints pass them. A heartbeat has two more fields. The effect on speed was not measured.

## Review
The salvage came after this review. A second model read the rule for giving up stranded entries, with a move, with a source whose checkpoint is corrupt, and with a power loss while files are set aside,
and found no way to lose a commit. Those cases were not run. A stranded replica did get an empty fallback, which a test showed: see operations-10.

Another model then ran the salvage against a model, with random writes and damage. That found [storage-14](storage-14-a-salvage-splices-two-logs.md) and [storage-15](storage-15-one-sector-costs-two-writes.md),
and reading found [storage-16](storage-16-a-stranded-log-joins-another-history.md) and [storage-17](storage-17-damaged-ends-stop-the-ledger.md). On a real node, `testing/faultdisk/test_salvage.py` cut the power at every write, fsync and rename of a salvage, and failed every
file operation in turn: no entry was lost.

A third read `gap.rs` against other histories, uncommitted entries, marks from before a recovery and a false witness, whose pulls are dropped. That found no wrong entry, but did find
[storage-21](storage-21-two-sources-undo-each-other.md). In six labs, a1 and a2 closed gaps with a3's entries and lost no transfer. In one, a power loss tore the write of about 120 large entries that closed the gap.

`last_copies_have_different_damaged_entries` did not leave the known issues unchanged: it now logs more entries, and damages them as the other scripts do. A later reviewing model ran its original text against the fixed code, and it passed 12 of 12.
