# operations-52: A second recovery said that transfers of any age may be lost, although the survivors had been caught up

**Status:** Fixed.

**Found by:** The reviewing model who ran the promise check, on real processes.

## How it showed
On real processes, in both runs in which site B was still behind. Site A served alone, and a recovery without a2 and a3 passed the grant to site B before it had caught up. A second recovery then gave up
the rest of site A. Its verdict was that transfers of any age may be lost, although site B was intact and had been caught up 37 seconds earlier. All that both sites had saved was kept, but the members would
have been told to send everything again. The simulator's scripts had an exception for this.

## Cause
The verdict ignored the note of a replica whose log is shorter than the group's `changed_at`, because such a replica may still be moving in. A recovery raises `changed_at` too, to beyond the log that it keeps.

## Fix
If no replica that reaches `changed_at` has a note, the verdict takes the note of a shorter log, provided that this log has itself committed the index in the note. No verdict that named a time changes. The new time cannot be too late:

- A note says that the group's log, through that index, has every transfer that was acknowledged before its time. The kept log has whatever a surviving log has committed. So it does not matter whether the replica has moved since.
- A replica that was emptied, or went back to an earlier state, counts only once it has committed that far again. A deposed leader's entries at that index do not count.
- A fallback is judged by its own note and its own log. A copy that this recovery gives up does not count.
- Whatever a later ledger acknowledged came after the note. Whatever an earlier recovery gave up was in that recovery's verdict, which is passed on until its ledger has served.

Between the two recoveries, site B's status said that it waited for "a node with this cluster's data: empty disks never start a ledger", although no disk was empty. The cause is the same comparison,
in `has_cluster_data`. Waiting is right, and the status also names the absent machines, so only the wording misleads. That is [operations-58](operations-58-the-status-called-disks-empty-that-were-behind.md).

## Tests
`a_second_recovery_states_a_time_although_no_survivor_has_the_entries_of_the_first` failed without the fix. The scripts in `fallbacks.rs` now demand a time after an earlier recovery too.
The scripts about recoveries and 300 random seeds passed. The case was then [repeated on real processes](../reports/159-the-checks-of-the-promises-run-by-run.md#further-runs-by-hand), and the verdict named a true time in all three runs in which site B was still behind.

## Cost
None. No format changed. A replica that stopped before it had stored the commit of its noted index still gives no time.

## Review
A second model read the fix, and found no way to make the time too late. A note is made only when the replica has all that its leader has committed, so one that is moving in or has moved back claims no more than it has.
A recovery that empties or reverts a replica leaves its commit index below the note's. If that index comes to belong to a later ledger's entries, what the earlier ledger lost is in the earlier verdict.
Those three cases were read, and not run. The scripts in `fallbacks.rs` are stricter than before.

The reviewing model also repeated the case once on real processes. The second verdict named a time three seconds before site B died, and all 18,281 transfers that had to be kept were kept.
