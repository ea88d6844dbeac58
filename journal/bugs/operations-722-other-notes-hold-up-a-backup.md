# operations-722: With full disks, other acts kept backups from starting

**Status:** Fixed.

**Found by:** Two models acting as testers, on labs.

## How it showed
The ledger was out of space, and `backup take` got `not_audited` from every node. Verifications and changes of machines waited too.

- Retried blocks had used up the operators' ration, and took each refill first.
- One operator had changed 95,000 rate limits in a minute. Their notes would have taken three hours, also after that operator was revoked.

## Cause
Since [security-401](security-401-a-copy-stays-out-of-the-audit-log.md), a backup waits for its note. All notes had one queue, and shared the blocks' ration.

## Fix
Settings, revocations and requests each have a queue (`NoteClass`). Requests have a ration of their own, and the operator with the fewest goes first. Settings no longer use the half that is kept for blocks.

While 100,000 notes wait, a node still refuses further acts, as docs/security.md says.

## Tests
`with_full_disks_the_notes_of_limits_hold_up_no_backup_and_no_suspension` failed without the fix, on real processes.
`urgent_acts_that_take_every_refill_leave_a_backups_note_its_ration` covers the first case.

## Cost
Out of space, each node may add 1 MiB more to the archives, and 512 bytes a second more. Notes of different classes may be recorded out of order; `asked_at` has the order.
