# security-401: An operator could copy the ledger, and keep that out of the audit log

**Status:** Fixed.

**Found by:** A model that read the manual, which admitted it.

## How it showed
By reading. An operator with the roles `backup` and `cluster` could delay the note of a copy behind others, copy the ledger, and remove that node.

## Cause
A node gave records out once the note was on its own disk.

## Fix
It gives out no snapshot or record until the audit log has the note. After 500 ms it answers 503 `not_audited`, and `backup take` tries again. Serving without the note while the ledger is down would not do, because that operator can stop it.

An operator with `backup` can still sign a false backup. To end that, nodes would have to sign each cut, which needs a new backup format. It was not attempted.

## Tests
`no_record_is_copied_before_the_audit_log_has_the_note`, with a ledger that records nothing. Without the fix it got the records.

## Cost
An operator's first read at each node in each hour waits for one commit. A backup that is still copying when the ledger stops can go on only until the hour ends, and only at the nodes that it has read from.
