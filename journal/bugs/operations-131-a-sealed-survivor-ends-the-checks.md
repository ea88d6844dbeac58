# operations-131: One sealed survivor turned off the checks of `recover`

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
A run was cut off after sealing b3. Site A returned, out of the admin host's reach. The next run gave it up, although b1 heard it and said `normal`.

## Cause
`any_sealed` skipped the survivors' views, as if a sealed survivor meant that none ran.

## Fix
The views are always awaited, and a machine that a survivor hears is never given up.

## Tests
`one_sealed_survivor_does_not_let_a_recovery_give_up_a_site_that_the_others_hear`.

## Cost
A repeated run takes 2 s longer if some survivors still run.
