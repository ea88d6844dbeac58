# replication-2034: a named follower could never end the wait

**Status:** Fixed.

**Found by:** A model that tested upgrades and restores on real processes.

## How it showed
`awaited_followers` was set before the first start after a restore, or after the migration from release 8. The member followed its feed, and the ledger still refused every payment until operators vouched.

## Cause
Only a cursor that names this ledger ends the wait, and the ledger gives out none while it waits. At such a start no such cursor exists.

## Fix
No follower is awaited at the first start after a restore or a recovery, or while the ledger has yet to switch to the rules under which cursors name it.

## Test
`named_follower_is_not_awaited_at_the_first_start_after_a_recovery`. The migration has no test of its own.

## Cost
None. Such a follower had nothing to show.
