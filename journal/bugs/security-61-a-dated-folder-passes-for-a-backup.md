# security-61: A folder that is named for a date passes for the newest backup

**Status:** Fixed.

**Found by:** A model's review, on real processes.

## How it showed
With a folder `2026`, `backup check` failed, and the next backup became 2027.

## Cause
Any name that parsed as a number counted.

## Fix
Only the form that is written counts. That alone would still take `202601` and `20260108`, so a name without a leading zero also needs its own manifest, or the backup before it. An empty `000005` is still reported as damaged. Naming a single backup as the directory is refused.

## Tests
`an_operators_own_files_among_the_backups_are_not_taken_for_backups`

## Cost
None.
