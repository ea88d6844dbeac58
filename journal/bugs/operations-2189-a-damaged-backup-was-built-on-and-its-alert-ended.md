# operations-2189: A damaged backup was built on, and an older copy ended its alert

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

## How it showed
After a failed `backup check`, the next `take` added an increment that could not be restored, and exited with 0. A check of an older copy on another host ended `MeridianBackupUnsound`.

## Cause
`take` did not know the verdict. `check` asked only its own host's record which backup is the newest.

## Fix
`check` leaves a file `N.unsound` beside the damaged backup, and `take` builds on no chain that has one. The directory is the one place that all hosts share. A check of a read-only mount cannot leave it, and the alert then stays until someone gives `--full`.
`check` also asks the ledger for its last backup, which the policy has already, and reports no verdict on an earlier one.

## Tests
`a_damaged_backup_is_not_built_on_and_no_older_copy_clears_it`, on real processes.

## Cost
A check makes one more call to each node.
