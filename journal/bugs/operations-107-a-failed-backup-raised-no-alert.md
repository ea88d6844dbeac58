# operations-107: A failed backup raised no alert

**Status:** Fixed.

## How it showed
On a running cluster, a request for a cut with no backup after it reset the age of the last backup. A job that failed every night would never have raised `MeridianBackupMissed`.

## Cause
The nodes knew only that a backup had begun.

## Fix
`meridian backup take` calls `POST /v1/backup/finished` once the backup is saved, and the metric, the alert and the console go by that audit entry. No format changes, because a note's kind is text.
If no node can be told, the command succeeds and says so, and the backup counts as missed. The metric `meridian_last_begun_seconds` is now `meridian_last_duty_seconds`.

The same mistake was in the checks. No alert showed that `verify` or `backup check` had failed, and a verification counted as done once it had begun.
Both commands now send their verdict, which becomes an audit entry. `MeridianVerifyFailed`, `MeridianBackupUnsound` and the console go by the latest, and `MeridianVerifyMissed` by its time.
Only the newest backup of the running ledger is reported, so looking for an intact older one does not end the alert.

## Test
`the_metrics_show_a_failed_backup_check_until_one_passes`, and the verification of a damaged archive in `processes`, which reads the same metric. Also
`a_backup_that_begins_and_then_fails_counts_as_missed`. It fails without the fix.

## Cost
One more audit entry for each backup, check and verification. `backup check` with a cluster file tries each node for up to 3 s, and warns if none takes the verdict.
