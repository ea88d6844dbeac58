# operations-13: A rehearsal could write the newest backup of the real ledger

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
The steps of a restore end with `backup take --to ~/backups`. In a rehearsal that succeeded. A real restore would then have chosen that backup, with its practice transfers, and
named a time to resend from that was later than real transfers which it lacked.

## Cause
`take` recognized a ledger only by its placement key, which every restore and recovery keeps.

## Fix
A rehearsal may add only to backups that have its own authority. No ledger may add to those of a later one, which keeps out a site that was given up.

## Tests
`neither_a_rehearsal_nor_an_earlier_ledger_can_add_the_newest_backup` failed because the rehearsal took backup 2. Its second refusal was not run without the fix.

## Cost
None in service.
