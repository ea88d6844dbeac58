# replication-44: A false hash from the witness blocks an election, even after that witness has been stopped

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
It was found by reading the fix for [replication-18](replication-18-a-reverted-leader-reuses-its-term.md), which brought it, and then shown in a test. Three voters had restarted and rejoined by a poll since
the leader was elected. The leader died with one entry uncommitted. The witness named another hash for that entry, and fell silent. The three data voters, which need no witness, elected nobody.
The status said only that it waited for an election, and for the two absent nodes. A witness cannot be replaced in the ordinary way without a leader.

While such a witness runs, the status says that nodes differ from it. The runbook told the operator to empty those nodes, which could be all that had the last entries. That was found by reading only.

## Cause
A replica that has polled counts no vote, and gives none that counts, for a log that contradicts what the poll found. For the witness it took the entry from the latest heartbeat instead of from the poll,
and the last heartbeat of a silent peer is kept.

## Fix
The replica stores the entry that the witness named in the poll. That covers whatever the two acknowledged before the restart. It counts only while the witness reports that position or a later one, so
emptying the witness still removes a false one.

A false witness can still lie during the poll. With a leader, that entry soon commits, and the lie has no effect. Without one, the witness could as well have refused to answer the poll.

The runbook now says to empty no node if they differ only from the witness.

## Tests
`the_witness_cannot_prevent_an_election_with_a_false_hash` in `crates/core/replication/tests/scenarios/false_witness.rs` failed without the fix. No test needs the witness's polled entry for safety,
before this change or after it. That takes a reverted leader, a lost disk and an absent learner together.

## Cost
None.

## Review
A second model read the fix, and found a vote as safe as before. What the witness had stored before the poll is in the polled entry, and its own vote names its latest one. An emptied witness dropped its entry before this change too.
