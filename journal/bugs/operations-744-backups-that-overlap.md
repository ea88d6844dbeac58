# operations-744: Backups that overlapped, with each other or with a check, misled the admin host

**Status:** Fixed.

**Found by:** A model acting as a tester, on a lab of `c7655730`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After two overlapping backups, `restore` took the older without a word | The host recorded the cut of whichever ended last | It keeps the later cut, under a lock. A restore also reads the records of `--stores-of`, if that is the same cluster | `a_backup_that_ends_after_a_later_one_leaves_the_record_of_that` |
| A sound check was not reported if a backup ended meanwhile, so its alert stayed. For a while, nor was an unsound one | [operations-630](operations-630-false-alerts.md) asked only afterwards whether the backup was the newest | It asks when the check begins | `a_check_is_reported_although_a_later_backup_ends_while_it_runs` |

`--stores-of` has no test.

## Cost
None.
