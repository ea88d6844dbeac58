# security-401: An operator could copy the ledger, and keep that out of the audit log

**Status:** Fixed. An operator with `backup` can still sign a false backup.

**Found by:** A model that read the manual, which admitted it.

## How it showed
By reading. An operator with the roles `backup` and `cluster` could delay the note of a copy behind others, copy the ledger, and remove that node.

## Cause
A node gave records out once the note was on its own disk.

## Fix
A node makes a cut only once the audit log has "begin a backup", and the cut's tag bears a mark of the operator's name. A node gives data out if its own note of the copy has committed,
or if its replica holds a cut with the caller's mark, and the data lies within that cut.

A first attempt had only the first condition. A model acting as a tester killed a1, a2 and b1 during a backup, and the survivors refused to go on, so it was undone.
Looking the note up in the node's own replica would not do, because a node need not hold partition 0, and the note's ID changes every hour.

To rule out a false backup, nodes would have to sign each cut, which needs a new backup format. It was not attempted, because it is a feature. Signatures that a restore only checks when they are there would not do:
every backup so far has none and must still open, so a forger would leave them out. A restore needs the authority's key, so a false backup moves no money without whoever guards that.

With object stores, a restore now puts back the revocations and the two-person rule that a false backup leaves out. False balances still pass: [decision 1800](../decisions/1800-the-object-stores-keep-the-policy.md) says why the cuts are not compared.

## Tests
`no_cut_is_made_and_no_record_is_copied_before_the_audit_log_has_the_note` replaces the expected failure. `a_ledger_that_cannot_commit_gives_out_only_the_callers_own_audited_cut` failed without the fix, on real processes.
`one_operator_cannot_sign_a_false_backup` is expected to fail.

## Cost
A backup waits for one more commit. The backup routes can answer 503 `not_audited`. While the ledger cannot commit, a backup gets nothing from a node that has restarted and lost the cut, or whose latest cut is another operator's.
Nor does the command of an earlier release, whose tags have no mark, from a node that it has not read in that hour.
