# security-74: A flood of notes hides an act from the audit log

**Status:** Fixed. **Found by:** [A model's review](../reports/283-review-of-the-audit-log-and-approvals.md).

## How it showed
One operator set 16,000 rate limits eight times, in four seconds. Every call succeeded, and each data node dropped 26,000 to 28,000 notes.
A revocation or a backup among those would have been in no audit entry.

## Cause
A node kept 100,000 notes for the audit log. Beyond that it dropped the note, and still did the act.

## Fix
A node never drops the note of an act that it has taken. While 100,000 wait, it refuses such acts with 503. A revocation is exempt, so that the flood's
author can be shut out, and revocations have a limit of their own. Without room, the note of a peer's change is left to that peer.

## Test
`while_too_many_notes_wait_only_a_revocation_is_made_and_it_is_noted`.

## Cost
After such a flood, drains, backups and changes of machines wait until the ledger has recorded some of it.
