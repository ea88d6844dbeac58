# security-401: An operator could copy the ledger, and keep that out of the audit log

**Status:** Open. A fix was undone.

**Found by:** A model that read the manual, which admitted it.

## How it showed
By reading. An operator with the roles `backup` and `cluster` could delay the note of a copy behind others, copy the ledger, and remove that node.

## Cause
A node gave records out once the note was on its own disk.

## The attempt
[A node gave out nothing](../experiments/audit-before-copy/wait-for-the-note.patch) until it had seen its own note commit. A model acting as a tester then killed a1, a2 and b1 during a backup.
The survivors refused to go on, although the audit log had the note from a1. To lose the last backup before a disaster is worse than this bug, so we undid the change.
The next attempt should accept a note that the node's own replica has executed.

An operator with `backup` can also sign a false backup. To end that, nodes would have to sign each cut, which needs a new backup format. It was not attempted.

## Test
`no_record_is_copied_before_the_audit_log_has_the_note` is expected to fail.
