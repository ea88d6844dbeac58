# operations-107: A failed backup raised no alert

**Status:** Fixed.

## How it showed
On a running cluster, a request for a cut with no backup after it reset the age of the last backup. A job that failed every night would never have raised `MeridianBackupMissed`.

## Cause
The nodes knew only that a backup had begun.

## Fix
`meridian backup take` calls `POST /v1/backup/finished` once the backup is saved, and the metric, the alert and the console go by that audit entry. No format changes, because a note's kind is text.
If no node can be told, the command succeeds and says so, and the backup counts as missed. The metric `meridian_last_begun_seconds` is now `meridian_last_duty_seconds`.

## Test
`a_backup_that_begins_and_then_fails_counts_as_missed`. It fails without the fix.

## Cost
One more audit entry for each backup. The results of `backup check` and `verify` still show only in their exit codes.
