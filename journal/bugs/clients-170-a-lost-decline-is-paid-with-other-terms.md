# clients-170: A noted decline was paid after a restore if its reference or deadline differed

**Status:** Fixed.

**Found by:** A model that tested `8eb05ddc` from outside.

## How it showed
A row was declined with `--references`, and replaced. After a restore, the same file without the option paid both rows, with exit status 0.

## Cause
The guard of [clients-156](clients-156-the-same-file-pays-a-lost-decline.md) compared the whole encoded transfer. It also took every `conflict` in the new ledger for safe, and did not note a linked payment whose first leg was 1.

## Fix
A decline is noted by its ID alone. A conflict is noted by its ID, accounts and amount, because the transfer that owns the ID may have to be sent again.
A run is also refused if the new ledger has paid a noted transfer under other terms. Only a plain transfer of 1 is exempt.

## Tests
`a_decline_that_a_restore_has_lost_is_not_paid_by_the_same_file_or_command` and `a_lost_decline_that_is_paid_under_other_terms_stops_its_file_but_a_lost_conflict_spares_the_owner`.

## Cost
One more lookup for each noted transfer that now conflicts.
