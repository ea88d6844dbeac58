# operations-2182: A promoted rehearsal passed for the real ledger

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

## How it showed
A rehearsal was given a standby, and moved to it. Its backup was then accepted in the real backup directory, and the real ledger's next one was refused. A restore from nothing but the backups made the play money real.

## Cause
`standby init` asked for `Origin::Restore`, because that keeps the authority. The same value also says whether a cluster is real.

## Fix
The standby keeps the authority, and then takes over the rehearsal's mark. A standby that release 9 made of a rehearsal has no such mark, so make it again.

## Tests
`a_rehearsals_standby_is_a_rehearsal_too`.

## Cost
None.
